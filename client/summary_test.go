package client_test

import (
	"errors"
	"fmt"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
)

func TestAForkAfterWaitingForWorkOnHundredsOfKeys(t *testing.T) {
	inBody := func(h *hops, parcels int) string { return h.caller.Export(flowAfterWaiting(h, parcels)) }
	inLargeHeader := func(h *hops, parcels int) string {
		hub := h.process(client.Options{HeaderBytes: 7000})
		return hub.Header(hub.Import(t.Context(), inBody(h, parcels)))
	}
	for parcels, send := range map[int]func(*hops, int) string{300: forkAfterWaiting, 500: forkAfterWaiting, 999: inLargeHeader, 1000: inBody} {
		past, _ := client.ParseToken(send(newHops(t), parcels))
		for i := range parcels {
			if len(past.Latest("parcel", fmt.Sprint("P", i))) == 0 {
				t.Fatalf("after %d parcels, P%d is not marked", parcels, i)
			}
		}
		if len(past.Latest("parcel", "other")) > 0 {
			t.Errorf("after %d parcels, a stranger is marked", parcels)
		}
	}
}

func TestASummaryLeavesHalfOf8KiBToOtherHeaders(t *testing.T) {
	for _, parcels := range []int{500, 1000} {
		if text := forkAfterWaiting(newHops(t), parcels); len(text) > 4096 {
			t.Errorf("after %d parcels, the header has %d bytes", parcels, len(text))
		}
	}
}

// A denser summary would fit a header, and a message has room for any.
func TestAForkAfterWaitingForWorkOnTooManyKeys(t *testing.T) {
	past, _ := client.ParseToken(forkAfterWaiting(newHops(t), 600))
	var broken error
	if len(past.Latest("parcel", "P0")) == 0 {
		broken = errors.New("the fork's token neither has the first payment nor marks its key")
	}
	known.Bug(t, broken)
}

func TestAShortSummaryKeepsItsPlaceBesideALongOne(t *testing.T) {
	h := newHops(t)
	short, hub := forkAfterWaiting(h, 200), h.process(client.Options{})
	job := h.process(client.Options{})
	aside(func() {
		for i := range 1000 {
			job.Absorb(t.Context(), hub.Export(hub.Emit(t.Context(), "order", fmt.Sprint(i), "paid")))
		}
	})
	past, _ := client.ParseToken(hub.Header(hub.Import(t.Context(), short, job.Export(client.Fork(t.Context())))))
	if len(past.Latest("parcel", "P0")) == 0 || len(past.Latest("parcel", "other")) > 0 {
		t.Error("the header should mark just the keys of the short summary")
	}
}
