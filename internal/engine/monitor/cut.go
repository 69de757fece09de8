package monitor

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
	"rove.example/rove/internal/model/verdict"
)

// A key that never ends has its old history folded into a cut. See journal/cuts.md.
//
// The old steps that later events are likely to name stay as they are, and are the cut's ports. Whatever is known of a later
// event's past, its old part is thus the past of some ports. So the old facts that lie before the same ports, a zone, are
// seen all together or not at all, and a rule needs only a few of each zone (keep.go).
//
// The invariant is that an event with no haze (haze.go) gets the verdicts that the whole history would give it,
// but for a rule that has a loss in its sight. The others are those verdicts, or "limit".

// CutSizes says how much a cut leaves. Tests make it small.
type CutSizes struct {
	// Recent is how many of the latest events no cut takes. One is made after each half as many.
	Recent int
	// Idle is how many sources with no recent event keep their last step as a port, for each kind that likelySources knows.
	Idle int
	// Facts bounds the old facts that the rules of one share keep, and Open their old triggers with open instances.
	Facts, Open int
	// Gaps bounds the ports of the events that wait past their timeout, and sets the rest of their allowance. 0 stands for the usual number.
	Gaps int
}

// CutAt replaces the usual sizes, unless they are zero. That holds until the next Load.
func (m *Monitor) CutAt(sizes CutSizes) {
	if sizes != (CutSizes{}) {
		m.sizes = sizes
		m.sizes.Gaps = cmp.Or(sizes.Gaps, usualCuts.Gaps)
	}
}

// cut is what a state says about its cuts.
type cut struct {
	number int    // of the latest, or 0
	salt   uint64 // sets this monitor's rows apart from those of any earlier one of its key
	ready  uint64 // how many events were ready at the latest
	// The steps and facts below these are old. coming has where the next two cuts will end.
	steps, facts int
	coming       [2]int
	// doubted has, by rule, the facts whose open instances may have been answered by an event that is hazy or given up.
	doubted []doubts

	ages     []age  // by source, as far as a cut or a row has told
	retired  bool   // some source has been
	departed uint64 // the events of those that are
	anchors  []anchor
	anchored int // how many there have been
	// lineup counts the adoptions that have changed what a shareSet means, or what a start is.
	lineup int

	standIns map[member]search.StandIn
	losses   [][]loss // by subject
}

// doubts is all facts below some, and a few others.
type doubts struct {
	below  int
	others bitset.Set
}

func (m *Monitor) isDoubted(rule *rules.Rule, f int) bool {
	return m.cut.number > 0 && (f < m.cut.doubted[rule.Index].below || m.cut.doubted[rule.Index].others.Has(f))
}

// doubtTrigger is due when a search for what it waits for has failed, and might not have in the whole history.
func (m *Monitor) doubtTrigger(rule *rules.Rule, f int) {
	m.commit(codec.Uint(codec.Uint(m.begin(tagDoubted), rule.Index), f+1))
}

// member is a fact in the role of a term.
type member struct{ fact, term int }

// HasCut reports whether the monitor has had one.
func (m *Monitor) HasCut() bool { return m.cut.number > 0 }

// HasCut is that for a state, of which it reads only the start. A cut makes the flags its first record.
func HasCut(state []byte) bool {
	return len(state) > 2 && state[1] == tagFlags && flags(new(codec.NewReader(state[2:])).Uint())&hasCut != 0
}

func (m *Monitor) readyEvents() uint64 { return m.events - uint64(m.waiting.count) }

// CutsWithin reports whether so many more events may bring a cut.
func (m *Monitor) CutsWithin(events int) bool {
	more, recent := uint64(events), uint64(m.sizes.Recent)
	return m.events+more > recent && (m.cut.number == 0 || 2*(m.readyEvents()+more-m.cut.ready) >= recent)
}

// cutIfDue makes a cut if it is time, and reports whether it was.
func (m *Monitor) cutIfDue() bool {
	if !m.CutsWithin(0) || m.encoding <= AbridgedValues || m.work.Abandoned() {
		return false
	}
	if m.cut.number == 0 {
		m.cut.salt, m.cut.coming = xxhash.Sum64(m.log)+uint64(m.current.now), [2]int{1, 1}
	}
	for i, end := range m.cut.coming { // only a damaged state has fewer
		m.cut.coming[i] = min(end, len(m.history.steps))
	}
	if m.history.blind {
		m.regainSight()
	}
	m.findNames()
	m.endOldestInstances()
	m.work.AllowAll()
	c := cutter{Monitor: m, steps: m.cut.coming[0], facts: m.history.FactsBelow(m.cut.coming[0])}
	for _, stage := range []func(){c.noteOutsiders, c.ageSources, c.findParents, c.findViews, c.divideAndKeep, c.findCovers, c.rewrite} {
		if m.work.Stopped() {
			return true
		}
		stage()
	}
	if !m.work.Abandoned() {
		m.cut.number, m.cut.ready, m.cut.coming = m.cut.number+1, m.readyEvents(), [2]int{m.cut.coming[1], len(m.history.steps)}
		m.flags |= hasCut
		m.unthrottle()
		m.compact()
		m.dropSparePieces()
		m.findNames() // for the rest of this Fold
	}
	return true
}

