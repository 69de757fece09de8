package shard

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
)

// A full budget takes half a second here, which would get the node declared down.
func TestSlowBackgroundWorkShrinksUntilTicksArePunctual(t *testing.T) {
	var b budgets
	now := time.Second
	for tick := range 200 {
		b.renew(now)
		took := 500 * time.Millisecond * time.Duration(b.settleBudget) / settlesPerTick
		if b.settleBudget == 0 || tick > 4 && took > 2*lateTick {
			t.Fatalf("tick %d has a budget of %d, which takes %v", tick, b.settleBudget, took)
		}
		now += max(took, env.TickEvery)
	}
	for range fullShare + 1 {
		b.renew(now)
		now += env.TickEvery
	}
	if b.settleBudget != settlesPerTick || b.sweepBudget != sweepPerTick || b.copyBudget != copyBytesPerTick {
		t.Errorf("with punctual ticks the budgets are %+v", b)
	}
}

func TestEveryHomeGetsTheBudgetsFirstInItsTurn(t *testing.T) {
	for n := 1; n <= cluster.MaxShards; n++ {
		wasFirst := make([]bool, n)
		for tick := range n {
			wasFirst[inTurn(0, tick, n)] = true
		}
		if i := slices.Index(wasFirst, false); i >= 0 {
			t.Fatalf("home %d of %d never comes first", i, n)
		}
	}
}
