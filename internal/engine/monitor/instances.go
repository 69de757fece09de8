package monitor

import (
	"iter"
	"sort"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
)

// A key can have millions of open instances, and a node loads it on its loop. So an instance has only a number and
// two bits. Those of one record form a group, which has all else, and like groups share their list of rules.

// instance is an instance that stays open after its events are ready: a rule that waits with its
// trigger's fact, or a rule in doubt, with no fact.
type instance struct {
	// stated is the "within" that its trigger states, or 0.
	deadline, stated time.Duration
	// early is how long before the deadline an answer must have been emitted: the time from its trigger's emit until that was ready.
	early      time.Duration
	rule, fact int32
	record     string // what its rule records of the trigger
}

// cutoff is the time by which an answer must have been emitted.
func (in instance) cutoff() time.Duration { return in.deadline - in.early }

// ruleList is the rules of a group's instances, in their order.
type ruleList struct {
	rules []int32
	// soonest is the place of the first with the shortest "within".
	soonest int
}

// instanceGroup is the instances of one record.
type instanceGroup struct {
	ruleList
	first int // the number of its first instance
	fact  int32
	// start is the deadline of a lone instance. Those of several lie their rules' "within" after it.
	start time.Duration
	// triggered is the trigger's own time, if it has one that counts.
	triggered time.Time
	// stated is that of all its instances. If they have one, start is their deadline. Only a lone instance has a record.
	stated time.Duration
	early  time.Duration
	record string // aliases the log
}

func (g *instanceGroup) end() int { return g.first + len(g.rules) }

type instances struct {
	groups []instanceGroup
	// size counts the instances, and count those that are open. None of those lies before first.
	size, count, first int
	// An instance that is answered and not settled has what it waited for, and its verdict is among answers.
	settled, answered bitset.Set
	answers           answerQueue
	decided           bitset.Set // the rules whose instance with no trigger has its verdict
	withdrawn         bitset.Set // the rules for which the state lacks events
	doubts            []int      // the instances with no fact
	late              []lateFact // by fact
	revised           int        // how often the arrival of one of those has changed

	mostEarly time.Duration // is at least that of any open instance

	nextStated, nextEarly time.Duration // for the next record
	nextRecord            string
	recording             bool // some group has a record

	lists  []int32 // the memory of the groups' rules
	latest decodedList
}

func (s *instances) reset() {
	*s = instances{
		groups: s.groups[:0], settled: s.settled[:0], answered: s.answered[:0], answers: answerQueue{list: s.answers.list[:0]},
		decided: s.decided[:0], withdrawn: s.withdrawn[:0], doubts: s.doubts[:0], lists: s.lists[:0],
	}
}

func (s *instances) settle(i int) {
	if !s.settled.Has(i) {
		s.settled.Add(i)
		s.count--
	}
	if s.count == 0 {
		s.mostEarly = 0
	}
	for s.settled.Has(s.first) {
		s.first++
	}
}

// awaits reports whether an instance is open and has no answer.
func (s *instances) awaits(i int) bool { return !s.settled.Has(i) && !s.answered.Has(i) }

// doubt returns the open instance of a never rule, or none.
func (s *instances) doubt(rule *rules.Rule) int {
	for _, i := range s.doubts {
		if !s.settled.Has(i) && int(s.groupOf(i).rules[0]) == rule.Index {
			return i
		}
	}
	return none
}

// groupAt returns the place of the group that has an instance, or else len(s.groups).
func (s *instances) groupAt(i int) int {
	return sort.Search(len(s.groups), func(k int) bool { return s.groups[k].end() > i })
}

func (s *instances) groupOf(i int) *instanceGroup { return &s.groups[s.groupAt(i)] }

// openFrom yields the open instances from a number on, each with its group.
func (s *instances) openFrom(from int) iter.Seq2[int, *instanceGroup] {
	return func(yield func(int, *instanceGroup) bool) {
		for k := s.groupAt(from); k < len(s.groups); k++ {
			g := &s.groups[k]
			for i := max(from, g.first); i < g.end(); i++ {
				if !s.settled.Has(i) && !yield(i, g) {
					return
				}
			}
		}
	}
}

// instanceIn returns instance i, which g has.
func (m *Monitor) instanceIn(g *instanceGroup, i int) instance {
	in := instance{deadline: g.start, stated: g.stated, early: g.early, record: g.record, rule: g.rules[i-g.first], fact: g.fact}
	if len(g.rules) > 1 {
		in.deadline = later(g.start, m.sharedWithin(in, g.triggered))
	}
	return in
}

// within is how long after its start an instance's deadline lies. That of a trigger with a time is the same for all rules.
func (m *Monitor) within(rule int32, triggered time.Time) time.Duration {
	if triggered.IsZero() {
		return m.rules.Rules[rule].Within
	}
	return 0
}

// sharedWithin is that for an instance of a record that has several.
func (m *Monitor) sharedWithin(in instance, triggered time.Time) time.Duration {
	if in.stated != 0 {
		return 0
	}
	return m.within(in.rule, triggered)
}

func (m *Monitor) settle(i int) { m.commit(codec.Uint(m.begin(tagSettle), i)) }

func (m *Monitor) timerOf(g *instanceGroup, i int) timer {
	return timer{m.instanceIn(g, i).deadline, instanceTimer, i}
}

// renewTimer follows a group's timer that no longer counts with that of the instance that is due next, if any awaits its answer.
func (m *Monitor) renewTimer(last timer) {
	s, g := &m.instances, m.instances.groupOf(last.index)
	var t timer
	// Most rules have the same "within" as the one before.
	if next := last.index + 1; next < g.end() && s.awaits(next) && m.timerOf(g, next).at == last.at {
		t = m.timerOf(g, next)
	} else {
		for i := g.first; i < g.end(); i++ {
			if s.awaits(i) && (t.at == 0 || m.timerOf(g, i).at < t.at) {
				t = m.timerOf(g, i)
			}
		}
	}
	if t.at != 0 {
		m.timers.Push(t)
	}
}