// regainSight makes the blind steps hazy, so that what follows them is judged again as far as it can be.
// They may hide any fact so far, so the coming cut takes all.
func (m *Monitor) regainSight() {
	h := &m.history
	for i := range h.steps {
		if s := &h.steps[i]; s.tag == blindStep {
			s.tag, s.haze = 0, h.addHaze(haze{{cover: lostPast, shares: m.allShares()}})
			h.Link(int32(i), s.previous)
		}
	}
	m.cut.coming = [2]int{len(h.steps), len(h.steps)}
	m.flags |= wasBlind
}

// endOldestInstances gives up those for whose triggers the coming cut has no room.
func (m *Monitor) endOldestInstances() {
	old, triggers := int32(m.history.FactsBelow(m.cut.coming[0])), make([]bitset.Set, len(m.rules.Shares))
	for i, g := range m.instances.openFrom(m.instances.first) {
		if g.fact != none && g.fact < old {
			triggers[m.rules.Rules[g.rules[i-g.first]].Share].Add(int(g.fact))
		}
	}
	claims := make([]claim, len(triggers))
	for share, facts := range triggers {
		claims[share] = claim{share: share, facts: slices.Collect(facts.Members())}
	}
	m.ration(claims, m.sizes.Open)
	for i, g := range m.instances.openFrom(m.instances.first) {
		rule := m.rules.Rules[g.rules[i-g.first]]
		if c := &claims[rule.Share]; c.granted < len(c.facts) && g.fact != none && int(g.fact) <= c.facts[c.granted] && m.instances.awaits(i) {
			m.evict(rule, i, int(g.fact))
		}
	}
	m.pay()
}

// evict ends an open instance for lack of room. Its verdict is owed.
func (m *Monitor) evict(rule *rules.Rule, i, trigger int) {
	const message = "the key has too many triggers that wait for an answer"
	m.markFor(rule, verdict.Limit, message)
	m.out.say(message)
	m.out.finding.Record = m.instances.groupOf(i).record
	if !(settler{m}).takes(rule, m.history.placeOf(trigger), verdict.Inconclusive, verdict.Limit) {
		m.commit(m.appendOwed(owed{rule.Index, m.history.placeOf(trigger), verdict.Inconclusive, verdict.Limit, m.out.putAside()}))
	}
	m.settle(i)
}

// cutter makes one cut. All its numbers are those from before that.
type cutter struct {
	*Monitor
	steps, facts int // those below these are old

	parents [][]int32 // for each step, those that it directly follows
	owners  owners
	changes []shareSet // for each step, the shares that can tell it from its source's previous one
	// pinning has the shares whose open triggers are ports, unpinned those whose may not be, and crowded those that are short of room.
	pinning, unpinned, crowded shareSet
	// lavish has those with a rule that keepsWhole, and frugal those that have no room for that.
	lavish, frugal shareSet

	stays bitset.Set // the sources that are not retired
	ports bitset.Set // of steps
	// futures has one for each old step, in forest. Its row is a set of its ports, which takes portWords, and then one of its facts.
	futures          []future
	forest           bitset.Forest
	lastRow          bitset.Set
	portWords, width int

	zones  []zone
	zoneOf []int32   // by fact
	covers [][]cover // for each old step

	kept     []bitset.Set // by term
	standIns map[member]search.StandIn
	losses   map[lossKey]loss
	doubted  []doubts
	markers  *blocking        // the last that markersOf gave
	numbers  map[string]int32 // see numberOf
}

// future is the ports at or after a step, and the old facts after it.
type future struct{ ports, facts bitset.Tree }

type zone struct {
	ports bitset.Tree
	// witness is a fact that is kept. It is in an event's past just if the zone is.
	witness int
}

func (c *cutter) findParents() {
	h := &c.history
	c.parents = make([][]int32, len(h.steps))
	var last bitset.Set
	var latest []int32
	for i := 1; i < len(h.steps) && !c.work.Stopped(); i++ {
		l := h.LinksOf(int32(i))
		if c.parents[i] = l.Steps; l.Spelled != nil {
			if !slices.Equal(l.Spelled.Trimmed(), last) {
				last, latest = l.Spelled.Trimmed(), c.latestOldSteps(l.Spelled)
			}
			c.parents[i] = latest
		}
	}
}

// latestOldSteps returns the steps of those old facts of a past that no other follows.
func (c *cutter) latestOldSteps(past bitset.Set) (steps []int32) {
	left := slices.Clone(past)
	for f := range past.Members() {
		if f >= c.facts || !left.Has(f) {
			continue
		}
		steps = append(steps, c.history.StepOf(f))
		for band := 0; band*bitset.BandSize < f; band++ {
			var before bitset.Row
			c.history.PastOf(&before, f, band)
			left[band*bitset.BandBlocks:].Remove(before[:])
			c.work.Visit(bitset.BandBlocks)
		}
	}
	return steps
}

