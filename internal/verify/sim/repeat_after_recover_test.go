package sim

import (
	"fmt"
	"slices"
	"testing"

	"rove.example/rove/internal/model/verdict"
)

// followFirstCommit returns a follower at the moment when the home has published a commit to it.
// The witness has that entry, and has not heard that it is committed.
func (s *stage) followFirstCommit() *Reader {
	s.t.Helper()
	r := s.NewReader(verdict.AllOutcomes, true)
	r.Connect(s.home)
	s.Run(clientTimeout)
	s.ack(s.home, ev("k", "c", "s", 1))
	s.await(clientTimeout, "the follower has a verdict", func() bool { return len(r.Verdicts) > 0 })
	return r
}

// recoverAndResume recovers at the witness, and adds verdicts. It requires that the reader then misses none, is refused at most once,
// and only then gets a verdict again: that of the key "k", whose commit the witness did not know of.
func (s *stage) recoverAndResume(r *Reader, restart bool) (refusals int) {
	s.t.Helper()
	r.Disconnect()
	seen := r.Verdicts
	s.Run(clientTimeout)
	s.recoverAt(s.witness)
	s.violate("new", 20)
	if restart {
		for _, n := range s.running() {
			n.Kill()
			n.Start()
		}
		s.Run(s.Pending)
	}
	r.wanted.Follow = false
	_, losses := s.readOn(r)
	all, _ := s.ReadAll()
	for _, v := range all {
		switch before, after := slices.Contains(seen, v), slices.Contains(r.Verdicts, v); {
		case before && after && (len(losses) == 0 || v.Key != "k"):
			s.t.Errorf("after the losses %v, the reader gets %+v again", losses, v)
		case !before && !after:
			s.t.Errorf("the reader has skipped %+v", v)
		}
	}
	if len(losses) > 1 {
		s.t.Errorf("the reader is told of these losses: %v", losses)
	}
	return len(losses)
}

func TestAFollowerGetsAVerdictAgainOnlyAfterA410(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 1)
			r := s.followFirstCommit()
			destroy(s.home, s.backup, s.spares[1])
			s.recoverAndResume(r, restart)
		})
	}
}

// The home goes on without the witness, so the follower has read further than the log that is recovered.
func TestACursorBeyondARecoveredLogIsRefused(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	r := s.followFirstCommit()
	s.Net.Blocked = func(from, to *Node, _ []byte) bool { return from == s.home && (to == s.witness || to == s.spares[0]) }
	had := len(r.Verdicts)
	s.ack(s.home, ev("lost", "c", "s", 1))
	s.await(clientTimeout, "the follower has more verdicts", func() bool { return len(r.Verdicts) > had })
	destroy(s.home, s.backup, s.spares[1])
	if s.recoverAndResume(r, false) == 0 {
		t.Error("the follower is not refused")
	}
}

// The follower goes on with a later home, which may or may not have kept the witness's last entry.
func TestACursorFromAnUnknownHomeRepeatsOnlyTheUndecidedCommits(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("decided", "c", "s", 1))
	s.Run(clientTimeout)
	r := s.NewReader(verdict.AllOutcomes, true)
	s.ack(s.home, ev("k", "c", "s", 1))
	destroy(s.home)
	s.cutOff(s.witness)
	s.ack(s.backup, ev("lost", "c", "s", 1))
	r.Connect(s.backup)
	s.Run(clientTimeout)
	destroy(s.backup, s.spares[0], s.spares[1])
	s.Net.Blocked = nil
	s.home.Start()
	if s.recoverAndResume(r, false) == 0 {
		t.Error("the follower is not refused")
	}
}

// The follower has had verdicts that the recover gives up, and the missing machines then bring those back.
func TestAHandoverRepeatsVerdictsOnlyAfterA410(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.cutOff(s.witness, s.spares[0])
	r := s.followFirstCommit()
	s.Run(clientTimeout)
	r.Disconnect()
	s.loseThree()
	s.bringAllBack()
	r.wanted.Follow = false
	if _, losses := s.readOn(r); len(losses) != 1 {
		t.Errorf("the follower is told of these losses: %v", losses)
	}
}

