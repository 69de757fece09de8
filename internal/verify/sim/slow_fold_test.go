package sim

import (
	"fmt"
	"iter"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

// metered is a background in which each pause of a fold takes the same simulated time.
type metered struct {
	node   *Node
	pause  time.Duration
	pauses []int // of each fold
}

func (*metered) Late() bool { return false }

func (b *metered) Run(work func(func() bool), done func()) {
	fold := len(b.pauses)
	b.pauses = append(b.pauses, 0)
	goOn, _ := iter.Pull(func(yield func(int) bool) { work(func() bool { return yield(0) }) })
	var step func()
	step = func() {
		if _, paused := goOn(); paused {
			b.pauses[fold]++
			b.node.world.After(b.pause, step)
		} else {
			b.node.input(done)
		}
	}
	b.node.world.After(0, step)
}

// One event releases a search that outlasts its sender's tries, while another node keeps committing to the same key.
// The search must be done about once, and its event must wait for little else.
func TestSlowFoldEndsOnABusyKey(t *testing.T) {
	t.Parallel()
	const pairs = 600
	s := newStage(t, 3, 1)
	if err := s.PutRules(Rules + "  - {name: slow, when: t as t, require: x as x, where: string(t.path + x.path) == x.path}\n"); err != nil {
		t.Fatal(err)
	}
	nth := func(seq uint64) event.Event {
		e := ev("k", []string{"x", "t"}[(seq-1)/pairs], "s", seq)
		e.Attrs = fmt.Appendf(nil, `{"path":"/%d/"}`, seq)
		return e
	}
	slow, other := s.witness, s.backup
	background := &metered{node: slow, pause: 5 * ms}
	slow.Do(func(c *core.Core) { c.UseBackground(background) })
	for seq := uint64(2); seq <= 2*pairs; seq++ {
		s.ack(slow, nth(seq))
	}

	var insist func(*Node, event.Event, func())
	insist = func(at *Node, e event.Event, acked func()) {
		at.Submit(e, func(r request.Result) {
			if r == request.Acked {
				s.After(20*ms, acked)
			} else {
				s.After(100*ms, func() { insist(at, e, acked) })
			}
		})
	}
	began, ended, chats := s.Now, false, uint64(0)
	var chat func()
	chat = func() {
		chats++
		insist(other, ev("k", "chat", "c", chats), chat)
	}
	insist(slow, nth(1), func() { ended = true })
	chat()
	s.await(45*time.Second, "the slow event is acknowledged", func() bool { return ended })

	took, folds := s.Now-began, background.pauses
	needed := time.Duration(folds[len(folds)-1]) * background.pause
	if needed < clientTimeout || len(folds) > 2 || took > needed+2*time.Second {
		t.Errorf("a search of %v took %v, in folds of %v pauses", needed, took, folds)
	}
	before := chats
	s.await(clientTimeout, "the other sender goes on", func() bool { return chats > before })
}
