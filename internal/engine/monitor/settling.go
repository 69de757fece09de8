package monitor

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
)

// An unsure event may lack an edge, but an edge needs an event at its other end. So once all earlier events have arrived,
// the recorded order is the true one wherever it leaves nothing beside an unsure event. See journal/settling-doubt.md.
//
// The recorded past of a trigger never changes. So one that doubt leaves undecided is judged at once, as if it were sure, and
// its verdict is put in a hold. An event beside it spoils the hold, or marks the key if the hold has been released (beside.go).
//
// The invariant is that a settled verdict is the one that the true order gives, or else its key is marked.

// Setting says where a monitor runs.
type Setting uint8

// The settings.
const (
	// InFile settles doubt only under an explicit "settle", when Expire is given Forever.
	InFile Setting = iota
	// InCluster judges as a cluster does today.
	InCluster
	// InFormat5 is a cluster in which release 5a0151f3 may yet run the state. No doubt settles there.
	InFormat5
	// InFormat6 is one in which 13add524 may. A key takes over no debt there.
	InFormat6
	// InFormat7 also gives its "*" verdict again for each new cause. Its home publishes none of those, but reopens the first.
	InFormat7
)

// notesLateAnswers reports whether a monitor remembers its overdue instances.
func (s Setting) notesLateAnswers() bool { return s != InFile && s != InFormat5 }

// RunIn holds until the next Load, which sets InFile.
func (m *Monitor) RunIn(s Setting) { m.setting = s }

// Hear tells the calls of Expire until the next Load who may still hold events of the key.
func (m *Monitor) Hear(heard cluster.Heard) { m.heard = heard }

// DoubtedAt returns when the latest doubt that has yet to settle was raised, or 0.
func (m *Monitor) DoubtedAt() time.Duration { return m.doubts.raised }

// Expire looks again whether everyone has been heard after half the time that it has waited for that, within these bounds.
const leastRetry, mostRetry = 250 * time.Millisecond, time.Minute

// rollCall is the least time that everyone gets to be heard, once the "settle" time is over.
const rollCall = 3 * time.Second

// settler has the monitor's methods that end doubt.
type settler struct{ *Monitor }

// doubtSource says who has raised a doubt.
type doubtSource uint8

const (
	noDoubt doubtSource = iota
	byLibrary
	// byProducer is a post, a connector or a database. Nothing says how far those lag.
	byProducer
	// byBreak is a connector whose log may lack events, and not just edges. No wait brings those.
	byBreak
)

// eventDoubt is what an event itself says of its past.
type eventDoubt struct {
	source doubtSource
	cause  string
}

// inFormat5 goes by the state too, since this node may be the last to hear that the cluster has left that format.
func (s settler) inFormat5() bool { return s.setting == InFormat5 && s.doubts.flags == 0 }

// waitFor returns how long a doubt takes to settle, or 0 if it never does.
func (s settler) waitFor(source doubtSource) time.Duration {
	switch {
	case s.inFormat5(), source == byBreak, s.rules.Settle == 0 && (source != byLibrary || s.setting == InFile):
		return 0
	}
	return s.rules.DoubtWait()
}

// reason is that of a verdict which doubt has made inconclusive.
func (s settler) reason() verdict.Reason {
	if s.inFormat5() {
		return verdict.MissingEvent
	}
	return verdict.Unsure
}

func (s settler) isLasting() bool { return s.doubts.isLasting(s.history.unsure) }

// isMarked reports whether the key is known to lack an event, or shows a mark.
func (s settler) isMarked() bool {
	_, lost := s.loss()
	return lost || s.flags&marked != 0
}

// tracksDoubt reports whether all doubt that the key's events have of themselves has roots which may settle.
func (s settler) tracksDoubt() bool { return s.doubts.flags&(tracked|lasting) == tracked }

