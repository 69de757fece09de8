package search

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
)

// typed is facts that have only a type. The last is the event being judged.
type typed struct {
	Facts
	entity *rules.Entity
	types  []string
	graph  order.Graph
}

func (x *typed) is(term *rules.Term, f int) bool { return term.Role(x.entity.Type(x.types[f])) != nil }

func (x *typed) Truth(term *rules.Term, f int, _ Layer) rules.Truth {
	if x.is(term, f) {
		return rules.True
	}
	return rules.False
}

func (x *typed) TruthIsAlike(*rules.Term) bool    { return true }
func (x *typed) StandIn(*rules.Term, int) StandIn { return StandIn{} }

// matches tries every choice of facts for a chain that leads to an anchor.
func (x *typed) matches(chain rules.Chain, anchor int) bool {
	if len(chain) == 0 {
		return true
	}
	last := chain[len(chain)-1]
	for f := range anchor {
		fits := x.is(last.Term, f) && x.graph.Before(f, anchor)
		for between := f + 1; fits && last.Not != nil && between < anchor; between++ {
			fits = !x.is(last.Not, between) || !x.graph.Before(f, between) || !x.graph.Before(between, anchor)
		}
		if fits && x.matches(chain[:len(chain)-1], f) {
			return true
		}
	}
	return false
}

func TestSearchesAndTotalsEqualTryingEveryFact(t *testing.T) {
	t.Parallel()
	results := map[rules.Truth]int{}
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 1))
		letter := func() string { return string(rune('a' + r.IntN(4))) }
		var steps []string
		for range 1 + r.IntN(3) {
			if steps = append(steps, letter()); r.IntN(2) == 0 {
				steps = append(steps, "not "+letter())
			}
		}
		most := r.IntN(8)
		set, err := rules.Parse(fmt.Appendf(nil, "entity: e\nrules:\n- {name: p, when: t, require: %s}\n- {name: n, when: t, assert: count('a') <= %d}\n"+
			"- {name: all, never: 'a, b, c, d'}", strings.Join(steps, " -> "), most))
		if err != nil {
			t.Fatal(err)
		}
		x, s, work := &typed{entity: set.Entity("e")}, new(Search), new(effort.Meter)
		pattern, assertion, reach := x.entity.Rule("p"), x.entity.Rule("n"), []int{3, 30}[seed%2]
		x.graph.Reset(work)
		s.Bind(x, &x.graph, work)
		s.Reset()
		work.AllowAll()
		for f := range []int{40, 200}[seed/2%2] {
			parents := []int32{int32(max(f-r.IntN(reach), 0)), int32(max(f-r.IntN(reach), 0))}
			x.graph.Expect(parents[0], parents[1:], false)
			x.types = append(x.types, "t")
			count := 0
			for earlier := range f {
				if x.types[earlier] == "a" && x.graph.Before(earlier, f) {
					count++
				}
			}
			found := s.Before(pattern.When, pattern)
			if results[found]++; found == rules.True != x.matches(pattern.Pattern.Chains[0], f) || s.Assert(assertion) == rules.True != (count <= most) {
				t.Fatalf("seed %d: %s is %v before fact %d, whose past has %d of a", seed, steps, found, f, count)
			}
			x.types[f] = letter()
			x.graph.AddStep()
			x.graph.AddParent(parents[0])
			x.graph.AddParent(parents[1])
			x.graph.AddFact()
			s.Recorded(int32(f + 1))
		}
	}
	if min(results[rules.True], results[rules.False]) < 1000 {
		t.Errorf("the searches gave %v", results)
	}
}
