package monitor

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/cut"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// CutSizes says how much a cut leaves.
type CutSizes = cut.Sizes

// CutAt replaces the usual sizes, unless they are zero. That holds until the next Load.
func (m *Monitor) CutAt(sizes CutSizes) {
	if sizes != (CutSizes{}) {
		m.sizes = sizes
		m.sizes.Gaps = cmp.Or(sizes.Gaps, usualCuts.Gaps)
	}
}

// cuts is what a state says about when it has been cut, and about the sources that were retired then.
type cuts struct {
	number int    // of the latest, or 0
	salt   uint64 // sets this monitor's rows apart from those of any earlier one of its key
	ready  uint64 // how many events were ready at the latest
	coming [2]int // where the next two will end, among the steps

	ages     []age  // by source, as far as a cut or a row has told
	retired  bool   // some source has been
	departed uint64 // the events of those that are
}

// doubtTrigger is due when a search for what it waits for has failed, and might not have in the whole history. none stands for all old ones.
func (m *Monitor) doubtTrigger(rule *rules.Rule, f int) {
	m.commit(codec.Uint(codec.Uint(m.begin(tagDoubted), rule.Index), f+1))
}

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
	steps := m.cut.coming[0]
	m.noteOutsiders(m.history.FactsBelow(steps))
	m.ageSources()
	plan := m.old.Plan(m.requestCut(steps), cutView{m})
	if plan == nil {
		return true
	}
	for _, rule := range m.rules.Rules {
		if plan.Thins(rule) {
			m.commit(m.appendRuleFlags(rule.Index, thinned))
		}
	}
	if plan.Fits() {
		(&renumbering{Monitor: m, plan: plan}).rewrite(steps)
	}
	if !m.work.Abandoned() {
		m.cut.number, m.cut.ready, m.cut.coming = m.cut.number+1, m.readyEvents(), [2]int{m.cut.coming[1], len(m.history.steps)}
		m.flags |= hasCut
		m.unthrottle()
		m.compact()
		m.dropNeedlessPieces()
		m.findNames() // for the rest of this Fold
	}
	return true
}

// regainSight makes the blind steps uncertain, so that what follows them is judged again as far as it can be.
// They may hide any fact so far, so the coming cut takes all.
func (m *Monitor) regainSight() {
	h := &m.history
	for i := range h.steps {
		if s := &h.steps[i]; s.tag == blindStep {
			s.tag = 0
			m.old.SetUncertainty(int32(i), m.old.Unrecorded())
			h.Link(int32(i), s.previous)
		}
	}
	m.cut.coming = [2]int{len(h.steps), len(h.steps)}
	m.flags |= wasBlind
}

// evict ends an open instance for lack of room. Its verdict is owed.
func (m *Monitor) evict(rule *rules.Rule, i, trigger int) {
	const message = "the key has too many triggers that wait for an answer"
	m.markFor(rule, verdict.Limit, message)
	m.out.Say(message)
	m.out.SetRecord(m.instances.At(i).Record())
	if !(settler{m}).takes(rule, m.history.placeOf(trigger), verdict.Inconclusive, verdict.Limit) {
		m.commit(m.appendOwed(owed{rule.Index, m.history.placeOf(trigger), verdict.Inconclusive, verdict.Limit, m.out.PutAside()}))
	}
	m.settle(i)
}

// cutOff marks the monitor because a rule needs what a cut has taken, and returns the message.
func (m *Monitor) cutOff(rule *rules.Rule) string {
	message := "rule " + wording.Clip(rule.Name) + " needs old history of the key that the monitor no longer has"
	m.markFor(rule, verdict.Limit, message)
	return message
}

func (m *Monitor) giveCutOff(rule *rules.Rule) {
	m.out.Say(m.cutOff(rule))
	m.give(rule, m.current.id, verdict.Inconclusive, verdict.Limit)
}

// weighUncertainty works out that of the current event, whose links are known.
func (m *Monitor) weighUncertainty() {
	c, h := &m.current, &m.history
	if c.newUncertainty = false; !m.old.AnyUncertainty() {
		return
	}
	named := append(c.edges, place{c.at.source, c.at.seq - 1}) //nolint:gocritic // the edges stay as they are
	c.named = c.named[:0]
	for _, at := range named {
		c.named = append(c.named, h.stepAt(at))
	}
	c.newUncertainty = m.old.Weigh(c.named, func(i int) event.ID { return h.id(named[i]) }, m.cut.number)
}

// noteCutOff is due for each role that the current event may match, once that is judged. It sees to it that no match
// of a never rule, no unlinked event and no answer goes unseen without a word.
func (m *Monitor) noteCutOff(role *rules.Role) {
	switch rule := role.Rule; {
	case role.Use == rules.AsAwaited, isCounted(role):
		if m.old.MayHideAnswers(rule) {
			m.doubtTrigger(rule, none)
		}
	case !m.isMarkedFor(rule) && m.old.MayHideMatch(role):
		m.cutOff(rule)
	}
}
