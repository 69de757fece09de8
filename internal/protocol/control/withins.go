package control

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// A deadline keeps its monitor, so drop filters and the marking of new keys must outlast the rules' "within".

// withins is what this process has found by compiling the rules.
type withins struct {
	version uint64
	newest  map[string]time.Duration // the longest of each entity in that version
	ever    time.Duration            // the longest in any version, once readAll is set
	readAll bool
}

// NoteWithins gives the longest "within" of each entity in the newest rules, and under "" that of all.
func (c *Control) NoteWithins(version uint64, longest map[string]time.Duration) {
	c.withins.version, c.withins.newest = version, longest
}

// WantsLongestWithin reports whether the marking of new keys can't end until this node has called NoteLongestWithin.
func (c *Control) WantsLongestWithin() bool {
	return c.leader != nil && c.leader.wantsLongestWithin
}

// NoteLongestWithin gives the longest "within" among all versions of the rules in a view.
func (c *Control) NoteLongestWithin(longest time.Duration) {
	c.withins.ever, c.withins.readAll = longest, true
}

func (l *leader) updateLongestWithin(next *cluster.View) {
	if l.withins.readAll {
		next.NoteWithin(l.withins.ever)
		next.KnowsWithins = true
	}
	l.wantsLongestWithin = !next.KnowsWithins && next.Marking(l.Now(l.now)) > 0
}

// wait is the Wait of a new filter of an entity.
func (w *withins) wait(v *cluster.View, entity string) time.Duration {
	if !w.areOf(v) {
		return 0
	}
	return v.Timeouts.Pending + min(w.newest[entity], cluster.MaxTimeout)
}

func (w *withins) areOf(v *cluster.View) bool { return w.version == uint64(len(v.Rules)) }

// expireDrops first raises each filter's Wait to that of the newest rules, which may have come or compiled after it.
func (w *withins) expireDrops(next *cluster.View, now time.Duration, cleared func(id uint64) bool) {
	if !w.areOf(next) {
		return
	}
	for i, d := range next.Drops {
		next.Drops[i].Wait = max(d.Wait, w.wait(next, d.Entity))
	}
	next.ExpireDrops(now, cleared)
}
