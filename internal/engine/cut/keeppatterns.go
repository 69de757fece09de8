package cut

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// The old part of a chain's match is its first few steps. All that a later event can tell of it is who sees the last
// of those with no "not" event between, and the values of all. So the facts of each step are sorted into classes by
// their values and the classes that lead to them. One is kept for each class and set of viewers, with what leads to it.

// blocking is the old facts of a "not" term or of a marker.
type blocking struct {
	term          *rules.Term
	members, sure bitset.Set
	// If the term reads the event before it, that has the term from, and barrier has the checks.
	barrier *rules.Barrier
	from    *rules.Term
	// first has for some facts the members after them that follow no sure one.
	first map[int][]blocker
	left  bitset.Set
}

type blocker struct {
	fact int
	sure bool
}

// blockingBy returns nil for no term.
func (c *cutter) blockingBy(term *rules.Term, barrier *rules.Barrier) *blocking {
	if term == nil {
		return nil
	}
	return &blocking{term: term, members: c.oldMembers(term, false), sure: c.oldMembers(term, true), barrier: barrier, first: map[int][]blocker{}}
}

// blockersOf returns the members that follow a fact and no sure such member, in ascending order. b may be nil.
func (c *cutter) blockersOf(f int, b *blocking) []blocker {
	if b == nil {
		return nil
	}
	found, known := b.first[f]
	if known {
		return found
	}
	s := c.search
	b.left = append(b.left[:0], c.factsIn(c.futureOf(f))...)
	b.left.Retain(b.members)
	c.noteRow()
	for x, failed := b.left.NextFrom(f), 0; x != none && !s.Stopped(); x = b.left.NextFrom(x + 1) {
		truth := rules.True
		if b.barrier != nil {
			s.Pick(b.barrier.From, b.from, f)
			s.Pick(rules.Own, b.term, x)
			truth = c.search.TruthOf(b.barrier.Checks)
		}
		if truth == rules.False {
			if failed++; failed == search.JoinAfter {
				c.skipFailing(b, x)
			}
			continue
		}
		found = append(found, blocker{x, truth == rules.True && b.sure.Has(x)})
		if found[len(found)-1].sure {
			b.left.Remove(c.factsIn(c.futureOf(x)))
			c.noteRow()
		}
	}
	b.first[f] = found
	return found
}

// skipFailing removes from what is left above a fact all that an index shows to fail the barrier's checks.
func (c *cutter) skipFailing(b *blocking, above int) {
	c.past.scratch.Open(c.g, c.search.Possible(b.term), c.facts, none, nil)
	if c.search.Join(&c.past.scratch, b.barrier.Checks, b.term, rules.Own, search.EveryLevel); !c.past.scratch.Filtered() {
		return
	}
	var passing bitset.Set
	for x := c.past.scratch.Next(); x > above; x = c.past.scratch.Next() {
		passing.Add(x)
	}
	b.left.Retain(passing)
}

// reach sets row to the borders and facts that follow f with no blocker between: surely so, or possibly.
func (c *cutter) reach(row bitset.Set, f int, b *blocking, sure bool) bitset.Set {
	row = append(row[:0], c.futureOf(f)...)
	for _, x := range c.blockersOf(f, b) {
		if sure || x.sure {
			row.Remove(c.futureOf(x.fact))
			c.noteRow()
		}
	}
	c.noteRow()
	return row
}

// fate numbers the sets of borders that have a blocker of some fact in their past: surely, and possibly.
type fate struct {
	sure, possible bitset.Tree
	dead           bool // no border is left that sees the fact
}

func (c *cutter) fateOf(f int, b *blocking) fate {
	borders, blockers := c.cohorts[c.cohortOf[f]].borders, c.blockersOf(f, b)
	if len(blockers) == 0 {
		return fate{none, none, borders == bitset.EmptyTree}
	}
	if x := blockers[0]; x.sure && c.cohortOf[x.fact] == c.cohortOf[f] {
		return fate{none, none, true}
	}
	var sure, possible []bitset.Tree
	for _, x := range blockers {
		if possible = append(possible, c.cohorts[c.cohortOf[x.fact]].borders); x.sure {
			sure = append(sure, c.cohorts[c.cohortOf[x.fact]].borders)
		}
	}
	blocked := c.forest.Union(sure, nil)
	if c.forest.Within(borders, blocked) {
		return fate{none, none, true}
	}
	return fate{sure: blocked, possible: c.forest.Union(possible, nil)}
}

