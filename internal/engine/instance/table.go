// Package instance keeps the instances of a key that stay open after their events are ready, and their deadlines.
// Each is that of a rule which waits, with its trigger's fact, or else that of a rule in doubt, with no fact.
//
// A key can have millions, and a node loads it on its loop. So an instance has only a number and two bits.
// Those of one record form a group, which has all else, and like groups share their list of rules.
//
// Invariant: a table changes only by reading records, or just before it is compacted. Reading its compaction gives the
// same open instances in the same order. Next always gives the earliest deadline of those that await their answers.
package instance

import (
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"rove.example/rove/internal/base/lists"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
)

// none stands for no fact or instance.
const none = -1

const forever time.Duration = math.MaxInt64

// Later returns the deadline that lies d after now. It is never 0, which means none.
func Later(now, d time.Duration) time.Duration {
	if d > 0 && now > forever-d {
		return forever
	}
	return max(now+d, 1)
}

// Table is the instances of one key, which are numbered as they opened.
type Table struct {
	rules  *rules.Entity
	groups []group
	// size counts the instances, and count those that are open. None of those lies before first.
	size, count, first int
	// One that is answered and not settled has what it waited for, and its verdict is among answers.
	settled, answered bitset.Set
	answers           answerQueue
	doubts            []int             // the instances with no fact
	timers            lists.Heap[timer] // one for each group, which stays after its instance is done until it comes to the top

	late    []Late // by fact
	revised int    // how often the time of one of those has changed

	wallClock time.Duration
	mostEarly time.Duration // is at least that of any open instance
	recording bool          // some group has a record

	lists  []int32 // the memory of the groups' rules
	latest decodedList
}

// ruleList is the rules of a group's instances, in their order.
type ruleList struct {
	rules []int32
	// soonest is the place of the first with the shortest "within".
	soonest int
}

// group is the instances of one record. Only a lone one has a Record.
type group struct {
	ruleList
	Prefix
	first int // the number of its first instance
	fact  int32
	// start is the deadline of a lone instance. Those of several lie their rules' "within" after it, unless they have a Time or state theirs.
	start time.Duration
}

func (g *group) end() int { return g.first + len(g.rules) }

type timer struct {
	at     time.Duration
	number int
}

func (t timer) Before(u timer) bool { return t.at < u.at || t.at == u.at && t.number < u.number }

// Reset empties the table, and keeps its memory.
func (t *Table) Reset(r *rules.Entity) {
	if t.rules = r; t.size > 0 || len(t.late) > 0 || t.wallClock != 0 {
		*t = Table{
			rules: r, groups: t.groups[:0], settled: t.settled[:0], answered: t.answered[:0], answers: answerQueue{list: t.answers.list[:0]},
			doubts: t.doubts[:0], timers: t.timers[:0], lists: t.lists[:0],
		}
	}
}

// Size is the number that the next instance gets.
func (t *Table) Size() int { return t.size }

// Count is how many are open.
func (t *Table) Count() int { return t.count }

// Timers is how many deadlines are queued.
func (t *Table) Timers() int { return len(t.timers) }

// Awaits reports whether an instance is open and has no answer.
func (t *Table) Awaits(number int) bool { return !t.settled.Has(number) && !t.answered.Has(number) }

func (t *Table) settle(number int) {
	if !t.settled.Has(number) {
		t.settled.Add(number)
		t.count--
	}
	if t.count == 0 {
		t.mostEarly = 0
	}
	for t.settled.Has(t.first) {
		t.first++
	}
}

// Doubt returns the open instance with no trigger of a rule, or -1.
func (t *Table) Doubt(rule *rules.Rule) int {
	for _, number := range t.doubts {
		if !t.settled.Has(number) && t.At(number).Rule().Index == rule.Index {
			return number
		}
	}
	return none
}

// AnyDoubt reports whether some rule has one.
func (t *Table) AnyDoubt() bool { return slices.ContainsFunc(t.doubts, t.Awaits) }

// groupAt returns the place of the group that has an instance, or else len(t.groups).
func (t *Table) groupAt(number int) int {
	return sort.Search(len(t.groups), func(k int) bool { return t.groups[k].end() > number })
}

// At returns an instance.
func (t *Table) At(number int) Instance { return Instance{number, t, &t.groups[t.groupAt(number)]} }

// OldestTrigger returns a fact before which none has an open instance. Some instance must be open.
func (t *Table) OldestTrigger() int { return max(t.At(t.first).Trigger(), 0) }

// OpenFrom yields the open instances from a number on. The loop may settle them.
func (t *Table) OpenFrom(from int) iter.Seq[Instance] {
	return func(yield func(Instance) bool) {
		for k := t.groupAt(max(from, t.first)); k < len(t.groups); k++ {
			g := &t.groups[k]
			for number := max(from, g.first); number < g.end(); number++ {
				if !t.settled.Has(number) && !yield(Instance{number, t, g}) {
					return
				}
			}
		}
	}
}

// Open yields all of them.
func (t *Table) Open() iter.Seq[Instance] { return t.OpenFrom(0) }

// Next returns the earliest deadline of the instances that await their answers, or 0, and the first that has it.
func (t *Table) Next() (deadline time.Duration, number int) {
	for len(t.timers) > 0 {
		next := t.timers[0]
		if t.Awaits(next.number) {
			return next.at, next.number
		}
		t.timers.Pop()
		t.renewTimer(next)
	}
	return 0, none
}

// MostEarly bounds how long before its deadline an open instance has its cutoff.
func (t *Table) MostEarly() time.Duration { return t.mostEarly }

func (t *Table) timerOf(g *group, number int) timer {
	return timer{Instance{number, t, g}.Deadline(), number}
}

// renewTimer follows a group's timer that no longer counts with that of the instance that is due next, if any awaits its answer.
func (t *Table) renewTimer(last timer) {
	g := t.At(last.number).g
	var next timer
	// Most rules have the same "within" as the one before.
	if i := last.number + 1; i < g.end() && t.Awaits(i) && t.timerOf(g, i).at == last.at {
		next = t.timerOf(g, i)
	} else {
		for i := g.first; i < g.end(); i++ {
			if t.Awaits(i) && (next.at == 0 || t.timerOf(g, i).at < next.at) {
				next = t.timerOf(g, i)
			}
		}
	}
	if next.at != 0 {
		t.timers.Push(next)
	}
}
