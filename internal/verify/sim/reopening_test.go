package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// wantOpenMarks requires one "*" verdict for each of some keys, which is open just if the map says so.
func (s *stage) wantOpenMarks(after string, open map[string]bool) map[string]verdict.Verdict {
	s.t.Helper()
	all, _ := s.ReadResolved()
	marks := map[string]verdict.Verdict{}
	for _, v := range all {
		if _, again := marks[v.Key]; v.Rule == verdict.Monitor {
			if want, known := open[v.Key]; again || !known || v.Open() != want {
				s.t.Fatalf("after %s, there is %s, and these should be open: %v", after, verdict.AppendJSON(nil, &v), open)
			}
			marks[v.Key] = v
		}
	}
	if len(marks) != len(open) {
		s.t.Fatalf("after %s, %d keys are marked, and not %d", after, len(marks), len(open))
	}
	return marks
}

func (s *stage) conflictOn(key string) {
	s.t.Helper()
	s.expect(s.submit(s.AnyReady(), ev(key, "b", "s", 1)), request.Conflict)
}

func (s *stage) dropFrom(key string) {
	s.t.Helper()
	s.report(dropfilter.SplitReport(Entity, dropfilter.Of(Entity, key)))
}

func (s *stage) restartHome() {
	home := s.homeNow()
	home.PowerOff()
	s.Run(3 * time.Second)
	home.Start()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
}

func TestEachCauseAfterAResolutionLeavesAnOpenMark(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		r, s := rand.New(rand.NewPCG(seed, 75)), newStage(t, 3, 1)
		*s.OpenExpires = false
		keys, open, story := []string{"k0", "k1", "k2"}, map[string]bool{}, fmt.Sprint("seed ", seed)
		for _, key := range keys {
			s.ack(s.home, ev(key, "a", "s", 1))
		}
		for step := range 14 {
			key, source := pick(r, keys...), fmt.Sprint("u", step)
			what := pick(r, "resolve", "resolve", "resolve", "conflict", "filter", "notice", "gap", "restore", "event", "failover")
			switch story += ", " + what + " " + key; what {
			case "resolve":
				s.resolveAll(s.AnyReady(), story)
				for key := range open {
					open[key] = false
				}
			case "conflict":
				s.conflictOn(key)
			case "filter":
				s.dropFrom(key)
			case "notice":
				s.ack(s.AnyReady(), event.Event{Entity: Entity, Key: key, ID: event.ID{Source: source, Seq: 1}, Dropped: true})
			case "gap":
				s.ack(s.AnyReady(), ev(key, "a", source, 2))
				s.Run(s.Pending)
			case "restore":
				s.restoreInPlace()
				s.await(time.Minute, "the cluster is whole", s.Healthy)
				for _, key := range keys {
					open[key] = true
				}
			case "event":
				s.ack(s.AnyReady(), ev(key, "c", source, 1))
			default:
				s.restartHome()
			}
			if slices.Contains([]string{"conflict", "filter", "notice", "gap"}, what) {
				open[key] = true
			}
			s.Run(markWithin)
			s.wantOpenMarks(story, open)
		}
		s.CheckFinding()
		s.CheckCopies()
	}
}

func TestASecondRestoreReopensTheMarksOfTheFirst(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("live", "a", "s", 1), ev("ended", "end", "s", 1))
	for i := range 2 {
		s.restoreInPlace()
		s.Run(2 * markWithin)
		marks := s.wantOpenMarks("a restore", map[string]bool{"live": true, "ended": true})
		if note := marks["live"].Resolution.Unpack().Note; strings.HasPrefix(note, "state_lost: ") != (i == 1) {
			t.Errorf("restore %d leaves the note %q", i, note)
		}
		s.resolveAll(s.AnyReady(), "tidied up")
	}
}

func TestADropReopensAMarkThoughItsHomeFailsBeforeTheWalk(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.conflictOn("k")
	s.resolveAll(s.backup, "seen")
	s.dropFrom("k")
	s.restartHome()
	s.Run(markWithin)
	s.wantOpenMarks("the drop", map[string]bool{"k": true})
}

func TestAMarkBehindManyVerdictsIsReopenedAndKeptAnew(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	*s.OpenExpires = false
	s.ack(s.home, ev("k", "a", "s", 1))
	s.conflictOn("k")
	for seq := range uint64(700) { // more batches than a tick reads
		s.ack(s.home, ev("k", "c", "s", 2+seq))
	}
	s.ack(s.home, ev("k", "end", "s", 702))
	s.resolveAll(s.backup, "seen")
	s.conflictOn("k")
	s.wantOpenMarks("a conflict", map[string]bool{"k": true})
	s.JumpClocks(s.Retain)
	s.Run(s.Retain/4 + expiryDelay)
	s.wantOpenMarks("the retention", map[string]bool{"k": true})
}

// A forwarder delivers a verdict again only if it says that it was reopened.
func TestAMarkWhoseResolutionARestoreHasLostIsReopened(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.conflictOn("k")
	s.Run(markWithin)
	backup := s.snapshots()
	s.resolveAll(s.AnyReady(), "tidied up")
	s.restartAll(backup, true)
	s.Run(2 * markWithin)
	mark := s.wantOpenMarks("the restore", map[string]bool{"k": true})["k"]
	if !mark.Reopened() {
		t.Fatalf("the mark is %s", verdict.AppendJSON(nil, &mark))
	}
	s.ack(s.AnyReady(), ev("k", "c", "s", 2))
	s.restartHome()
	if later := s.wantOpenMarks("a failover", map[string]bool{"k": true})["k"]; later != mark {
		t.Errorf("with no new cause, it has become %s", verdict.AppendJSON(nil, &later))
	}
}
