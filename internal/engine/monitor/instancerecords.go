package monitor

import (
	"bytes"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
)

// appendInstances appends the records of one trigger's instances.
func (m *Monitor) appendInstances(list []instance, triggered time.Time) []byte {
	var room [64]byte
	for len(list) > 0 {
		first := list[0]
		list = list[1:]
		start, count, last := first.deadline-m.sharedWithin(first, triggered), 1, first.rule
		steps := codec.Uint(room[:0], int(first.rule))
		for ; len(list) > 0 && start >= 0 && first.record == ""; list = list[1:] {
			in := list[0]
			if in.rule <= last || in.stated != first.stated || in.early != first.early || in.record != "" || in.deadline != later(start, m.sharedWithin(in, triggered)) {
				break
			}
			steps, count, last = codec.Uint(steps, int(in.rule-last)), count+1, in.rule
		}
		m.noteTime(triggered)
		if first.stated != 0 {
			m.log = codec.Uint(m.begin(tagStated), first.stated)
		}
		if first.early >= time.Millisecond {
			m.log = codec.Uint(m.begin(tagEarly), first.early.Milliseconds())
		}
		if first.record != "" {
			m.log = codec.Bytes(m.begin(tagRecorded), first.record)
		}
		if count == 1 {
			m.log = codec.Uint(codec.Uint(codec.Uint(m.begin(tagOpen), int(first.rule)), int(first.fact+1)), first.deadline)
		} else {
			m.log = append(codec.Uint(codec.Uint(codec.Uint(m.begin(tagOpenMany), int(first.fact)), start), count), steps...)
		}
	}
	return m.log
}

func (m *Monitor) compactInstances() {
	s := &m.instances
	var open []instance
	for k := range s.groups {
		g := &s.groups[k]
		open = open[:0]
		for i := g.first; i < g.end(); i++ {
			if !s.settled.Has(i) {
				open = append(open, m.instanceIn(g, i))
			}
		}
		m.log = m.appendInstances(open, g.triggered)
	}
	m.compactAnswers()
	m.compactLateFacts()
	if m.wallClock != 0 {
		m.log = m.appendWallClock(m.wallClock)
	}
}

func (m *Monitor) decodeOpen(r *codec.Reader, tag byte) {
	s := &m.instances
	rule, fact, deadline := index(r, len(m.rules.Rules)), r.Below(len(m.history.facts)+1)-1, decodeDeadline(r)
	if r.Err() != nil || deadline == 0 || !m.mayOpen(rule, fact) {
		r.Fail()
		return
	}
	if fact == none {
		s.doubts = append(s.doubts, s.size)
	}
	s.lists = append(s.lists, int32(rule))
	m.addGroup(ruleList{rules: s.lists[len(s.lists)-1:]}, fact, deadline)
	if tag == tagAnswered {
		m.decodeAnswered(r)
	}
}

// decodedList is the rules of a record of several instances, with the text and the trigger's type that they were read for.
type decodedList struct {
	ruleList
	text []byte // aliases the log
	typ  *rules.Type
}

func (m *Monitor) decodeOpenMany(r *codec.Reader) {
	fact, start, latest := index(r, len(m.history.facts)), decodeDeadline(r), &m.instances.latest
	if r.Err() != nil {
		return
	}
	if rest := r.Rest(); latest.typ == m.typeOf(fact) && bytes.HasPrefix(rest, latest.text) {
		r.Take(len(latest.text))
	} else if list := m.decodeRuleList(r, fact); r.Err() == nil {
		*latest = decodedList{list, rest[:len(rest)-r.Len()], m.typeOf(fact)}
	} else {
		return
	}
	m.addGroup(latest.ruleList, fact, start)
}

func (m *Monitor) decodeRuleList(r *codec.Reader, fact int) (list ruleList) {
	s, count, rule, shortest := &m.instances, r.Count(), 0, Forever
	if count < 2 {
		r.Fail()
	}
	if cap(s.lists)-len(s.lists) < count { // the groups keep the old memory
		s.lists = make([]int32, 0, count+2*cap(s.lists))
	}
	for k := range count {
		if rule += r.Below(len(m.rules.Rules) - rule); r.Err() != nil || !m.mayOpen(rule, fact) {
			r.Fail()
			return list
		}
		if within := m.rules.Rules[rule].Within; within < shortest {
			list.soonest, shortest = k, within
		}
		s.lists = append(s.lists, int32(rule))
	}
	list.rules = s.lists[len(s.lists)-count:]
	return list
}

// mayOpen reports whether the rules allow an instance for a fact, which may be none.
func (m *Monitor) mayOpen(index, fact int) bool {
	rule := m.rules.Rules[index]
	if fact == none {
		return rule.Kind == rules.Never || rule.Unordered
	}
	return rule.Waits() && rule.When.Role(m.typeOf(fact)) != nil
}

func (m *Monitor) addGroup(list ruleList, fact int, start time.Duration) {
	s := &m.instances
	s.groups = append(s.groups, instanceGroup{ruleList: list, first: s.size, fact: int32(fact), start: start, triggered: m.takeTime()})
	s.size, s.count = s.size+len(list.rules), s.count+len(list.rules)
	g := &s.groups[len(s.groups)-1]
	g.stated, s.nextStated = s.nextStated, 0
	g.early, s.nextEarly, s.mostEarly = s.nextEarly, 0, max(s.mostEarly, s.nextEarly)
	g.record, s.nextRecord = s.nextRecord, ""
	if !g.triggered.IsZero() || g.stated != 0 {
		g.soonest = 0
	}
	m.timers.Push(m.timerOf(g, g.first+g.soonest))
}