// tracksDoubtOf reports whether that also holds for any doubt towards connectors that a rule has at the current event.
func (s settler) tracksDoubtOf(rule *rules.Rule) bool {
	return s.tracksDoubt() && (s.doubts.flags&connected != 0 && s.rules.Settle > 0 || !s.mayMissEdge(rule) && !s.mayMissEdge(rule.Given))
}

func (s settler) update(status doubtStatus) {
	if status.flags |= tracked; status != s.doubts.doubtStatus {
		s.commit(status.appendStatus(s.begin(tagDoubtStatus)))
	}
}

// noteCause is due before the status tells of the doubt.
func (s settler) noteCause(cause string) {
	if d := &s.doubts; wording.Clip(cause) != d.cause && (d.cause == "" || d.raised == 0 && d.flags&lasting == 0) {
		s.commit(codec.Bytes(s.begin(tagDoubtCause), wording.Clip(cause)))
	}
}

func (s settler) raiseFor(rule *rules.Rule, flags ruleDoubtFlags) {
	if s.doubts.of(rule.Index).flags&flags != flags {
		s.commit(ruleDoubt{flags: flags}.append(s.begin(tagRuleDoubt), rule.Index))
	}
}

// take is due if the current event is unsure by itself, before the state says so. It reports whether that doubt may settle.
func (s settler) take(doubt eventDoubt) bool {
	switch {
	case s.inFormat5():
		return false
	case s.isLasting() || s.waitFor(doubt.source) == 0:
		s.makeLasting(doubt.cause)
		return false
	}
	s.update(s.doubts.doubtStatus)
	return true
}

// makeLasting gives up settling on this key.
func (s settler) makeLasting(cause string) {
	d, status := &s.doubts, s.doubts.doubtStatus
	if d.flags&lasting != 0 {
		return
	}
	s.update(status)
	s.noteCause(cause)
	status.flags |= lasting
	s.update(status)
	for i, x := range d.rules {
		if rule := s.rules.Rules[i]; x.flags&watchful != 0 && !s.isWithdrawn(rule) {
			s.markNow(rule, "an event")
		}
	}
}

// noteRaiser is due for a waiter once its doubt is taken.
func (s settler) noteRaiser() {
	if c := &s.current; c.raiser.at != 0 {
		s.commit(c.raiser.append(s.begin(tagRaiser), c.at))
	}
}

// raise is due before the current event, which is ready, is judged. It reports whether that must become a fact.
func (s settler) raise() bool {
	c, d := &s.current, &s.doubts
	if c.raiser.at == 0 && s.rules.Settle <= 0 && d.raised == 0 {
		return false
	}
	if c.raiser.at != 0 && s.waitFor(byLibrary) == 0 { // it has waited through an adoption by release 13add524
		s.makeLasting(c.raiser.cause)
	}
	status := d.doubtStatus
	if connector := s.mayFollowConnector(); connector != nil {
		c.raiser = cmp.Or(c.raiser, raiser{max(c.now, 1), connectorCause(connector)})
		s.connect(&status)
	}
	if c.raiser.at == 0 || s.isLasting() {
		c.raiser = raiser{}
		return d.raised != 0 && (c.unsure || d.flags&connected != 0) && slices.ContainsFunc(c.roles(), c.triggers)
	}
	status.from, status.raised = min(cmp.Or(status.from, Forever), c.raiser.at), max(status.raised, c.now, 1)
	status.wait = cmp.Or(s.waitFor(byLibrary), status.wait)
	s.noteCause(c.raiser.cause)
	s.update(status)
	return true
}

// mayFollowConnector returns one whose events the current event may follow without a word, if that matters and may settle.
func (s settler) mayFollowConnector() *rulebook.Connector {
	c := &s.current
	if !s.rules.AnyUnnamed() || s.waitFor(byProducer) == 0 || s.isLasting() {
		return nil
	}
	for _, role := range c.roles() {
		rule := s.rules.Rules[role.Rule.Index]
		if connector := cmp.Or(s.rules.Unnamed(rule, c.id.Source), s.rules.Unnamed(rule.Given, c.id.Source)); connector != nil && c.guards[role.Index] != rules.False {
			return connector
		}
	}
	return nil
}

