package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

func TestTheNewestVerdictsAreAllListedAmongDistantNodes(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1024)
	for batch := range 60 {
		var events []event.Event
		for i := range 25 {
			events = append(events, ev(fmt.Sprint(batch, "-", i), "c", "s", 1))
		}
		s.ack(s.AnyReady(), events...)
	}
	s.Run(time.Second)
	filter, limits := request.Filter{Outcomes: violations}, []int{1, 100, request.MaxNewest}
	near := s.survey(filter, request.MaxNewest).Newest
	if len(near) != request.MaxNewest {
		t.Fatalf("%d verdicts are listed", len(near))
	}
	s.Net.Delay = 200 * ms
	s.Run(5 * time.Second)
	for _, limit := range limits {
		if got := s.survey(filter, limit); got.Missing != 0 || !slices.Equal(got.Newest, near[:limit]) {
			t.Errorf("%d of %d verdicts are listed, and %d shards are missing", len(got.Newest), limit, got.Missing)
		}
	}
}
