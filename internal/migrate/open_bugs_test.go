package migrate

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/verify/known"
)

// The release of the oldest format opens only a store that has its mark.
func TestAMigratedDiskCanGoBackToTheOldestFormatsRelease(t *testing.T) {
	t.Parallel()
	mem := released("4e200e32", 1)
	run := func() error {
		must(start(mem, func() {}))
		if mark := string(must(directory{mem, home}.read(formatName))); mark != formatText(cluster.OldestFormat) {
			return fmt.Errorf("the stopped node's disk is marked %q", mark)
		}
		return nil
	}
	known.Bug(t, run(), "in next")
	if err := run(); err != nil {
		t.Errorf("after a second start: %v", err)
	}
}
