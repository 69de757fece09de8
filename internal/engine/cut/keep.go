package cut

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// A cut keeps an old fact only for the terms that need it, and the fact no longer matches any other.

// loss says that a cohort had facts of a subject for which nothing stands in.
type loss struct {
	fact int // the cohort's witness
	// marker, counting from 1, is the witness of a cohort with a marker that follows them all, or else 0.
	marker int
	kind   lossKind
	// latest is the latest time of those facts, if the subject has a window.
	latest time.Time
}

type lossKind byte

const (
	lostTrace    lossKind = 1 << iota // they matter only to an uncertain event
	lostUnlinked                      // they matter only to a trigger that does not see them
	lostTriggers                      // they were triggers, which a later event may not be linked to
	lostMatches                       // they may decide anything
	lostLinked                        // they matter only to "unlinked", and only once an arrow is loose
	lostLoose                         // they matter only to "unlinked"
	allLosses    = 1<<iota - 1
	// A marker that follows the facts hides these.
	lostInSight = lostMatches | lostLinked | lostLoose
)

// doomsday is the time of lost facts that had none. It lies in every window.
var doomsday = time.Unix(1<<40, 0)

type lossKey struct{ subject, cohort, markerCohort int }

func (c *cutter) lose(subject int, l loss) {
	key := lossKey{subject, int(c.cohortOf[l.fact]), none}
	if l.marker > 0 {
		if key.markerCohort = int(c.cohortOf[l.marker-1]); c.forest.Within(c.cohorts[key.cohort].borders, c.cohorts[key.markerCohort].borders) {
			key.markerCohort, l.kind = none, lostUnlinked
		}
	}
	if had, ok := c.losses[key]; ok {
		if l.kind |= had.kind; had.latest.After(l.latest) {
			l.latest = had.latest
		}
	}
	c.losses[key] = l
}

// loseMember notes that a fact of a term goes.
func (c *cutter) loseMember(rule *rules.Rule, term *rules.Term, f int, kind lossKind) {
	l := loss{fact: f, kind: kind}
	if kind&lostInSight != 0 {
		l.marker = c.markerAfter(f, c.markersOf(rule))
	}
	if term.By != nil {
		l.latest = c.search.TimelineOf(term).TimeOr(f, doomsday)
	}
	if rule.AnyOrder {
		if l.latest = c.pending.Stamp(f); l.latest.IsZero() {
			l.latest = doomsday
		}
	}
	if rule.Kind == rules.Until { // it counts only for the triggers before it
		c.doubted[rule.Index].below = max(c.doubted[rule.Index].below, f)
		return
	}
	c.lose(c.rules.Subject(rule), l)
}

// oldMembers returns a new set of the old facts that may match a term, or surely do.
func (c *cutter) oldMembers(term *rules.Term, sure bool) bitset.Set {
	members := make(bitset.Set, bitset.BlocksFor(c.facts))
	copy(members, c.search.Matching(term, search.Guard, sure).Facts())
	for f := range members.Members() {
		if !c.owners.factsOf(shareOf(term.Role(c.key.Type(f)).Rule)).Has(f) { // see repeats
			members.Drop(f)
		}
	}
	if last := len(members) - 1; last >= 0 {
		members[last] &= bitset.BitsBelow(last, c.facts)
	}
	return members
}

func (c *cutter) keepFacts() {
	c.kept, c.standIns, c.losses = make([]bitset.Set, c.rules.Terms), map[member]search.StandIn{}, map[lossKey]loss{}
	c.doubted, c.lavish = make([]doubts, len(c.rules.Rules)), 0
	copy(c.doubted, c.past.doubted)
	for in := range c.pending.Open {
		if in.Trigger < c.facts {
			c.kept[in.Rule.When.Index].Add(in.Trigger)
		}
	}
	var subjects []*rules.Rule
	for _, rule := range c.rules.Rules {
		if !c.pending.LeavesOut(rule) {
			subjects = append(subjects, rule, rule.Given)
		}
	}
	subjects = slices.DeleteFunc(subjects, func(rule *rules.Rule) bool { return rule == nil })
	for _, rule := range subjects {
		c.carryLosses(rule)
		c.keepDemanded(rule)
	}
	c.fitFacts(subjects)
	for _, rule := range subjects {
		c.keepMarkers(rule)
		c.keepTracked(rule)
	}
	for _, facts := range c.kept {
		for f := range facts.Members() {
			c.cohorts[c.cohortOf[f]].witness = f
		}
	}
}

// markersOf returns those of a subject's "since", or nil.
func (c *cutter) markersOf(rule *rules.Rule) *blocking {
	if !rule.Scoped() || rule.Since == nil {
		return nil
	}
	if c.markers == nil || c.markers.term != rule.Since {
		c.markers = c.blockingBy(rule.Since, nil)
	}
	return c.markers
}

