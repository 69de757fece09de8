package monitor

import (
	"slices"
	"strconv"
	"unicode/utf8"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// MayFollowLost ends the message of an event that resumes an earlier source, or follows one that does, in a monitor that may have lost events.
const MayFollowLost = " may follow events that were lost or dropped"

// Messages name types, sources and parts of rules, and never an attribute's value.

const unknownCause = " could not be evaluated (for example, an attribute is missing, or the result is not a boolean)"

const (
	// maxQuoted is how many bytes of a name or of a rule's text a message repeats.
	maxQuoted = 120
	// maxMessage cuts the message of a match of dozens of events with long names.
	maxMessage = 4 << 10
)

// outbox holds the verdicts that have not been drained, and their text.
type outbox struct {
	verdicts []verdict.Verdict
	text     []byte
	// start is where the message being written starts in text.
	start   int
	finding verdict.Finding // of that message
	// judged is the role in which the current event is being judged as a trigger, or nil.
	judged *rules.Role
	bytes  int  // about what the verdicts take when they are stored
	asks   bool // the open questions are due
}

func (o *outbox) discard() {
	o.verdicts, o.text, o.start, o.bytes, o.asks = o.verdicts[:0], o.text[:0], 0, 0, false
	o.finding = verdict.Finding{}
}

// say adds to the message being written.
func (o *outbox) say(parts ...string) {
	for _, s := range parts {
		o.text = append(o.text, s...)
	}
}

// take ends the message being written, and returns it.
func (o *outbox) take() string {
	s := codec.View(o.text[o.start:])
	o.start = len(o.text)
	return s
}

// give makes a verdict with the message being written. rule is nil for the "*" verdict.
func (m *Monitor) give(rule *rules.Rule, trigger event.ID, outcome verdict.Outcome, reason verdict.Reason) {
	if outcome == verdict.Satisfied && m.mayHaveBeenOverdue(rule) {
		outcome, reason = verdict.Inconclusive, verdict.StateLost
		m.out.say(", but it may have been overdue before a restore or recovery")
	}
	full := m.portion > 0 && m.out.bytes >= m.portion
	if outcome != verdict.Satisfied && trigger.Seq > 0 && m.out.judged != nil {
		m.out.finding.Record = m.out.judged.Record(m.current.values)
	}
	switch {
	case rule != nil && m.isWithdrawn(rule):
		m.out.putAside()
	case m.current.trusted && trigger.Seq > 0 && settler{m}.takes(rule, m.current.at, outcome, reason):
	case full && trigger.Seq > 0:
		m.owe(rule, trigger, outcome, reason, m.out.putAside())
	default:
		m.emit(rule, trigger, outcome, reason)
	}
}

// emit adds a verdict with the message being written to the outbox.
func (m *Monitor) emit(rule *rules.Rule, trigger event.ID, outcome verdict.Outcome, reason verdict.Reason) {
	o := &m.out
	message := clipTo(o.take(), maxMessage)
	if n := len(o.verdicts); n > 0 && o.verdicts[n-1].Trigger.Source == trigger.Source {
		trigger.Source = o.verdicts[n-1].Trigger.Source
	} else {
		o.say(trigger.Source)
		trigger.Source = o.take()
	}
	o.verdicts = append(o.verdicts, verdict.Verdict{
		Entity: m.rules.Name, Key: m.key, Instance: verdict.Instance{Trigger: trigger}, Outcome: outcome, Reason: reason, Message: message,
		Finding: o.takeFinding(trigger, outcome),
	})
	v := &o.verdicts[len(o.verdicts)-1]
	m.rules.Sign(v, rule)
	o.bytes += verdictOverhead + len(v.Rule) + len(trigger.Source) + len(message) + len(v.Finding) + len(v.Labels) + len(v.Annotations) + len(v.Set)
	if reason == verdict.Overdue {
		m.noteTardy(v.Instance, gaveOverdue)
	}
}

func clip(s string) string { return clipTo(s, maxQuoted) }

func clipTo(s string, end int) string {
	if len(s) <= end {
		return s
	}
	for end > 0 && !utf8.RuneStart(s[end]) {
		end--
	}
	return s[:end] + "..."
}

func appendName(b []byte, id event.ID) []byte {
	return strconv.AppendUint(append(append(b, clip(id.Source)...), ':'), id.Seq, 10)
}

func name(id event.ID) string { return string(appendName(nil, id)) }

// idOf identifies a fact, or the current event.
func (m *Monitor) idOf(f int) event.ID {
	if f < len(m.history.facts) {
		return m.history.factID(f)
	}
	return m.current.id
}

// labelOf names the type of a fact, or of the current event.
func (m *Monitor) labelOf(f int) string {
	if f < len(m.history.facts) {
		return m.typeOf(f).Label
	}
	return m.current.typ.Label
}

// sayEvent names a fact, or the current event.
func (m *Monitor) sayEvent(f int) {
	m.out.say(clip(m.labelOf(f)), " (")
	m.out.text = append(appendName(m.out.text, m.idOf(f)), ')')
}

// sayMatch names the events of the match that the search has just found.
func (m *Monitor) sayMatch(rule *rules.Rule) {
	o, plan := &m.out, m.search.Plan()
	if plan.Concurrent && plan.Levels[1].Twin != rules.None {
		m.sayTwins()
		return
	}
	separator := "matched "
	for _, chain := range rule.Pattern.Chains {
		for _, step := range chain {
			o.say(separator)
			m.sayEvent(m.search.PickOf(step.Term))
			separator = " -> "
			if step.Not != nil {
				o.say(" -> not ", clip(step.Not.Label))
			}
		}
		separator = ", "
		if rule.Pattern.Concurrent {
			separator = " || "
		}
	}
}

// sayTwins names two concurrent events that fit either term. Their sources decide which comes first, and not their arrival.
func (m *Monitor) sayTwins() {
	a, b := m.search.Picked(0), m.search.Picked(1)
	if m.idOf(a).Source > m.idOf(b).Source {
		a, b = b, a
	}
	m.out.say("matched ")
	m.sayEvent(a)
	m.out.say(" || ")
	m.sayEvent(b)
}

// sayNoMatch says which step of a rule has no match in the past of a trigger.
// It looks at nothing else, so the words do not depend on the order of arrival.
func (m *Monitor) sayNoMatch(rule *rules.Rule, trigger int) {
	o, chains := &m.out, rule.Pattern.Chains
	if o.blame(verdict.Absent, rule.Wanted); rule.Scoped() {
		o.say("its past has no match of ", clip(rule.Pattern.String()), clip(rule.ScopeText()))
		m.sayWhere(rule)
		return
	}
	for _, chain := range chains {
		for _, step := range chain {
			if !m.hasEvent(trigger, step.Term, search.Guard) {
				o.blame(verdict.Absent, step.Term.Label)
				o.say("no ", clip(step.Term.Label), " in its past")
				return
			}
		}
	}
	if (rule.Where != nil || !rule.Monotone()) && !(settler{m}).inFormat5() {
		o.blame(verdict.Unmet, rule.Wanted)
	}
	for _, chain := range chains {
		if m.sayBrokenChain(rule, trigger, chain) {
			return
		}
	}
	switch {
	case rule.Pattern.Concurrent:
		o.say("its past has no concurrent ", clip(chains[0][0].Term.Label), " and ", clip(chains[1][0].Term.Label))
	case slices.ContainsFunc(rule.Terms(), (*rules.Term).Tied):
		o.say("its past has no match of ", clip(rule.Pattern.String()))
	case len(chains) > 1:
		o.say("its past has no separate event for every term")
	default:
		o.say("its past has ", clip(chains[0].String()), ", but none")
	}
	m.sayWhere(rule)
}

func (m *Monitor) sayWhere(rule *rules.Rule) {
	if rule.Where != nil {
		m.out.say(" where ", clip(rule.Where.Source))
	}
}

// hasEvent reports whether a trigger's past may have an event of term.
func (m *Monitor) hasEvent(trigger int, term *rules.Term, l search.Layer) bool {
	return m.search.InPast(trigger, m.search.Matching(term, l, false), nil)
}

// hasPair reports whether it may have an event of first before one of second.
func (m *Monitor) hasPair(trigger int, first *rules.Term, l search.Layer, second *rules.Term) bool {
	return m.history.Precedes(trigger, m.search.Matching(first, l, false), m.search.Possible(second))
}

// sayBrokenChain says where a chain breaks whose terms all have events, or returns false if it does not.
func (m *Monitor) sayBrokenChain(rule *rules.Rule, trigger int, chain rules.Chain) bool {
	o := &m.out
	k := slices.IndexFunc(chain, func(s rules.Step) bool { return !m.hasEvent(trigger, s.Term, search.Prefix) })
	switch {
	case k == 0:
		o.say("its past has ", clip(chain[0].Term.Label), ", but none")
		m.sayWhere(rule)
		return true
	case k > 0:
		m.sayBrokenLink(rule, trigger, chain, k)
		return true
	}
	last := chain[len(chain)-1]
	if last.Not == nil || last.Not.Tied() || m.search.InPast(trigger, m.search.Matching(last.Term, search.Prefix, false), m.search.Sure(last.Not)) {
		return false
	}
	o.say(clip(last.Term.Label), " was followed by ", clip(last.Not.Label), " in its past")
	return true
}

// sayBrokenLink says why no event of step k follows a match of the steps before it.
func (m *Monitor) sayBrokenLink(rule *rules.Rule, trigger int, chain rules.Chain, k int) {
	o, first, second := &m.out, chain[k-1].Term, chain[k].Term
	a, b := clip(first.Label), clip(second.Label)
	switch not := chain[k-1].Not; {
	case m.hasPair(trigger, first, search.Prefix, second):
		o.say(a, " happened before ", b, ", but never")
		if not != nil {
			o.say(" without ", clip(not.Label), " between them")
		}
		m.sayWhere(rule)
	case m.hasPair(trigger, first, search.Guard, second):
		o.say("no ", b, " in its past follows a match of ", clip(chain[:k].String()))
	case first.Label == second.Label:
		o.blame(verdict.Absent, rule.Wanted)
		o.say("no ", b, " in its past follows another")
	case m.hasPair(trigger, second, search.Guard, first):
		m.blameArrow(trigger, verdict.Reversed, first, second)
		o.say(b, " happened before ", a, ", not after it")
	default:
		m.blameArrow(trigger, verdict.Unlinked, first, second)
		o.say(a, " and ", b, " both happened, but no context links them")
	}
}

func (m *Monitor) sayOverdue(rule *rules.Rule) {
	if rule.Kind == rules.Until {
		m.sayAssertion(rule, " did not become true")
	} else {
		m.out.say("no ", clip(rule.Pattern.Chains[0][0].Term.Label))
		if m.sayWhere(rule); rule.AnyOrder {
			m.out.say(" came")
		} else {
			m.out.say(" followed it")
		}
	}
	m.out.say(" within ", clip(rule.WithinText()))
}

// maxGapHops bounds how far describeGap follows waiters that wait for other waiters.
const maxGapHops = 16

// gaps is what one Expire has found out. No event becomes ready meanwhile.
type gaps struct {
	began    int64         // search.visits
	blockers map[int]place // by waiter
}

// blockerOf returns the first event that a waiter directly follows and that is not ready, or the zero place.
func (m *Monitor) blockerOf(i int, g *gaps) place {
	blocker, known := g.blockers[i]
	if known {
		return blocker
	}
	w := m.waiting.waiters[i]
	blocker = place{w.at.source, w.at.seq - 1}
	for ok := true; ok && m.history.isReady(blocker); {
		blocker, ok = w.edges.next(m)
	}
	if g.blockers == nil {
		g.blockers = map[int]place{}
	}
	g.blockers[i] = blocker
	return blocker
}

// blameSource returns a message that is put aside, with a finding that names the service which owes an event.
func (m *Monitor) blameSource(source int, message string) string {
	m.out.say(message)
	m.out.finding.From = verdict.ServiceOf(m.history.id(place{source, 1}).Source)
	return m.out.putAside()
}

// describeGap names an event that keeps a waiter from being ready. Its text is one that is put aside.
func (m *Monitor) describeGap(i int, g *gaps) string {
	h, start := &m.history, m.waiting.waiters[i].at
	prefix := "event " + name(h.id(start))
	var blocker place
	for range maxGapHops {
		m.work.Visit(effort.Record)
		blocker = m.blockerOf(i, g)
		if blocker == (place{}) {
			return prefix + " was not checked in time: the event that completed its past was never acknowledged"
		}
		if blocker == m.waiting.waiters[i].at {
			return prefix + MayFollowLost
		}
		blocker.seq = h.readyCount(blocker.source) + 1
		if blocker == start {
			return prefix + " is in its own past: its after entries form a cycle"
		}
		if h.lapsesOf(blocker.source).has(blocker.seq) {
			return m.blameSource(blocker.source, prefix+" follows "+name(h.id(blocker))+neverReady)
		}
		i = m.waiting.find(blocker)
		if i == none {
			return m.blameSource(blocker.source, prefix+" follows "+name(h.id(blocker))+", which did not arrive in time")
		}
	}
	return prefix + " follows " + name(h.id(blocker)) + ", whose own past is incomplete"
}
