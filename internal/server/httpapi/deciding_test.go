package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// dialAsking opens a stream that asks for every optional kind of frame.
func (h *harness) dialAsking() *clientproto.Conn {
	address, err := url.Parse(h.http.URL)
	h.must(err)
	asking, err := clientproto.DialPaced(h.Context(), address, testToken, h.http.Client().Transport.(*http.Transport).TLSClientConfig)
	h.must(err)
	h.Cleanup(func() { asking.Close() })
	h.must(asking.SetDeadline(time.Now().Add(40 * time.Second)))
	return asking
}

func TestStreamThatAsksIsToldTheDecidingTypes(t *testing.T) {
	h := start(t)
	put := func(trigger string) {
		_, err := h.PutRules(t.Context(), 0, "entity: parcel\nrules:\n  - {name: r, when: "+trigger+", require: paid}\n")
		h.must(err)
	}
	put("released")
	asking := h.dialAsking()
	expect := func(trigger string) {
		kind, payload, err := clientproto.ReadFrame(asking.Reader, nil)
		h.must(err)
		types, err := clientproto.ReadDeciding(payload)
		if err != nil || kind != clientproto.Deciding || !types.Has(trigger) || types.Has("paid") {
			t.Fatalf("got a frame of kind %d with %q, and not %s", kind, payload, trigger)
		}
	}
	other := h.dial()
	expect("released")
	put("shipped")
	expect("shipped")
	other.write(eventsFrame(parcel("paid")))
	other.expect(0, clientproto.Acked) // which fails at any other frame
}

func TestAwaitedFrameLeavesTheOthersDeferrable(t *testing.T) {
	h := start(t)
	h.locked(func() { h.behind = true })
	s, stalling := h.dial(), eventsFrame(parcel("stall"))
	s.write(slices.Concat(clientproto.AppendNumber(nil, clientproto.Deferral, 1), stalling, clientproto.AppendFrame(nil, clientproto.Awaited, nil), stalling, stalling))
	h.eventually("all three wait", func() bool { return h.waiting() == 3 })
	var deferrable []bool
	h.locked(func() {
		for _, batch := range h.queued {
			deferrable = append(deferrable, batch.Sink.Deferrable())
		}
	})
	if !slices.Equal(deferrable, []bool{true, false, true}) {
		t.Errorf("deferrable: %v", deferrable)
	}
	h.release()
	s.expect(2, clientproto.Acked) // the mark took no number
}
