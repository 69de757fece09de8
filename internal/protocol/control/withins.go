package control

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// A deadline keeps its monitor, so the marking of new keys must outlast the rules' "within".

// withins is what this process has found by compiling the rules.
type withins struct {
	ever    time.Duration // the longest in any version, once readAll is set
	readAll bool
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
