package client

import (
	"fmt"
	"strconv"
	"testing"

	"rove.example/rove/internal/verify/known"
)

// newKeysThatResume is how many of 10,000 new keys say that they resume a source, in a client that has had some others.
func newKeysThatResume(stripes keyStripes, others int) (resuming int) {
	for key := range others + 10_000 {
		p := stripes.next("", hashKey("parcel", strconv.Itoa(key)), nil, 0)
		stripes.release(p.state)
		if key >= others && p.resumes {
			resuming++
		}
	}
	return resuming
}

func TestANewKeyResumesNothing(t *testing.T) {
	if n := newKeysThatResume(newKeyStripes("p", maxStripes*stripeKeys, 0), 500_000); n > 100 { // about 20
		t.Errorf("%d of 10,000 new keys resume a source", n)
	}
}

func TestANewKeyResumesNothingAfterMillionsOfOthers(t *testing.T) {
	var broken error
	if n := newKeysThatResume(newKeyStripes("p", stripeKeys, 0), 10_000_000/maxStripes); n > 100 { // one stripe's share
		broken = fmt.Errorf("%d of 10,000 new keys resume a source, so after a restore they would not be judged", n)
	}
	known.Bug(t, broken)
}
