package shard

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/env"
)

// runEndlessChores gives three homes two chores that never end, on a clock that each step advances.
// It returns the share of the time that they took, their longest slice, and each home's steps in each chore.
func runEndlessChores(busy bool) (share float64, longest time.Duration, steps []int) {
	const stepTakes, length = 300 * time.Microsecond, 10 * time.Second
	var clock, worked time.Duration
	s := &Set{env: &env.Env{Wall: func() time.Time { return time.Unix(1, 0).Add(clock) }}}
	steps = make([]int, 6)
	for range 3 {
		s.awakeHomes = append(s.awakeHomes, &home{})
	}
	s.chores.losses = choreTurns{budget: new(int)}
	s.chores.marks = choreTurns{budget: new(int)}
	for kind, budget := range []*int{&s.sweepBudget, &s.copyBudget} {
		s.chores.others = append(s.chores.others, choreTurns{budget: budget, step: func(h *home) {
			*budget--
			clock += stepTakes
			steps[3*kind+slices.Index(s.awakeHomes, h)]++
		}})
	}
	for ; clock < length; clock += 100 * time.Microsecond {
		if busy {
			s.env.Stats.Commits++
		}
		s.env.Now, s.sweepBudget, s.copyBudget, s.chores.pending = clock, sweepPerTick, copyBytesPerTick, true
		s.doChores()
		worked, longest = worked+clock-s.env.Now, max(longest, clock-s.env.Now)
	}
	return float64(worked) / float64(length), longest, steps
}

func TestChoresYieldToLiveTrafficAndStarveNone(t *testing.T) {
	share, longest, steps := runEndlessChores(true)
	if share < 0.2 || share > 0.26 || longest > 2*sliceLength {
		t.Errorf("chores took %.2f of the time, and up to %v at once", share, longest)
	}
	if slices.Max(steps)-slices.Min(steps) > 2*stepsPerTurn {
		t.Errorf("the homes and chores got these numbers of steps: %v", steps)
	}
}

func TestChoresTakeAQuietNode(t *testing.T) {
	if share, _, _ := runEndlessChores(false); share < 0.9 {
		t.Errorf("chores took %.2f of the time", share)
	}
}

// A starved node has few iterations, and each may run only one slice.
func TestTheSearchForLostStatesKeepsItsShareOfLongIterations(t *testing.T) {
	const stepTakes, others, length = 300 * time.Microsecond, 100 * time.Millisecond, 10 * time.Second
	var clock, searched time.Duration
	s := &Set{env: &env.Env{Wall: func() time.Time { return time.Unix(1, 0).Add(clock) }}, resting: resting{awakeHomes: []*home{{}}}}
	s.chores.marks = choreTurns{budget: new(int)}
	s.chores.losses = choreTurns{budget: &s.indexBudget, step: func(*home) {
		s.indexBudget--
		clock, searched = clock+stepTakes, searched+stepTakes
	}}
	for ; clock < length; clock += others {
		s.env.Stats.Commits++
		s.env.Now, s.indexBudget, s.chores.pending = clock, sweepPerTick, true
		s.doChores()
	}
	if searched < length/4 || searched > length/2 {
		t.Errorf("it had %v of %v", searched, length)
	}
}
