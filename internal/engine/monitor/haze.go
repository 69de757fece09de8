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

// An event that names an old one which is no port is hazy: it may follow more old facts than is known. So are those that
// follow it, until one is known to have all those facts in its past anyway. Which recent facts it follows is always known.
// Each share of the rules has a haze of its own, which only its own facts cause.
// This file says when a haze or a loss could change an answer.

// blur is one cause of a haze.
type blur struct {
	// cover is a fact, wholeCut or lostPast. A past that has it has all that the blur may hide.
	cover int32
	// door is a hash of the old event that was named. It is 0 in the step that stands for such events.
	door uint64
	// shares has those whose facts it may hide.
	shares shareSet
}

// haze is sorted.
type haze []blur

const (
	wholeCut = -1
	// lostPast is in no past. It stands for events that a full monitor did not record.
	lostPast = -2
	// Past maxBlurs for one share, one stands for all.
	maxBlurs = 8
)

func (z haze) with(b blur) haze {
	i, found := slices.BinarySearchFunc(z, b, func(a, b blur) int { return cmp.Or(cmp.Compare(a.door, b.door), cmp.Compare(a.cover, b.cover)) })
	if found {
		z[i].shares |= b.shares
		return z
	}
	return slices.Insert(z, i, b)
}

// shares returns those for which it is a haze.
func (z haze) shares() (all shareSet) {
	for _, b := range z {
		all |= b.shares
	}
	return all
}

// of returns a copy that has only what concerns some shares.
func (z haze) of(shares shareSet) (part haze) {
	for _, b := range z {
		if b.shares &= shares; b.shares != 0 {
			part = append(part, b)
		}
	}
	return part
}

// differences returns the shares for which another haze is not the same.
func (z haze) differences(other haze) (shares shareSet) {
	for share := range (z.shares() | other.shares()).each() {
		if !slices.Equal(z.of(share), other.of(share)) {
			shares |= share
		}
	}
	return shares
}

// widest returns the lowest cover, or 0.
func (z haze) widest() (cover int32) {
	for _, b := range z {
		cover = min(cover, b.cover)
	}
	return cover
}

// isVague reports whether it is that of a step which stands for old events.
func (z haze) isVague() bool { return len(z) > 0 && z[0].door == 0 }

func (z haze) append(b []byte) []byte {
	return codec.AppendList(b, z, func(b []byte, x blur) []byte {
		return codec.Uint(codec.Uint(codec.Uint(b, int(x.cover)-lostPast), x.door), x.shares)
	})
}

func (m *Monitor) readHaze(r *codec.Reader) (z haze) {
	for range r.Count() {
		z = append(z, blur{int32(r.Below(m.cut.facts-lostPast) + lostPast), r.Uint(), shareSet(r.Uint())})
	}
	return z
}

// addHaze returns what a step has for a haze.
func (h *history) addHaze(z haze) int32 {
	if len(z) == 0 {
		return 0
	}
	if n := len(h.hazes); n == 0 || !slices.Equal(h.hazes[n-1], z) {
		h.hazes, h.hazy = append(h.hazes, z), h.hazy|z.shares()
	}
	return int32(len(h.hazes))
}

func (h *history) hazeOf(step int32) haze {
	if i := h.steps[step].haze; i > 0 {
		return h.hazes[i-1]
	}
	return nil
}

// hazeOf returns that of a fact, or of the current event.
func (m *Monitor) hazeOf(f int) haze {
	if f == len(m.history.facts) {
		return m.current.haze
	}
	return m.history.hazeOf(m.history.StepOf(f))
}

func (m *Monitor) isHazy(rule *rules.Rule, f int) bool { return m.hazeOf(f).shares().has(rule) }

func (m *Monitor) isOld(f int) bool { return f < m.cut.facts }

// weighHaze works out that of the current event, whose links are known. own is the step of its source's previous one.
func (m *Monitor) weighHaze(own int32) {
	c, h := &m.current, &m.history
	if c.haze, c.newHaze = c.haze[:0], false; len(h.hazes) == 0 {
		return
	}
	for _, named := range append(c.edges, place{c.at.source, c.at.seq - 1}) {
		for _, b := range h.hazeOf(h.stepAt(named)) {
			if b.shares = m.uncovered(b); b.shares == 0 {
				continue
			}
			if b.door == 0 {
				b.door = doorOf(codec.Uint(codec.Bytes(nil, h.id(named).Source), named.seq))
			}
			c.haze = c.haze.with(b)
		}
	}
	for share := range c.haze.shares().each() {
		if len(c.haze) <= maxBlurs {
			break
		}
		if part := c.haze.of(share); len(part) > maxBlurs {
			c.haze = c.haze.of(^share).with(blur{min(wholeCut, part.widest()), doorOf(codec.Uint(part.append(nil), m.cut.number)), share})
		}
	}
	c.newHaze = !slices.Equal(c.haze, h.hazeOf(own))
}

