package load

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

const (
	sleeper, account, visitor = "sleeper", "account", "visitor"
	// LongestLead is how far ahead a drill can set deadlines that fall due together. It has a rule for each second.
	LongestLead = time.Minute
)

// DrillRules are those of the sleeping and the endless workload.
var DrillRules = func() string {
	text := `entity: account
rules:
  - {name: session, when: withdrawn, require: login -> not logout}
---
entity: visitor
ends: [left]
rules:
  - {name: admitted, when: left, require: entered}
---
entity: sleeper
rules:
  - {name: week, when: "held[attrs.soon == 0]", expect: released, within: 168h}
  - {name: day, when: "held[attrs.soon == 1]", expect: released, within: 24h}
  - {name: code, when: scanned as s, require: held as h, where: s.code == h.code}
`
	for s := 1; s <= int(LongestLead.Seconds()); s++ {
		text += fmt.Sprintf("  - {name: due%d, when: due%[1]d, expect: released, within: %[1]ds}\n", s)
	}
	return text
}()

// sleepers are numbered, and their names depend only on the seed. So a later drill can wake those of an earlier one.
type sleepers struct {
	seed, first, live uint64
	start             uint64 // where this drill's wakes and deadlines begin
	filled            atomic.Uint64
	wakes, deadlines  atomic.Uint64
}

func (s *sleepers) init(seed, first, live uint64) {
	s.seed, s.first, s.live, s.start = seed, first, live, rand.Uint64()|1<<63
}

// name scatters numbers, so that neighbours in time are far apart in a table.
func (s *sleepers) name(n uint64) string {
	for range 2 {
		n = (n ^ n>>31 + s.seed) * 0x9e3779b97f4a7c15
	}
	return fmt.Sprintf("%016x", n)
}

func (s *sleepers) held(n uint64) (id event.ID, code uint64) {
	return event.ID{Source: "depot-" + strconv.Itoa(int(n%400)), Seq: 1}, n % 9973
}

// Fill makes the sleeping monitors. Each has a deadline of a week, or one in twelve of a day.
func (d *Drill) Fill() {
	s := &d.sleepers
	d.Rush(func(b *Body, events int) {
		end := s.filled.Add(uint64(events))
		for n := s.first + end - uint64(events); n < s.first+min(end, s.live); n++ {
			id, code := s.held(n)
			b.add(&event.Event{Entity: sleeper, Key: s.name(n), Type: "held", ID: id, Attrs: fmt.Appendf(nil, `{"code":%d,"soon":%d}`, code, 1-min(n%12, 1))})
		}
	}, func() bool { return true })
}

// Wakes is the Workload that scans sleeping monitors, each once before any twice. One scan in 16 has a wrong code.
func (d *Drill) Wakes(b *Body, events int) {
	const stride = 1<<61 - 1 // a prime
	s := &d.sleepers
	for range events {
		wake := s.wakes.Add(1)
		high, low := bits.Mul64(s.start%s.live+wake, stride)
		n := s.first + bits.Rem64(high, low, s.live)
		held, code := s.held(n)
		outcome := verdict.Satisfied
		if wake%16 == 0 {
			code, outcome = code+1, verdict.Violated
		}
		b.expect(&event.Event{
			Entity: sleeper, Key: s.name(n), Type: "scanned", ID: event.ID{Source: d.run + "scanner", Seq: 1 + (wake-1)/s.live},
			After: []event.ID{held}, Attrs: fmt.Appendf(nil, `{"code":%d}`, code),
		}, "code", outcome, 0)
	}
}

// setDeadlines adds new keys whose deadlines, so many seconds away, get no answer.
func (d *Drill) setDeadlines(b *Body, events, seconds int) {
	s, rule := &d.sleepers, "due"+strconv.Itoa(seconds)
	for range events {
		e := event.Event{Entity: sleeper, Key: s.name(s.start + s.deadlines.Add(1)), Type: rule, ID: event.ID{Source: d.run + "clerk", Seq: 1}}
		b.expect(&e, rule, verdict.Inconclusive, time.Duration(seconds)*time.Second)
	}
}

// DueTogether sets deadlines that all fall due within the second before a lead is over, and returns just ahead of that second.
// Its result allows Pace to go on until they have fired.
func (d *Drill) DueTogether(deadlines int, lead time.Duration) (more func() bool) {
	var mu sync.Mutex
	var open []uint64
	at := d.now() + min(lead, LongestLead)
	d.Rush(func(b *Body, events int) {
		mu.Lock()
		defer mu.Unlock()
		if events = min(events, deadlines-len(open)); events > 0 && at-b.due < time.Second {
			d.fail(fmt.Errorf("only %d of %d deadlines were set within the lead of %v", len(open), deadlines, lead))
			return
		}
		d.setDeadlines(b, events, int((at - b.due).Seconds()))
		for _, owed := range b.owed {
			open = append(open, owed.instance)
		}
	}, func() bool { return true })
	wait(d.ctx, at-time.Second-d.now())
	return func() bool {
		for len(open) > 0 && !d.owes(open[0]) {
			open = open[1:]
		}
		return len(open) > 0 && d.now() < at+4*d.settle
	}
}
