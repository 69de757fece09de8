package replication_test

import (
	"flag"
	"testing"

	"rove.example/rove/internal/verify/logmodel"
)

var (
	seeds     = flag.Uint64("seeds", 1000, "how many random runs TestSeeds makes")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first")
)

// TestSeeds loses, repeats and reorders messages, among stalls, restarts and the real planner's epochs.
// It prints a failure as a script for testdata.
func TestSeeds(t *testing.T) {
	var total logmodel.Coverage
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		c, found := logmodel.Random(seed, 150)
		if found != nil {
			found.Shrink()
			t.Fatalf("seed %d: %v", seed, found)
		}
		total.Commits += c.Commits
		total.Elections += c.Elections
		total.Recoveries += c.Recoveries
	}
	t.Logf("%+v", total)
	if runs := int(*seeds); runs >= 100 && (total.Commits < 5*runs || total.Elections < 3*runs || total.Recoveries == 0) {
		t.Error("the runs have come to too little to show anything")
	}
}
