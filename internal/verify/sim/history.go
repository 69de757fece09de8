package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/oracle"
)

// Entity is what the simulated events are about.
const Entity = "job"

// Rules has one rule of each kind. Its "within" outlasts the faults of a run.
const Rules = `entity: job
ends: [end]
rules:
  - {name: in-order, when: c, require: a -> b}
  - {name: enough, when: c as t, require: a as x, where: x.n >= t.n}
  - {name: not-open, when: d, forbid: a -> not b}
  - {name: no-race, never: c || d}
  - {name: answered, when: "d[attrs.n > 2]", expect: end, within: 40s}
`

// laterRules have totals, a "not" term that reads the match, and "*".
const laterRules = `  - {name: capped, when: c as t, assert: 'sum("a", attrs.n * 0.1) <= count("b", attrs.n <= t.n)'}
  - {name: matched, when: d, require: 'a as x -> not *[attrs.n == x.n]'}
`

// edition is Rules with laterRules, and one more rule that tells it from every other edition.
func edition(n int) string {
	return Rules + laterRules + fmt.Sprintf("  - {name: edition-%d, when: \"a[attrs.n >= %d]\", require: b}\n", n, n%3)
}

// Compiled rules never change, so all worlds share them.
var (
	compileRules  = memoize(rules.Load)
	compileOracle = memoize(oracle.Compile)
)

func memoize[T any](compile func([]byte) (T, error)) func([]byte) (T, error) {
	var known sync.Map
	return func(text []byte) (T, error) {
		if v, ok := known.Load(string(text)); ok {
			return v.(T), nil
		}
		v, err := compile(text)
		if err == nil {
			known.Store(string(text), v)
		}
		return v, err
	}
}

// history returns one key's events, in an order that their causality allows.
// A long one has sources with long names, so that its state is large.
func history(r *rand.Rand, key string, length int) []event.Event {
	const short = 20
	sources := 1 + r.IntN(min(length, 12))
	seqs := make([]uint64, sources)
	events := make([]event.Event, length)
	for i := range events {
		source := r.IntN(sources)
		seqs[source]++
		e := event.Event{
			Entity: Entity, Key: key, Type: []string{"a", "b", "c", "d", "x"}[r.IntN(5)],
			ID:    event.ID{Source: fmt.Sprint("s", source), Seq: seqs[source]},
			Attrs: fmt.Appendf(nil, `{"n":%d}`, r.IntN(4)),
		}
		if length > short {
			e.Source += strings.Repeat("-", 150)
		}
		if r.IntN(length) > 2*short { // the oracle's cost grows fast with the events that rules name
			e.Type = "x"
		}
		if i > 0 && r.IntN(5) > 0 {
			if before := events[max(0, i-1-r.IntN(2))].ID; before.Source != e.Source {
				e.After = []event.ID{before}
			}
		}
		if i == length-1 && r.IntN(3) > 0 {
			e.Type = "end"
		}
		events[i] = e
	}
	return events
}
