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
	"rove.example/rove/internal/verify/short"
)

// outbox is a sender's backlog. It gives its node the oldest events, as fast as its quota allows.
type outbox struct {
	node       *Node
	sender     request.Sender
	backlog    []parcel
	quota      request.Quota
	sending    bool
	backlogged bool
}

type parcel struct {
	event event.Event
	acked func()
}

func (o *outbox) add(p parcel) {
	o.backlog = append(o.backlog, p)
	o.soon()
}

// soon sends a batch, unless one is still queued.
func (o *outbox) soon() {
	if o.sending || len(o.backlog) == 0 {
		return
	}
	o.sending = true
	o.node.world.After(ms, func() {
		n := min(len(o.backlog), max(1, o.quota.Own))
		if !o.backlogged {
			n = min(len(o.backlog), max(n, o.quota.Fresh))
		}
		batch := request.Batch{Sink: sent{box: o, parcels: o.backlog[:n], backlogged: o.backlogged}}
		o.backlogged = n < len(o.backlog)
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

// sent is a batch's request.Sink.
type sent struct {
	request.Unpaced
	box        *outbox
	parcels    []parcel
	backlogged bool
}

func (t sent) Sender() (request.Sender, bool) { return t.box.sender, t.backlogged }

func (t sent) Dequeued(quota request.Quota) {
	t.box.quota, t.box.sending = quota, false
	t.box.soon()
}

func (t sent) Done(i int, result request.Result) {
	if result == request.Acked {
		t.parcels[i].acked()
		return
	}
	t.box.backlog = append([]parcel{t.parcels[i]}, t.box.backlog...)
	t.box.soon()
}

// shares floods the cluster from every node, and returns what each has acknowledged once the limits have settled.
// The events are their keys' first, and the last node's keys are plain numbers.
func (s *stage) shares(each int) []int {
	acked := make([]int, len(s.Nodes))
	for n, node := range s.Nodes {
		box := &outbox{node: node, sender: 1}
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
	short.Skip(t)
	t.Parallel()
	s := slowStage(t, 20, 5)
	s.ByteTime = 3 * time.Microsecond
	if acked := s.shares(10_000); slices.Min(acked) <= median(acked)/5 {
		t.Error("a host has lost its share")
	}
}

// With equal shares, the backlog would gather at the busiest machine, until other machines' events timed out waiting for it.
func TestOverloadFavoursTheHostThatOthersWaitFor(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const keys = 25_000
	s := slowStage(t, 20, 5)
	ahead, acks := &outbox{node: s.Nodes[0], sender: 2}, 0
	for i := range keys {
		ahead.add(parcel{ev(strconv.Itoa(i), "scanned", "s", 2), func() { acks++ }})
	}
	s.await(time.Minute, "the later events are acknowledged", func() bool { return acks == keys })
	s.Run(3 * time.Second)
	s.ByteTime = 3 * time.Microsecond
	if acked := s.shares(keys); acked[len(acked)-1] <= 4*median(acked) {
		t.Error("the last host does not catch up")
	}
}

// They wait for their commits, and not for a round of the queue, which takes 500 ms. The times here are simulated.
func TestSteadySendersGoAheadOfAFlood(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const floodSenders, each = 40, 1000
	s := slowStage(t, 5, 5)
	s.ByteTime = time.Microsecond
	var waits []time.Duration
	var quiet []*outbox
	for _, node := range s.Nodes {
		quiet = append(quiet, &outbox{node: node, sender: 1})
	}
	keys := 0
	send := func(events int) {
		for range events {
			began := s.Now
			keys++
			quiet[keys%len(quiet)].add(parcel{ev(fmt.Sprint("quiet-", keys), "scanned", "s", 1), func() { waits = append(waits, s.Now-began) }})
			s.Run(5 * ms)
		}
	}
	send(600)
	flooded := 0
	for _, node := range s.Nodes {
		for sender := range request.Sender(floodSenders) {
			box := &outbox{node: node, sender: 100 + sender}
			for i := range each {
				box.add(parcel{ev(fmt.Sprint(node.Name, "-", sender, "-", i), "scanned", "s", 1), func() { flooded++ }})
			}
		}
	}
	const events = 300
	send(300)
	waits = nil
	send(events)
	s.await(time.Second, "the steady senders' events are acknowledged", func() bool { return len(waits) >= events })
	slices.Sort(waits)
	t.Logf("they waited %v at the median, and at most %v, beside %d others", waits[events/2], waits[len(waits)-1], flooded)
	if flooded >= floodSenders*each*len(s.Nodes)/2 {
		t.Fatal("the flood has not lasted")
	}
	if longest := waits[len(waits)-1]; longest > 150*ms {
		t.Errorf("a steady sender waited %v, and should wait 150 ms at most", longest)
	}
}

// Each key's first event comes from one of five busy senders, and its second from one of 200 quiet ones.
// Equal shares would serve 40 events that can only wait for each that they wait for. The times here are simulated.
func TestEarlySendersYieldAndLeaveRoomForANewOne(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const quietEach, keys = 40, 60_000
	s := slowStage(t, 5, 5)
	s.ByteTime = 2 * time.Microsecond
	var busy, quiet []*outbox
	for _, node := range s.Nodes {
		busy = append(busy, &outbox{node: node, sender: 1})
		for sender := range request.Sender(quietEach) {
			quiet = append(quiet, &outbox{node: node, sender: 100 + sender})
		}
	}
	firsts, seconds := 0, 0
	for i := range keys {
		key := strconv.Itoa(i)
		busy[i%len(busy)].add(parcel{ev(key, "scanned", "s", 1), func() { firsts++ }})
		quiet[i/len(busy)%len(quiet)].add(parcel{ev(key, "scanned", "s", 2), func() { seconds++ }})
	}
	s.Run(3 * time.Second)

	const events = 400
	var waits []time.Duration
	newcomer := &outbox{node: s.Nodes[0], sender: 2}
	for i := range events {
		began := s.Now
		newcomer.add(parcel{ev(fmt.Sprint("new-", i), "scanned", "s", 1), func() { waits = append(waits, s.Now-began) }})
		s.Run(5 * ms)
	}
	s.await(time.Second, "the new sender's events are acknowledged", func() bool { return len(waits) == events })
	t.Logf("%d first and %d second events; the new sender waited at most %v", firsts, seconds, slices.Max(waits))
	switch {
	case firsts >= keys*3/4:
		t.Fatal("the flood has not lasted")
	case seconds > firsts*3/2:
		t.Error("the quiet senders have run ahead")
	case seconds < firsts/5:
		t.Error("the quiet senders are starved")
	case slices.Max(waits) > 600*ms:
		t.Error("the flood has delayed the new sender")
	}
}

// Late commits are not always a queue. A limit that went by the calm before would shrink below this load, and no calm would come again.
func TestASteadyLoadGoesOnWhenAllDisksSlowDown(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const eventsPerMs = 4
	s := slowStage(t, 5, 5)
	var boxes []*outbox
	for _, node := range s.Nodes {
		boxes = append(boxes, &outbox{node: node, sender: 1})
	}
	keys, acked := 0, 0
	send := func(during time.Duration) {
		for end := s.Now + during; s.Now < end; s.Run(ms) {
			for range eventsPerMs {
				keys++
				boxes[keys%len(boxes)].add(parcel{ev(fmt.Sprint("k", keys), "scanned", "s", 1), func() { acked++ }})
			}
		}
	}
	send(2 * time.Second)
	for _, node := range s.Nodes {
		node.Sick.SyncTime = 40 * ms
	}
	send(10 * time.Second)
	if behind := time.Duration((keys-acked)/eventsPerMs) * ms; behind > time.Second {
		t.Errorf("the senders are %v behind", behind)
	}
}
