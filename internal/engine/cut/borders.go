package cut

import (
	"math"
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// Each share chooses the borders that it would choose alone, from the steps that it can tell apart. A cut has those of all.
// See journal/a-haze-for-each-share.md.

// findViews works out which shares can tell each step from the one before it.
func (c *cutter) findViews() {
	c.owners, c.changes, c.numbers = *c.past.ownersOfFacts(c.g.Facts()), make([]shareSet, len(c.Steps)), map[string]int32{}
	c.past.owners = owners{} // the cut's will lack the repeats
	runs := map[runKey]run{}
	for i := range int32(len(c.Steps)) {
		s := &c.Steps[i]
		if c.changes[i] = c.past.allShares(); i == 0 || len(c.rules.Shares) <= 1 || c.work.Stopped() {
			continue
		}
		c.changes[i] = c.changedPasts(i)
		for share := range c.changes[i].each() {
			delete(runs, runKey{s.Source, share})
		}
		for share := range c.owners.of(c.g.FactAt(i)).each() {
			switch {
			case s.Detached || !c.repeats(runs, runKey{s.Source, share}, c.g.FactAt(i)):
				c.changes[i] |= share
			case int(i) < c.Old:
				c.owners.factsOf(share).Drop(c.g.FactAt(i))
			}
		}
	}
}

// changedPasts returns the shares for which a step follows more than its source's previous one, or has another uncertainty.
func (c *cutter) changedPasts(i int32) shareSet {
	s := &c.Steps[i]
	changed := c.unresolved(i).differences(c.unresolved(s.Previous))
	for band := (c.g.FactsBelow(int(i)+1) - 1) / bitset.BandSize; s.Linked && band >= 0 && c.owners.any&^changed != 0; band-- {
		var added bitset.Row
		c.g.Added(&added, c.g.LinksOf(i), s.Previous, band)
		changed |= c.owners.ofAny(&added, band, c.owners.any&^changed)
		c.work.Visit(bitset.BandBlocks)
	}
	return changed
}

// unresolved returns a step's uncertainty, without the covers that a vague one has in its own past.
func (c *cutter) unresolved(step int32) Uncertainty {
	return slices.DeleteFunc(slices.Clone(c.past.UncertaintyOf(step)), func(b blur) bool { return b.cover >= 0 && c.g.Reaches(step, int(b.cover)) })
}

// run is the latest facts of a source that are all alike to a share.
type run struct{ first, length int }

type runKey struct {
	source int32
	share  shareSet
}

// repeats adds a fact to its run, and reports whether the share would not have found it worth keeping.
func (c *cutter) repeats(runs map[runKey]run, key runKey, f int) bool {
	roles := slices.DeleteFunc(slices.Clone(c.key.Roles(f)), func(role *rules.Role) bool { return !key.share.has(role.Rule) })
	r, enough := runs[key], c.rules.CopiesOf(roles)
	differs := func(role *rules.Role) bool {
		matches := max(c.key.Mark(f, role).Truth(search.Guard), c.key.Mark(r.first, role).Truth(search.Guard)) != rules.False
		return matches && c.kindOf(role.Term, f) != c.kindOf(role.Term, r.first)
	}
	if enough == 0 || r.length == 0 || c.past.IsOld(f) || c.key.Type(f) != c.key.Type(r.first) || slices.ContainsFunc(roles, differs) {
		r = run{first: f}
	}
	runs[key] = run{r.first, r.length + 1}
	return enough > 0 && r.length >= enough
}

// seenBy returns the first step of a source that a share can't tell from a given one.
func (c *cutter) seenBy(share shareSet) []int32 {
	first := make([]int32, len(c.changes))
	for i, changes := range c.changes {
		if first[i] = int32(i); changes&share == 0 {
			first[i] = first[c.Steps[i].Previous]
		}
	}
	return first
}

func (c *cutter) addBorder(step int32) {
	if step != 0 && int(step) < c.Old {
		c.borders.Add(int(step))
		c.stays.Add(int(c.Steps[step].Source))
	}
}

// divideAndKeep chooses the borders and the facts. If a share is short of room, it chooses again with none of its rules
// kept whole. Each border may cost every share some facts, so the open triggers of shadow rules yield to a live share too.
func (c *cutter) divideAndKeep() {
	for again := true; again; {
		if c.divide(); c.work.Stopped() {
			return
		}
		c.keepFacts()
		switch shadows := c.past.shadowShares(); {
		case c.work.Stopped():
			return
		case c.crowded&c.lavish != 0:
			c.frugal |= c.crowded & c.lavish
		case c.crowded&^shadows != 0 && c.pinning&shadows != 0:
			c.unpinned = shadows
		default:
			again = false
		}
	}
}

// divide finds the borders and cohorts. Where flows mix, each idle border splits many cohorts, and those would take the
// room that live flows need. So while the cohorts that were old before are many, it does without those that have been idle longest.
func (c *cutter) divide() {
	for _, limit := range [...]struct{ idleCuts, factsPerCohort int }{{math.MaxUint8, 6}, {32, 6}, {8, 2}, {3, 1}, {0, 0}} {
		if c.divideWith(limit.idleCuts, limit.idleCuts, limit.factsPerCohort) ||
			c.past.shadowShares() != 0 && c.divideWith(limit.idleCuts, 0, limit.factsPerCohort) {
			return
		}
	}
}

// divideWith takes how long the sources of live shares may have been idle, and those of shadow ones. It reports whether the cohorts are few enough.
func (c *cutter) divideWith(liveCuts, shadowCuts, factsPerCohort int) bool {
	c.borders, c.stays, c.cohorts = nil, nil, nil
	for i, s := range c.Sources {
		if s.Stays {
			c.stays.Add(i)
		}
	}
	c.pinTriggers()
	for share := range c.past.allShares().each() {
		if share&c.past.shadowShares() != 0 {
			c.chooseBorders(share, shadowCuts)
		} else {
			c.chooseBorders(share, liveCuts)
		}
	}
	c.findFutures()
	c.findCohorts()
	if c.work.Stopped() || c.past.facts == 0 || factsPerCohort == 0 {
		return true
	}
	for share := range (c.past.allShares() &^ c.past.shadowShares()).each() {
		var cohorts bitset.Set
		for f := range c.owners.factsOf(share).Members() {
			if f < c.past.facts {
				cohorts.Add(int(c.cohortOf[f]))
			}
		}
		if (cohorts.Count()-c.pending.CountOpen())*factsPerCohort > c.Facts {
			return false
		}
	}
	return int(slices.Max(c.cohortOf[:c.past.facts]))-c.pending.CountOpen() <= c.Facts && c.stays.Count() <= c.MostSources
}

// pinTriggers makes borders of those of open instances. Without that an answer may be uncertain, and "unlinked" can't tell the trigger's past.
func (c *cutter) pinTriggers() {
	c.pinning = 0
	for in := range c.pending.Open {
		switch step := c.g.StepOf(in.Trigger); {
		case in.Trigger >= c.facts:
		case !c.unpinned.has(in.Rule) && !c.Steps[step].Detached:
			c.addBorder(step)
			c.pinning |= shareOf(in.Rule)
		case in.Rule.Unlinked && in.Awaits:
			c.pending.Evict(in)
		}
	}
	c.pending.Pay()
	for source := range c.pending.Owed {
		c.stays.Add(source)
	}
}

// chooseBorders takes what recent or waiting events follow, and where sources may go on.
func (c *cutter) chooseBorders(share shareSet, idleCuts int) {
	first, old := c.seenBy(share), 0
	for i := range c.Old {
		if int(first[i]) == i && (!c.Steps[i].Detached || c.owners.factsOf(share).Has(c.g.FactAt(int32(i)))) {
			old++
		}
	}
	for i, parents := range c.parents {
		if i >= c.Old {
			// A recent step keeps its links, whichever share needs them.
			for _, p := range append(slices.Clip(parents), c.Steps[i].Previous) {
				c.addBorder(p)
				c.addBorder(first[p])
			}
		} else if old <= c.Idle && !c.Steps[i].Detached { // so few cost little
			c.addBorder(first[i])
		}
	}
	c.pinAwaited(first)
	for _, source := range c.likelySources(share, first, idleCuts) {
		c.stays.Add(source)
		c.addBorder(first[c.Sources[source].Last])
	}
}

// pinAwaited takes what waiters and dropped events follow. Closed waiters may name any number of old events, so only the newest get borders for those.
func (c *cutter) pinAwaited(first []int32) {
	room := c.Gaps
	for need := range c.pending.Needed {
		c.stays.Add(need.Source)
		step := first[need.Step]
		if need.Closed && int(step) < c.Old && step != 0 && !c.borders.Has(int(step)) {
			if room--; room < 0 {
				continue
			}
		}
		c.addBorder(step)
	}
}
