package sim

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

// outbox is a machine's backlog. It gives its node the oldest events, as fast as the node allows.
type outbox struct {
	node      *Node
	backlog   []parcel
	allowance int
	sending   bool
}

type parcel struct {
	event event.Event
	acked func()
}

func (o *outbox) add(p parcel) {
	o.backlog = append(o.backlog, p)
	o.soon()
}

// soon sends a batch, unless one has not been started yet.
func (o *outbox) soon() {
	if o.sending || len(o.backlog) == 0 {
		return
	}
	o.sending = true
	o.node.world.After(ms, func() {
		n := min(len(o.backlog), max(1, o.allowance))
		batch := request.Batch{Sink: turn{o, o.backlog[:n]}}
		for _, p := range o.backlog[:n] {
			if err := p.event.Seal(); err != nil {
				o.node.world.Failf("bad event: %v", err)
			}
			batch.Events = append(batch.Events, p.event)
		}
		o.backlog = o.backlog[n:]
		o.node.Do(func(c *core.Core) { c.Submit(batch) })
	})
}

// turn is a batch's host.Pacer.
type turn struct {
	box     *outbox
	parcels []parcel
}

func (turn) Flush() {}

func (t turn) Started(allowance int) {
	t.box.allowance, t.box.sending = allowance, false
	t.box.soon()
}

func (t turn) Done(i int, result request.Result) {
	if result == request.Acked {
		t.parcels[i].acked()
		return
	}
	t.box.backlog = append([]parcel{t.parcels[i]}, t.box.backlog...)
	t.box.soon()
}

// shares floods the cluster from every node, and returns what each has acknowledged once the windows have settled.
// The events are their keys' first, and the last node's keys are plain numbers.
func (s *stage) shares(each int) []int {
	acked := make([]int, len(s.Nodes))
	for n, node := range s.Nodes {
		box := &outbox{node: node}
		for i := range each {
			key := fmt.Sprint(node.Name, "-", i)
			if n == len(s.Nodes)-1 {
				key = strconv.Itoa(i)
			}
			box.add(parcel{ev(key, "scanned", "s", 1), func() { acked[n]++ }})
		}
	}
	s.Run(4 * time.Second)
	clear(acked)
	s.Run(6 * time.Second)
	s.t.Logf("the nodes acknowledged %v", acked)
	return acked
}

func median(counts []int) int { return slices.Sorted(slices.Values(counts))[len(counts)/2] }

// A holder's commits wait longer than others', since their answers join its own queue.
func TestOverloadSqueezesNoHostOut(t *testing.T) {
	t.Parallel()
	s := slowStage(t, 20, 5)
	s.ByteTime = 3 * time.Microsecond
	if acked := s.shares(10_000); slices.Min(acked) <= median(acked)/5 {
		t.Error("a host has lost its share")
	}
}

// With equal shares, the backlog would gather at the busiest machine, until other machines' events timed out waiting for it.
func TestOverloadFavoursTheHostThatOthersWaitFor(t *testing.T) {
	t.Parallel()
	const keys = 25_000
	s := slowStage(t, 20, 5)
	ahead, sent := &outbox{node: s.Nodes[0]}, 0
	for i := range keys {
		ahead.add(parcel{ev(strconv.Itoa(i), "scanned", "s", 2), func() { sent++ }})
	}
	s.await(time.Minute, "the later events are acknowledged", func() bool { return sent == keys })
	s.Run(3 * time.Second)
	s.ByteTime = 3 * time.Microsecond
	if acked := s.shares(keys); acked[len(acked)-1] <= 4*median(acked) {
		t.Error("the last host does not catch up")
	}
}
