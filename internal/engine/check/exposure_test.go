package check

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
)

// Events may arrive before those that they follow. The archive began late, and has had an earlier gap.
func TestAKeyThatMayLackAnEventIsMarked(t *testing.T) {
	t.Parallel()
	for _, starts := range []string{"", "starts: [a, b, c]\n"} {
		set := compile(t, starts+rulesWithTimeouts)
		for seed := range uint64(300) {
			r := rand.New(rand.NewPCG(seed, 5))
			all, coverage := randomKey(t, r, 2+r.IntN(8), false), whole()
			for i := range all {
				all[i].Resumes = false // which would be unsure, and bring a mark of its own
			}
			isMarked := func(since time.Time) bool {
				return judged(t, Backtest{Rules: set, Since: since}, coverage, all)[verdict.Instance{Rule: verdict.Monitor}] == "inconclusive dropped"
			}
			coverage.AddBeginning(dawn)
			if coverage.AddGap(dawn.Add(-time.Hour), dawn.Add(-time.Minute)); isMarked(time.Time{}) {
				t.Fatalf("seed %d: a key is marked for what was before it", seed)
			}
			lost := r.IntN(len(all) - 1)
			coverage.AddGap(all[lost].at, all[lost].at)
			if all = slices.Delete(all, lost, lost+1); !isMarked(time.Time{}) || !isMarked(all[len(all)-1].at) {
				t.Fatalf("seed %d: no mark without event %d of\n%v", seed, lost, all)
			}
		}
	}
}
