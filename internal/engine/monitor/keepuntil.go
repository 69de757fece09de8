package monitor

import "rove.example/rove/internal/engine/rules"

// An old fact matters to an until rule only for the open instances that it counts for. So the facts that count for the same ones are one group.

// maxCountings bounds the pairs of an instance and a fact that a cut looks at for one total. Past it, all facts that follow a trigger stay.
const maxCountings = 1 << 20

// thinAwaitedTotals keeps what an until rule's open instances need.
func (c *cutter) thinAwaitedTotals(rule *rules.Rule) {
	following := make(set, blocksFor(c.facts))
	for f := range c.kept[rule.When.Index].members() {
		following.include(c.factsIn(c.futureOf(f)))
	}
	for _, total := range rule.Assertion.Totals {
		kept := c.kept[total.Term.Index]
		if kept.retain(following); kept.within(nil) {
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
	for at, s := range c.cut.standIns {
		if at.term == term.Index {
			c.standIns[at] = s
		}
	}
}

// groupByInstances numbers the old facts, with 0 for those that count for none. It returns nil if that is too much work.
func (c *cutter) groupByInstances(rule *rules.Rule, total *rules.Total) []int {
	s, groupOf, groups, countings := &c.search, make([]int, c.facts), 1, 0
	for i, g := range c.instances.openFrom(c.instances.first) {
		if int(g.rules[i-g.first]) != rule.Index || g.fact == none || int(g.fact) >= c.facts {
			continue
		}
		c.pickFact(&s.trigger, rule.When, int(g.fact))
		s.sure = true
		split := map[int]int{}
		for f := range c.candidatesFor(total, int(g.fact)+1, c.facts) {
			if countings++; countings > maxCountings {
				return nil
			}
			if !c.countsFor(rule, i, total, f) {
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
	term, groups, earliest := total.Term.Index, map[int]*group{}, c.lateFrom()
	for f := range c.kept[term].members() {
		if at := c.instances.arrivalOf(f); at != 0 && isLate(at, earliest) || c.search.stopped() { // an earlier try may yet make a late one count
			continue
		}
		if groupOf[f] == 0 {
			c.kept[term].drop(f)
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
		c.pickFact(&c.search.own, total.Term, f)
		switch c.addCounted(total, &g.subtotal); {
		case total.Additive():
			if c.standIns[member{g.newest, term}] = (standIn{subtotal: g.subtotal}); f != g.newest {
				c.kept[term].drop(f)
			}
		case !g.subtotal.Differs(&earlier):
			c.kept[term].drop(f)
		}
	}
}