// keepBlockers keeps the members of b that stand between one of some facts and a border, or one of the facts in viewers.
func (c *cutter) keepBlockers(facts bitset.Set, b *blocking, viewers bitset.Set) {
	var unblocked, unsure bitset.Set
	for f := range facts.Members() {
		unblocked = append(unblocked[:0], c.futureOf(f)...)
		c.factsIn(unblocked).Retain(viewers)
		unsure = append(unsure[:0], unblocked...)
		for _, x := range c.blockersOf(f, b) {
			after := c.futureOf(x.fact)
			if c.noteRow(); unblocked.Meets(after) || x.sure && unsure.Meets(after) {
				c.kept[b.term.Index].Add(x.fact)
				if unblocked.Remove(after); x.sure {
					unsure.Remove(after)
				}
			}
		}
	}
}

// keepTraces leaves a sign of each cohort that has members of b, and keeps its newest uncertain one, which may follow more than is known.
func (c *cutter) keepTraces(rule *rules.Rule, b *blocking) {
	var shown, uncertain bitset.Set
	for x := range b.members.Members() {
		if z := int(c.cohortOf[x]); c.past.isUncertain(rule, x) && !uncertain.Has(z) {
			uncertain.Add(z)
			c.kept[b.term.Index].Add(x)
		}
	}
	for x := range c.kept[b.term.Index].Members() {
		shown.Add(int(c.cohortOf[x]))
	}
	for x := range b.members.Members() {
		if z := int(c.cohortOf[x]); !shown.Has(z) {
			shown.Add(z)
			c.lose(c.rules.Subject(rule), loss{fact: x, kind: lostTrace})
		}
	}
}

// stage is the old facts of one step, by class.
type stage struct {
	term    *rules.Term
	members bitset.Set
	not     *blocking // or nil
	classOf []int32   // by fact
	classes int32
}

// thinning is the work on one pattern.
type thinning struct {
	*cutter
	rule    *rules.Rule
	markers *blocking
	// copies is how many like facts a chain needs, since the other chains may take some.
	copies int
	// These are for a rule with "unlinked". See hasLooseArrow and mayBeBarred.
	loose, barred bool
}

// thinPattern leaves all facts if some "not" term reads more than the event before it.
func (c *cutter) thinPattern(rule *rules.Rule, markers *blocking) {
	plan, chains := rule.WholePlan(), make([][]*stage, len(rule.Pattern.Chains))
	if !plan.TiesAreLocal() {
		return
	}
	loose := rule.Unlinked && c.search.HasLooseArrow(rule)
	c.search.Start(plan, false)
	for i, chain := range rule.Pattern.Chains {
		for _, step := range chain {
			s := &stage{term: step.Term, members: c.kept[step.Term.Index], not: c.blockingBy(step.Not, plan.BarrierOf(step.Not))}
			if chains[i] = append(chains[i], s); s.not != nil {
				s.not.from = step.Term
			}
		}
	}
	for _, term := range rule.Demanded() {
		c.kept[term.Index] = nil
	}
	if rule.Pattern.Concurrent { // either may be the newer one
		chains = [][]*stage{{chains[0][0], chains[1][0]}, {chains[1][0], chains[0][0]}}
	}
	for _, chain := range chains {
		t := thinning{c, rule, markers, 1 + len(plan.Levels) - len(chain), loose, rule.Unlinked && mayBeBarred(rule)}
		t.thin(chain)
	}
}

func (t *thinning) thin(chain []*stage) {
	for k, s := range chain {
		if t.classify(s); k > 0 {
			t.refine(chain[k-1], s)
		}
	}
	var next bitset.Set
	for k, s := range slices.Backward(chain) {
		kept := t.chooseForViewers(s, k == len(chain)-1 || t.rule.Pattern.Concurrent)
		t.eachLead(s, next, func(leads []int, _, _ bitset.Set, _ bool) {
			for _, f := range leads {
				kept.Add(f)
			}
		})
		if s.not != nil {
			t.keepBlockers(kept, s.not, next)
			t.keepTraces(t.rule, s.not)
		}
		for f := range kept.Members() {
			t.kept[s.term.Index].Add(f)
		}
		next = kept
	}
}

// classify sorts a stage's facts by what they are themselves.
func (t *thinning) classify(s *stage) {
	type key struct {
		kind, cohort int32
		marked       fate
	}
	numbers := map[key]int32{}
	s.classOf = make([]int32, t.facts)
	for f := range s.members.Members() {
		k := key{kind: t.kindOf(s.term, f)}
		if t.markers != nil || t.rule.Pattern.Concurrent { // it is not seen just because the next step is
			k.cohort, k.marked = t.cohortOf[f], t.fateOf(f, t.markers)
		}
		if _, ok := numbers[k]; !ok {
			numbers[k] = int32(len(numbers))
		}
		s.classOf[f] = numbers[k]
	}
	s.classes = int32(len(numbers))
}

