package sim

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
)

const violations = 1 << verdict.Violated

// violate gives so many new keys one violation of in-order and one of enough each.
func (s *stage) violate(prefix string, keys int) {
	s.t.Helper()
	for i := range keys {
		s.ack(s.AnyReady(), ev(fmt.Sprint(prefix, i), "c", "s", 1))
	}
}

func (s *stage) snapshots() (images []Image) {
	s.Run(time.Second)
	for _, n := range s.Nodes {
		images = append(images, n.Snapshot())
	}
	return images
}

// restartAll cuts the power, puts back the images if there are any, and starts the nodes at different times.
func (s *stage) restartAll(images []Image, declared bool) {
	s.t.Helper()
	for i, n := range s.Nodes {
		n.PowerOff()
		if images != nil {
			n.Disk = images[i]
		}
		if declared {
			n.MarkRestored()
		}
		s.After(s.Between(0, 2*time.Second), n.Start)
	}
	s.Run(3 * time.Second)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.Run(time.Second)
}

// readOn reads to the end, past any loss, and returns the keys of the new verdicts.
func (s *stage) readOn(r *Reader) (keys []string, losses []*request.Loss) {
	s.t.Helper()
	r.Verdicts = nil
	for range 4 {
		r.Connect(s.AnyReady())
		s.await(clientTimeout, "a read ends", func() bool { return r.Ended != nil })
		if errors.Is(r.Ended, io.EOF) {
			for _, v := range r.Verdicts {
				keys = append(keys, v.Key)
			}
			slices.Sort(keys)
			return slices.Compact(keys), losses
		}
		if loss := r.AcceptLoss(); loss != nil {
			losses = append(losses, loss)
		}
	}
	s.t.Fatalf("the read ends with %v, after the losses %v", r.Ended, losses)
	return nil, nil
}

// wantRead requires so many keys of each prefix, no others, and so many refusals.
func (s *stage) wantRead(r *Reader, refusals int, want map[string]int) {
	s.t.Helper()
	keys, losses := s.readOn(r)
	got := map[string]int{}
	for _, key := range keys {
		got[strings.TrimRight(key, "0123456789")]++
	}
	if len(losses) != refusals || fmt.Sprint(got) != fmt.Sprint(want) {
		s.t.Errorf("read %v after the losses %v, want %v after %d", got, losses, want, refusals)
	}
}

func eachCluster(t *testing.T, script func(s *stage)) {
	t.Parallel()
	for seed := range uint64(6) {
		script(stageOn(t, New(Options{Seed: seed, Nodes: 3 + int(seed%3), Shards: 8, Timeouts: Timeouts})))
	}
}

func TestCursorOutlastsAnyNumberOfPowerCuts(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 8)
	r := s.NewReader(violations, false)
	s.violate("first", 20)
	s.wantRead(r, 0, map[string]int{"first": 20})
	for i := range 12 {
		s.restartAll(nil, false)
		s.ack(s.AnyReady(), ev(fmt.Sprint("later", i), "c", "s", 1))
	}
	s.wantRead(r, 0, map[string]int{"later": 12})
}

func TestCursorBeyondARestoreIsRefusedOnce(t *testing.T) {
	eachCluster(t, func(s *stage) {
		early, late := s.NewReader(violations, false), s.NewReader(violations, false)
		s.violate("first", 20)
		s.wantRead(early, 0, map[string]int{"first": 20})
		backup := s.snapshots()
		wanted := map[string]int{"after": 30}
		for range s.Rand.IntN(3) {
			s.restartAll(nil, false)
			wanted["first"] = 20 // a cursor from a lost history starts over
		}
		s.violate("lost", 60)
		s.wantRead(late, 0, map[string]int{"first": 20, "lost": 60})
		s.restartAll(backup, s.chance(0.5))
		s.violate("after", 30)
		if s.chance(0.5) {
			s.restartAll(nil, false)
		}
		s.wantRead(early, 0, map[string]int{"after": 30})
		s.wantRead(late, 1, wanted)
	})
}

func TestRestoringANewerBackupAfterAnOlderOneSkipsNothing(t *testing.T) {
	eachCluster(t, func(s *stage) {
		r := s.NewReader(violations, false)
		older := s.snapshots()
		s.violate("between", 30)
		newer := s.snapshots()
		s.restartAll(older, false)
		s.violate("lost", 30)
		s.wantRead(r, 0, map[string]int{"lost": 30})
		s.restartAll(newer, false)
		s.wantRead(r, 1, map[string]int{"between": 30})
	})
}

func TestDeclaredRestoreMarksKnownAndUnknownKeys(t *testing.T) {
	eachCluster(t, func(s *stage) {
		s.ack(s.home, ev("known", "a", "s", 1))
		backup := s.snapshots()
		s.restartAll(backup, true)
		if resets := s.View().Shards[0].Resets; resets != 1 {
			s.t.Errorf("one restore made %d resets", resets)
		}
		s.ack(s.AnyReady(), ev("unknown", "a", "s", 1))
		s.Run(markWithin)
		s.wantRead(s.NewReader(1<<verdict.Inconclusive, false), 0, map[string]int{"known": 1, "unknown": 1})
		(&Workload{world: s.World}).stopMarking()
		s.ack(s.AnyReady(), ev("new", "a", "s", 1))
		s.wantMonitor(s.home, "new", request.Live, 1)
	})
}

