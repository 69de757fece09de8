package monitor

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
	"rove.example/rove/internal/model/event"
)

// An answer counts from the earliest stamp of any of its tries, in whichever order they are folded.
// So a retry that states no age can't spoil the timely try that a stalled node still has.

// takeEarlier is due for a repeat, whose stamp may be earlier than that of the event which it repeats.
func (m *Monitor) takeEarlier(e *event.Event, at place) {
	c, typ := &m.current, m.rules.Type(e.Type)
	if e.Emitted == 0 || e.Dropped || typ == nil || !typ.Timed {
		return
	}
	if m.waiting.find(at) == none && !m.MayBeLate(c.now+limits.AnswerSlack) && !m.answersBacklog(typ) {
		return
	}
	if m.flags&portioned != 0 { // what the first try has left undone comes first
		if m.resume(); c.putOff || m.work.Stopped() {
			return
		}
		at.source = m.history.find(e.Source) // there may have been a cut
	}
	old := m.HasCut() && m.isOld(at)
	if old {
		m.doubtLate(typ, e.Emitted)
	}
	var retired retiree
	if at.source == none {
		retired = m.readRow(m.rowOf(sourceRows, e.Source))
	}
	if cmp.Or(retired.lapses, m.history.lapsesOf(at.source)).has(at.seq) {
		return
	}
	if _, known := m.digest(e.ID, at, &retired); !known { // it may be no repeat
		return
	}
	if i := m.waiting.find(at); i != none {
		if e.Emitted+leastEarly < m.waiting.waiters[i].emitted {
			m.commit(codec.Uint(appendPlace(m.begin(tagEarlier), at), e.Emitted))
		}
		return
	}
	if m.classify(e); at.source != none {
		m.answerAgain(e, at)
		m.countAgain(at, e.Emitted)
	}
	if m.answersBacklog(typ) && !slices.ContainsFunc(typ.Roles, isCounted) { // a total tells equal events apart
		m.dropUnread()
		m.lendStamp(m.history.FactAt(m.history.stepAt(at)))
		for _, l := range m.instances.Late() {
			if m.work.Visit(1); !old || !m.old.IsOld(l.Fact) || m.work.Stopped() {
				break
			}
			m.lendStamp(l.Fact)
		}
	}
}

// lendStamp has fact f, which may be none, count from the current event's stamp if that is earlier, and the two are equal.
// Under "order: any", one fact stands for the equal answers that follow it in a run, or that a cut has dropped.
func (m *Monitor) lendStamp(f int) {
	if f != none && m.current.emitted+leastEarly < m.instances.Emitted(f) && m.resembles(f) {
		m.noteLate(f, m.current.emitted)
	}
}

// isOld reports whether a cut has taken an event that has arrived, or the step that has its past.
func (m *Monitor) isOld(at place) bool {
	if at.source == none {
		return true
	}
	step := int(m.history.stepAt(at))
	return m.history.isReady(at) && step > 0 && step < m.old.Steps()
}

// doubtLate is for such an event, which can't be judged again. An instance that only this try may be in time for must not be called overdue.
func (m *Monitor) doubtLate(typ *rules.Type, emitted time.Duration) {
	for in := range m.instances.Open() {
		m.work.Visit(1)
		rule, cutoff := in.Rule(), min(in.Cutoff(), in.Due())
		awaits := func(role *rules.Role) bool {
			return role.Rule.Index == rule.Index && (role.Use == rules.AsAwaited || isCounted(role))
		}
		if in.Trigger() != none && cutoff < m.current.now && !isLate(emitted, cutoff) && !m.old.Doubts(rule, in.Trigger()) && slices.ContainsFunc(typ.Roles, awaits) {
			m.doubtTrigger(rule, in.Trigger())
		}
	}
}

func (m *Monitor) decodeEarlier(r *codec.Reader) {
	if i, arrived := m.decodeWaiter(r), instance.ReadDeadline(r); r.Err() == nil {
		w := &m.waiting.waiters[i]
		w.emitted, w.earlier = arrived, max(w.earlier-(w.emitted-arrived), 0)
	}
}

// answerAgain has the current event, which is ready, answer the instances that are still open.
func (m *Monitor) answerAgain(e *event.Event, at place) {
	c, h := &m.current, &m.history
	c.id, c.at, c.edges, c.values = e.ID, at, c.edges[:0], c.values[:0]
	after, _ := pastOfEvent(e)
	for _, id := range after {
		if edge := (place{h.find(id.Source), id.Seq}); h.isReady(edge) { // this try may have been told of more
			c.edges = append(c.edges, edge)
		}
	}
	if e.Resumes {
		c.edges = slices.DeleteFunc(h.earlierGenerations(c.edges, e.Source), func(edge place) bool { return !h.isReady(edge) })
	}
	if !m.gatherPast(h.stepAt(place{at.source, at.seq - 1})) {
		return
	}
	for _, raw := range c.raw {
		c.values = append(c.values, m.work.Evaluator.Parse(raw))
	}
	for i, role := range c.typ.Roles {
		if role.Use == rules.AsAwaited && !role.Term.NeedsSure && c.guards[i] == rules.True && !m.isWithdrawn(role.Rule) && !m.work.Stopped() {
			m.judgeAwaited(role)
		}
	}
}

// countAgain has an event that was kept with its stamp count from an earlier one.
func (m *Monitor) countAgain(at place, arrived time.Duration) {
	k := slices.IndexFunc(m.instances.Late(), func(l instance.Late) bool { return arrived < l.Emitted && m.history.placeOf(l.Fact) == at })
	if k < 0 {
		return
	}
	f := m.instances.Late()[k].Fact
	m.noteLate(f, arrived)
	for _, role := range m.typeOf(f).KeptUntracked.Roles {
		if isCounted(role) && m.instances.Count() > 0 && !m.isWithdrawn(role.Rule) && m.markOf(f, role.Index) == search.SureMark {
			m.count(role, f)
		}
	}
}
