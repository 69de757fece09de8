package monitor

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
)

// An unsure event may have more past than is recorded, and so may all that follow it. Any other event has exactly
// its true past. A verdict counts only if no further edge into an unsure event could change it. See journal/unsure-events.md.
//
// A source's later events follow its earlier ones, so the state needs only each source's first unsure seq.

// MayHaveMorePast is in the message of every verdict that doubt has made inconclusive.
const MayHaveMorePast = " may have more past than is recorded"

const undecided = "it" + MayHaveMorePast + ", and what is recorded does not decide"

// UnnamedEvent comes before a connector's name in such a message, if that is the only cause.
const UnnamedEvent = ": it may follow, without naming it, an event of the connector "

// UnorderedRow takes its place if the event is that connector's own.
const UnorderedRow = ": nothing orders it with other sources' events, since it is a row of the connector "

func (h *history) isUnsure(at place) bool {
	return at.source != none && h.sources[at.source].unsureFrom-1 < at.seq
}

// takeDoubt records any that the current event, which was emitted at a time or else now, has of itself.
func (m *Monitor) takeDoubt(doubt eventDoubt, emitted time.Duration) {
	if doubt.source == noDoubt {
		return
	}
	if c := &m.current; (settler{m}).take(doubt) {
		c.raiser = raiser{max(cmp.Or(emitted, c.now), 1), cmp.Or(c.raiser.cause, doubt.cause)}
	}
	m.noteUnsure()
}

// noteUnsure records that the current event is unsure.
func (m *Monitor) noteUnsure() {
	if c := &m.current; !m.history.isUnsure(c.at) {
		c.at.source = m.intern(c.id.Source)
		m.commit(appendPlace(m.begin(tagUnsure), c.at))
	}
}

func (m *Monitor) decodeUnsure(r *codec.Reader) {
	h := &m.history
	if source, seq := index(r, len(h.sources)), r.Uint(); source != none {
		h.sources[source].unsureFrom, h.unsure = seq, true
	}
}

func (m *Monitor) compactUnsure() {
	for i, s := range m.history.sources {
		if s.unsureFrom != 0 {
			m.log = appendPlace(m.begin(tagUnsure), place{i, s.unsureFrom})
		}
	}
}

// weighDoubt works out whether the current event, which is ready, is unsure.
func (m *Monitor) weighDoubt() {
	c, h := &m.current, &m.history
	if c.unsure = h.unsure && (h.isUnsure(c.at) || slices.ContainsFunc(c.edges, h.isUnsure)); c.unsure {
		m.noteUnsure()
	}
}

// doubtGuards makes an unsure event, whose past is gathered, no sure match for a term that more past could spoil.
// If its doubt may settle, searches see to that instead.
func (m *Monitor) doubtGuards() {
	c, s := &m.current, settler{m}
	if !c.unsure && !m.rules.AnyUnnamed() {
		return
	}
	for i, role := range c.roles() {
		if c.guards[i] == rules.False || m.isWithdrawn(role.Rule) || !m.isUnsureFor(role.Rule) && !m.racesOutsider(role.Rule) {
			continue
		}
		rule := m.rules.Rules[role.Rule.Index]
		settles := s.tracksDoubtOf(rule)
		switch {
		case !role.Term.UsesPast || role.Rule.Kind != rules.Never && !role.Rule.Unordered:
		case settles:
			s.raiseFor(rule, watchful)
		default:
			s.markUnseenMatch(rule, "event "+wording.Name(c.id))
		}
		if role.Term.NeedsSure && !settles {
			c.guards[i] = rules.Unknown
		}
	}
}

// isUnsureFor reports whether the current event, which is ready, is unsure as far as a rule can tell.
func (m *Monitor) isUnsureFor(rule *rules.Rule) bool {
	return !m.current.trusted && (m.current.unsure || m.rules.AnyUnnamed() && m.unnamed(rule) != nil)
}

// mayLackPast reports whether the past of the current event, which is ready, may have events that a rule can't see.
func (m *Monitor) mayLackPast(rule *rules.Rule) bool {
	return m.isUnsureFor(rule) || m.current.unstarted || m.isLate(rule)
}

// giveUnsure gives the verdict of a rule that the recorded past of the current event does not decide.
func (m *Monitor) giveUnsure(rule *rules.Rule) {
	if m.current.unstarted || m.isLate(rule) {
		m.sayNoStart(rule)
		m.give(rule, m.current.id, verdict.Inconclusive, verdict.NoStart)
		return
	}
	s, connector := settler{m}, cmp.Or(m.unnamed(rule), m.unnamed(rule.Given))
	if m.current.undecided = s.maySettle(rule); m.current.undecided {
		return
	}
	if m.current.unsure || connector == nil {
		s.sayUndecided(false)
	} else if m.out.Say(undecided, m.doubtTowards(connector), wording.Clip(connector.Name)); !s.inFormat5() {
		m.out.Blame(verdict.Doubt, connectorCause(connector))
	}
	m.give(rule, m.current.id, verdict.Inconclusive, s.reason())
}

func (m *Monitor) doubtTowards(c *rulebook.Connector) string {
	if c.IsSlot() && c.Orders(m.current.id.Source) {
		return UnorderedRow
	}
	return UnnamedEvent
}

// pastOfEvent returns the events that e directly follows, and whether it may follow others.
func pastOfEvent(e *event.Event) (after []event.ID, doubt eventDoubt) {
	if after = e.After; e.Told != nil && len(e.Told.After) > 0 {
		after = event.JoinIDs(after, e.Told.After)
	}
	if slices.ContainsFunc(after, namesNoEvent) {
		for _, id := range after {
			cause, isCause := id.Cause()
			if isCause || id.Source == event.Lost.Source || e.Told == nil && !id.NamesEvent() {
				doubt.source = byLibrary
			}
			if isCause && doubt.cause == "" {
				doubt.cause = cause
			}
		}
		if event.DoubtsDatabase(after) {
			doubt.source = byProducer
		}
		after = slices.DeleteFunc(slices.Clone(after), namesNoEvent)
	}
	if e.Unsure || e.Told != nil && e.Told.Unsure {
		doubt.source = byProducer
	}
	if e.Unsure && (e.Resumes || event.IsUnnumbered(e.Source) && event.IsSilent(e.Type)) {
		if topic, _ := rulebook.ConnectedBy(e.Source); topic != "" {
			doubt = eventDoubt{byBreak, "a break in " + topic}
		}
	}
	return after, doubt
}

func namesNoEvent(id event.ID) bool { return !id.NamesEvent() }
