package sim

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
)

// heardWithin is how long two machines may take to hear a third and tell each other, on top of a distant one's round trip.
const heardWithin = 200 * time.Millisecond

// troubles is when something last kept machines from hearing each other. It is taken from the faults, and not from what the nodes believe.
type troubles struct {
	paceAt time.Duration           // the pace of all frames has changed
	nodeAt map[*Node]time.Duration // a process has started, ended, stalled or been slow
	anyAt  time.Duration           // the latest of those
	lostAt map[[2]*Node]time.Duration
	delay  time.Duration
}

func (n *Node) noteTrouble() { n.world.troubles.lastUntil(n, n.world.Now) }

func (t *troubles) lastUntil(n *Node, end time.Duration) {
	if t.nodeAt == nil {
		t.nodeAt = map[*Node]time.Duration{}
	}
	t.nodeAt[n], t.anyAt = max(t.nodeAt[n], end), max(t.anyAt, end)
}

func (t *troubles) noteLost(from, to *Node, now time.Duration) {
	if t.lostAt == nil {
		t.lostAt = map[[2]*Node]time.Duration{}
	}
	t.lostAt[[2]*Node{from, to}], t.lostAt[[2]*Node{to, from}] = now, now
}

func (t *troubles) noteSent(w *World, from *Node) {
	if from.Sick != (Sickness{}) {
		from.noteTrouble()
	}
	if w.Net.Late > 0 || w.Net.Delay != t.delay || w.Costs != (Costs{}) {
		t.paceAt, t.delay = w.Now, w.Net.Delay
	}
}

// couldHear reports whether nothing has come between two machines since some time.
func (t *troubles) couldHear(a, b *Node, since time.Duration) bool {
	well := func(n *Node) bool {
		return n.Core != nil && t.nodeAt[n] < since && !n.paused && !n.diskStuck && !n.leaving && !n.Core.Control().Handover().Restart
	}
	return well(a) && well(b) && t.paceAt < since && t.lostAt[[2]*Node{a, b}] < since
}

// checkPair requires that neither of the two machines that publish a verdict alone can hear a third that stores shards.
// One that has restarted counts before it has a view, but a machine that has only just joined, after the verdict was logged, does not.
func (l *ledger) checkPair(v verdict.Verdict, stored *storedVerdict) {
	w, pair, since := l.world, stored.machines, stored.since-heardWithin
	if !w.troubles.couldHear(pair[0], pair[1], since) {
		return // they may have been unable to change the view
	}
	for _, third := range w.Nodes {
		hears := func(n *Node) bool {
			if far := w.Net.Distance; far != nil {
				return w.troubles.couldHear(n, third, since-far(n, third)-far(third, n)-5*far(pair[0], pair[1]))
			}
			return w.troubles.couldHear(n, third, since)
		}
		joined := isMember(w.View(), third.Name) && l.joins.at[third.Name] <= max(stored.since, w.Now-heardWithin)
		if third.holds && joined && !slices.Contains(pair, third) && slices.ContainsFunc(pair, hears) {
			w.Failf("%s and %s have published alone, though one of them hears %s: %.200v", pair[0].Name, pair[1].Name, third.Name, v)
		}
	}
}

// joins is when each machine was last admitted after it had been no member.
type joins struct {
	newest *cluster.View
	at     map[string]time.Duration
}

func isMember(view *cluster.View, name string) bool {
	return slices.ContainsFunc(view.Nodes, func(n cluster.Node) bool { return n.Name == name && n.State != cluster.Left })
}

func (j *joins) note(view *cluster.View, now time.Duration) {
	switch {
	case j.newest == nil:
		j.newest, j.at = view, map[string]time.Duration{}
	case view.Index > j.newest.Index:
		for _, n := range view.Nodes {
			if n.State != cluster.Left && !isMember(j.newest, n.Name) {
				j.at[n.Name] = now
			}
		}
		j.newest = view
	}
}

// checkShowsPairs requires that a view in which two machines commit alone counts as under-replicated.
func (l *ledger) checkShowsPairs(view *cluster.View) {
	if view == l.shown {
		return
	}
	l.shown = view
	alone := func(s cluster.Shard) bool { return s.Present().Quorum < cluster.FullQuorum }
	if slices.ContainsFunc(view.Shards, alone) && view.UnderReplicated() == 0 {
		l.world.Failf("two machines commit alone in view %d, and nothing counts as under-replicated", view.Index)
	}
}
