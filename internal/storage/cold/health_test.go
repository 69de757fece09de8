package cold

import (
	"errors"
	"testing"
	"testing/synctest"
)

// Pebble panics at a call after its Close.
func TestPebbleIsClosedOnlyAfterTheCallsThatWereAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, cause := newHealth(func(error) {}), errors.New("the disk is gone")
		h.wedge(cause)
		stuck, closed := make(chan struct{}), make(chan struct{})
		if err := h.guard(func() error { <-stuck; return nil }); !errors.Is(err, cause) {
			t.Fatalf("the call ended with %v", err)
		}
		_ = h.guardLast(func() error { close(closed); return nil })
		synctest.Wait()
		select {
		case <-closed:
			t.Error("Pebble was closed under a call")
		default:
		}
		close(stuck)
		<-closed
	})
}
