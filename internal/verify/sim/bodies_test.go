package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

// posting is one try of many events, as a body or as a stream's frame.
type posting struct {
	request.Unpaced
	world   *World
	sender  request.Sender
	began   time.Duration
	results []request.Result
	took    []time.Duration
	open    int
}

func (p *posting) Sender() (request.Sender, bool) { return p.sender, false }

func (p *posting) Done(index int, result request.Result) {
	p.results[index], p.took[index] = result, p.world.Now-p.began
	p.open--
}

func (p *posting) acked() (count int) {
	for _, r := range p.results {
		if r == request.Acked {
			count++
		}
	}
	return count
}

// post returns once all the events are answered. A sender of 0 makes them a body.
func (s *stage) post(n *Node, sender request.Sender, events []event.Event) *posting {
	s.t.Helper()
	for i := range events {
		if err := events[i].Seal(); err != nil {
			s.t.Fatal(err)
		}
	}
	events = slices.Clone(events)
	for i := range events {
		events[i] = s.emit(events[i], 0)
	}
	p := &posting{world: s.World, sender: sender, began: s.Now, open: len(events)}
	p.results, p.took = make([]request.Result, len(events)), make([]time.Duration, len(events))
	n.Do(func(c *core.Core) { c.Submit(request.Batch{Events: events, Sink: p}) })
	s.await(5*time.Second, "all events are answered", func() bool { return p.open == 0 })
	return p
}

// stallFifth makes every fifth shard commit nothing, though the view shows nothing of it.
func (s *stage) stallFifth() {
	s.Net.Blocked = func(_, _ *Node, frame []byte) bool { return frame[0] == peerproto.Control }
	s.Net.Dropped = func(_, _ *Node, message []byte) bool {
		r := codec.NewReader(message[1:])
		return kindOf(message) == kindAck && replication.ReadHead(&r).Shard%5 == 0
	}
}

// firstEvents returns one for each of so many keys, which are all in the shards of stallFifth or all outside them.
func (s *stage) firstEvents(prefix string, keys int, stalled bool) (events []event.Event) {
	for i := 0; len(events) < keys; i++ {
		if key := fmt.Sprint(prefix, i); s.ShardOf(key)%5 == 0 == stalled {
			events = append(events, ev(key, "scanned", "s", 1))
		}
	}
	return events
}

func TestStalledKeysHideNoneThatFollowThem(t *testing.T) {
	t.Parallel()
	const stalled, healthy = 10_000, 20
	for _, shards := range []int{5, 1024} {
		t.Run(fmt.Sprint(shards), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, shards)
			s.Run(10 * time.Second)
			s.stallFifth()
			p := s.post(s.Nodes[0], 0, append(s.firstEvents("a", stalled, true), s.firstEvents("b", healthy, false)...))
			if took := slices.Max(p.took[stalled:]); p.acked() != healthy || took > 1500*ms {
				t.Errorf("%d of %d healthy keys were acknowledged, and the last was answered after %v", p.acked(), healthy, took)
			}
			s.Net.Dropped, s.Net.Blocked = nil, nil
			s.Run(3 * time.Second)
			if p = s.post(s.Nodes[0], 0, s.firstEvents("c", 1000, true)); p.acked() != 1000 {
				t.Errorf("%d of 1000 keys were acknowledged after the stall", p.acked())
			}
		})
	}
}

// Events that a node keeps take room in their client's window.
func TestStreamSoonGetsStalledEventsBack(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 5)
	s.stallFifth()
	const events = 10_000
	oneKey := slices.Repeat(s.firstEvents("a", 1, true), events)
	for i := range oneKey {
		oneKey[i].Seq += uint64(i)
	}
	for _, frame := range [][]event.Event{oneKey, s.firstEvents("b", events, true)} {
		p := s.post(s.Nodes[0], 1, frame)
		if kept := len(slices.DeleteFunc(p.took, func(d time.Duration) bool { return d < 2*time.Second })); kept > events/4 {
			t.Errorf("%d of %d events were kept for 2 s or more", kept, events)
		}
	}
}

// distantStage has thin links too, since distance alone does not keep a host from taking a large body in one try.
func distantStage(t *testing.T) *stage {
	s := newStage(t, 3, 16)
	s.Net.Delay, s.Net.SendTime = 100*ms, 8*time.Microsecond
	s.Run(3 * time.Second)
	return s
}

// scans returns so many events, which go round so many keys.
func scans(events, keys int) (body []event.Event) {
	for i := range events {
		body = append(body, ev(fmt.Sprint(i%keys), "scanned", "s", uint64(1+i/keys)))
	}
	return body
}

func TestBodyGetsFurtherWithEachTry(t *testing.T) {
	t.Parallel()
	const events = 12_000
	for _, keys := range []int{1, events} {
		t.Run(fmt.Sprint(keys), func(t *testing.T) {
			t.Parallel()
			s, body := distantStage(t), scans(events, keys)
			acked := s.post(s.Nodes[0], 0, body).acked()
			if acked == events {
				t.Fatal("one try was enough")
			}
			for tries := 2; acked < events; tries++ {
				s.Run(time.Second)
				further := s.post(s.Nodes[0], 0, body).acked()
				if further <= acked {
					t.Fatalf("try %d got to %d events, and the one before to %d", tries, further, acked)
				}
				acked = further
			}
			s.wantMonitor(s.Nodes[1], fmt.Sprint(keys-1), request.Live, uint64(events/keys))
		})
	}
}

// A sender behind a load balancer may try another node each time.
func TestNodeFinishesABodyThatItHadNoTimeFor(t *testing.T) {
	t.Parallel()
	const events = 5000
	for _, keys := range []int{1, events} {
		t.Run(fmt.Sprint(keys), func(t *testing.T) {
			t.Parallel()
			s, body := distantStage(t), scans(events, keys)
			if s.post(s.Nodes[0], 0, body).acked() == events {
				t.Fatal("one try was enough")
			}
			s.Run(50 * time.Second)
			s.wantMonitor(s.Nodes[1], fmt.Sprint(keys-1), request.Live, uint64(events/keys))
			if acked := s.post(s.Nodes[0], 0, body).acked(); acked != events {
				t.Errorf("the second try got to %d events", acked)
			}
		})
	}
}

func TestAnotherEntitysShortRetentionLeavesABodyItsProgress(t *testing.T) {
	t.Parallel()
	const events = 5000
	s, body := distantStage(t), scans(events, events)
	s.putRules(Rules+"---\nentity: brief\nrules: []\n", cluster.Retention{Entity: "brief", Retain: time.Second})
	if s.post(s.Nodes[0], 0, body).acked() == events {
		t.Fatal("one try was enough")
	}
	s.Run(50 * time.Second)
	if acked := s.post(s.Nodes[0], 0, body).acked(); acked != events {
		t.Errorf("the second try got to %d events", acked)
	}
}

func TestBodyTakesNoResultFromAnother(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 5)
	s.stallFifth()
	body := append(s.firstEvents("a", 100, false), s.firstEvents("b", 1, true)...)
	s.post(s.Nodes[0], 0, body)
	body[0].Type = "paid"
	if p := s.post(s.Nodes[0], 0, body); p.results[0] != request.Conflict {
		t.Errorf("the changed event got %v", p.results[0])
	}
}
