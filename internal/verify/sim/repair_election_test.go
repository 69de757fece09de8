package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

// The witness gives a state up. Before it leads, the old home returns with a later commit of that monitor, which only it has.
func TestAnElectionOutdatesTheHeadersThatARepairHasListed(t *testing.T) {
	t.Parallel()
	s := newStage(t, 7, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.wantMonitor(s.home, "k", request.Live, 1)
	s.Run(2 * time.Second)
	s.Net.Blocked = func(from, _ *Node, frame []byte) bool { return from == s.home && frame[0] != peerproto.Control }
	s.submit(s.home, ev("k", "c", "s", 2))
	s.Run(20 * ms)
	s.home.PowerOff()
	s.backup.PowerOff()
	s.Net.Blocked = nil
	hasGivenUp := func() bool {
		return s.witness.Core.View().Shards[0].Member(s.witness.Core.Control().Self()).Has == cluster.States
	}
	// The others' promises suffice, and would overtake the old home's. So they pass only once it has arrived for their ballot.
	arrivedBy := map[replication.Ballot]time.Duration{}
	s.Net.Dropped = func(from, to *Node, message []byte) bool {
		if to != s.witness || kindOf(message) != kindPromise || !hasGivenUp() {
			return false
		}
		r := codec.NewReader(message[1:])
		ballot := replication.ReadHead(&r).Ballot
		at, promised := arrivedBy[ballot]
		if from == s.home && !promised {
			arrivedBy[ballot] = s.Now + 10*ms
		}
		return from != s.home && (!promised || s.Now < at)
	}
	s.await(time.Minute, "the witness has given the state up", hasGivenUp)
	s.home.Start()
	s.await(time.Minute, "the old home has promised", func() bool { return len(arrivedBy) > 0 })
	s.Run(10 * time.Second)
	s.wantVerdicts("k in-order violated", "k enough satisfied", "k * inconclusive state_lost")
	if m, err := s.lookup(s.witness, "k"); err != nil || len(m.Verdicts) != 3 {
		t.Errorf("the monitor's own verdicts are %v (%v)", m.Verdicts, err)
	}
}