func connectorCause(c *rulebook.Connector) string { return "connector " + c.Name }

// connect begins to track the doubt towards connectors. Nothing is known of the events before that.
func (s settler) connect(status *doubtStatus) {
	if status.flags&connected != 0 {
		return
	}
	status.flags |= connected
	s.update(*status)
	s.search.ForgetTruths() // see predatesConnector
	s.derived.forgetNotes()
	for _, rule := range s.rules.Rules {
		if s.rules.MayMissConnector(rule) && (s.hasOutsider(rule) || rule.Given != nil && s.hasOutsider(rule.Given)) {
			s.raiseFor(rule, knotted|watchful)
		}
	}
}

// writeBlank records the current event, whose type no rule names, as a fact that matches no term.
func (s settler) writeBlank() {
	c := &s.current
	c.typ, c.piece = s.rules.Types[0], none
	c.marks = append(c.marks[:0], make([]search.Mark, s.format.keptOf(c.typ).Span)...)
	c.raw = append(c.raw[:0], make([][]byte, len(c.typ.Paths))...)
	s.writeReady(c.kind(true))
	c.typ = nil
}

// noteRoot is due once the current event is recorded.
func (s settler) noteRoot() {
	if s.current.raiser.at != 0 {
		s.commit(codec.Uint(s.begin(tagRoot), len(s.history.facts)-1))
	}
}

// maySettle reports whether a trigger that doubt leaves undecided is to be judged as if it were sure.
func (s settler) maySettle(rule *rules.Rule) bool {
	return s.tracksDoubtOf(rule) && !s.isMarked() && (s.doubts.raised == 0 || s.size() < maxBytes/2) // holds must not take the room that verdicts depend on
}

// judgeAgain does so for the current event, and returns whether it has an instance.
func (s settler) judgeAgain(role *rules.Role, guard rules.Truth) rules.Truth {
	c, rule := &s.current, role.Rule
	switch {
	case s.doubts.raised != 0:
		c.at.source = s.intern(c.id.Source)
		s.hold(holdKey{rule.Index, c.at}, role.Record(c.values))
	case s.sayBeside(rule):
		s.give(rule, c.id, verdict.Inconclusive, verdict.Unordered)
		return rules.Unknown
	default:
		s.raiseFor(rule, reliant)
	}
	c.trusted = true
	truth := s.judgeOnce(role, guard)
	if c.trusted = false; s.doubts.raised != 0 && s.sayBeside(rule) {
		s.fill(len(s.doubts.holds)-1, spoiled, verdict.Inconclusive, verdict.Unordered)
	}
	return truth
}

// holdsMatch reports whether a never rule, for which the search has just found a match, must wait or mark the key. Otherwise it writes the violation.
func (s settler) holdsMatch(role *rules.Role) bool {
	rule := role.Rule
	sure := !s.doubtsMatch(role) || s.findSureMatch(role)
	s.out.SayMatch(rule)
	switch s.out.BlameMatch(rule); {
	case sure:
		return false
	case !s.maySettle(rule) || s.doubts.of(rule.Index).flags&knotted != 0:
		s.out.PutAside()
		s.markUnseenMatch(rule, "an event")
	case s.doubts.raised == 0:
		s.raiseFor(rule, reliant)
		return false
	case s.doubts.holdsMatchOf(rule.Index):
		s.out.PutAside()
	default:
		s.hold(holdKey{rule: rule.Index}, "")
		s.fill(len(s.doubts.holds)-1, asRecorded, verdict.Violated, verdict.Match)
	}
	return true
}

