package monitor

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"rove.example/rove/internal/engine/rules"
)

// sleeper returns a state under so many rules, and rules that change one of those and add one.
func sleeper(tb testing.TB, count int) (state []byte, old, next *rules.Entity) {
	specs := numbered(count, func(i int) string { return fmt.Sprintf("when: t%d; expect: released; within: 24h", i) })
	old, specs[0] = compile(tb, specs...), "when: t0; expect: released; within: 25h"
	m := load(tb, old, nil)
	foldAll(m, script("s:1 t0"))
	return stateOf(m), old, compile(tb, append(specs, "when: lost; require: t0")...)
}

func adoptAgain(tb testing.TB, m *Monitor, state []byte, old, next *rules.Entity) {
	if err := m.Load(old, "k", state); err != nil || m.Adopt(next, 0) != Adopted {
		tb.Fatal("the adoption fails: ", err)
	}
}

func TestAnAdoptionAllocatesNothingForEachRule(t *testing.T) {
	allocations := func(count int) float64 {
		m := new(Monitor)
		state, old, next := sleeper(t, count)
		return testing.AllocsPerRun(20, func() { adoptAgain(t, m, state, old, next) })
	}
	if few, many := allocations(5), allocations(200); many > 2*few {
		t.Errorf("an adoption makes %v allocations under 5 rules, and %v under 200", few, many)
	}
}

func TestKeysThatShareAMonitorAdoptAsEachWouldAlone(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/15; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 76)), values: 3}
		e, shared := g.nextEdition(&edition{specs: map[string]string{}}), new(Monitor)
		var versions []*rules.Entity
		for range 3 {
			e = g.nextEdition(e)
			versions = append(versions, parsed(t, []byte(e.text)).Entity("thing"))
		}
		for key := range 20 {
			var state []byte
			history := g.history(2+g.IntN(6), false)
			g.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
			for i := g.IntN(2); i < 2; i++ {
				alone := load(t, versions[i], state)
				foldAll(alone, history[i*len(history)/2:(i+1)*len(history)/2])
				if err := shared.Load(versions[i], "k", stateOf(alone)); err != nil {
					t.Fatal(err)
				}
				result := alone.Adopt(versions[i+1], 0)
				if state = stateOf(alone); shared.Adopt(versions[i+1], 0) != result || !bytes.Equal(stateOf(shared), state) {
					t.Fatalf("seed %d: key %d adopts otherwise after the others", seed, key)
				}
				if result != Adopted {
					break
				}
			}
		}
	}
}

func BenchmarkAdoptionOfManyRules(b *testing.B) {
	m := new(Monitor)
	state, old, next := sleeper(b, 500)
	for b.Loop() {
		adoptAgain(b, m, state, old, next)
	}
}
