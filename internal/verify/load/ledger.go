package load

import (
	"fmt"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// Lap is a stretch of a drill.
type Lap struct {
	Name      string   `json:"name"`
	Seconds   float64  `json:"seconds"` // without the wait for the last verdicts
	Events    int64    `json:"events"`
	ToVerdict Latency  `json:"to_verdict"`
	Late      Latency  `json:"deadlines_late"`
	Verdicts  Verdicts `json:"verdicts"`
}

// Faults counts the verdicts that were not as expected.
func (l Lap) Faults() int64 { return l.Verdicts.faults() }

// ledger has the verdicts that a drill is owed.
type ledger struct {
	acked atomic.Int64

	mu              sync.Mutex
	owed            map[uint64]debt // by instance
	since           time.Duration
	toVerdict, late latency
	verdicts        Verdicts
}

// debt is one verdict. An inconclusive one must be overdue, and must not come before it is due.
type debt struct {
	instance uint64
	due      time.Duration
	outcome  verdict.Outcome
}

var instanceSeed = maphash.MakeSeed()

func instanceOf(key, rule string, trigger event.ID) uint64 {
	return maphash.Comparable(instanceSeed, [...]string{key, rule, trigger.Source}) + trigger.Seq
}

func (l *ledger) lend(debts []debt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, d := range debts {
		l.owed[d.instance] = d
		if l.verdicts.Expected++; d.outcome == verdict.Violated {
			l.verdicts.Violations++
		}
	}
}

// judge counts a verdict that is not owed as wrong, since the ledger has forgotten those that came.
func (l *ledger) judge(v *verdict.Verdict, now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	instance := instanceOf(v.Key, v.Rule, v.Trigger)
	d, owed := l.owed[instance]
	delete(l.owed, instance)
	l.verdicts.Received++
	switch right := owed && v.Outcome == d.outcome; {
	case right && v.Outcome != verdict.Inconclusive:
		l.toVerdict.add(now - d.due)
	case right && v.Reason == verdict.Overdue && now >= d.due:
		l.late.add(now - d.due)
	default:
		bad := Verdicts{Wrong: 1, Examples: []string{fmt.Sprintf("%s %s: %s %s: %s", v.Key, v.Rule, v.Outcome, v.ReasonCode(), v.Message)}}
		if v.Outcome == verdict.Inconclusive && v.Reason != verdict.Overdue {
			bad.Wrong, bad.Inconclusive = 0, 1
		}
		l.verdicts.add(bad)
	}
}

func (l *ledger) debts() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.owed)
}

func (l *ledger) owes(instance uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, owed := l.owed[instance]
	return owed
}

func (l *ledger) writeOff() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.verdicts.Missing += int64(len(l.owed))
	l.owed = map[uint64]debt{}
}

// lap ends one whose sending stopped at a time.
func (l *ledger) lap(name string, stopped, now time.Duration) Lap {
	l.mu.Lock()
	defer l.mu.Unlock()
	brief := func(times latency) (s Latency) {
		if whole := times.summary(); whole != nil {
			s, s.Histogram = *whole, ""
		}
		return s
	}
	lap := Lap{name, (stopped - l.since).Seconds(), l.acked.Swap(0), brief(l.toVerdict), brief(l.late), l.verdicts}
	l.since, l.toVerdict, l.late, l.verdicts = now, latency{}, latency{}, Verdicts{}
	return lap
}
