package instance

import (
	"math/bits"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
)

// One event can answer more instances than a portion has room for. The rest stay open until their verdicts are given.

// answers is the instances that one record satisfies.
type answers struct {
	message string
	// next is the first whose verdict may still be owed, and steps says for each later one how much further on it is.
	next  int
	steps []byte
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

// NextAnswer returns the first instance that is answered and still open, and the message of its verdict. The number is -1 if there is none.
func (t *Table) NextAnswer() (number int, message string) {
	for q := &t.answers; q.done < len(q.list); q.done++ {
		for a, more := &q.list[q.done], true; more; more = a.advance() {
			if !t.settled.Has(a.next) {
				return a.next, a.message
			}
		}
	}
	return none, ""
}

// AnyAnswer reports whether there is one.
func (t *Table) AnyAnswer() bool {
	number, _ := t.NextAnswer()
	return number != none
}

// AppendAnswers appends the record of instances, in ascending order, that are satisfied with one message.
func AppendAnswers(b []byte, answered []int, message string) []byte {
	b, last := codec.Uint(codec.Bytes(append(b, TagAnswers), message), len(answered)), 0
	for _, i := range answered {
		b, last = codec.Uint(b, i-last), i
	}
	return b
}

// compactAnswers numbers the instances anew, without the settled ones.
func (t *Table) compactAnswers(b []byte) []byte {
	left := t.answers.list[t.answers.done:]
	if len(left) == 0 {
		return b
	}
	settledBefore := make([]int, bitset.BlocksFor(t.size)+1)
	for block := range bitset.BlocksFor(t.size) {
		settledBefore[block+1] = settledBefore[block] + bits.OnesCount64(t.settled.Word(block))
	}
	var open []int
	for k, a := range left {
		for more := true; more; more = a.advance() {
			if i, block := a.next, a.next/bitset.BlockSize; !t.settled.Has(i) {
				open = append(open, i-settledBefore[block]-bits.OnesCount64(t.settled.Word(block)&bitset.BitsBelow(block, i)))
			}
		}
		// One event may answer the instances of many rules with the same words.
		if len(open) > 0 && (k+1 == len(left) || left[k+1].message != a.message) {
			slices.Sort(open)
			b, open = AppendAnswers(b, open, a.message), open[:0]
		}
	}
	return b
}

func (t *Table) readAnswers(r *codec.Reader) {
	a, count := answers{message: r.View()}, r.Count()
	if a.next = r.Below(t.size); count == 0 || r.Err() != nil {
		r.Fail()
		return
	}
	t.answered.Add(a.next)
	rest, i := r.Rest(), a.next
	for range count - 1 {
		i += r.Below(t.size - i)
		t.answered.Add(i)
	}
	if r.Err() != nil || slices.ContainsFunc(t.doubts, t.answered.Has) {
		r.Fail()
		return
	}
	a.steps = rest[:len(rest)-r.Len()]
	t.answers.list = append(t.answers.list, a)
}

// readAnswered reads the end of a TagAnswered record, which has just opened the latest instance.
func (t *Table) readAnswered(r *codec.Reader) {
	a := answers{message: r.View(), next: t.size - 1}
	if n := len(t.answers.list); a.message == "" && n > 0 {
		a.message = t.answers.list[n-1].message
	}
	if t.At(a.next).Trigger() == none {
		r.Fail()
	}
	t.answered.Add(a.next)
	t.answers.list = append(t.answers.list, a)
}
