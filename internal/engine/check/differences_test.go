package check

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"
)

func TestAgainstIsTheDifferenceOfTwoRunsWhereverTheArchiveEnds(t *testing.T) {
	t.Parallel()
	const oldRules = `entity: thing
rules:
  - {name: require, when: 'c[has(attrs.x)]', require: a -> b}
  - {name: never, never: 'a, a, a, a'}
  - {name: expect, when: a, expect: c, within: 9s}
  - {name: any, when: b, expect: a, order: any, within: 2d}
`
	set, old := compile(t, rulesWithTimeouts), compile(t, oldRules)
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 4))
		all := randomKey(t, r, 2+r.IntN(10), true)
		end := NewCoverage(all[r.IntN(len(all))].at.Add(time.Duration(r.IntN(30)) * time.Second))
		now, was := judged(t, Backtest{Rules: set}, end, all), judged(t, Backtest{Rules: old}, end, all)
		ever, want := judged(t, Backtest{Rules: set}, whole(), all), maps.Clone(now)
		got := judged(t, Backtest{Rules: set, Against: old}, end, all)
		for instance, text := range was {
			switch {
			case now[instance] == text:
				delete(want, instance)
			case now[instance] != "":
				want[instance] += " was " + text
			case ever[instance] == "" && instance.Trigger.Seq > 0, got[instance] != "" && instance.Trigger.Seq == 0:
				want[instance] = "none was " + text
			}
		}
		if !maps.Equal(got, want) {
			t.Fatalf("seed %d: %v\n got %v\nwant %v", seed, all, got, want)
		}
	}
}
