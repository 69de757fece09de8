package cut

import (
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// An old fact matters to an until rule only for the open instances that it counts for. So the facts that count for the same ones are one group.

// maxCountings bounds the pairs of an instance and a fact that a cut looks at for one total. Past it, all facts that follow a trigger stay.
const maxCountings = 1 << 20

// thinAwaitedTotals keeps what an until rule's open instances need.
func (c *cutter) thinAwaitedTotals(rule *rules.Rule) {
	following := make(bitset.Set, bitset.BlocksFor(c.facts))
	for f := range c.kept[rule.When.Index].Members() {
		following.Include(c.factsIn(c.futureOf(f)))
	}
	for _, total := range rule.Assertion.Totals {
		kept := c.kept[total.Term.Index]
		if kept.Retain(following); kept.Within(nil) {
			continue
		}
		if groupOf := c.groupByInstances(rule, total); groupOf != nil {
			c.thinGroups(total, groupOf)
		} else {
			c.carryStandIns(total.Term)
		}
	}
}

// carryStandIns leaves a term's facts the subtotals that earlier cuts gave them.
func (c *cutter) carryStandIns(term *rules.Term) {
	for at, s := range c.past.standIns {
		if at.term == term.Index {
			c.standIns[at] = s
		}
	}
}

// groupByInstances numbers the old facts, with 0 for those that count for none. It returns nil if that is too much work.
func (c *cutter) groupByInstances(rule *rules.Rule, total *rules.Total) []int {
	s, groupOf, groups, countings := c.search, make([]int, c.facts), 1, 0
	for in := range c.pending.Open {
		if in.Rule != rule || in.Trigger >= c.facts {
			continue
		}
		s.StartCounting(rule, in.Trigger)
		split := map[int]int{}
		for f := range s.CandidatesFor(total, in.Trigger+1, c.facts) {
			if countings++; countings > maxCountings {
				return nil
			}
			if !s.CountsFor(total, f, func(f int) bool { return c.pending.Missed(in, f) }) {
				continue
			}
			if split[groupOf[f]] == 0 {
				split[groupOf[f]], groups = groups, groups+1
			}
			groupOf[f] = split[groupOf[f]]
		}
	}
	return groupOf
}

// thinGroups leaves of each group a stand-in for its count or sum, or else the facts that changed its total.
func (c *cutter) thinGroups(total *rules.Total, groupOf []int) {
	type group struct {
		newest   int
		subtotal rules.Subtotal
	}
	term, groups, late := total.Term.Index, map[int]*group{}, c.pending.Late()
	for f := range c.kept[term].Members() {
		if late.Has(f) || c.work.Stopped() {
			continue
		}
		if groupOf[f] == 0 {
			c.kept[term].Drop(f)
			continue
		}
		if total.ReadsTrigger && total.Element != nil {
			continue
		}
		g := groups[groupOf[f]]
		if g == nil {
			g = &group{newest: f}
			groups[groupOf[f]] = g
		}
		earlier := g.subtotal
		switch c.search.AddCounted(total, &g.subtotal, f); {
		case total.Additive():
			if c.standIns[member{g.newest, term}] = (search.StandIn{Subtotal: g.subtotal}); f != g.newest {
				c.kept[term].Drop(f)
			}
		case !g.subtotal.Differs(&earlier):
			c.kept[term].Drop(f)
		}
	}
}