func doorOf(b []byte) uint64 { return xxhash.Sum64(b)>>8 | 1 }

// uncovered returns the shares of a blur from which it may still hide something, given the current event's known past.
func (m *Monitor) uncovered(b blur) (shares shareSet) {
	current := len(m.history.facts)
	if b.cover != wholeCut {
		if b.cover != lostPast && m.history.Before(int(b.cover), current) {
			return 0
		}
		return b.shares
	}
	owners := m.ownersOfFacts(m.cut.facts)
	for band := (m.cut.facts - 1) / bitset.BandSize; band >= 0 && shares != b.shares; band-- {
		var unseen bitset.Row
		m.history.PastOf(&unseen, current, band)
		for i, word := range unseen {
			unseen[i] = bitset.BitsBelow(band*bitset.BandBlocks+i, m.cut.facts) &^ word
		}
		if m.flags&wasBlind != 0 && unseen != (bitset.Row{}) { // any zone may follow events that were not recorded
			return b.shares
		}
		shares |= owners.ofAny(&unseen, band, b.shares&^shares)
	}
	return shares
}

// cutOff marks the monitor because a rule needs what a cut has taken, and returns the message.
func (m *Monitor) cutOff(rule *rules.Rule) string {
	message := "rule " + clip(rule.Name) + " needs old history of the key that the monitor no longer has"
	m.markFor(rule, verdict.Limit, message)
	return message
}

func (m *Monitor) giveCutOff(rule *rules.Rule) {
	m.out.say(m.cutOff(rule))
	m.give(rule, m.current.id, verdict.Inconclusive, verdict.Limit)
}

func (m *Monitor) lossesOf(rule *rules.Rule) []loss {
	if subject := m.subjectOf(rule); subject < len(m.cut.losses) {
		return m.cut.losses[subject]
	}
	return nil
}

// anyLoss reports whether a subject has a loss of some kinds that passes a test, and lies in any window of the search's trigger.
func (m *Monitor) anyLoss(rule *rules.Rule, kinds lossKind, test func(loss) bool) bool {
	losses, start := m.lossesOf(rule), search.Dawn
	if len(losses) > 0 && rule.Scoped() && rule.Window != nil {
		start, _ = m.search.WindowStart(rule)
	}
	m.work.Visit(len(losses))
	return slices.ContainsFunc(losses, func(l loss) bool { return l.kind&kinds != 0 && !l.latest.Before(start) && test(l) })
}

func anywhere(loss) bool { return true }

// newestInPast returns the newest sure member of a term in the past of a fact or the current event, or none.
func (m *Monitor) newestInPast(term *rules.Term, f int) int {
	return m.search.NewestBefore(f, m.search.Sure(term), nil)
}

// seesLoss reports whether facts that the current event, a trigger, would see have been given up.
func (m *Monitor) seesLoss(rule *rules.Rule) bool {
	return m.lossInSight(rule, lostMatches, len(m.history.facts))
}

// lossInSight is that for some kinds of loss, and any trigger.
func (m *Monitor) lossInSight(rule *rules.Rule, kinds lossKind, trigger int) bool {
	return m.anyLoss(rule, kinds, func(l loss) bool {
		if !m.seesZone(l.fact, trigger) || l.marker > 0 && m.history.Before(l.marker-1, trigger) {
			return false
		}
		if rule.Since == nil {
			return true
		}
		marker := m.newestInPast(rule.Since, trigger)
		return m.isOld(marker) || !m.history.Before(l.fact, marker)
	})
}

// seesZone reports whether a port or a recent event has the zone of a witness in its past.
func (m *Monitor) seesZone(witness, f int) bool { return witness == f || m.history.Before(witness, f) }

// mayFollowUnrecorded reports whether the current event's haze may hide events that a full monitor did not record. Any blur may, since zones follow those too.
func (m *Monitor) mayFollowUnrecorded(rule *rules.Rule) bool {
	return m.current.haze.widest() == lostPast || m.current.haze.shares().has(rule) && m.flags&wasBlind != 0
}

// mayFollowMore reports whether the current event is hazy, and some old facts of a subject are not known to lie in its past.
func (m *Monitor) mayFollowMore(rule *rules.Rule) bool {
	current := len(m.history.facts)
	if !m.isHazy(rule, current) {
		return false
	}
	return m.mayFollowUnrecorded(rule) || slices.ContainsFunc(m.lossesOf(rule), func(l loss) bool { return !m.history.Before(l.fact, current) }) ||
		slices.ContainsFunc(append(rule.Demanded(), rule.Since), func(term *rules.Term) bool { return term != nil && m.lacksOldMember(term, false) })
}

