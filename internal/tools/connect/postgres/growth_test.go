package postgres

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
)

func TestACommitIsDatedOnlyByLooksJustBeforeAndAfterIt(t *testing.T) {
	t.Parallel()
	var g growth
	for _, look := range [][2]int64{{1000, 10}, {1200, 10}, {1400, 20}, {1410, 30}, {1600, 40}, {9000, 50}} {
		g.note(&sighting{at: time.UnixMilli(look[0]), inserted: look[1]})
	}
	for position, want := range map[int64]time.Time{9: event.UnknownTime, 10: time.UnixMilli(1200), 35: time.UnixMilli(1400), 45: event.UnknownTime} {
		if got := g.before(position); !got.Equal(want) {
			t.Errorf("position %d is dated %v, want %v", position, got, want)
		}
	}
}