func TestExpiryRefusesOnlyTheCursorsThatItHarms(t *testing.T) {
	eachCluster(t, func(s *stage) {
		s.violate("kept", 10) // these outlast the ended ones, at lower indexes
		for i := range 10 {
			key := fmt.Sprint("ended", i)
			s.ack(s.home, ev(key, "c", "s", 1), ev(key, "end", "s", 2))
		}
		s.JumpClocks(s.Retain - time.Minute)
		s.Run(time.Second)
		behind, current, other := s.NewReader(violations, false), s.NewReader(violations, false), s.NewReader(1<<verdict.Inconclusive, false)
		behind.Begin(s.home)
		other.Begin(s.home)
		s.wantRead(current, 0, map[string]int{"kept": 10, "ended": 10})
		s.JumpClocks(s.Retain / 2)
		s.Run(5 * time.Second)
		s.restartAll(nil, false)
		s.wantRead(behind, 1, map[string]int{"kept": 10})
		s.wantRead(current, 0, map[string]int{})
		s.wantRead(other, 0, map[string]int{})
		s.wantRead(s.NewReader(violations, false), 0, map[string]int{"kept": 10})
		if got := s.survey(request.Filter{Rule: "in-order", Outcomes: violations}, 100); len(got.Newest) != 10 || total(got) != 20 {
			s.t.Errorf("%d of %d verdicts are listed, not 10 of 20", len(got.Newest), total(got))
		}
	})
}

func (s *stage) survey(f request.Filter, limit int) request.Survey {
	s.t.Helper()
	return s.surveyAt(s.AnyReady(), f, limit)
}

func (s *stage) surveyAt(n *Node, f request.Filter, limit int) (got request.Survey) {
	s.t.Helper()
	done := false
	n.Do(func(c *core.Core) {
		c.Calls().Survey(f, limit, func(answer request.Survey) { got, done = answer, true })
	})
	s.await(clientTimeout, "a survey ends", func() bool { return done })
	return got
}

func total(s request.Survey) (n uint64) {
	for _, count := range s.Counts {
		n += count
	}
	return n
}

func TestNewestAndCountsAgreeWithAFullReadAfterFailovers(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 3)
	for i := range 1500 {
		key := fmt.Sprint("k", i)
		switch {
		case i%211 == 0:
			s.ack(s.others[0], ev(key, "a", "s", 1), ev(key, "d", "s", 2))
		case i%7 == 0:
			s.ack(s.others[0], ev(key, "c", "s", 1))
		default:
			s.ack(s.others[0], ev(key, "d", "s", 1))
		}
		s.Run(2 * ms)
		if i%400 == 399 {
			n := []*Node{s.home, s.backup, s.witness}[i/400]
			n.Kill()
			n.Disk = Image{}
			s.Run(3 * time.Second)
			n.Start()
			s.Run(3 * time.Second)
			s.await(time.Minute, "the cluster is whole", s.Healthy)
		}
	}
	all, _ := s.ReadAll()
	slices.SortStableFunc(all, func(a, b verdict.Verdict) int { return int(b.UnixMilli - a.UnixMilli) })
	for _, f := range []request.Filter{
		{Outcomes: verdict.AllOutcomes}, {Outcomes: violations}, {Rule: "not-open", Outcomes: violations},
		{Entity: Entity, Rule: "enough", Outcomes: verdict.AllOutcomes}, {Entity: "none", Outcomes: verdict.AllOutcomes},
	} {
		want := slices.DeleteFunc(slices.Clone(all), func(v verdict.Verdict) bool { return !f.Matches(&v) })
		for _, limit := range []int{0, 1, 5, 1000} {
			got := s.survey(f, limit)
			if !slices.Equal(got.Newest, want[:min(limit, len(want))]) || total(got) != uint64(len(want)) || got.Missing != 0 {
				t.Errorf("%+v, limit %d: %d are listed and %d counted, of %d", f, limit, len(got.Newest), total(got), len(want))
			}
		}
	}
	s.wantRead(s.NewReader(violations, false), 0, map[string]int{"k": 221})
	s.CheckCopies()
}

func TestExpiryWaitsForAReaderThatIsCatchingUpAndThenLeavesNoIndex(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	for i := range 600 {
		key := fmt.Sprint("ended", i)
		s.ack(s.home, ev(key, "c", "s", 1), ev(key, "end", "s", 2))
	}
	spans := func() (n int) {
		for range s.home.tables(0).CatalogRecords("s", "") {
			n++
		}
		return n
	}
	if spans() == 0 {
		t.Fatal("600 batches have no spans")
	}
	s.JumpClocks(s.Retain - time.Minute)
	r := s.NewReader(violations, true)
	r.Refusing = 1
	r.Connect(s.home)
	s.Run(s.Retain / 2)
	r.Refusing = 0
	s.await(clientTimeout, "the reader has all or is refused", func() bool { return len(r.Verdicts) == 1200 || r.Ended != nil })
	if r.Ended != nil {
		t.Errorf("after %d verdicts: %v", len(r.Verdicts), r.Ended)
	}
	s.Run(s.Retain)
	got := s.survey(request.Filter{Outcomes: violations}, 10)
	if spans() != 0 || len(got.Newest) != 0 || total(got) != 1200 {
		t.Errorf("%d spans and %d verdicts are left, and %d are counted", spans(), len(got.Newest), total(got))
	}
}
