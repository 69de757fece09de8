package postgres

import (
	"errors"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/tools/connect/progress"
	"rove.example/rove/internal/verify/known"
)

func TestANewTimelineIsABreakUnlessItHasAllThatWasSent(t *testing.T) {
	for _, c := range []struct {
		name       string
		sent       int64
		open       bool
		forks      map[int32]int64
		wantOffset int64
		wantBreak  bool
	}{
		{"it has all", 150, false, map[int32]int64{1: 250}, 200, false},
		{"it lacks only idle log", 150, false, map[int32]int64{1: 160}, 160, false},
		{"it lacks a commit", 150, false, map[int32]int64{1: 140}, 100, true},
		{"a killed reader may have sent more", 150, true, map[int32]int64{1: 250}, 100, true},
		{"it is no descendant", 150, false, nil, 100, true},
	} {
		stored := &cursor{Cursor: progress.Cursor{Offset: 200}, Database: "d", Timeline: 1, Sent: c.sent, Open: c.open}
		got, cause, err := resume(stored, found{lineage: lineage{"d", 2, c.forks}, sighting: sighting{census: new(census), at: time.Now(), confirmed: 100, end: 300}})
		if err != nil || got.Offset != c.wantOffset || (cause != "") != c.wantBreak || (got.BrokeAt != 0) != c.wantBreak {
			t.Errorf("%s: %s, %q, %v", c.name, &got, cause, err)
		}
	}
}

func TestAKilledReadersSuccessorAnswersForAllThatItMayHaveSent(t *testing.T) {
	stored := &cursor{Cursor: progress.Cursor{Offset: 200}, Database: "d", Timeline: 1, Sent: 150, Open: true}
	got, cause, err := resume(stored, found{lineage: lineage{"d", 1, nil}, sighting: sighting{confirmed: 100, end: 300}})
	if err != nil || cause != "" || got.Sent != 300 {
		t.Errorf("%s, %q, %v", &got, cause, err)
	}
}

func TestASlotKeepsItsPublication(t *testing.T) {
	stored := &cursor{Cursor: progress.Cursor{Offset: 200}, Database: "d", Timeline: 1, Publication: "old"}
	f := found{lineage: lineage{"d", 1, nil}, sighting: sighting{census: new(census), confirmed: 200, end: 300}, publication: "new"}
	if _, _, err := resume(stored, f); err == nil || !strings.Contains(err.Error(), "drop the slot") {
		t.Errorf("the same slot gives %v", err)
	}
	f.confirmed = 300
	if _, cause, err := resume(stored, f); err != nil || cause == "" {
		t.Errorf("a new slot gives %q and %v", cause, err)
	}
}

// The killed reader may have sent rows past its cursor, which a restore to that cursor undoes. A crash of the server leaves the same picture.
func TestARestoreToAKilledReadersCursorIsABreak(t *testing.T) {
	stored := &cursor{Cursor: progress.Cursor{Offset: 200}, Database: "d", Timeline: 1, Last: landmark{150, 1}, Sent: 151, Open: true}
	got, cause, err := resume(stored, found{lineage: lineage{"d", 1, nil}, sighting: sighting{confirmed: 100, end: 300}})
	if err == nil && cause == "" && got.proofFrom(100).want == stored.Last { // which the restored log has
		err = errors.New("no break is found")
	}
	known.Bug(t, err, "no break is found")
}
