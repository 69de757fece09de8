package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/verdict"
)

// A subscriber that comes back to a busy cluster is a little behind in every shard.
func TestSubscriberCatchesUpInFewRoundTrips(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 256)
	for i := range 12 {
		s.ackAll(fmt.Sprint("parcel-", i, "-"), 1000, "c", 1)
	}
	all, err := s.ReadAll()
	if err != nil || len(all) < 12_000 {
		t.Fatalf("%d verdicts: %v", len(all), err)
	}
	const roundTrip = 100 * ms
	s.Net.Delay = roundTrip / 2
	r, began := s.NewReader(verdict.AllOutcomes, true), s.Now
	r.Connect(s.home)
	s.await(time.Minute, "the subscriber has caught up", func() bool { return len(r.Verdicts) == len(all) })
	if trips := (s.Now - began) / roundTrip; trips > 6 {
		t.Errorf("catching up took %d round trips", trips)
	} else {
		t.Logf("%d verdicts in %d round trips", len(all), trips)
	}
}