// ledTo sets row so that its facts are those which may take the next step after f.
func (t *thinning) ledTo(row bitset.Set, s *stage, f int, sure bool) bitset.Set {
	if row = t.reach(row, f, s.not, sure); t.rule.Pattern.Concurrent {
		for i := range row {
			row[i] = ^row[i]
		}
		t.factsIn(row).RemoveBelow(f + 1)
	}
	return row
}

// eachLead goes through a stage's classes, for sure leads and then for possible ones. It gives enough of the class's facts that each
// target has its copies or all that lead to it, the targets that have some, and those that have their copies. visit may remove targets.
func (t *thinning) eachLead(s *stage, targets bitset.Set, visit func(leads []int, some, enough bitset.Set, sure bool)) {
	byClass := make([][]int, s.classes)
	for f := range s.members.Members() {
		byClass[s.classOf[f]] = append(byClass[s.classOf[f]], f)
	}
	var row bitset.Set
	atLeast := make([]bitset.Set, t.copies) // the targets with one lead, two, and so on
	for _, sure := range []bool{true, false} {
		for _, facts := range byClass {
			if len(facts) == 0 || targets.Within(nil) || !sure && s.not == nil || t.work.Stopped() {
				continue
			}
			for i := range atLeast {
				atLeast[i] = atLeast[i].Emptied(bitset.BlocksFor(t.facts))
			}
			var leads []int
			for _, f := range facts {
				row = t.ledTo(row, s, f, sure)
				led := t.factsIn(row)
				if led.Retain(targets); led.Within(atLeast[t.copies-1]) {
					continue
				}
				leads = append(leads, f)
				for _, counted := range atLeast {
					for i, word := range led {
						led[i], counted[i] = word&counted[i], word|counted[i]
					}
				}
			}
			visit(leads, atLeast[0], atLeast[t.copies-1], sure)
		}
	}
}

// maxSplits is how often a fact's class is split before the fact is taken to be unlike any other.
const maxSplits = 256

// refine splits a stage's classes until the same ones lead to all facts of each. Where fewer than its copies do, they must be the same facts.
func (t *thinning) refine(earlier, s *stage) {
	targets, splits := slices.Clone(s.members), make([]int, t.facts)
	renamed := map[int32]int32{}
	split := func(facts bitset.Set) {
		clear(renamed)
		for f := range facts.Common(targets, 0) {
			class, ok := renamed[s.classOf[f]]
			if splits[f]++; splits[f] == maxSplits {
				class, s.classes = s.classes, s.classes+1
				targets.Drop(f)
			} else if !ok {
				class, renamed[s.classOf[f]], s.classes = s.classes, s.classes, s.classes+1
			}
			s.classOf[f] = class
			t.work.Visit(effort.Candidate)
		}
	}
	var row bitset.Set
	t.eachLead(earlier, targets, func(leads []int, some, enough bitset.Set, sure bool) {
		for _, f := range leads {
			if !some.Within(enough) {
				row = t.ledTo(row, earlier, f, sure)
				t.factsIn(row).Remove(enough)
				split(t.factsIn(row))
			}
		}
		split(enough)
	})
	clear(renamed)
	for f := range s.members.Members() {
		if _, ok := renamed[s.classOf[f]]; !ok {
			renamed[s.classOf[f]] = int32(len(renamed))
		}
		s.classOf[f] = renamed[s.classOf[f]]
	}
	s.classes = int32(len(renamed))
}

// chooseForViewers returns the facts of a stage that later events need. Of those that nobody sees unblocked, it takes only enough for messages.
func (t *thinning) chooseForViewers(s *stage, endsChain bool) (kept bitset.Set) {
	type key struct {
		cohort, class int32
		blocked       fate
		prefix        rules.Truth
		uncertain     bool
	}
	type group struct {
		count int
		class int32 // of all that are kept, or none
	}
	// Some rules take a match wherever it lies.
	anywhere, groups := endsChain && t.rule.Kind == rules.Never || t.rule.Unlinked, map[key]group{}
	for f := range s.members.Members() {
		k := key{cohort: t.cohortOf[f], class: s.classOf[f], blocked: t.fateOf(f, s.not)}
		if k.blocked.dead && (!anywhere || s.not != nil) {
			k.class, k.prefix, k.uncertain = none, t.key.Mark(f, s.term.Role(t.key.Type(f))).Truth(search.Prefix), t.past.isUncertain(t.rule, f)
		}
		g := groups[k]
		switch alike := g.count == 0 || g.class == s.classOf[f]; {
		case g.count < t.copies:
			if g.count, g.class = g.count+1, s.classOf[f]; !alike {
				g.class = none
			}
			groups[k] = g
			kept.Add(f)
		case t.rule.Unlinked:
			t.loseLinkable(s, f, alike, endsChain, k.blocked.dead)
		case !alike && endsChain && t.key.Tracks(t.rule):
			t.loseMember(t.rule, s.term, f, lostUnlinked)
		}
	}
	return kept
}
