package httpapi

import (
	"testing"

	"rove.example/rove/internal/model/clientproto"
)

func TestAStreamAcknowledgesNothingUntilItsNameIsSafe(t *testing.T) {
	h := start(t)
	s := h.dial()
	s.write(clientproto.AppendFrame(nil, clientproto.Sender, []byte(unsafeName)))
	s.write(eventsFrame(parcel("paid"), parcel("retry")))
	if s.expect(1, clientproto.Retry); s.results[0].Count > 0 {
		t.Error("an event is acknowledged, though the cluster could forget its sender")
	}
	h.wantRoster(`opened "` + unsafeName + `"`).Welcome()
	s.expect(0, clientproto.Acked)
	s.write(eventsFrame(parcel("paid")))
	s.expect(2, clientproto.Acked)
}
