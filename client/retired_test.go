package client

import (
	"strconv"
	"testing"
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
	if n := newKeysThatResume(newKeyStripes("p", maxStripes*stripeKeys), 500_000); n > 100 { // about 20
		t.Errorf("%d of 10,000 new keys resume a source", n)
	}
}

func TestANewKeyResumesNothingAfterMillionsOfOthers(t *testing.T) {
	if n := newKeysThatResume(newKeyStripes("p", stripeKeys), 10_000_000/maxStripes); n > 100 { // one stripe's share
		t.Errorf("%d of 10,000 new keys resume a source, so after a restore they would not be judged", n)
	}
}

func TestNoStageForgetsARetiredKey(t *testing.T) {
	const keys = 1_000_000
	var r retiredKeys
	for key := range keys {
		r.add(hashKey("parcel", strconv.Itoa(key)))
	}
	for key := range keys {
		if !r.mayHave(hashKey("parcel", strconv.Itoa(key))) {
			t.Fatalf("key %d is forgotten", key)
		}
	}
}
