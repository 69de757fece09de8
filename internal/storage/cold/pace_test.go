package cold

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/sys/thread"
	"rove.example/rove/internal/verify/crowded"
)

func busyPacer(aside bool) *pacer {
	var activity int64
	return &pacer{activity: func() int64 { activity++; return activity }, aside: func() bool { return aside }}
}

func TestAMergeThatStandsAsideAllButStops(t *testing.T) {
	work := busyPacer(true).begin()
	if took := crowded.Time(func() { work.rest(); work.rest(); work.rest() }); took < thread.AsideRest {
		t.Errorf("three chunks left a rival only %v", took)
	}
}

func TestMergesMayStandAsideAndErasuresMayNot(t *testing.T) {
	var activity, asked atomic.Int64
	o := usual(vfs.NewMem(), "tables")
	o.Activity, o.Aside = func() int64 { return activity.Add(1) }, func() bool { asked.Add(1); return false }
	tables := must(Open(o))
	for range 9 {
		fill(tables, 0, 0, 1, 20_000)
	}
	tables.Settle()
	byMerges := asked.Swap(0)
	if rested := must(tables.Erase(t.Context())); byMerges == 0 || rested == 0 || asked.Load() > 0 {
		t.Errorf("merges asked %d times, and an erasure that rested for %v asked %d times", byMerges, rested, asked.Load())
	}
	check(tables.Close())
}

// A mere yield would cost each chunk one of the rival's turns.
func TestAMergeGivesWayWhereCoresAreShort(t *testing.T) {
	const chunks = 20
	work := busyPacer(false).begin()
	took := crowded.Time(func() {
		for range chunks {
			work.add(chunkBytes)
		}
	})
	if took < chunks*4*crowded.Turn {
		t.Errorf("%d chunks left a rival only %v", chunks, took)
	}
}
