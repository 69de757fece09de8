package drain_test

import (
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

func (p *process) emit(key string) {
	p.ring.Append(ring.NoLimit, clientproto.Events, clientproto.AppendEvent(nil, &event.Event{Entity: "parcel", Key: key, Type: "paid", ID: event.ID{Source: "s", Seq: 1}}), nil)
}

// The cluster gives each name that never finishes a verdict.
func TestEachLossAbandonsANameAndTheRingGoesOn(t *testing.T) {
	t.Parallel()
	p := newProcess(t, 1<<20)
	for loss := range 2 {
		p.kill()
		p.ring.Append(ring.NoLimit, clientproto.Events, []byte("no event"), nil)
		p.emit(fmt.Sprint("after", loss))
		p.node.SetDown(true)
		p.restart()
		eventually(t, "a drainer has read past the damage", func() bool { return p.current.Progress().Read == p.ring.Tail() })
		p.restart() // before any node has heard of it
		p.node.SetDown(false)
		p.flush(t)
		heard := p.node.Heard()
		eventually(t, "it answers a roll", func() bool {
			p.node.CallRoll()
			return p.node.Heard() > heard
		})
	}
	p.ring.Append(ring.NoLimit, clientproto.Farewell, nil, nil)
	p.flush(t)
	if got, want := p.node.Senders(), map[string]bool{"shop.p": false, "shop.p/1": false, "shop.p/2": true}; !maps.Equal(got, want) {
		t.Errorf("the senders are %v, want %v", got, want)
	}
}

func TestStalledRingsStayWithinTheirPoolAndStopNoOther(t *testing.T) {
	t.Parallel()
	const size, rings, events = 1 << 20, 10, 3000
	pool := drain.NewPool(size)
	var stalling atomic.Bool
	var all []*process
	stalling.Store(true)
	for i := range rings + 1 {
		p := newProcess(t, 32<<20)
		p.kill()
		var tried atomic.Bool
		p.node.SetPolicy(func(*event.Event) clientproto.Result {
			if tried.Store(true); stalling.Load() && i < rings {
				return clientproto.Retry
			}
			return clientproto.Acked
		})
		for n := range events {
			p.emit(fmt.Sprint(strings.Repeat("k", 200), n))
		}
		p.pool, all = pool, append(all, p)
		p.restart()
		eventually(t, "it sends", tried.Load)
	}
	all[rings].flush(t)
	time.Sleep(100 * time.Millisecond)
	read := uint64(0)
	for _, p := range all[:rings] {
		read += p.current.Progress().Read
	}
	if read > size {
		t.Errorf("the drainers hold %d bytes", read)
	}
	stalling.Store(false)
	for _, p := range all {
		if p.flush(t); p.current.Progress().Acked != events {
			t.Errorf("a ring has ended with %+v", p.current.Progress())
		}
		p.kill()
	}
	if pool.Used() != 0 {
		t.Errorf("%d bytes are never given back", pool.Used())
	}
}
