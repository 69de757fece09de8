package sim

import (
	"testing"

	"rove.example/rove/internal/verify/known"
)

// These faults have no script yet. A change to the protocol can hide one without fixing it, so see journal/new-seeds.md first.
func TestSeedsThatShowOpenBugs(t *testing.T) {
	t.Parallel()
	if stream != 0 || lanesOfAll != 0 {
		t.Skip("the seeds replay only with the usual draws")
	}
	for name, seed := range map[string]uint64{
		"AKeyOutlivesItsRetention":     7001874,
		"ALongKeyOutlivesItsRetention": 7003394,
		"AMarkHasNoCause":              7020074,
		"ASearchLacksAShard":           7022867,
	} {
		t.Run(name, func(t *testing.T) { known.Bug(t, RunSeed(seed, nil), "seed ") })
	}
}
