package peerproto

import (
	"testing"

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
