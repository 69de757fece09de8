package monitor

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// allocatedBy returns the bytes that f allocates. Its caller must not be a parallel test.
func allocatedBy(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// A node loads on its loop, for any number of keys at once. So a load may cost little for each rule of a trigger.
func TestALoadCostsByTheTriggerAndNotByTheInstance(t *testing.T) {
	const count, triggers = 200, 2000
	loadCosts := func(count int) (open, answered uint64) {
		m := load(t, compile(t, slices.Repeat([]string{"when: t; expect: a; within: 1h"}, count)...), nil)
		cost := func() uint64 {
			state := stateOf(m)
			return allocatedBy(func() { load(t, m.rules, state).Summary() }) - uint64(len(state))
		}
		for seq := range triggers {
			m.Fold(new(newEvent("s", seq+1, "t", "")), 0, timeout)
		}
		open = cost()
		m.Portion(1)
		m.Fold(new(newEvent("x", 1, "a", "", event.ID{Source: "s", Seq: triggers})), 0, timeout)
		return open, cost()
	}
	few, _ := loadCosts(2)
	open, answered := loadCosts(count)
	if most := few + 4*count*triggers; open > most || answered > most {
		t.Errorf("a load takes %d bytes for 2 rules, %d for %d, and %d once those are answered", few, open, count, answered)
	}
}

// Triggers share their lists of rules or not, by their guards. Portions, loads and compactions come at random.
func TestEachOpenInstanceEndsOnceAndOnTime(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 7))
		var texts []string
		var withins []time.Duration
		for i := range 70 {
			withins = append(withins, time.Duration(1+random.IntN(4))*10*time.Second)
			texts = append(texts, fmt.Sprintf("when: t[attrs.n != %d]; expect: a[attrs.n == %d]; within: %s", i%9, i%5, withins[i]))
		}
		m, open := load(t, compile(t, texts...), nil), map[[2]int]time.Duration{}
		for seq := 1; seq <= 60 || len(open) > 0; seq++ {
			now, n, typ := time.Duration(seq)*time.Second, max(random.IntN(16)-7, 0), "t"
			if seq > 60 || random.IntN(4) == 0 {
				typ = "a"
			}
			want, got := map[[2]int]verdict.Outcome{}, map[[2]int]verdict.Outcome{}
			for id, deadline := range open {
				if typ == "a" && id[0]%5 == n {
					want[id] = verdict.Satisfied
				} else if deadline <= now {
					want[id] = verdict.Inconclusive
				}
			}
			maps.DeleteFunc(open, func(id [2]int, _ time.Duration) bool { _, ends := want[id]; return ends })
			for i, within := range withins {
				if typ == "t" && i%9 != n {
					open[[2]int{i, seq}] = now + within
				}
			}
			m.Portion(1 + random.IntN(4000))
			m.Fold(new(newEvent("s", seq, typ, fmt.Sprintf(`{"n":%d}`, n))), now, timeout)
			for {
				for _, v := range m.Verdicts() {
					rule, _ := strconv.Atoi(v.Rule[1:])
					id := [2]int{rule, int(v.Trigger.Seq)}
					if _, twice := got[id]; twice {
						t.Fatalf("seed %d: %v has two verdicts", seed, id)
					}
					got[id] = v.Outcome
				}
				switch random.IntN(4) {
				case 0:
					m.compact()
				case 1:
					m = load(t, m.rules, stateOf(m))
				}
				if at := m.Summary().Deadline; at == 0 || at > now {
					break
				}
				m.Portion(1 + random.IntN(4000))
				m.Expire(now)
			}
			if !maps.Equal(got, want) || m.Summary().Open != (len(open) > 0) {
				t.Fatalf("seed %d, event %d: got %v, want %v", seed, seq, got, want)
			}
		}
	}
}
