package cold

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Pebble gives up while it holds its lock, which the last iterator over an old set of tables needs to close.
func TestAPausedScanHoldsNobodyUpOncePebbleHasGivenUp(t *testing.T) {
	var doomed atomic.Bool
	c := must(Open(testOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if doomed.Load() && op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, "MANIFEST") {
			return syscall.EIO
		}
		return nil
	})))))
	s := c.NewScanner()
	it, err := s.iterator(0)
	if err != nil {
		t.Fatal(err)
	}
	s.pause(0, it, 0)
	ingest := func() error { return putRows(c, 1) }
	if err := ingest(); err != nil {
		t.Fatal(err)
	}
	doomed.Store(true)
	if err := ingest(); err == nil {
		t.Fatal("the manifest was written")
	}

	adopted := make(chan struct{})
	go func() {
		s.Refresh()
		close(adopted)
	}()
	select {
	case <-adopted:
		_ = c.Close() // it reports the failure
	case <-time.After(30 * time.Second):
		t.Error("the store's caller is stuck")
	}
}
