package explain

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

var randomRules = []string{
	"when: t; require: a -> b",
	"when: t; require: a -> not x -> b -> not x",
	"when: t; require: a -> a -> b",
	"when: t; require: a -> b, b, t",
	"when: t; require: a || b",
	"when: t; require: (a | b)[attrs.n > 0] -> not t",
	"when: t as t; require: a as p -> b as q; where: p.n + t.n < q.n",
	"when: t; forbid: a -> not x -> b",
	"when: t as t; expect: a as p; within: 1s; where: p.n == t.n",
	"when: t; require: a as p -> not x[attrs.n == p.n] -> b -> not *",
	`when: t as t; assert: count("a", attrs.n == t.n) < sum("b", attrs.n)`,
	"when: t; require: a -> not x -> b; window: {last: 1s, by: attrs.n}",
	"when: t; require: a -> b, b; since: x",
	`when: t; assert: distinct("a", attrs.n) == 1; since: x`,
	"when: t as t; expect: (a | t) as p; order: any; within: {expr: t.n}; where: p.n == t.n",
	"when: t as t; given: x as g -> not b; require: a; where: g.n < t.n",
	"when: t; given: x[1 / attrs.n > 0]; expect: a; within: 1s",
	`when: t as t; until: distinct("a", 2 / attrs.n) + count("b", attrs.n == t.n) > t.n; within: 1s`,
	"when: t; require: a -> not x -> b, a; unlinked: {wait: 1s}",
	"never: a || b",
	"never: a -> not x -> b, t",
}

// TestEveryViolationOfAWholeHistoryGetsATrueCause checks the causes against an order that is worked out apart.
func TestEveryViolationOfAWholeHistoryGetsATrueCause(t *testing.T) {
	seen := map[schema.CauseKind]int{}
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		rule := randomRules[random.IntN(len(randomRules))]
		history, past := randomHistory(random)
		x := Explain(input(t, rule, history))
		before := func(a, b int) bool { return slices.Contains(past[x.Events[b].ID], x.Events[a].ID) }
		for _, f := range x.Findings {
			right := f.Outcome == "satisfied" || len(f.Causes) > 0
			for _, c := range f.Causes {
				seen[c.Kind]++
				switch c.Kind {
				case schema.Undetermined, schema.Late, schema.Awaiting:
					right = false
				case schema.Unlinked:
					right = right && !before(c.Link.From, c.Link.To) && !before(c.Link.To, c.Link.From)
				case schema.Afterwards:
					right = right && slices.ContainsFunc(f.Marks, func(m schema.Mark) bool { return before(f.Marks[0].Event, m.Event) })
				case schema.NeverHappened:
					name := strings.Fields(c.Text)[0]
					right = right && !slices.ContainsFunc(x.Events, func(e schema.GraphEvent) bool { return e.Type == name })
				}
			}
			if !right {
				t.Fatalf("seed %d: %s\n%s\n%+v", seed, rule, history, f)
			}
		}
	}
	if len(seen) != 10 {
		t.Errorf("the histories did not show every kind of cause: %v", seen)
	}
}

// randomHistory returns shuffled events, and the past of each.
func randomHistory(random *rand.Rand) (string, map[event.ID][]event.ID) {
	var ids []event.ID
	var events []string
	past, counts := map[event.ID][]event.ID{}, map[string]uint64{}
	for range 2 + random.IntN(11) {
		source := fmt.Sprint("s", random.IntN(3))
		counts[source]++
		id := event.ID{Source: source, Seq: counts[source]}
		follow := func(other event.ID) { past[id] = append(slices.Concat(past[id], past[other]), other) }
		follow(event.ID{Source: source, Seq: id.Seq - 1})
		text := fmt.Sprintf(`%c %s:%d {"n":%d}`, "aabbxt"[random.IntN(6)], source, id.Seq, random.IntN(3))
		if len(ids) > 0 && random.IntN(3) > 0 {
			other := ids[random.IntN(len(ids))]
			text += fmt.Sprintf(" <%s:%d", other.Source, other.Seq)
			follow(other)
		}
		ids, events = append(ids, id), append(events, text)
	}
	random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	return strings.Join(events, "; "), past
}
