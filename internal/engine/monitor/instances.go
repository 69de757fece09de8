package monitor

import (
	"cmp"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
)

// A key can have millions of open instances, and they are all decoded whenever it is loaded.
// So an instance is small and has no pointer, and those of one trigger share a record and a timer.

// instance is an instance that stays open after its events are ready: an expect rule with its
// trigger's fact, or a never rule that hangs on an unknown, with no fact.
type instance struct {
	deadline          time.Duration // 0 once it is settled
	rule, fact, group int32
	// answer, unless it is 0, says that the instance is satisfied, and that its verdict was put off.
	// It is the place of the message in instances.answers, counting from 1.
	answer int32
}

// due is when Expire must look at an instance that is open.
func (in *instance) due() time.Duration {
	if in.answer != 0 {
		return atOnce
	}
	return in.deadline
}

// instanceGroup is the instances of one record.
type instanceGroup struct {
	first, end int
	// triggered is the trigger's own time, if it has one that counts.
	triggered time.Time
	// timer is the group's one that counts, or the zero timer.
	timer timer
}

type instances struct {
	list    []instance
	groups  []instanceGroup
	answers []string
	// count counts those that are open. None lies before first.
	count, first int
	decided      set   // the rules whose instance with no trigger has its verdict
	withdrawn    set   // the rules for which the state lacks events
	doubts       []int // the instances of never rules
}

func (s *instances) reset() {
	s.list, s.groups, s.answers, s.count, s.first = s.list[:0], s.groups[:0], s.answers[:0], 0, 0
	s.decided, s.withdrawn, s.doubts = s.decided[:0], s.withdrawn[:0], s.doubts[:0]
}

func (s *instances) settle(i int) {
	if s.list[i].deadline != 0 {
		s.list[i].deadline = 0
		s.count--
	}
	for s.first < len(s.list) && s.list[s.first].deadline == 0 {
		s.first++
	}
}

// doubt returns the open instance of a never rule, or none.
func (s *instances) doubt(rule *rules.Rule) int {
	for _, i := range s.doubts {
		if int(s.list[i].rule) == rule.Index && s.list[i].deadline != 0 {
			return i
		}
	}
	return none
}

func (s *instances) groupOf(i int) *instanceGroup { return &s.groups[s.list[i].group] }

func (m *Monitor) settle(i int) { m.commit(codec.Uint(m.begin(tagSettle), i)) }

// setTimer gives a group the timer of its open instance that is due first, if it has any.
func (m *Monitor) setTimer(g *instanceGroup) {
	list, last := m.instances.list, g.timer
	g.timer = timer{}
	// Most rules have the same "within" as the one before.
	if next := last.index + 1; last.at != 0 && next < g.end && list[next].deadline != 0 && list[next].due() == last.at {
		g.timer = timer{last.at, instanceTimer, next}
	} else {
		for i := g.first; i < g.end; i++ {
			if in := &list[i]; in.deadline != 0 && (g.timer.at == 0 || in.due() < g.timer.at) {
				g.timer = timer{in.due(), instanceTimer, i}
			}
		}
	}
	if g.timer.at != 0 {
		m.timers.push(g.timer)
	}
}

// within is how long after its start an instance's deadline lies. That of a trigger with a time is the same for all rules.
func (m *Monitor) within(rule int32, triggered time.Time) time.Duration {
	if triggered.IsZero() {
		return m.rules.Rules[rule].Within
	}
	return 0
}

// appendInstances appends the records of those of one trigger's instances that are open.
func (m *Monitor) appendInstances(list []instance, triggered time.Time) []byte {
	var room [64]byte
	for len(list) > 0 {
		first := list[0]
		if list = list[1:]; first.deadline == 0 {
			continue
		}
		start, count, last := first.deadline-m.within(first.rule, triggered), 1, first.rule
		steps := codec.Uint(room[:0], int(first.rule))
		for ; len(list) > 0 && start >= 0; list = list[1:] {
			if in := list[0]; in.deadline != 0 {
				if in.rule <= last || in.deadline != later(start, m.within(in.rule, triggered)) {
					break
				}
				steps, count, last = codec.Uint(steps, int(in.rule-last)), count+1, in.rule
			}
		}
		m.noteTime(triggered)
		if count == 1 {
			m.log = codec.Uint(codec.Uint(codec.Uint(m.begin(tagOpen), int(first.rule)), int(first.fact+1)), first.deadline)
		} else {
			m.log = append(codec.Uint(codec.Uint(codec.Uint(m.begin(tagOpenMany), int(first.fact)), start), count), steps...)
		}
	}
	return m.log
}

