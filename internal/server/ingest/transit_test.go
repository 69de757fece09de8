package ingest

import (
	"math/rand/v2"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
)

func TestAStatedWaitEndsAtItsArrivalThoughClocksDrift(t *testing.T) {
	opened := time.Unix(1_700_000_000, 0)
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		stream, perMillion := transit{opened: opened}, time.Duration(random.IntN(201)-100)
		var paused time.Duration // until then
		for now := time.Duration(0); now < time.Hour; now += 2 * time.Second {
			if now >= paused && (now == 0 || random.IntN(20) == 0) {
				paused = now + time.Duration(random.IntN(10_000))*time.Millisecond
			}
			events, arrived := make([]event.Event, 1), max(now, paused)
			events[0].NoteWait(opened, opened)
			stream.note(now+now*perMillion/1e6, opened.Add(arrived))
			stream.addTo(events, opened.Add(arrived))
			if got := events[0].Waited(); (got - (arrived - now)).Abs() > 2*notableTransit {
				t.Fatalf("seed %d: after %v, a wait of %v counts as %v", seed, now, arrived-now, got)
			}
		}
	}
}