// The witness has a commit from the follower's home, but has missed that home's next election.
func TestACursorFromAHomeThatWasElectedAgainSkipsNothing(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	r := s.followFirstCommit()
	s.cutOff(s.witness)
	s.home.Campaign(0)
	s.ack(s.home, ev("lost", "c", "s", 1))
	s.Run(clientTimeout)
	destroy(s.home, s.backup, s.spares[0], s.spares[1])
	s.Net.Blocked = nil
	s.home.Start()
	s.recoverAndResume(r, false)
}

// The follower's home has inherited the verdict, and the witness has heard of no commit.
func TestACursorFromAHomeThatHasJustTakenOverSkipsNothing(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "c", "s", 1))
	s.home.PowerOff()
	s.backup.Campaign(0)
	r := s.NewReader(verdict.AllOutcomes, true)
	r.Connect(s.backup)
	s.await(clientTimeout, "the follower has a verdict", func() bool { return len(r.Verdicts) > 0 })
	destroy(s.home, s.backup, s.spares[1])
	s.recoverAndResume(r, false)
}

// The first home logs a verdict alone, and the next has others at that index, which the follower gets. Both logs are then given up, and handed over.
func TestAHandoverOfAnUndecidedCommitIsNotSkipped(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.After(ms, func() { s.submit(s.home, ev("undecided", "c", "s", 1)) })
	s.After(200*ms, s.home.PowerOff)
	s.cutOff(s.home)
	for i := range 20 {
		s.ack(s.backup, ev(fmt.Sprint("kept", i), "c", "s", 1))
	}
	s.cutOff(s.witness)
	s.ack(s.backup, ev("lost", "c", "s", 1))
	r := s.NewReader(verdict.AllOutcomes, false)
	r.Connect(s.backup)
	s.Run(clientTimeout)
	seen := r.Verdicts
	for _, n := range []*Node{s.backup, s.spares[0], s.spares[1]} {
		n.PowerOff()
	}
	s.Net.Blocked = nil
	s.AddNode(true)
	s.Run(clientTimeout)
	s.recoverAt(s.witness)
	s.bringAllBack()
	if _, losses := s.readOn(r); len(losses) != 1 {
		t.Errorf("the reader is told of these losses: %v", losses)
	}
	all, _ := s.ReadAll()
	for _, key := range []string{"undecided", "lost"} {
		if !slices.ContainsFunc(all, func(v verdict.Verdict) bool { return v.Key == key && !isMark(v) }) {
			t.Errorf("%s was not handed over", key)
		}
	}
	if got := slices.Concat(seen, r.Verdicts); slices.ContainsFunc(all, func(v verdict.Verdict) bool { return !slices.Contains(got, v) }) {
		t.Errorf("the reader got %d verdicts, and there are %d", len(got), len(all))
	}
}

// The follower goes past the loss first, and reads on, before the missing machines return.
func TestACursorPastALossGetsWhatIsHandedOverLater(t *testing.T) {
	t.Parallel()
	s := recoverAcrossACut(t)
	r := s.NewReader(verdict.AllOutcomes, false)
	r.Connect(s.home)
	s.Run(clientTimeout)
	seen := r.Verdicts
	s.rejoin(withoutOffers)
	_, losses := s.readOn(r)
	since := r.Verdicts // the one 410, which may bring again what was seen before it
	s.restartAll(nil, false)
	_, more := s.readOn(r)
	since, losses = append(since, r.Verdicts...), append(losses, more...)
	s.rejoin(nil)
	s.wantHandedOver(seen)
	_, more = s.readOn(r)
	since, losses = append(since, r.Verdicts...), append(losses, more...)
	all, _ := s.ReadAll()
	if got := slices.Concat(seen, since); len(losses) != 1 || slices.ContainsFunc(all, func(v verdict.Verdict) bool { return !slices.Contains(got, v) }) {
		t.Errorf("after the losses %v the reader has %v, and there are %v", losses, got, all)
	}
	for i, v := range since {
		if slices.ContainsFunc(since[:i], func(earlier verdict.Verdict) bool { return earlier.BinaryID() == v.BinaryID() }) {
			t.Errorf("%v comes twice with no 410 between", v)
		}
	}
}
