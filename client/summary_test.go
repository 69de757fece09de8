package client_test

import (
	"errors"
	"fmt"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
)

func TestAForkAfterWaitingForWorkOnHundredsOfKeys(t *testing.T) {
	for _, parcels := range []int{300, 1000} {
		past, _ := client.ParseToken(forkAfterWaiting(newHops(t), parcels))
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

// A denser summary would fit a header, and a message has room for any.
func TestAForkAfterWaitingForWorkOnOverAThousandKeys(t *testing.T) {
	past, _ := client.ParseToken(forkAfterWaiting(newHops(t), 1500))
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
