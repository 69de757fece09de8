package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// forbidQueuedRepeats fails the run if a commit or a grant is sent while its last copy has yet to leave its machine.
func (s *stage) forbidQueuedRepeats() {
	leavesAt := map[string]time.Duration{}
	s.Net.Dropped = func(from, to *Node, message []byte) bool {
		r, what := codec.NewReader(message[1:]), ""
		switch message[0] {
		case peerproto.KindCommit:
			var c peerproto.Commit
			route := peerproto.ReadRoute(&r)
			c.Read(&r)
			what = fmt.Sprint("commit ", c.Version, route)
		case peerproto.KindGrant:
			var g peerproto.Grant
			g.Read(&r)
			what = fmt.Sprint("grant ", g.Version, g.Refused)
		}
		if what == "" || len(message) < 5000 {
			return false
		}
		if what += " from " + from.Name + " to " + to.Name; s.Now < leavesAt[what] {
			s.Failf("%s is sent again while its last copy waits", what)
		}
		leavesAt[what] = from.uplink.freeAt
		return false
	}
}

// Each node gets a burst of large events, and then one for keys that another node had. Their senders try once and leave.
func TestLargeEventsJamNoSlowLinks(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := stageOn(t, New(Options{Seed: seed, Nodes: 3 + int(seed%3), Shards: 12, Timeouts: Timeouts}))
			s.Run(15 * time.Second) // the shards spread
			const burst = 1_000_000
			size := pick(s.Rand, 10_000, 50_000, 100_000)
			s.Net.SendTime = time.Microsecond // so each burst takes a second to leave its host
			s.forbidQueuedRepeats()
			for round := range 2 {
				for i := range s.Nodes {
					for k := range burst / size {
						s.submit(s.Nodes[(i+round)%len(s.Nodes)], sized(fmt.Sprint(i, "-", k), uint64(1+round), size))
					}
				}
				s.Run(20 * time.Second)
				for _, n := range s.Nodes {
					if n.uplink.freeAt > s.Now+10*ms {
						t.Fatalf("20 s after burst %d, the queue of %s is %v long", round, n.Name, n.uplink.freeAt-s.Now)
					}
					s.expect(s.submit(n, ev(fmt.Sprint(n.Name, round), "a", "s", 1)), request.Acked)
				}
			}
		})
	}
}
