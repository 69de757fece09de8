package monitor

import (
	"math"
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// Each share chooses the ports that it would choose alone, from the steps that it can tell apart. A cut has those of all.
// See journal/a-haze-for-each-share.md.

// findViews works out which shares can tell each step from the one before it.
func (c *cutter) findViews() {
	h := &c.history
	c.owners, c.changes, c.numbers = *c.ownersOfFacts(len(h.facts)), make([]shareSet, len(h.steps)), map[string]int32{}
	c.derived.owners = owners{} // the cut's will lack the repeats
	runs := map[runKey]run{}
	for i := range int32(len(h.steps)) {
		s := &h.steps[i]
		if c.changes[i] = c.allShares(); i == 0 || len(c.rules.Shares) <= 1 || c.work.Stopped() {
			continue
		}
		c.changes[i] = c.changedPasts(i)
		for share := range c.changes[i].each() {
			delete(runs, runKey{s.source, share})
		}
		for share := range c.owners.of(h.FactAt(i)).each() {
			switch {
			case s.detached || !c.repeats(runs, runKey{s.source, share}, h.FactAt(i)):
				c.changes[i] |= share
			case int(i) < c.steps:
				c.owners.factsOf(share).Drop(h.FactAt(i))
			}
		}
	}
}

// changedPasts returns the shares for which a step follows more than its source's previous one, or has another haze.
func (c *cutter) changedPasts(i int32) shareSet {
	h, s := &c.history, &c.history.steps[i]
	changed := c.unresolved(i).differences(c.unresolved(s.previous))
	for band := (h.FactsBelow(int(i)+1) - 1) / bitset.BandSize; s.tag&edgeBits != 0 && band >= 0 && c.owners.any&^changed != 0; band-- {
		added := h.Added(h.LinksOf(i), s.previous, band)
		changed |= c.owners.ofAny(&added, band, c.owners.any&^changed)
		c.work.Visit(bitset.BandBlocks)
	}
	return changed
}

// unresolved returns a step's haze, without the covers that a vague one has in its own past.
func (c *cutter) unresolved(step int32) haze {
	return slices.DeleteFunc(slices.Clone(c.history.hazeOf(step)), func(b blur) bool { return b.cover >= 0 && c.history.Reaches(step, int(b.cover)) })
}

// run is the latest facts of a source that are all alike to a share.
type run struct{ first, length int }

type runKey struct {
	source int32
	share  shareSet
}

// repeats adds a fact to its run, and reports whether the share would not have found it worthKeeping.
func (c *cutter) repeats(runs map[runKey]run, key runKey, f int) bool {
	roles := slices.DeleteFunc(slices.Clone(c.format.keptOf(c.typeOf(f)).Roles), func(role *rules.Role) bool { return !key.share.has(role.Rule) })
	r, enough := runs[key], c.rules.CopiesOf(roles)
	differs := func(role *rules.Role) bool {
		matches := max(c.markOf(f, role.Index).Truth(search.Guard), c.markOf(r.first, role.Index).Truth(search.Guard)) != rules.False
		return matches && c.kindOf(role.Term, f) != c.kindOf(role.Term, r.first)
	}
	if enough == 0 || r.length == 0 || c.isOld(f) || c.typeOf(f) != c.typeOf(r.first) || slices.ContainsFunc(roles, differs) {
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
			first[i] = first[c.history.steps[i].previous]
		}
	}
	return first
}

func (c *cutter) addPort(step int32) {
	if step != 0 && int(step) < c.steps {
		c.ports.Add(int(step))
		c.stays.Add(int(c.history.steps[step].source))
	}
}

