package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"rove.example/rove/internal/event"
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

// history returns one key's events, in an order that their causality allows.
// With bulk, the sources have long names, so that the state is large.
func history(r *rand.Rand, key string, length int, bulk bool) []event.Event {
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
		if bulk {
			e.Source += strings.Repeat("-", 60)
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
