package replication_test

import (
	"flag"
	"testing"

	"rove.example/rove/internal/verify/logmodel"
)

var (
	seeds     = flag.Uint64("seeds", 1000, "how many random runs each test makes")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first")
)

// TestSeeds loses, repeats and reorders messages, among stalls, restarts and the real planner's epochs.
// It prints a failure as a script for testdata.
func TestSeeds(t *testing.T) {
	total := runSeeds(t, false, false)
	if runs := int(*seeds); runs >= 100 && (total.Commits < 5*runs || total.Elections < 3*runs || total.Recoveries == 0) {
		t.Error("the runs have come to too little to show anything")
	}
}

// TestRounds is TestSeeds with two shards, so that one part of a round may be refused while the other is taken.
func TestRounds(t *testing.T) {
	if total := runSeeds(t, false, true); *seeds >= 100 && total.Commits < 3*int(*seeds) {
		t.Error("the runs have come to too little to show anything")
	}
}

// TestLosses puts back several disks at once. No node may panic, and the members must come to agree again.
func TestLosses(t *testing.T) {
	if total := runSeeds(t, true, false); *seeds >= 100 && total.Resets == 0 {
		t.Error("no run has come to a reset")
	}
}

func runSeeds(t *testing.T, losses, twins bool) (total logmodel.Coverage) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		c, found := logmodel.Random(seed, 150, losses, twins)
		if found != nil {
			found.Shrink(logmodel.New)
			t.Fatalf("seed %d: %v", seed, found)
		}
		total.Commits += c.Commits
		total.Elections += c.Elections
		total.Recoveries += c.Recoveries
		total.Resets += c.Resets
	}
	t.Logf("%+v", total)
	return total
}