// divideAndKeep chooses the ports and the facts. If a share is short of room, it chooses again with none of its rules
// kept whole. Each port may cost every share some facts, so the open triggers of shadow rules yield to a live share too.
func (c *cutter) divideAndKeep() {
	for again := true; again; {
		if c.divide(); c.work.Stopped() {
			return
		}
		c.keepFacts()
		switch shadows := c.shadowShares(); {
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
	for _, rule := range c.rules.Rules {
		if c.isWhole(rule) && !c.keepsWhole(rule) {
			c.commit(c.appendRuleFlags(rule.Index, thinned))
		}
	}
}

// divide finds the ports and zones. Where flows mix, each idle port splits many zones, and those would take the
// room that live flows need. So while the zones that were old before are many, it does without those that have been idle longest.
func (c *cutter) divide() {
	for _, limit := range [...]struct{ idleCuts, factsPerZone int }{{math.MaxUint8, 6}, {32, 6}, {8, 2}, {3, 1}, {0, 0}} {
		if c.divideWith(limit.idleCuts, limit.idleCuts, limit.factsPerZone) ||
			c.shadowShares() != 0 && c.divideWith(limit.idleCuts, 0, limit.factsPerZone) {
			return
		}
	}
}

// divideWith takes how long the sources of live shares may have been idle, and those of shadow ones. It reports whether the zones are few enough.
func (c *cutter) divideWith(liveCuts, shadowCuts, factsPerZone int) bool {
	c.ports, c.stays, c.zones = nil, nil, nil
	c.keepPartitions()
	c.pinTriggers()
	for share := range c.allShares().each() {
		if share&c.shadowShares() != 0 {
			c.choosePorts(share, shadowCuts)
		} else {
			c.choosePorts(share, liveCuts)
		}
	}
	c.findFutures()
	c.findZones()
	if c.work.Stopped() || c.cut.facts == 0 || factsPerZone == 0 {
		return true
	}
	for share := range (c.allShares() &^ c.shadowShares()).each() {
		var zones bitset.Set
		for f := range c.owners.factsOf(share).Members() {
			if f < c.cut.facts {
				zones.Add(int(c.zoneOf[f]))
			}
		}
		if (zones.Count()-c.instances.count)*factsPerZone > c.sizes.Facts {
			return false
		}
	}
	return int(slices.Max(c.zoneOf[:c.cut.facts]))-c.instances.count <= c.sizes.Facts && c.stays.Count() <= maxSources*3/4
}

// pinTriggers makes ports of those of open instances. Without that an answer may be hazy, and "unlinked" can't tell the trigger's past.
func (c *cutter) pinTriggers() {
	c.pinning = 0
	for i, g := range c.instances.openFrom(c.instances.first) {
		if g.fact == none || int(g.fact) >= c.facts {
			continue
		}
		switch rule, step := c.rules.Rules[g.rules[i-g.first]], c.history.StepOf(int(g.fact)); {
		case !c.unpinned.has(rule) && !c.history.steps[step].detached:
			c.addPort(step)
			c.pinning |= shareOf(rule)
		case rule.Unlinked && c.instances.awaits(i):
			c.evict(rule, i, int(g.fact))
		}
	}
	c.pay()
	for _, v := range c.owed {
		c.stays.Add(v.trigger.source)
	}
	for _, h := range c.doubts.open() {
		if h.trigger.seq > 0 {
			c.stays.Add(h.trigger.source)
		}
	}
}

// choosePorts takes what recent or waiting events follow, and where sources may go on.
func (c *cutter) choosePorts(share shareSet, idleCuts int) {
	h, first, old := &c.history, c.seenBy(share), 0
	for i := range c.steps {
		if int(first[i]) == i && (!h.steps[i].detached || c.owners.factsOf(share).Has(h.FactAt(int32(i)))) {
			old++
		}
	}
	for i, parents := range c.parents {
		if i >= c.steps {
			// A recent step keeps its links, whichever share needs them.
			for _, p := range append(slices.Clip(parents), h.steps[i].previous) {
				c.addPort(p)
				c.addPort(first[p])
			}
		} else if old <= c.sizes.Idle && !h.steps[i].detached { // so few cost little
			c.addPort(first[i])
		}
	}
	c.pinAwaited(first)
	for _, source := range c.likelySources(share, first, idleCuts) {
		c.stays.Add(source)
		c.addPort(first[h.sources[source].last])
	}
}

// pinAwaited takes what waiters and dropped events follow. Closed waiters may name any number of old events, so only the newest get ports for those.
func (c *cutter) pinAwaited(first []int32) {
	h, room := &c.history, c.sizes.Gaps
	for _, w := range slices.Backward(c.waiting.waiters) {
		for edge, ok := w.at, !w.left; ok; edge, ok = w.edges.next(c.Monitor) {
			c.stays.Add(edge.source)
			step := first[h.stepAt(edge)]
			if w.deadline == 0 && int(step) < c.steps && step != 0 && !c.ports.Has(int(step)) {
				if room--; room < 0 {
					continue
				}
			}
			c.addPort(step)
		}
	}
	for at := range c.waiting.missing {
		c.stays.Add(at.source)
		c.addPort(first[h.stepAt(at)])
	}
}
