package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
	"rove.example/rove/internal/verify/short"
)

// With no control group, and no answer from any member, the shards that a dead node keeps stall for good.
func TestLastingStallDelaysNoHealthyKey(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		nodes, dead int
		// The healthy shards get one key in so many of their share.
		thinned int
	}{{5, 1, 1}, {5, 1, 23}, {12, 5, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			t.Parallel()
			s := stageOn(t, New(Options{Seed: 1, Nodes: c.nodes, Shards: 1024, Timeouts: Timeouts}))
			for index := uint64(0); index != s.View().Index; s.Run(3 * time.Second) {
				index = s.View().Index
			}
			view, dead := s.View(), s.Nodes[c.nodes-c.dead:]
			s.Net.Blocked = func(_, _ *Node, frame []byte) bool { return frame[0] == peerproto.Control }
			for _, n := range dead {
				n.PowerOff()
			}
			stalled := make([]bool, len(view.Shards))
			for i := range stalled {
				stalled[i] = slices.ContainsFunc(dead, func(n *Node) bool { return s.keepsShard(n, &view.Shards[i]) })
			}
			s.Net.Dropped = func(_, _ *Node, message []byte) bool {
				r := codec.NewReader(message[1:])
				return kindOf(message) == kindAck && stalled[replication.ReadHead(&r).Shard]
			}
			var waits []time.Duration
			healthy, began := 0, s.Now
			for i := 0; s.Now-began < 5*time.Second; i++ {
				key, sent := fmt.Sprint(i), s.Now
				e := ev(key, "scanned", "s", 1)
				if stalled[s.ShardOf(key)] {
					s.Send(s.Nodes[0], e, func(request.Result) { t.Errorf("key %s has not stalled", key) })
				} else if i%c.thinned == 0 {
					healthy++
					s.Send(s.Nodes[0], e, func(request.Result) { waits = append(waits, s.Now-sent) })
				}
				if i%100 == 99 { // 5,000 new keys a second, in clumps
					s.Run(20 * ms)
				}
			}
			s.await(time.Minute, "the healthy keys are acknowledged", func() bool { return len(waits) == healthy })
			slices.Sort(waits)
			median, longest := waits[healthy/2], waits[healthy-1]
			t.Logf("%d healthy keys waited: median %v, p99 %v, longest %v", healthy, median, waits[healthy*99/100], longest)
			if median > 10*ms || longest > 30*ms {
				t.Error("stalled keys delayed them")
			}
		})
	}
}

func TestABacklogForSilentShardsStaysWithItsSenderUntilTheyHaveLongStalled(t *testing.T) {
	t.Parallel()
	const backlog, mostRead = 20_000, 8000
	for _, shards := range []int{5, 64} {
		t.Run(fmt.Sprint(shards), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, shards)
			s.Run(10 * time.Second)
			s.stallFifth()
			n, acked := s.Nodes[0], false
			box := &outbox{node: n, sender: 1}
			for _, e := range s.firstEvents("a", backlog, true) {
				box.add(parcel{e, func() {}})
			}
			box.add(parcel{s.firstEvents("b", 1, false)[0], func() { acked = true }})
			s.Run(time.Second)
			if read := backlog - len(box.backlog); read > mostRead {
				t.Errorf("the node has read %d events", read)
			}
			for _, sender := range []request.Sender{0, 2} {
				if p := s.post(n, sender, s.firstEvents(fmt.Sprint("c", sender), 10, false)); p.acked() != 10 || slices.Max(p.took) > 30*ms {
					t.Errorf("sender %d got %d acknowledgements, within %v", sender, p.acked(), slices.Max(p.took))
				}
			}
			s.await(2*time.Second, "the healthy key behind the backlog is acknowledged", func() bool { return acked })
		})
	}
}

func TestABacklogWaitsForNoStallOfAFewOfItsKeys(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 5)
	s.Run(10 * time.Second)
	s.stallFifth()
	box, acked := &outbox{node: s.Nodes[0], sender: 1}, 0
	stalled, healthy := s.firstEvents("a", 4000, true), s.firstEvents("b", 8000, false)
	box.add(parcel{stalled[0], func() {}})
	s.Run(300 * ms)
	for i, e := range healthy {
		if box.add(parcel{e, func() { acked++ }}); i%2 == 0 {
			box.add(parcel{stalled[i/2], func() {}})
		}
	}
	s.await(500*ms, "the healthy keys are acknowledged", func() bool { return acked == len(healthy) })
}