// lacksOldMember reports whether a term has an old one that is not known to lie in the current event's past.
func (m *Monitor) lacksOldMember(term *rules.Term, sure bool) bool {
	c := &m.derived.spare
	c.OpenBeside(&m.history.Graph, m.search.Matching(term, search.Guard, sure))
	c.Below(m.cut.facts)
	return c.Next() != none
}

// shields reports whether the current event's past has a sure member of a term that follows all which its haze may hide. term may be nil.
func (m *Monitor) shields(rule *rules.Rule, term *rules.Term) bool {
	if term == nil || term.Tied() {
		return false
	}
	x := m.newestInPast(term, len(m.history.facts))
	if x == none {
		return false
	}
	followed := m.hazeOf(x).of(shareOf(rule))
	return !slices.ContainsFunc(m.current.haze.of(shareOf(rule)), func(b blur) bool { return !slices.Contains(followed, b) })
}

// clarity has the facts below seen that are not hazy for a rule.
type clarity struct {
	clear   bitset.Set
	seen    int
	anyHazy bool
}

// hasHazy reports whether the past of a fact, or of the current event, has a hazy member of a term that is newer than some fact.
func (m *Monitor) hasHazy(rule *rules.Rule, term *rules.Term, above, anchor int) bool {
	if !m.history.hazy.has(rule) {
		return false
	}
	x := &m.notesOn(rule).clarity
	for ; x.seen < len(m.history.facts); x.seen++ {
		if m.isHazy(rule, x.seen) {
			x.anyHazy = true
		} else {
			x.clear.Add(x.seen)
		}
	}
	if !x.anyHazy {
		return false
	}
	m.derived.spare.Open(&m.history.Graph, m.search.Possible(term), anchor, anchor, nil)
	m.derived.spare.Skip(x.clear)
	m.derived.spare.NoWalks()
	return m.derived.spare.Next() > above
}

// cutInSight reports whether the search's trigger may see any old event.
func (m *Monitor) cutInSight(rule *rules.Rule) bool {
	if m.mayFollowUnrecorded(rule) {
		return true
	}
	if m.cut.facts == 0 || rule.Window == nil {
		return m.cut.facts > 0
	}
	if !m.history.hazy.has(rule) || m.anyLoss(rule, allLosses, anywhere) {
		return true
	}
	start, _ := m.search.WindowStart(rule)
	return slices.ContainsFunc(rule.Demanded(), func(term *rules.Term) bool {
		t := m.search.TimelineOf(term)
		return t.MayReach(start, m.cut.facts)
	})
}

// cutSpoilsSearch reports whether the whole history might not give what a search of the current event's past has just found.
func (m *Monitor) cutSpoilsSearch(trigger *rules.Role, rule *rules.Rule, found rules.Truth) bool {
	if m.search.Pick(rules.Trigger, trigger.Term, len(m.history.facts)); !m.cutInSight(rule) {
		return false
	}
	if found == rules.True {
		return m.cutSpoilsMatch(rule)
	}
	if m.seesLoss(rule) {
		return true
	}
	more := m.mayFollowMore(rule)
	exposed := func(chain rules.Chain) bool { return rule.Window != nil || !m.shields(rule, chain[len(chain)-1].Not) }
	if more && (found == rules.Unknown || !m.shields(rule, rule.Since) && slices.ContainsFunc(rule.Pattern.Chains, exposed)) {
		return true
	}
	hazy, current := false, len(m.history.facts)
	for _, chain := range rule.Pattern.Chains {
		for _, step := range chain {
			if !m.history.hazy.has(rule) || !more && !m.hasEvent(current, step.Term, search.Guard) {
				return false
			}
			hazy = hazy || step.Term.UsesPast && m.hasHazy(rule, step.Term, none, current) ||
				found == rules.Unknown && step.Not != nil && m.hasHazy(rule, step.Not, none, current)
		}
	}
	return hazy || found == rules.Unknown && rule.Since != nil && m.hasHazy(rule, rule.Since, none, current)
}

// cutSpoilsMatch reports whether the match in the search's picks may be none, since one of its old events precedes more than is known.
func (m *Monitor) cutSpoilsMatch(rule *rules.Rule) bool {
	s := &m.search
	mayIntervene := func(term *rules.Term, from, to int) bool {
		return m.hasHazy(rule, term, from, to) || m.isHazy(rule, to) && (to < len(m.history.facts) || m.mayFollowMore(rule))
	}
	for i := range s.Plan().Levels {
		level, f, next := &s.Plan().Levels[i], s.Picked(i), s.Trigger()
		if !m.isOld(f) {
			continue
		}
		if level.Next != rules.None {
			next = s.Picked(level.Next)
		}
		not := rule.Pattern.NotAfter(level.Term)
		if not != nil && (mayIntervene(not, f, next) || rule.Window != nil && m.anyLoss(rule, lostMatches, anywhere)) ||
			rule.Since != nil && mayIntervene(rule.Since, f, s.Trigger()) ||
			s.Plan().Concurrent && m.isHazy(rule, s.Picked(1-i)) {
			return true
		}
	}
	return false
}

