package replication

import (
	"testing"
	"time"
)

// A takeover makes a peer doubted, and tells no other shard. Those that count on it must still turn to a spare.
func TestAnOverdueAnswerIsNewsEvenOfADoubtedPeer(t *testing.T) {
	t.Parallel()
	ps, g, now := newPeers(), new(Group), time.Second
	g.leader = new(leader)
	p := ps.get(2)
	ps.noteSent(p, g, 1, now)
	p.doubted = promptAnswers
	if ps.noticeLate(now) || !ps.noticeLate(now+ps.lateAfter()) || ps.noticeLate(now+ps.lateAfter()) {
		t.Error("it is not news exactly once")
	}
}
