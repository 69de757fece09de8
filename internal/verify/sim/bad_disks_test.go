package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// stageApartFromVoters has a shard whose keepers are not most of the control group.
func stageApartFromVoters(t *testing.T) *stage {
	t.Helper()
	s := newStage(t, 8, 1)
	for tries := 0; s.votes(s.home) && s.votes(s.backup) && s.votes(s.witness); tries++ {
		if tries == len(s.Nodes) {
			t.Fatal("all keepers vote", s.describe())
		}
		s.takeVote(s.members()[2-tries%3])
	}
	return s
}

func (s *stage) cutPower() {
	for _, n := range s.Nodes {
		n.PowerOff()
	}
}

func (s *stage) startAllBut(absent ...*Node) {
	for _, n := range s.Nodes {
		if n.Core == nil && !slices.Contains(absent, n) {
			n.Start()
		}
	}
}

// backUpStopped takes a backup as the manual says.
func (s *stage) backUpStopped() map[*Node]Image {
	s.cutPower()
	backup := s.backUp()
	s.startAllBut()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	return backup
}

func putBack(backup map[*Node]Image, nodes ...*Node) {
	for _, n := range nodes {
		n.Disk = backup[n]
	}
}

func isLost(s cluster.Shard) bool { return s.Lost }

// wantWaiting requires that nothing is said about the key "k" for longer than any timeout.
func (s *stage) wantWaiting(n *Node) {
	s.t.Helper()
	s.Run(s.Pending + markWithin)
	s.wantUnavailable(n, "k")
	s.expect(s.submit(n, ev("k", "x", "t", 1)), request.Retry)
	if !isLost(s.View().Shards[0]) {
		s.t.Error("the view does not show the shard as lost")
	}
}

// The last commit is on both holders and a spare. The holders' disks go back, and that spare is away.
func TestOldDisksThatShowWaitForAnAbsentMember(t *testing.T) {
	t.Parallel()
	for name, backUp := range map[string]func(*stage) map[*Node]Image{
		"a process has run since": (*stage).backUpStopped,
		"the log was trimmed since": func(s *stage) map[*Node]Image {
			backup := s.backUp()
			s.ack(s.home, ev("other", "a", "s", 1))
			s.Run(2 * time.Second)
			return backup
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := watchedStage(t, 5)
			s.ack(s.home, ev("k", "a", "s", 1))
			backup := backUp(s)
			s.drop(func(_, to *Node, _ peerproto.Kind) bool { return to == s.witness || to == s.spares[1] })
			s.ack(s.home, ev("k", "c", "s", 2))
			s.cutPower()
			s.Net.Dropped = nil
			putBack(backup, s.home, s.backup)
			s.startAllBut(s.spares[0])
			s.wantWaiting(s.witness)

			s.startAllBut()
			s.Run(s.Pending + markWithin)
			all, err := s.ReadAll()
			if err != nil || !slices.ContainsFunc(all, func(v verdict.Verdict) bool { return v.Key == "k" && v.Rule == "enough" }) {
				t.Errorf("a published verdict is not among %+v (%v)", all, err)
			}
		})
	}
}

// Only the keepers have the last commit, and all three go back to a backup. The other machines know better.
func TestThreeOldDisksWaitForAnOperator(t *testing.T) {
	t.Parallel()
	for name, decide := range map[string]func(*core.Core){
		"recover":  func(c *core.Core) { c.Control().Recover(func(error) {}) },
		"restored": func(c *core.Core) { c.Control().DeclareRestore(c.Control().LastRestore(), func(error) {}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 5, 1)
			s.ack(s.home, ev("k", "a", "s", 1))
			backup := s.backUpStopped()
			s.ack(s.home, ev("k", "b", "s", 2))
			s.cutPower()
			putBack(backup, s.home, s.backup, s.witness)
			s.startAllBut()
			s.wantWaiting(s.spares[0])

			s.spares[0].Do(decide)
			s.Run(5 * time.Second)
			s.wantVerdicts("k * inconclusive state_lost")
		})
	}
}

// A new epoch since the backup has told the spares that the log was trimmed past it. They did not go back.
func TestDeclaredRestoreGoesOnFromDisksThatShowTheirAge(t *testing.T) {
	t.Parallel()
	for absent := range 2 {
		t.Run(fmt.Sprint(absent, " absent"), func(t *testing.T) {
			s := newStage(t, 5, 1)
			s.ack(s.home, ev("k", "a", "s", 1))
			backup := s.backUpStopped()
			s.ack(s.home, ev("k", "b", "s", 2))
			s.Run(2 * time.Second)
			s.backUpStopped()
			s.cutPower()
			putBack(backup, s.home, s.backup, s.witness)
			for _, n := range s.members()[:3] {
				n.MarkRestored()
			}
			destroy(s.spares...)
			s.startAllBut(s.spares[:absent]...)
			s.Run(5 * time.Second)
			s.home.Recover() // a seed may be absent
			s.Run(s.Pending + markWithin)
			s.wantVerdicts("k * inconclusive state_lost")
		})
	}
}

// A member fails as the view resets its shard.
func TestFailureDuringAResetNeedsNoSecondOperator(t *testing.T) {
	t.Parallel()
	for position := range 5 {
		for _, fault := range []string{"restarts", "stays down", "loses its disk"} {
			t.Run(fmt.Sprint(position, " ", fault), func(t *testing.T) {
				s := newStage(t, 5, 1)
				s.ack(s.home, ev("k", "a", "s", 1))
				s.cutPower()
				for _, n := range s.Nodes {
					n.MarkRestored()
				}
				s.startAllBut()
				for range 100_000 {
					if view := s.View(); view != nil && view.Shards[0].Resets > 0 {
						break
					}
					s.Run(100 * time.Microsecond)
				}
				n := s.members()[position]
				n.PowerOff()
				if fault == "loses its disk" {
					destroy(n)
				}
				if fault != "stays down" {
					n.Start()
				}
				s.Run(5 * time.Second)
				s.wantVerdicts("k * inconclusive state_lost")
			})
		}
	}
}