// markerAfter returns a sure one that follows a fact, counting from 1, or else 0.
func (c *cutter) markerAfter(f int, markers *blocking) int {
	for _, x := range c.blockersOf(f, markers) {
		if x.sure {
			return x.fact + 1
		}
	}
	return 0
}

// carryLosses takes over those of earlier cuts.
func (c *cutter) carryLosses(rule *rules.Rule) {
	var markers *blocking
	if c.markersOf(rule) != nil {
		// Only one that was not old then follows all of a cohort if it follows its witness.
		markers = c.blockingBy(rule.Since, nil)
		markers.members.RemoveBelow(c.past.facts)
	}
	loose := rule.Unlinked && c.search.HasLooseArrow(rule)
	for _, l := range c.past.lossesOf(rule) {
		if loose && l.kind&lostLinked != 0 { // the facts that show it may go now
			l.kind |= lostLoose
		}
		if rest := l; l.marker == 0 && l.kind&lostInSight != 0 {
			if rest.kind &^= lostInSight; rest.kind != 0 {
				c.lose(c.rules.Subject(rule), rest)
			}
			l.kind, l.marker = l.kind&lostInSight, c.markerAfter(l.fact, markers)
		}
		c.lose(c.rules.Subject(rule), l)
	}
}

// keepDemanded chooses the facts for the terms of a subject's pattern or totals.
func (c *cutter) keepDemanded(rule *rules.Rule) {
	if rule.Kind == rules.Expect && !rule.AnyOrder { // its answers are no facts
		return
	}
	if c.keepsWhole(rule) {
		for _, term := range wholeTerms(rule) {
			c.kept[term.Index] = c.oldMembers(term, false)
		}
		c.lavish |= shareOf(rule)
		return
	}
	markers := c.markersOf(rule)
	for _, term := range rule.Demanded() {
		members := c.oldMembers(term, false)
		for f := range members.Members() {
			if markers != nil && c.fateOf(f, markers).dead {
				members.Drop(f)
				c.loseMember(rule, term, f, lostUnlinked)
			}
		}
		c.kept[term.Index] = members
	}
	switch {
	case c.work.Stopped():
	case rule.Kind == rules.Expect:
		c.thinAnswers(rule)
	case rule.Kind == rules.Until:
		c.thinAwaitedTotals(rule)
	case rule.Window != nil:
		c.thinWindow(rule)
	case rule.Kind == rules.Assert:
		for _, total := range rule.Assertion.Totals {
			c.thinTotal(total, markers)
		}
	default:
		c.thinPattern(rule, markers)
	}
}

// thinAnswers keeps one of like answers that a later trigger may take: that which was emitted first, or else the newest.
func (c *cutter) thinAnswers(rule *rules.Rule) {
	term, best := rule.Pattern.Chains[0][0].Term, map[int32]int{}
	for f := range c.kept[term.Index].Members() {
		kind := c.kindOf(term, f)
		if other, seen := best[kind]; !seen || c.pending.Emitted(f) < c.pending.Emitted(other) {
			best[kind] = f
		}
	}
	clear(c.kept[term.Index])
	for _, f := range best {
		c.kept[term.Index].Add(f)
	}
}

// thinWindow drops each fact that lies outside the window of the newest one that follows it. So flows may have clocks of their own.
func (c *cutter) thinWindow(rule *rules.Rule) {
	var timed bitset.Set
	times := make([]time.Time, c.facts)
	for _, term := range rule.Demanded() {
		t := c.search.TimelineOf(term)
		for f := range c.kept[term.Index].Members() {
			if times[f] = t.TimeOr(f, doomsday); times[f] != doomsday {
				timed.Add(f)
			}
		}
	}
	isStale := func(f int) bool {
		for newest := range c.factsIn(c.futureOf(f)).Common(timed, f>>6) {
			return times[f].Before(rule.Window.Start(times[newest]))
		}
		return false
	}
	for _, term := range rule.Demanded() {
		for f := range c.kept[term.Index].Members() {
			if c.noteRow(); timed.Has(f) && isStale(f) || c.fateOf(f, nil).dead {
				c.kept[term.Index].Drop(f)
				c.loseMember(rule, term, f, lostMatches)
			}
		}
	}
}