func (s settler) hold(key holdKey, record string) {
	c, d := &s.current, &s.doubts
	giveUpAt := max(instance.Later(c.now, c.timeout), instance.Later(instance.Later(d.raised, d.wait), rollCall))
	h := hold{holdKey: key, fact: len(s.history.facts), since: d.raised, giveUpAt: giveUpAt, record: record}
	s.commit(h.append(s.begin(tagHold)))
}

// fill gives a hold the message being written.
func (s settler) fill(number int, content holdContent, outcome verdict.Outcome, reason verdict.Reason) {
	s.out.SetRecord("")
	h := hold{content: content, outcome: outcome, reason: reason, message: s.out.PutAside()}
	s.commit(h.appendContent(s.begin(tagFill), number))
}

// takes reports whether an instance has a hold, which then has the verdict that is being written.
func (s settler) takes(rule *rules.Rule, trigger place, outcome verdict.Outcome, reason verdict.Reason) bool {
	d := &s.doubts
	i, found := d.unfilled[holdKey{rule.Index, trigger}]
	if found && d.holds[i].content == noVerdict {
		s.fill(i, asRecorded, outcome, reason)
	} else if found {
		s.out.PutAside()
	}
	return found
}

// expire releases the holds that are due, and then settles the roots.
func (s settler) expire(now time.Duration) {
	d := &s.doubts
	for d.deadline() != 0 && d.deadline() <= now && !s.putsOff() {
		since, open := d.oldest(), d.open()
		hearing := cluster.NeverHeard
		if !s.isLasting() && !s.isMarked() && (len(open) == 0 || open[0].content < spoiled) {
			hearing = s.hearing(since, now)
		}
		switch {
		case len(open) > 0 && (hearing != cluster.Unheard || open[0].giveUpAt <= now):
			s.release(open[0], hearing)
		case hearing == cluster.Unheard:
			s.retry(max(s.now, now))
			return
		case hearing == cluster.AllHeard:
			s.settleRoots()
			s.update(doubtStatus{flags: d.flags, wait: d.wait})
		default:
			s.makeLasting("")
			s.update(doubtStatus{flags: d.flags, wait: d.wait})
		}
	}
}

func (s settler) settleRoots() {
	if len(s.doubts.pending) > 0 {
		s.commit(s.begin(tagRootsSettled))
	}
}

// hearing says whether all events that a doubt of some time may lack an edge from are ready.
func (s settler) hearing(since, now time.Duration) cluster.Hearing {
	heard, status := s.heard, s.doubts.doubtStatus
	if now == Forever {
		heard = cluster.EverythingHeard
	}
	if s.waitFor(byLibrary) == 0 || slices.ContainsFunc(heard.Lost, func(lost cluster.Span) bool { return lost.From < since && status.from <= lost.To }) {
		s.makeLasting("")
		return cluster.NeverHeard
	}
	// Only a home that has itself heard the connectors is sure to know of their breaks.
	if (status.heard < since || status.flags&connected != 0) && heard.Of(since) == cluster.Unheard {
		return cluster.Unheard
	}
	if status.heard < since {
		status.heard, status.barrier = min(heard.Through, status.raised), 0
		for _, w := range s.waiting.present() {
			status.barrier = max(status.barrier, w.deadline-w.extended)
		}
		s.update(status)
	}
	for _, w := range s.waiting.present() {
		if w.deadline-w.extended <= status.barrier {
			return cluster.Unheard
		}
	}
	if status.flags&connected != 0 && slices.ContainsFunc(heard.Proofs, func(proofs []string) bool { return !slices.ContainsFunc(proofs, s.hasSourceOrProcess) }) {
		s.makeLasting("")
		return cluster.NeverHeard
	}
	return cluster.AllHeard
}

func (s settler) hasSourceOrProcess(name string) bool {
	for range s.history.generationsOf(name) {
		return true
	}
	return s.history.find(name) != none
}

