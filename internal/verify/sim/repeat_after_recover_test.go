package sim

import (
	"fmt"
	"slices"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

// The home stops just after it has published a commit. The witness has that entry, and has not heard that it is committed.
func TestAFollowerGetsNoVerdictAgainAfterARecover(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	r := s.NewReader(verdict.AllOutcomes, true)
	r.Connect(s.home)
	s.Run(clientTimeout)
	s.ack(s.home, ev("k", "c", "s", 1))
	s.await(clientTimeout, "the follower has a verdict", func() bool { return len(r.Verdicts) > 0 })
	seen := r.Verdicts
	destroy(s.home, s.backup, s.spares[1])
	s.Run(clientTimeout)
	s.recoverAt(s.witness)
	r.wanted.Follow = false
	s.readOn(r)
	var broken error
	if i := slices.IndexFunc(r.Verdicts, func(v verdict.Verdict) bool { return slices.Contains(seen, v) }); i >= 0 {
		broken = fmt.Errorf("the follower has got %+v twice", r.Verdicts[i])
	}
	known.Bug(t, broken)
}
