package forward

import (
	"crypto/sha256"
	"errors"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

// The digests of 13add524 have no time, so they can't tell a repeat from a reused key's verdict.
func TestARepeatOfWhatTheReleaseBeforeDeliveredIsLeftOut(t *testing.T) {
	t.Parallel()
	v := violation(0)
	leavesOut := func(d digest) error {
		if len(new(Config).withoutRepeats(t.Context(), []verdict.Verdict{*v}, digests{d}, 1)) > 0 {
			return errors.New("the verdict is delivered twice")
		}
		return nil
	}
	must(t, leavesOut(digestOf(v)))
	id := v.BinaryID()
	sum := sha256.Sum256(append(id[:], byte(v.Outcome)))
	known.Bug(t, leavesOut(digest(sum[:])), "delivered twice")
}
