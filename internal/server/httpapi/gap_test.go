package httpapi

import (
	"bytes"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
)

func TestSaturatedNodeAsksOnlyWillingClientsForAGap(t *testing.T) {
	const frames = 400
	h := start(t)
	asking := h.dialAsking()
	gaps := make(chan uint64, 1)
	go func() {
		defer close(gaps)
		for {
			kind, payload, err := clientproto.ReadFrame(asking.Reader, nil)
			if err != nil {
				return
			}
			if kind == clientproto.Gap {
				gap, _ := clientproto.ReadNumber(payload)
				gaps <- gap
				return
			}
		}
	}()

	other, stalling := h.dial(), eventsFrame(parcel("stall"))
	for round := uint64(0); len(gaps) == 0; round++ {
		_, err := asking.Write(bytes.Repeat(stalling, frames))
		h.must(err)
		other.write(stalling)
		h.eventually("all wait", func() bool { return h.waiting() == frames+1 })
		time.Sleep(limits.BatchGap / 2)
		h.release()
		other.expect(round, clientproto.Acked) // which fails at any other frame
	}
	if gap := time.Duration(<-gaps) * time.Millisecond; gap <= 0 || gap > limits.BatchGap {
		t.Errorf("it asked for %v", gap)
	}
}
