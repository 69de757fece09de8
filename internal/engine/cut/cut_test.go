package cut

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// key has one rule, facts with only a type, and nothing pending.
type key struct {
	search.Facts
	Pending
	rule    *rules.Rule
	types   []*rules.Type
	matches func(term *rules.Term, f int) bool
	graph   order.Graph
	search  search.Search
}

func (k *key) begin() {
	work := new(effort.Meter)
	work.AllowAll()
	k.graph.Reset(work)
	k.search.Bind(k, &k.graph, work)
	k.search.Reset()
}

func (k *key) Truth(term *rules.Term, f int, _ search.Layer) rules.Truth {
	if k.matches(term, f) {
		return rules.True
	}
	return rules.False
}

func (k *key) TruthIsAlike(*rules.Term) bool                      { return false }
func (k *key) Type(f int) *rules.Type                             { return k.types[f] }
func (k *key) Roles(f int) []*rules.Role                          { return k.types[f].Kept.Roles }
func (k *key) Mark(int, *rules.Role) search.Mark                  { return search.SureMark }
func (k *key) WasBlind() bool                                     { return false }
func (k *key) LacksFacts(*rules.Rule) bool                        { return false }
func (k *key) Tracks(*rules.Rule) bool                            { return false }
func (k *key) LeavesOut(*rules.Rule) bool                         { return false }
func (k *key) CountOpen() int                                     { return 0 }
func (k *key) Open(func(Instance) bool)                           {}
func (k *key) Pay()                                               {}
func (k *key) Owed(func(int) bool)                                {}
func (k *key) Needed(func(Need) bool)                             {}
func (k *key) AppendValues(b []byte, _ int, _ *rules.Role) []byte { return b }

// judge searches the past of a trigger that follows two steps.
func (k *key) judge(a, b int32) rules.Truth {
	k.graph.Expect(a, []int32{b}, false)
	return k.search.Before(k.rule.When, k.rule)
}

func TestAnEventThatFollowsOnlyBordersFindsWhatTheWholeHistoryHas(t *testing.T) {
	t.Parallel()
	const seeds, steps, sources = 120, 150, 6
	results, kept := map[rules.Truth]int{}, 0
	for seed := range uint64(seeds) {
		r := rand.New(rand.NewPCG(seed, 2))
		pattern := []string{"a -> b -> c", "a -> not b -> c", "a -> b -> not c", "a -> not c -> b -> not a", "a -> not b, b -> not c", "a || b"}[seed%6]
		set, err := rules.Parse(fmt.Appendf(nil, "entity: e\nrules: [{name: p, when: t, require: '%s'}]", pattern))
		if err != nil {
			t.Fatal(err)
		}
		entity := set.Entity("e")
		types := slices.DeleteFunc(slices.Clone(entity.Types), func(typ *rules.Type) bool { return len(typ.Kept.Roles) == 0 })
		whole := &key{rule: entity.Rules[0]}
		whole.matches = func(term *rules.Term, f int) bool { return term.Role(whole.types[f]) != nil }
		whole.begin()
		request := Request{Sizes: Sizes{Facts: steps}, Old: steps + 1, Steps: make([]Step, 1), Sources: make([]Source, sources), MostSteps: steps, MostSources: sources}
		for step := range int32(steps) {
			source, linked := r.IntN(sources), r.IntN(8) == 0
			s := &request.Sources[source]
			request.Steps = append(request.Steps, Step{Source: int32(source), Previous: s.Last, Linked: linked})
			whole.graph.AddStep()
			if whole.graph.AddParent(s.Last); linked {
				whole.graph.AddParent(r.Int32N(step + 1))
			}
			whole.graph.AddFact()
			s.Last, s.Active, whole.types = step+1, true, append(whole.types, types[r.IntN(1+r.IntN(len(types)))])
		}
		var past Past
		past.Bind(whole, &whole.graph, &whole.search)
		past.Reset(entity)
		plan := past.Plan(request, whole)

		var was []int
		left := &key{rule: whole.rule, matches: func(term *rules.Term, f int) bool { return plan.Keeps(term, was[f]) }}
		left.begin()
		for _, s := range plan.Old() {
			left.graph.AddStep()
			for _, parent := range s.parents {
				left.graph.AddParent(parent)
			}
			if f := whole.graph.FactAt(s.Was); !s.Vague && plan.NewFact(f) != none {
				left.graph.AddFact()
				was, kept = append(was, f), kept+1
			}
		}
		for _, a := range request.Sources {
			for _, b := range request.Sources {
				want := whole.judge(a.Last, b.Last)
				if results[want]++; left.judge(plan.newStep[a.Last], plan.newStep[b.Last]) != want {
					t.Fatalf("seed %d: after steps %d and %d, %s is no longer %v", seed, a.Last, b.Last, pattern, want)
				}
			}
		}
	}
	if min(results[rules.True], results[rules.False]) < 200 || kept > seeds*steps/2 {
		t.Errorf("the searches gave %v, and the cuts kept %d facts", results, kept)
	}
}
