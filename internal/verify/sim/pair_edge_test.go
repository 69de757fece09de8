package sim

import (
	"strings"
	"testing"

	"rove.example/rove/internal/verify/known"
)

// In this seed a verdict is first synced a millisecond after the third holder is up again, and all nodes then lose power.
func TestAVerdictFromJustAsAThirdHolderReturnsIsOnThreeDisks(t *testing.T) {
	t.Parallel()
	err := RunSeed(9804224, nil)
	if err != nil && !strings.Contains(err.Error(), "published when 2 machines had it") {
		t.Fatal(err)
	}
	known.Bug(t, err)
}
