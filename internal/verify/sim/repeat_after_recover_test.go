package sim

import (
	"strings"
	"testing"

	"rove.example/rove/internal/verify/known"
)

// In this seed three of eight nodes fail, an operator recovers, and a follower resumes at the cursor of its 410.
func TestAFollowerGetsNoVerdictAgainAfterARecover(t *testing.T) {
	t.Parallel()
	err := RunSeed(9420389, nil)
	if err != nil && !strings.Contains(err.Error(), "a follower has two verdicts") {
		t.Fatal(err)
	}
	known.Bug(t, err)
}
