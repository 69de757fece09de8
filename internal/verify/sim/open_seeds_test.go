package sim

import (
	"strings"
	"testing"

	"rove.example/rove/internal/verify/known"
)

// knownFailure expects a seed's run to fail, and only in the way that it is known to.
func knownFailure(t *testing.T, err error, way string) {
	t.Helper()
	if err != nil && !strings.Contains(err.Error(), way) {
		t.Fatal(err)
	}
	known.Bug(t, err)
}

// In this seed a verdict is first synced a millisecond after the third holder is up again, and all nodes then lose power.
func TestAVerdictFromJustAsAThirdHolderReturnsIsOnThreeDisks(t *testing.T) {
	t.Parallel()
	knownFailure(t, RunSeed(9804224, nil), "published when 2 machines had it")
}

// In this seed a backup of three nodes is restored a second time, beside three nodes that it lacks, and the power fails meanwhile.
func TestASecondRestoreThatLosesPowerBringsNoLaterRulesBack(t *testing.T) {
	t.Parallel()
	knownFailure(t, RunDisasters(9806015, nil), "has rules that the restore took away")
}
