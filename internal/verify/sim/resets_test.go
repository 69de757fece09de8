package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// recoverWithout destroys three disks, and has an operator accept that. It returns as the view resets the shard.
func (s *stage) recoverWithout(lost ...*Node) {
	s.t.Helper()
	destroy(lost...)
	s.startAllBut()
	s.await(time.Minute, "the shard is lost", func() bool { return isLost(s.View().Shards[0]) })
	s.AnyReady().Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
	s.awaitReset()
}

func (s *stage) awaitReset() {
	s.t.Helper()
	for range 200_000 {
		if view := s.View(); view != nil && view.Shards[0].Resets > 0 {
			return
		}
		s.Run(100 * time.Microsecond)
	}
	s.t.Fatal("the shard is not reset", s.describe())
}

// restoreInPlace declares a restore of the disks as they are. It returns as the view resets the shard.
func (s *stage) restoreInPlace() {
	s.t.Helper()
	s.cutPower()
	for _, n := range s.Nodes {
		n.MarkRestored()
	}
	s.startAllBut()
	s.awaitReset()
}

// The resets that leave both holders' disks.
var mildResets = map[string]func(*stage){
	"a restore": (*stage).restoreInPlace,
	"a recover": func(s *stage) { s.recoverWithout(s.witness, s.spares[0], s.spares[1]) },
}

// stageOfNine can lose any three members of its shard, and keep its control group.
func stageOfNine(t *testing.T) *stage {
	t.Helper()
	return newStage(t, 9, 1)
}

// published has read all verdicts, and requires each to be there when it is called.
func (s *stage) published() (wantKept func()) {
	before, _ := s.ReadAll()
	return func() {
		s.t.Helper()
		after, _ := s.ReadAll()
		if gone := slices.DeleteFunc(slices.Clone(before), func(v verdict.Verdict) bool { return slices.Contains(after, v) }); len(gone) > 0 || len(before) == 0 {
			s.t.Fatalf("%d of %d published verdicts are gone", len(gone), len(before))
		}
	}
}

func TestOneBadDiskLongAfterAResetLosesNothing(t *testing.T) {
	t.Parallel()
	for name, reset := range mildResets {
		for _, disk := range []string{"empty", "old"} {
			t.Run(name+" "+disk, func(t *testing.T) {
				s := stageOfNine(t)
				s.violate("first", 5)
				old, identity := s.backUp(), s.View().Cluster
				reset(s)
				s.await(time.Minute, "the cluster is whole", s.Healthy)
				if s.View().Cluster != identity { // an older disk would not be let in
					old = s.backUp()
				}
				s.violate("later", 5)
				s.Run(markWithin)
				wantKept, home := s.published(), s.homeNow()
				s.cutPower()
				if home.Disk = old[home]; disk == "empty" {
					destroy(home)
				}
				s.startAllBut()
				s.await(time.Minute, "the cluster is whole", s.Healthy)
				wantKept()
				s.CheckCopies()
				if resets := s.View().Shards[0].Resets; resets != 1 {
					t.Errorf("there were %d resets", resets)
				}
			})
		}
	}
}

// No table can be copied until the home has failed.
func TestResetKeepsTheOtherCopies(t *testing.T) {
	t.Parallel()
	for name, reset := range mildResets {
		for _, fault := range []string{"stays down", "loses its disk"} {
			t.Run(name+" "+fault, func(t *testing.T) {
				s := stageOfNine(t)
				s.violate("first", 5)
				s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindChunk })
				reset(s)
				s.violate("later", 5)
				wantKept, home := s.published(), s.homeNow()
				if destroy(home); fault == "loses its disk" {
					home.Start()
				}
				s.Net.Dropped = nil
				s.await(time.Minute, "the cluster is whole", s.Healthy)
				wantKept()
			})
		}
	}
}

func TestShardWithOneCopyAnswersOnceItHasTwo(t *testing.T) {
	t.Parallel()
	s := stageOfNine(t)
	s.violate("first", 5)
	s.Run(2 * time.Second)
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindChunk })
	s.recoverWithout(s.backup, s.witness, s.spares[0])
	s.expect(s.submit(s.home, ev("k", "a", "s", 1)), request.Retry)
	s.wantNoCompleteRead(s.home)
	if view := s.View(); view.Serves(&view.Shards[0]) {
		t.Error("the view shows the shard as serving")
	}
	s.Net.Dropped = nil
	s.violate("later", 1)
	wantKept := s.published()
	destroy(s.homeNow())
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	wantKept()
}