// futureOf returns the row of a fact, which is valid until the next call. In such a row, a fact's bit is its column.
func (c *cutter) futureOf(f int) bitset.Set {
	after := c.futures[c.history.StepOf(f)]
	c.lastRow = c.lastRow.Emptied(c.width)
	c.forest.Spell(c.lastRow, after.ports)
	c.forest.Spell(c.factsIn(c.lastRow), after.facts)
	return c.lastRow
}

func (c *cutter) factsIn(row bitset.Set) bitset.Set { return row[c.portWords:] }

func (c *cutter) findFutures() {
	port := c.ports.Count()
	c.portWords = bitset.BlocksFor(port)
	c.width = c.portWords + bitset.BlocksFor(c.facts)
	c.futures, c.forest = make([]future, c.steps), bitset.NewForest(max(port, c.facts))
	children := make([][]int32, c.steps)
	var ports, facts []bitset.Tree
	var members []int
	for i := c.steps - 1; i > 0 && !c.work.Stopped(); i-- {
		ports, facts, members = ports[:0], facts[:0], members[:0]
		for _, child := range children[i] {
			ports, facts = append(ports, c.futures[child].ports), append(facts, c.futures[child].facts)
			if f := c.history.FactAt(child); f != none {
				members = append(members, f)
			}
			c.noteRow()
		}
		c.futures[i].facts, children[i] = c.forest.Union(facts, members), nil
		if members = members[:0]; c.ports.Has(i) {
			port--
			members = append(members, port)
		}
		c.futures[i].ports = c.forest.Union(ports, members)
		for _, p := range c.parents[i] {
			children[p] = append(children[p], int32(i))
		}
	}
}

// noteRow accounts for a pass over one row.
func (c *cutter) noteRow() { c.work.Visit(1 + c.width/4) }

func (c *cutter) findZones() {
	c.zoneOf, c.numbers = make([]int32, c.facts), map[string]int32{}
	byPorts := map[bitset.Tree]int32{}
	for f := range c.facts {
		ports := c.futures[c.history.StepOf(f)].ports
		if _, ok := byPorts[ports]; !ok {
			byPorts[ports], c.zones = int32(len(c.zones)), append(c.zones, zone{ports, f})
		}
		c.zoneOf[f] = byPorts[ports]
	}
}

// numberOf numbers texts from 0, so that equal ones have the same number.
func (c *cutter) numberOf(text []byte) int32 {
	n, ok := c.numbers[string(text)]
	if !ok {
		n = int32(len(c.numbers))
		c.numbers[string(text)] = n
	}
	return n
}

// cover is a zone, wholeCut or lostPast. Whoever sees all of a step's covers for a share has that share's part of its past.
type cover struct {
	zone   int32
	shares shareSet
}

func (c *cutter) findCovers() {
	h := &c.history
	c.covers = make([][]cover, c.steps)
	for i := 1; i < c.steps; i++ {
		others := c.allShares()
		if f := h.FactAt(int32(i)); f != none {
			own := c.owners.of(f)
			c.covers[i], others = c.withCover(nil, cover{c.zoneOf[f], own}), others&^own
		}
		for _, p := range c.parents[i] {
			for _, z := range c.covers[p] {
				c.covers[i] = c.withCover(c.covers[i], cover{z.zone, z.shares & others})
			}
		}
		for _, b := range h.hazeOf(int32(i)) {
			c.covers[i] = c.withCover(c.covers[i], cover{c.zoneOfCover(b.cover), b.shares & others})
		}
	}
}

func (c *cutter) zoneOfCover(f int32) int32 {
	if f <= wholeCut {
		return f
	}
	return c.zoneOf[f]
}

// implies reports whether whoever sees one zone sees another.
func (c *cutter) implies(a, b int32) bool {
	if min(a, b) <= wholeCut {
		return a <= b
	}
	return a == b || c.forest.Within(c.zones[a].ports, c.zones[b].ports)
}

// withCover adds one to a list. For each share, it leaves out the zones that another implies.
func (c *cutter) withCover(covers []cover, added cover) []cover {
	for _, z := range covers {
		if z.shares&added.shares != 0 && c.implies(z.zone, added.zone) {
			added.shares &^= z.shares
		}
	}
	if added.shares == 0 {
		return covers
	}
	var atLeast [maxBlurs]shareSet // those that have one cover left, two, and so on
	for i := range covers {
		z := &covers[i]
		if z.shares&added.shares != 0 && c.implies(added.zone, z.zone) {
			z.shares &^= added.shares
		}
		for k, carry := 0, z.shares; k < maxBlurs; k++ {
			atLeast[k], carry = atLeast[k]|carry, atLeast[k]&carry
		}
	}
	full := added.shares & atLeast[maxBlurs-1]
	if i := slices.IndexFunc(covers, func(z cover) bool { return z.zone == added.zone }); i >= 0 {
		covers[i].shares |= added.shares &^ full
	} else {
		covers = append(covers, cover{added.zone, added.shares &^ full})
	}
	return c.withCover(slices.DeleteFunc(covers, func(z cover) bool { return z.shares == 0 }), cover{wholeCut, full})
}