// appendAnswers appends the record of instances, in ascending order, that are satisfied with one message.
func (m *Monitor) appendAnswers(answered []int, message string) []byte {
	b, last := codec.Uint(codec.Bytes(m.begin(tagAnswers), message), len(answered)), 0
	for _, i := range answered {
		b, last = codec.Uint(b, i-last), i
	}
	return b
}

func (m *Monitor) compactInstances() {
	s := &m.instances
	for _, g := range s.groups {
		m.log = m.appendInstances(s.list[g.first:g.end], g.triggered)
	}
	// One event may answer the instances of many rules with the same words.
	firstWith, alike := map[string]int{}, make([]int, len(s.answers))
	for i, message := range s.answers {
		if _, ok := firstWith[message]; !ok {
			firstWith[message] = i
		}
		alike[i] = firstWith[message]
	}
	answered, place := make([][]int, len(s.answers)), 0
	for _, in := range s.list {
		if in.deadline == 0 {
			continue
		}
		if in.answer != 0 {
			answered[alike[in.answer-1]] = append(answered[alike[in.answer-1]], place)
		}
		place++
	}
	for i, places := range answered {
		if len(places) > 0 {
			m.log = m.appendAnswers(places, s.answers[i])
		}
	}
}

func (m *Monitor) decodeOpen(r *codec.Reader, tag byte) {
	s := &m.instances
	in := instance{rule: int32(index(r, len(m.rules.Rules))), fact: int32(r.Below(len(m.history.facts)+1) - 1), deadline: decodeDeadline(r)}
	if tag == tagAnswered {
		if message := r.View(); message != "" {
			s.answers = append(s.answers, message)
		}
		in.answer = int32(len(s.answers))
	}
	g := m.addGroup()
	m.addInstance(r, g, in)
	m.setTimer(g)
}

func (m *Monitor) decodeOpenMany(r *codec.Reader) {
	in, start, g := instance{fact: int32(index(r, len(m.history.facts)))}, decodeDeadline(r), m.addGroup()
	for range r.Count() {
		in.rule += int32(r.Below(len(m.rules.Rules) - int(in.rule)))
		if r.Err() != nil {
			return
		}
		in.deadline = later(start, m.within(in.rule, g.triggered))
		m.addInstance(r, g, in)
	}
	m.setTimer(g)
}

func (m *Monitor) addGroup() *instanceGroup {
	s := &m.instances
	s.groups = append(s.groups, instanceGroup{first: len(s.list), end: len(s.list), triggered: m.takeTime()})
	return &s.groups[len(s.groups)-1]
}

// addInstance adds to the latest group. It fails r if the rules allow no such instance.
func (m *Monitor) addInstance(r *codec.Reader, g *instanceGroup, in instance) {
	if r.Err() != nil {
		return
	}
	s, rule := &m.instances, m.rules.Rules[in.rule]
	valid := rule.Kind == rules.Never
	if in.fact != none {
		valid = rule.Kind == rules.Expect && rule.When.Role(m.typeOf(int(in.fact))) != nil
	}
	if !valid || in.deadline == 0 {
		r.Fail()
		return
	}
	if in.fact == none {
		s.doubts = append(s.doubts, len(s.list))
	}
	if len(s.list) == cap(s.list) { // append grows a long list by only a quarter
		s.list = append(make([]instance, 0, cmp.Or(2*len(s.list), 4)), s.list...)
	}
	in.group = int32(len(s.groups) - 1)
	s.list, s.count, g.end = append(s.list, in), s.count+1, g.end+1
}

func (m *Monitor) decodeAnswers(r *codec.Reader) {
	s, i := &m.instances, 0
	s.answers = append(s.answers, r.View())
	for range r.Count() {
		if i += r.Below(len(s.list) - i); r.Err() != nil || s.list[i].fact == none {
			r.Fail()
			return
		}
		s.list[i].answer = int32(len(s.answers))
		if g := s.groupOf(i); g.timer.at != atOnce {
			g.timer = timer{atOnce, instanceTimer, i}
			m.timers.push(g.timer)
		}
	}
}