// cutSpoilsTotals reports whether the whole history might not give an assertion the truth that it has just got.
func (m *Monitor) cutSpoilsTotals(rule *rules.Rule, truth rules.Truth) bool {
	if !m.cutInSight(rule) {
		return false
	}
	more := m.mayFollowMore(rule)
	if rule.Since != nil && m.isOld(m.search.OldestTotalled()) && (more || m.hasHazy(rule, rule.Since, m.search.OldestTotalled(), len(m.history.facts))) {
		return true
	}
	return !rule.Assertion.Stands(truth) && (more && !m.shields(rule, rule.Since) || m.seesLoss(rule))
}

// noteCutOff is due for each role that the current event may match, once that is judged. It sees to it that no match
// of a never rule, no unlinked event and no answer goes unseen without a word.
func (m *Monitor) noteCutOff(role *rules.Role) {
	rule, missed := role.Rule, false
	switch {
	case role.Use == rules.AsAwaited, role.Use == rules.AsTotal && rule.Kind == rules.Until:
		if !rule.AnyOrder && m.cut.doubted[rule.Index].below < m.cut.facts && m.isHazy(rule, len(m.history.facts)) && m.lacksOldMember(rule.When, true) {
			m.commit(append(codec.Uint(m.begin(tagDoubted), rule.Index), 0))
		}
	case m.isMarkedFor(rule):
	case role.Use == rules.AsStep && rule.Kind == rules.Never:
		missed = role.Term.UsesPast && m.mayFollowMore(rule) || m.anyLoss(rule, lostMatches, anywhere)
	case role.Use == rules.AsStep && m.tracks(rule):
		missed = role.Term.UsesPast && m.mayFollowMore(rule) || m.mayMissUnlinkedTrigger(rule)
	case role.Use == rules.AsTrigger && m.tracks(rule) && rule.Kind == rules.Forbid:
		m.search.Pick(rules.Trigger, role.Term, len(m.history.facts))
		unlinked := func(term *rules.Term) bool { return m.search.NewestBeside(m.search.Sure(term)) != none }
		missed = m.lostBeside(rule) || len(rule.Plans[0].Levels) > 1 && m.anyLoss(rule, lostMatches, anywhere) && slices.ContainsFunc(rule.Demanded(), unlinked)
	}
	if missed {
		m.cutOff(rule)
	}
}

// lostBeside reports whether facts that are not in the past of the search's trigger have been given up.
func (m *Monitor) lostBeside(rule *rules.Rule) bool {
	return m.anyLoss(rule, lostMatches|lostUnlinked, func(l loss) bool { return !m.history.Before(l.fact, m.search.Trigger()) })
}

// mayMissUnlinkedTrigger reports whether the current event may end a match beside a trigger, which a cut has hidden.
func (m *Monitor) mayMissUnlinkedTrigger(rule *rules.Rule) bool {
	s, current := &m.search, len(m.history.facts)
	if slices.ContainsFunc(m.lossesOf(rule), func(l loss) bool { return l.kind&lostTriggers != 0 && !m.history.Before(l.fact, current) }) {
		return true
	}
	if len(rule.Plans[0].Levels) == 1 {
		return false
	}
	if m.lacksOldMember(rule.When, true) {
		return true
	}
	m.derived.triggers.OpenBeside(&m.history.Graph, m.search.Sure(rule.When))
	for t := m.derived.triggers.Next(); t != none && len(m.lossesOf(rule)) > 0 && !s.Stopped(); t = m.derived.triggers.Next() {
		if s.Pick(rules.Trigger, rule.When, t); m.lostBeside(rule) || m.anyLoss(rule, lostMatches, anywhere) {
			return true
		}
	}
	return false
}

// mayBeLinked reports whether one of two events that seem concurrent may lie in the past of the other.
func (m *Monitor) mayBeLinked(rule *rules.Rule, a, b int) bool {
	return m.isOld(min(a, b)) && m.isHazy(rule, max(a, b))
}

// cutSpoilsMatchBeside is cutSpoilsMatch for a match beside the search's trigger.
func (m *Monitor) cutSpoilsMatchBeside(rule *rules.Rule) bool {
	t := m.search.Trigger()
	return m.cut.facts > 0 && (m.search.AnyPicked(func(f int) bool { return m.mayBeLinked(rule, f, t) || m.isOld(max(f, t)) }) ||
		m.cutSpoilsMatch(rule))
}
