package peerproto

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
)

func TestADelegationTakesTheTimeOfReplayedEventsOnly(t *testing.T) {
	var delegation Delegation
	for _, replayed := range []bool{true, false} {
		delegation.Add(&event.Event{Type: "paid", ID: event.ID{Source: "log", Seq: 1}, Time: []byte("12"), Replayed: replayed, Digest: 1 << 40})
	}
	got, err := delegation.Unpack("order", "A")
	if err != nil || !got[0].Replayed || string(got[0].Time) != "12" || got[1].Replayed || got[1].Time != nil || got[1].Digest != 1<<40 {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestADelegatedRecordKeepsTheTimeThatItWaited(t *testing.T) {
	sent := time.Unix(1_800_000_000, 0)
	e := event.Event{Type: "held", ID: event.ID{Source: "log", Seq: 1}}
	e.NoteWait(sent.Add(-time.Second), sent)
	var delegation Delegation
	delegation.Add(&e)
	if got, err := delegation.Unpack("parcel", "P"); err != nil || got[0].Waited() != time.Second || got[0].Replayed {
		t.Errorf("it arrives as %+v (%v)", got, err)
	}
}

func TestNoRecordIsDelegatedInAFormatThatWouldLoseItsWait(t *testing.T) {
	var e event.Event
	e.NoteWait(time.Unix(1, 0), time.Unix(2, 0))
	if Delegable(&e, cluster.SixthFormat) || !Delegable(&e, cluster.SeventhFormat) {
		t.Error("it must be delegated from format 7 on, and not before")
	}
}