func (s settler) retry(now time.Duration) {
	d, status := &s.doubts, s.doubts.doubtStatus
	status.retryAt = instance.Later(now, min(max((now-instance.Later(d.oldest(), d.wait))/2, leastRetry), mostRetry))
	if open := d.open(); len(open) > 0 {
		status.retryAt = min(status.retryAt, open[0].giveUpAt)
	}
	s.update(status)
}

// release gives the verdict of the first hold.
func (s settler) release(h hold, hearing cluster.Hearing) {
	rule, settles := s.rules.Rules[h.rule], hearing == cluster.AllHeard
	// While no later doubt is pending, the roots say more exactly than the trigger which events the verdict must not meet.
	anchors, counts := settles && h.trigger.seq > 0 && h.since < s.doubts.raised, h.content != void && !s.isWithdrawn(rule)
	s.commit(codec.Bool(s.begin(tagRelease), anchors && counts))
	if settles && !anchors && counts {
		s.settleRoots()
		s.raiseFor(rule, reliant)
	}
	switch {
	case !counts || h.trigger.seq == 0 && s.decided.Has(h.rule):
	case h.trigger.seq == 0 && (!settles || s.doubts.of(h.rule).flags&knotted != 0):
		s.markNow(rule, "an event")
	case settles && h.content == asRecorded, h.content == spoiled && !s.isMarked():
		s.out.Resume(h.message)
		s.giveHeld(h, h.outcome, h.reason)
		s.out.verdicts[len(s.out.verdicts)-1].Settled = settles
	case !settles:
		s.sayUndecided(hearing == cluster.Unheard)
		s.giveHeld(h, verdict.Inconclusive, verdict.Unsure)
	}
}

// giveHeld gives a hold's instance its verdict, with the message being written.
func (s settler) giveHeld(h hold, outcome verdict.Outcome, reason verdict.Reason) {
	rule := s.rules.Rules[h.rule]
	if h.trigger.seq == 0 {
		s.emit(rule, event.ID{}, outcome, reason)
		s.endNever(rule)
		return
	}
	s.out.SetRecord(h.record)
	s.emit(rule, s.history.id(h.trigger), outcome, reason)
	if rule.Waits() && h.fact < len(s.history.facts) && s.history.placeOf(h.fact) == h.trigger {
		if i := s.triggersOf(rule).open(&s.instances, h.fact); i != none {
			s.settle(i)
		}
	}
}

// sayUndecided writes the message of a trigger whose doubt does not settle.
func (s settler) sayUndecided(unheard bool) {
	s.out.Say(undecided)
	if unheard {
		s.out.Say("; ", NotAllHeard)
	}
	s.blameDoubt()
}

// NotAllHeard is in the message of a verdict whose doubt has not settled in time.
const NotAllHeard = "a node or a sender that may hold an earlier event was not heard in time"

// BeganAt stands before the cause of a doubt, which ends its message.
const BeganAt = "; the doubt began at "

// blameDoubt ends a message with the doubt's cause, if that is known.
func (s settler) blameDoubt() {
	if s.inFormat5() {
		return
	}
	if s.out.Blame(verdict.Doubt, s.doubts.cause); s.doubts.cause != "" {
		s.out.Say(BeganAt, s.doubts.cause)
	}
}

// markUnseenMatch is for a rule that looks for matches among all of the key's events, so that no trigger would show that one was missed.
func (s settler) markUnseenMatch(rule *rules.Rule, subject string) {
	if rule.Shadow { // whose one instance a sure match may yet decide
		s.doubt(rule)
	} else {
		s.markNow(rule, subject)
	}
}

func (s settler) markNow(rule *rules.Rule, subject string) {
	s.markInDoubt(rule, subject, MayHaveMorePast, ", so a match of rule ", wording.Clip(rule.Name), " may go unseen")
}

// markInDoubt is markFor with the doubt's cause.
func (s settler) markInDoubt(rule *rules.Rule, message ...string) {
	s.out.Say(message...)
	s.blameDoubt()
	s.markFor(rule, s.reason(), s.out.PutAside())
}
