package cold

import (
	"testing"

	"rove.example/rove/internal/verify/crowded"
)

// A mere yield would cost each chunk one of the rival's turns.
func TestAMergeGivesWayWhereCoresAreShort(t *testing.T) {
	const chunks = 20
	var activity int64
	work := (&pacer{activity: func() int64 { activity++; return activity }}).begin()
	took := crowded.Time(func() {
		for range chunks {
			work.add(chunkBytes)
		}
	})
	if took < chunks*4*crowded.Turn {
		t.Errorf("%d chunks left a rival only %v", chunks, took)
	}
}