// A commit is on the home and the spares. The home has greeted the first empty disk, but sent it no entry, when the other two go.
func TestThreeDisksLostInTurnWaitForAnOperator(t *testing.T) {
	t.Parallel()
	s := stageApartFromVoters(t)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Run(2 * time.Second)
	withhold := func(nodes ...*Node) {
		s.Net.Dropped = func(_, to *Node, message []byte) bool {
			return slices.Contains(nodes, to) && bytes.Contains(message, []byte("late source"))
		}
	}
	withhold(s.backup, s.witness)
	s.ack(s.home, ev("k", "b", "late source", 1))
	withhold(s.backup, s.witness, s.spares[0])
	destroy(s.spares[0])
	s.startAllBut()
	s.Run(time.Second)
	destroy(s.home, s.spares[1])
	s.Net.Dropped = nil
	s.startAllBut()
	s.wantWaiting(s.backup)
}

// Three machines start without their volumes, and then with them.
func TestDisksThatComeBackNeedNoOperator(t *testing.T) {
	t.Parallel()
	s := stageApartFromVoters(t)
	s.ack(s.home, ev("k", "a", "s", 1))
	keepers := s.members()[:3]
	s.cutPower()
	volumes := s.backUp()
	destroy(keepers...)
	s.startAllBut()
	s.wantWaiting(s.spares[0])
	for _, n := range keepers {
		n.PowerOff()
	}
	putBack(volumes, keepers...)
	s.startAllBut()
	s.Run(5 * time.Second)
	s.wantMonitor(s.spares[0], "k", request.Live, 2) // with the event that has waited there
}

// A process that has synced nothing leaves the disk as it found it, which must not look like a restore.
func TestPowerCutsInARowNeedNoOperator(t *testing.T) {
	t.Parallel()
	s := stageApartFromVoters(t)
	s.ack(s.home, ev("k", "a", "s", 1))
	keepers := s.members()[:3]
	for _, n := range keepers {
		n.PowerOff()
		n.Start()
		n.StickDisk(true)
	}
	s.Run(400 * ms)
	disks := map[*Node]Image{}
	for _, n := range keepers {
		disks[n] = n.Snapshot()
		n.PowerOff()
	}
	putBack(disks, keepers...)
	s.startAllBut()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.wantMonitor(s.home, "k", request.Live, 1)
}

// More processes start than a disk lists, and none of them is admitted.
func TestACrashLoopMakesNoDiskOld(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Net.Blocked = func(_, _ *Node, _ []byte) bool { return true }
	for range 50 {
		s.cutPower()
		s.startAllBut()
		s.Run(100 * ms)
	}
	s.Net.Blocked = nil
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.wantMonitor(s.home, "k", request.Live, 1)
}

// failThree gives three members of a shard empty or old disks within moments, or keeps the first away for a minute.
// The other two members may be behind, and may lose power at the end.
func (s *stage) failThree(backup map[*Node]Image) {
	members := s.victims()
	if s.chance(0.7) {
		members = shuffled(s.Rand, members)
	}
	if s.chance(0.7) {
		s.drop(func(_, to *Node, kind peerproto.Kind) bool {
			return kind == kindAppend && slices.Contains(members[3:], to)
		})
		s.Run(s.Between(0, time.Second))
	}
	for i, n := range members[:3] {
		n.PowerOff()
		if i == 0 && s.chance(0.3) {
			s.After(time.Minute, n.Start)
		} else {
			n.Disk = pick(s.Rand, Image{}, backup[n])
			s.After(s.Between(0, 20*ms), n.Start)
		}
		s.Run(s.Between(0, pick(s.Rand, ms, 50*ms, 300*ms, 2*time.Second)))
	}
	s.Net.Dropped = nil
	if s.chance(0.4) {
		for _, n := range members[3:] {
			n.PowerOff()
			n.Start()
		}
	}
	s.Run(time.Minute)
}

// Unless a shard with three bad members waits for an operator, it has lost no verdict, and no event without a mark.
func TestRandomFaultsOfThreeDisks(t *testing.T) {
	eachSeed(t, max(1, *seeds/10), func(seed uint64) error {
		w := New(Options{Seed: seed, Nodes: 5 + int(seed%6), Shards: 1 + int(seed%4), Timeouts: Timeouts})
		w.SyncTime = pick(w.Rand, 200*time.Microsecond, 2*ms, 15*ms)
		if err := w.Found(Rules); err != nil {
			return err
		}
		l := NewWorkload(w)
		l.Add(Mix{Keys: 40, MaxEvents: 11, Hot: 0.05, Gaps: 0.15}, faultSpan)
		w.Run(w.Between(0, time.Second))
		s := &stage{World: w, t: t}
		s.cutPower()
		backup := w.backUp()
		s.startAllBut()
		for _, k := range l.keys {
			k.fate = mayLose
		}
		s.failThree(backup)
		if w.RunUntil(w.Pending+markWithin, w.Healthy) {
			return l.Check()
		}
		if view := w.View(); view != nil && w.AnyReady().Core.Control().Leader() != 0 && !slices.ContainsFunc(view.Shards, isLost) {
			w.Failf("the cluster waits, and does not say what for: %s", w.describe())
		}
		l.acceptLoss()
		return w.Err()
	})
}
