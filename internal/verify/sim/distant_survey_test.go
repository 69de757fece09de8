package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

func TestTheNewestVerdictsAreAllListedAmongDistantNodes(t *testing.T) {
	short.Skip(t)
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

// listRareFromAfar lists verdicts that lie far apart in one shard, so that a round finds only a few. A message takes the delay.
// The error says how the list falls short.
func listRareFromAfar(t *testing.T, draw uint64, limit int, delay time.Duration) error {
	t.Helper()
	s := drawnStage(t, draw, 5, 1)
	for rare := range limit {
		s.ack(s.home, ev(fmt.Sprint(rare), "c", "s", 1))
		var last *answer
		for i := range 260 {
			last = s.submit(s.home, ev(fmt.Sprint(rare, "-", i), "d", "s", 1))
		}
		s.expect(last, request.Acked)
	}
	s.Net.Delay = delay
	s.Run(5 * time.Second)
	got := s.surveyAt(s.spares[0], request.Filter{Rule: "in-order", Outcomes: violations}, limit)
	if len(got.Newest) != limit || got.Missing != 0 {
		return fmt.Errorf("%d of %d verdicts are listed, and %d shards are missing", len(got.Newest), limit, got.Missing)
	}
	return nil
}

// The counts take two round trips, one of them for the home's barrier, and the verdicts take a third.
func TestAListsLaterRoundsTakeOneRoundTripEach(t *testing.T) {
	t.Parallel()
	const roundTrip = 400 * ms
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "c", "s", 1))
	s.Net.Delay = roundTrip / 2
	s.Run(5 * time.Second)
	began := s.Now
	got := s.surveyAt(s.spares[0], request.Filter{Outcomes: violations}, 1)
	if took := s.Now - began; len(got.Newest) != 1 || got.Missing != 0 || took > 3*roundTrip+roundTrip/2 {
		t.Errorf("%d verdicts are listed after %v, and %d shards are missing", len(got.Newest), took, got.Missing)
	}
}

func TestAShardThatAnswersEveryRoundIsNotMissing(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, limit := range []int{28, 100} {
		if err := listRareFromAfar(t, 0, limit, 200*ms); err != nil {
			t.Error(err)
		}
	}
}

// A shard's counts take two round trips, which are over the second that a shard may be silent for.
func TestVeryDistantShardsAreNotMissing(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 64)
	for i := range 200 {
		s.ack(s.AnyReady(), ev(fmt.Sprint(i), "c", "s", 1))
	}
	s.Run(time.Second)
	filter := request.Filter{Outcomes: violations}
	near := s.survey(filter, 100)
	s.Net.Delay = 300 * ms
	s.Run(20 * time.Second)
	got := s.survey(filter, 100)
	if got.Missing != 0 || len(got.Newest) != 100 || !slices.Equal(got.Newest, near.Newest) || total(got) != total(near) {
		t.Errorf("%d verdicts are listed and %d of %d counted, and %d shards are missing", len(got.Newest), total(got), total(near), got.Missing)
	}
}

// The counts and one more round use up the list's time.
func TestAShardAlmostASecondAwayIsNotMissing(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	known.InFewDraws(t, 600, "1 shards are missing", func(draw uint64) error { return listRareFromAfar(t, draw, 100, 490*ms) })
}

func TestASearchBesideAListingOnASlowLinkLacksNoShard(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	for batch := range 40 {
		var events []event.Event
		for i := range 250 {
			events = append(events, ev(fmt.Sprint(batch, "-", i), "c", "s", 1))
		}
		s.ack(s.home, events...)
	}
	s.ByteTime = 10 * time.Microsecond
	for range 4 {
		s.NewReader(violations, false).Connect(s.spares[0])
	}
	s.Run(100 * ms)
	var broken error
	if got := s.surveyAt(s.spares[0], request.Filter{Outcomes: violations}, 1); got.Missing > 0 {
		broken = errors.New("a shard that serves is missing")
	}
	known.Bug(t, broken, "is missing")
}
