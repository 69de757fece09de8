package main

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func (t tree) within(other tree) bool {
	if t.top() <= other.base || t.base > other.base {
		return t.base <= other.base
	}
	a, b := t.sides()
	c, d := other.sides()
	return a.within(c) && b.within(d)
}

// Sizes mean something only if the clocks are right: with no restarts, all three must give the same order.
func TestTheClocksAgree(t *testing.T) {
	f, random := newFleet(7), rand.New(rand.NewPCG(2, 2))
	var stamps []stamp
	for i := range 400 {
		var received []stamp
		if i > 0 && random.IntN(2) == 0 {
			received = append(received, stamps[i-1-random.IntN(min(i, 20))])
		}
		stamps = append(stamps, f.event(random.IntN(7), 0, received))
	}
	for i, a := range stamps {
		for j, b := range stamps {
			want := slices.Equal(a.vector.join(b.vector), b.vector)
			if a.handedOver.within(b.handedOver) != want || a.crashed.within(b.crashed) != want {
				t.Fatalf("the clocks differ on whether event %d precedes event %d", i, j)
			}
		}
	}
}
