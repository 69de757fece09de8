package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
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

// longHistory is a cluster of 256 shards with some 8 MB of verdicts, and how many those are.
func longHistory(t *testing.T) (*stage, int) {
	t.Helper()
	s := newStage(t, 5, 256)
	for i := range 16 {
		s.ackAll(fmt.Sprint(strings.Repeat("long-key-", 25), i, "-"), 1000, "c", 1)
	}
	return s, 32_000
}

// Round trips are long in an overloaded network, which is just when verdicts come fastest.
func TestLongRoundTripsNeitherSlowNorRepeatTheReading(t *testing.T) {
	t.Parallel()
	s, all := longHistory(t)
	var bytes []uint64
	for _, roundTrip := range []time.Duration{100 * ms, 400 * ms} {
		s.Net.Delay = roundTrip / 2
		r, began, before := s.NewReader(verdict.AllOutcomes, true), s.Now, s.home.BytesIn
		r.Connect(s.home)
		s.await(time.Minute, "the subscriber has caught up", func() bool { return len(r.Verdicts) == all })
		if trips := (s.Now - began) / roundTrip; trips > 5 {
			t.Errorf("catching up took %d round trips of %v", trips, roundTrip)
		}
		bytes = append(bytes, s.home.BytesIn-before)
		r.Disconnect()
		s.Run(time.Second)
	}
	if bytes[1] > bytes[0]*5/4 {
		t.Errorf("the same verdicts took %d bytes, and %d with slow answers", bytes[0], bytes[1])
	}
}

func TestPausedFeedLeavesVerdictsAtTheirHomes(t *testing.T) {
	t.Parallel()
	s, all := longHistory(t)
	r := s.NewReader(verdict.AllOutcomes, false)
	r.OnVerdict = func(verdict.Verdict) {
		if len(r.Verdicts) == 1000 {
			r.current.feed.Pause()
		}
	}
	r.Connect(s.home)
	s.Run(time.Second)
	given := len(r.Verdicts)
	if s.Run(10 * time.Second); len(r.Verdicts) != given || given > all/4 || r.Ended != nil {
		t.Fatalf("a paused reader got %d and then %d of %d verdicts, and the end %v", given, len(r.Verdicts), all, r.Ended)
	}
	s.home.Do(func(*core.Core) { r.current.feed.Resume() })
	s.await(time.Second, "the read is complete", func() bool { return errors.Is(r.Ended, io.EOF) })
	if len(r.Verdicts) != all {
		t.Errorf("%d of %d verdicts", len(r.Verdicts), all)
	}
}

// A home lists its latest alarms. Older ones, and those from before it was the home, are found by scanning.
func TestFilteredListingHasEveryAlarm(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	check := func(when string) {
		all, err := s.ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		want := slices.DeleteFunc(all, func(v verdict.Verdict) bool { return v.Outcome != verdict.Violated })
		r := s.NewReader(1<<verdict.Violated, false)
		r.Connect(s.others[0])
		s.await(time.Minute, "the listing ends", func() bool { return r.Ended != nil })
		if len(want) == 0 || !slices.Equal(r.Verdicts, want) || !errors.Is(r.Ended, io.EOF) {
			t.Fatalf("%s: %d of %d violations, and the end %v", when, len(r.Verdicts), len(want), r.Ended)
		}
	}
	for seq, typ := range []string{"a", "b", "c"} {
		s.ackAll("satisfied-", 100, typ, uint64(seq+1))
	}
	s.ackAll("first-", 1000, "c", 1)
	check("with all listed")
	for i := range 5 {
		s.ackAll(fmt.Sprint("more-", i, "-"), 1000, "c", 1)
	}
	check("with more than are listed")
	s.home.Kill()
	s.await(time.Minute, "the shard has a new home", s.Healthy)
	s.ackAll("last-", 100, "c", 1)
	check("at a new home")
}

// Blocks get no alarm, a few and many, of two outcomes that interleave.
func TestFilteredListingHasRareAlarms(t *testing.T) {
	t.Parallel()
	const inconclusive = 1 << verdict.Inconclusive
	s := newStage(t, 5, 1)
	check := func(when string) {
		all, err := s.ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		for _, outcomes := range []verdict.Outcomes{violations, inconclusive, violations | inconclusive} {
			want := slices.DeleteFunc(slices.Clone(all), func(v verdict.Verdict) bool { return !outcomes.Has(v.Outcome) })
			r := s.NewReader(outcomes, false)
			r.Connect(s.others[0])
			s.await(time.Minute, "the listing ends", func() bool { return r.Ended != nil })
			if len(want) == 0 || !slices.Equal(r.Verdicts, want) || !errors.Is(r.Ended, io.EOF) {
				t.Fatalf("%s, outcomes %v: %d of %d alarms, and the end %v", when, outcomes, len(r.Verdicts), len(want), r.Ended)
			}
		}
	}
	for round, gap := range slices.Repeat([]int{300, 20, 20, 40, 3, 3, 3, 3, 3, 3, 100, 60}, 2) {
		for seq, typ := range []string{"a", "b", "c"} {
			s.ackAll(fmt.Sprint("satisfied-", round, "-"), gap, typ, uint64(seq+1))
		}
		s.ackAll(fmt.Sprint("violated-", round, "-"), 1+round%2, "c", 1)
		s.ackAll(fmt.Sprint("incomplete-", round, "-"), 1, "c", 2)
		s.Run(5 * time.Second)
	}
	check("at the first home")
	s.home.Kill()
	s.await(time.Minute, "the shard has a new home", s.Healthy)
	check("at a new home")
}
