package monitor

import (
	"math/bits"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
)

// One event can answer more instances than a portion has room for. The rest stay open until Expire gives their verdicts.

// answers is the instances that one record satisfies.
type answers struct {
	message string // aliases the log
	// next is the first whose verdict may still be owed, and steps says for each later one how much further on it is.
	next  int
	steps []byte // aliases the log
}

// advance reports whether there is another instance.
func (a *answers) advance() bool {
	if len(a.steps) == 0 {
		return false
	}
	r := codec.NewReader(a.steps)
	a.next += int(r.Uint())
	a.steps = r.Rest()
	return true
}

type answerQueue struct {
	list []answers
	done int // how many of list have had all their verdicts
}

// nextAnswer returns the first whose next instance is still open, or nil.
func (s *instances) nextAnswer() *answers {
	for q := &s.answers; q.done < len(q.list); q.done++ {
		for a, more := &q.list[q.done], true; more; more = a.advance() {
			if !s.settled.Has(a.next) {
				return a
			}
		}
	}
	return nil
}

// giveAnswers gives the verdicts of answered instances, as far as the portion allows.
func (m *Monitor) giveAnswers() {
	for a := m.instances.nextAnswer(); a != nil && !m.putsOff(); a = m.instances.nextAnswer() {
		in := m.instanceIn(m.instances.groupOf(a.next), a.next)
		if rule := m.rules.Rules[in.rule]; m.isWithdrawn(rule) {
			m.settle(a.next)
		} else {
			m.out.resume(a.message)
			m.giveAnswer(rule, a.next)
		}
	}
}

// appendAnswers appends the record of instances, in ascending order, that are satisfied with one message.
func (m *Monitor) appendAnswers(answered []int, message string) []byte {
	b, last := codec.Uint(codec.Bytes(m.begin(tagAnswers), message), len(answered)), 0
	for _, i := range answered {
		b, last = codec.Uint(b, i-last), i
	}
	return b
}

// compactAnswers numbers the instances anew, without the settled ones.
func (m *Monitor) compactAnswers() {
	s := &m.instances
	left := s.answers.list[s.answers.done:]
	if len(left) == 0 {
		return
	}
	settledBefore := make([]int, bitset.BlocksFor(s.size)+1)
	for block := range bitset.BlocksFor(s.size) {
		settledBefore[block+1] = settledBefore[block] + bits.OnesCount64(s.settled.Word(block))
	}
	var open []int
	for k, a := range left {
		for more := true; more; more = a.advance() {
			if i, block := a.next, a.next/bitset.BlockSize; !s.settled.Has(i) {
				open = append(open, i-settledBefore[block]-bits.OnesCount64(s.settled.Word(block)&bitset.BitsBelow(block, i)))
			}
		}
		// One event may answer the instances of many rules with the same words.
		if len(open) > 0 && (k+1 == len(left) || left[k+1].message != a.message) {
			slices.Sort(open)
			m.log, open = m.appendAnswers(open, a.message), open[:0]
		}
	}
}

func (m *Monitor) decodeAnswers(r *codec.Reader) {
	s, a, count := &m.instances, answers{message: r.View()}, r.Count()
	if a.next = index(r, s.size); count == 0 || a.next == none {
		r.Fail()
		return
	}
	s.answered.Add(a.next)
	rest, i := r.Rest(), a.next
	for range count - 1 {
		i += r.Below(s.size - i)
		s.answered.Add(i)
	}
	if r.Err() != nil || slices.ContainsFunc(s.doubts, s.answered.Has) {
		r.Fail()
		return
	}
	a.steps = rest[:len(rest)-r.Len()]
	s.answers.list = append(s.answers.list, a)
}

// decodeAnswered reads the end of a tagAnswered record, which has just opened the latest instance.
func (m *Monitor) decodeAnswered(r *codec.Reader) {
	s := &m.instances
	a := answers{message: r.View(), next: s.size - 1}
	if n := len(s.answers.list); a.message == "" && n > 0 {
		a.message = s.answers.list[n-1].message
	}
	if s.groupOf(a.next).fact == none {
		r.Fail()
	}
	s.answered.Add(a.next)
	s.answers.list = append(s.answers.list, a)
}