func TestFailureDuringARecoverLosesNoOtherCopy(t *testing.T) {
	t.Parallel()
	for position := range 5 {
		for _, fault := range []string{"restarts", "loses its disk"} {
			t.Run(fmt.Sprint(position, " ", fault), func(t *testing.T) {
				s := stageOfNine(t)
				s.violate("first", 5)
				wantKept := s.published()
				mildResets["a recover"](s)
				n := s.members()[position]
				if n.PowerOff(); fault == "loses its disk" {
					destroy(n)
				}
				n.Start()
				s.await(time.Minute, "the cluster is whole", s.Healthy)
				wantKept()
			})
		}
	}
}

// The backup has commits that the reset gives up, and returns while the leader still keeps the entries that it shares.
func TestMemberWithCommitsThatWereGivenUpStartsOver(t *testing.T) {
	t.Parallel()
	s := stageOfNine(t)
	s.violate("first", 5)
	old := s.backUpStopped()
	s.violate("lost", 20)
	s.Run(2 * time.Second)
	s.backup.PowerOff()
	for _, n := range slices.Concat([]*Node{s.home, s.witness}, s.spares) {
		n.PowerOff()
		putBack(old, n)
	}
	s.startAllBut(s.backup)
	s.await(time.Minute, "the shard is lost", func() bool { return isLost(s.View().Shards[0]) })
	s.AnyReady().Do(func(c *core.Core) { c.Control().Recover(func(error) {}) })
	s.awaitReset()
	s.Run(100 * ms)
	s.backup.Start()
	s.violate("later", 5)
	s.Run(markWithin)
	s.CheckCopies()
	if resets := s.View().Shards[0].Resets; resets != 1 {
		t.Errorf("there were %d resets", resets)
	}
}

// A host takes a key for a new one while it has yet to hear of the reset that lost the key.
func TestKeyThatIsBornAcrossAResetIsMarked(t *testing.T) {
	t.Parallel()
	s := stageOfNine(t)
	host := s.outsider()
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool { return from == host && kind == peerproto.KindCommit })
	a := s.submit(host, ev("k", "a", "s", 1))
	s.Run(10 * ms)
	s.home.Do(func(c *core.Core) { c.Control().DeclareRestore(c.Control().LastRestore(), func(error) {}) })
	s.awaitReset()
	s.Net.Dropped = nil
	s.expect(a, request.Acked)
	s.wantVerdicts("k * inconclusive state_lost")
}

// The notice gives the monitor a mark, but not one that says that it may lack earlier events.
func TestKeyThatIsBornWithADropAcrossAResetHasItsPastInDoubt(t *testing.T) {
	t.Parallel()
	s := stageOfNine(t)
	host := s.outsider()
	s.drop(func(from, _ *Node, kind peerproto.Kind) bool { return from == host && kind == peerproto.KindCommit })
	a := s.submit(host, event.Event{Entity: Entity, Key: "k", ID: event.ID{Source: "t", Seq: 1}, Dropped: true})
	s.Run(10 * ms)
	s.home.Do(func(c *core.Core) { c.Control().DeclareRestore(c.Control().LastRestore(), func(error) {}) })
	s.awaitReset()
	s.Net.Dropped = nil
	s.expect(a, request.Acked)
	s.wantPastInDoubt("k")
}

// wantPastInDoubt sends an event that resumes a source, later than a retention after a reset, and requires that it is not judged.
func (s *stage) wantPastInDoubt(key string) {
	s.t.Helper()
	s.JumpClocks(s.Retain + time.Minute)
	s.Run(5 * time.Second)
	resumed := ev(key, "c", "process#1", 1)
	resumed.Resumes = true
	s.ack(s.home, resumed)
	s.Run(s.Pending + markWithin)
	s.wantVerdicts(key+" * inconclusive state_lost", key+" in-order inconclusive missing_event", key+" enough inconclusive missing_event")
}

// Cluster time goes on from the last that was saved, which is before the last commits.
func TestRestoreMarksTheKeysThatWereWrittenLast(t *testing.T) {
	t.Parallel()
	for _, marked := range []bool{true, false} {
		for writes := 30; writes < 80; writes += 7 {
			s := newStage(t, 3, 1)
			var want []string
			for i := range writes {
				s.ack(s.home, ev(fmt.Sprint("k", i), "a", "s", 1))
				want = append(want, fmt.Sprint("k", i, " * inconclusive state_lost"))
			}
			if marked {
				s.restoreInPlace()
			} else {
				s.cutPower()
				s.startAllBut()
				s.await(time.Minute, "a node is admitted", s.home.Ready)
				s.home.Do(func(c *core.Core) { c.Control().DeclareRestore(c.Control().LastRestore(), func(error) {}) })
			}
			s.Run(markWithin)
			s.wantVerdicts(want...)
		}
	}
}