// thinTotal leaves few of each group of facts that any trigger sees all or none of.
func (c *cutter) thinTotal(total *rules.Total, markers *blocking) {
	type key struct {
		cohort, kind int32
		marked       fate
	}
	type group struct {
		search.StandIn
		needed []int
	}
	term, groups := total.Term, map[key]*group{}
	for f := range c.kept[term.Index].Members() {
		k := key{cohort: c.cohortOf[f], marked: c.fateOf(f, markers)}
		if total.ReadsTrigger {
			k.kind = c.kindOf(term, f)
		}
		g := groups[k]
		if g == nil {
			g = &group{needed: []int{f}}
			groups[k] = g
		}
		if total.ReadsTrigger {
			g.Copies += max(1, c.past.standIns[member{f, term.Index}].Copies)
			continue
		}
		earlier := g.Subtotal
		if c.work.Stopped() {
			return
		}
		if c.search.AddFact(total, &g.Subtotal, f); !total.Additive() && g.Subtotal.Differs(&earlier) {
			g.needed = append(g.needed, f)
		}
	}
	clear(c.kept[term.Index])
	for _, g := range groups {
		switch {
		case total.Additive() && max(g.Copies, g.Subtotal.Events()) > 1:
			c.standIns[member{g.needed[0], term.Index}] = g.StandIn
		case !total.Distinct(): // the extreme, and any element that can't be compared with it
			g.needed = g.needed[max(0, len(g.needed)-2):]
		}
		for _, f := range g.needed {
			c.kept[term.Index].Add(f)
		}
	}
}

// kindOf gives the same number to the facts that a term can tell apart only by their place in the order. It reads no piece.
func (c *cutter) kindOf(term *rules.Term, f int) int32 {
	role := term.Role(c.key.Type(f))
	b := codec.Bool(append(c.encoded[:0], byte(c.key.Mark(f, role).Truth(search.Guard))), c.past.isUncertain(role.Rule, f))
	c.encoded = c.pending.AppendValues(b, f, role)
	c.work.Visit(effort.Record)
	return c.numberOf(c.encoded)
}

// fitFacts makes the subjects that keep the most of a share give up their oldest facts, until all fit. Whatever rules out
// a fact is newer than that, so no match appears.
func (c *cutter) fitFacts(subjects []*rules.Rule) {
	claims := make([]claim, len(subjects))
	for i, rule := range subjects {
		all, terms := make(bitset.Set, bitset.BlocksFor(c.facts)), rule.Demanded()
		if c.keepsWhole(rule) {
			terms = wholeTerms(rule)
		}
		for _, term := range terms {
			all.Include(c.kept[term.Index])
		}
		claims[i] = claim{share: rule.Share, facts: slices.Collect(all.Members())}
	}
	c.ration(claims, c.Facts)
	c.makeUpForBorders(claims)
	c.crowded = 0
	for i, rule := range subjects {
		if claims[i].granted < len(claims[i].facts) {
			c.crowded |= shareOf(rule)
		}
		for _, term := range rule.Demanded() {
			for _, f := range claims[i].facts[claims[i].granted:] {
				if c.kept[term.Index].Has(f) {
					c.kept[term.Index].Drop(f)
					c.loseMember(rule, term, f, lostMatches)
				}
			}
		}
	}
}

// makeUpForBorders lets a live share whose cohorts another's triggers have split use the room that the live ones leave.
func (c *cutter) makeUpForBorders(claims []claim) {
	var live []*claim
	for i := range claims {
		if !c.rules.Shares[claims[i].share].Shadow {
			live = append(live, &claims[i])
		}
	}
	for share := range c.rules.Shares {
		short := func(x *claim) bool { return x.share == share && x.granted < len(x.facts) }
		if c.pinning&^c.past.shadowShares()&^shareAt(share) == 0 || !slices.ContainsFunc(live, short) {
			continue
		}
		before := slices.Clone(claims)
		for _, x := range live {
			if short(x) {
				x.granted = len(x.facts)
			}
		}
		if grantedTo(live) > fullLiveShares*c.Facts {
			copy(claims, before)
		}
	}
}

// keepMarkers keeps those that hide a kept fact from anyone.
func (c *cutter) keepMarkers(rule *rules.Rule) {
	markers := c.markersOf(rule)
	if markers == nil || c.keepsWhole(rule) {
		return
	}
	for _, term := range rule.Demanded() {
		c.keepBlockers(c.kept[term.Index], markers, nil)
	}
	c.keepTraces(rule, markers)
}

// keepTracked keeps of each cohort one fact that shows a later event to be unlinked.
func (c *cutter) keepTracked(rule *rules.Rule) {
	if !c.key.Tracks(rule) {
		return
	}
	terms := []*rules.Term{rule.When}
	if rule.Kind == rules.Assert {
		terms = append(terms, rule.Assertion.Totalled)
	}
	for _, term := range terms {
		var seen bitset.Set
		for f := range c.oldMembers(term, true).Members() {
			if z := int(c.cohortOf[f]); !seen.Has(z) {
				seen.Add(z)
				c.kept[term.Index].Add(f)
			} else if rule.Kind != rules.Assert && len(term.Paths) > 0 {
				c.lose(c.rules.Subject(rule), loss{fact: f, kind: lostTriggers})
			}
		}
	}
}
