package httpapi

import (
	"net/http"
	"net/url"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

func TestStreamThatAsksIsToldTheDecidingTypes(t *testing.T) {
	h := start(t)
	put := func(trigger string) {
		_, err := h.PutRules(t.Context(), "entity: parcel\nrules:\n  - {name: r, when: "+trigger+", require: paid}\n")
		h.must(err)
	}
	put("released")
	address, err := url.Parse(h.http.URL)
	h.must(err)
	asking, err := clientproto.DialDeciding(t.Context(), address, testToken, h.http.Client().Transport.(*http.Transport).TLSClientConfig)
	h.must(err)
	defer asking.Close()
	h.must(asking.SetDeadline(time.Now().Add(40 * time.Second)))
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
