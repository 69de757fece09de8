package control

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Were a node declared down for one cut link, shards would go on with fewer copies than there are machines for.
// So the leader also pings through another voter, and gives up on a node only once that answer is overdue too.

// thirdPings is the leader's pings of one node by way of a third.
type thirdPings struct {
	tried int         // since the last answer
	open  []thirdPing // those that were sent after the last ping that has been answered
}

type thirdPing struct{ sent, due time.Duration }

func (t *thirdPings) noteAnswer(sent time.Duration) {
	t.tried, t.open = 0, slices.DeleteFunc(t.open, func(p thirdPing) bool { return p.sent <= sent })
}

// due is until when the first answer may take, or 0.
func (t *thirdPings) due() time.Duration {
	if len(t.open) == 0 {
		return 0
	}
	return t.open[0].due
}

func (t *thirdPings) excuse(gap time.Duration) {
	for i := range t.open {
		t.open[i].due += gap
	}
}

// pingThroughAThird takes the other voters in turn, the nearest first. A node that owes no answer is spared,
// unless the way is so long that a ping which set out only then would hold a failover up.
func (l *leader) pingThroughAThird(n *cluster.Node, p *peer, owes bool) {
	if !n.Working() || p.silent || !owes && len(l.state.Nodes) > smallCluster {
		return
	}
	thirds := make([]*cluster.Node, 0, maxVoters)
	for _, v := range l.state.Voters {
		if third := l.state.Node(v.Node); third.ID != n.ID && third.Incarnation != l.incarnation && third.Working() {
			thirds = append(thirds, third)
		}
	}
	if len(thirds) == 0 {
		return
	}
	distance := func(n *cluster.Node) time.Duration { return l.peer(n).trips.distance() }
	slices.SortStableFunc(thirds, func(a, b *cluster.Node) int { return cmp.Compare(distance(a), distance(b)) })
	third := thirds[p.third.tried%len(thirds)]
	if n.ID != l.ousted {
		distance = l.likelyDistance
	}
	way := distance(third) + max(distance(third), distance(n)) // the leader can't time the second link
	wait := way + way/4 + retry
	if owes || wait > silence-2*retry {
		p.third.tried, p.third.open = p.third.tried+1, append(p.third.open, thirdPing{l.now, l.now + wait})
		l.sendThrough(third.Addr, kindPing, l.newPing(third.Addr), n.Addr)
	}
}
