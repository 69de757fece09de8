package drain_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/verify/known"
)

func TestAStalledKeyThatFillsItsRingsShareHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	p := newProcess(t, 32<<20)
	p.kill()
	p.node.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Key == "well" {
			return clientproto.Acked
		}
		return clientproto.Retry
	})
	for range 200 {
		p.emit(strings.Repeat("stalled", 50))
	}
	p.emit("well")
	p.pool = drain.NewPool(64 << 10)
	p.restart()
	eventually(t, "the stalled events are sent again", func() bool { return p.current.Stats().Resent > 0 })
	var broken error
	if time.Sleep(time.Second); len(p.node.Events()) == 0 {
		broken = errors.New("the other key waits")
	}
	known.Bug(t, broken, "the other key waits")
}
