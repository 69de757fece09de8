package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/known"
)

// keepViolating gives a node a new violation ten times a second, for so long.
func (s *stage) keepViolating(n *Node, during time.Duration) {
	for end := s.Now + during; s.Now < end && s.Err() == nil; s.Run(100 * ms) {
		s.submit(n, ev(fmt.Sprint("at", s.Now), "c", "s", 1))
	}
}

// awaitKeys waits until a reader has verdicts of so many keys.
func (s *stage) awaitKeys(r *Reader, want int, within time.Duration) {
	s.t.Helper()
	s.await(within, "all verdicts are published", func() bool {
		keys := map[string]bool{}
		for _, v := range r.Verdicts {
			keys[v.Key] = true
		}
		return len(keys) == want
	})
}

// cutFrom separates one machine from some others, in one direction or both. With refuses, senders get a reset.
func (s *stage) cutFrom(n *Node, others []*Node, ways int, refuses bool) {
	s.Net.Blocked = func(from, to *Node, _ []byte) bool {
		cut := ways&1 != 0 && from == n && slices.Contains(others, to) || ways&2 != 0 && to == n && slices.Contains(others, from)
		if cut && refuses {
			s.After(0, func() { from.input(func() { from.Core.Control().Unreachable(to.addr) }) })
		}
		return cut
	}
}

// between makes one link slow.
func between(a, b *Node, far *time.Duration) func(from, to *Node) time.Duration {
	return func(from, to *Node) time.Duration {
		if from == a && to == b || from == b && to == a {
			return *far
		}
		return 0
	}
}

// A holder loses every link but one, to another holder, however slow that one is.
func TestAHolderThatOneOtherHearsStaysUp(t *testing.T) {
	t.Parallel()
	for seed := range uint64(36) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := New(Options{Seed: seed, Nodes: 3 + int(seed%4/3), Shards: 4, Timeouts: Timeouts})
			for range seed % 3 {
				w.addNode(false, seed%2 == 0)
			}
			s := stageOn(t, w)
			s.WatchDisks()
			leader := s.Node(s.Nodes[0].Core.Control().Leader())
			holders := shuffled(s.Rand, slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return !n.holds || n == leader }))
			n, friend, far := holders[0], holders[1], time.Duration(0)
			s.Net.Distance = between(n, friend, &far)
			for goal := pick(s.Rand, 0, 80*ms, 200*ms, 600*ms); far < goal; far += 40 * ms {
				s.Run(200 * ms)
			}
			s.NewReader(verdict.AllOutcomes, true).Connect(leader)
			s.Run(3*time.Second + s.Between(0, time.Second))
			s.cutFrom(n, slices.DeleteFunc(slices.Clone(s.Nodes), func(other *Node) bool { return other == friend }), 1+s.Rand.IntN(3), s.chance(0.5))
			for range 50 {
				if s.keepViolating(leader, 100*ms); !s.View().Node(n.Core.Control().Self()).Working() {
					t.Fatalf("%s is down, though %s hears it from %v away: %v", n.Name, friend.Name, far, s.Err())
				}
			}
		})
	}
}

// A holder that was cut off from both others regains only its slow link to the one that does not lead.
func TestTwoStopPublishingAloneOnceEitherHearsTheThird(t *testing.T) {
	t.Parallel()
	for _, far := range []time.Duration{0, 100 * ms, 200 * ms, 400 * ms} {
		t.Run(far.String(), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 4)
			s.WatchDisks()
			n, friend := s.followers()
			leader, follower := s.Node(n.Core.Control().Leader()), s.NewReader(verdict.AllOutcomes, true)
			follower.Connect(leader)
			s.cutFrom(n, s.Nodes, 3, false)
			s.Net.Distance = between(n, friend, &far)
			if s.keepViolating(friend, 5*time.Second); len(follower.Verdicts) < 40 || s.View().UnderReplicated() == 0 {
				t.Fatalf("two machines have published %d verdicts, with %d under-replicated", len(follower.Verdicts), s.View().UnderReplicated())
			}
			s.cutFrom(n, []*Node{leader}, 3, false)
			s.keepViolating(friend, 10*time.Second)
			s.awaitKeys(follower, 150, 5*time.Second)
		})
	}
}

// fourNodes names the control group's leader, its two other voters and the node that has no vote.
func (s *stage) fourNodes() (leader, first, second, voteless *Node) {
	leader = s.Node(s.Nodes[0].Core.Control().Leader())
	voters := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n == leader || !s.votes(n) })
	return leader, voters[0], voters[1], s.Nodes[slices.IndexFunc(s.Nodes, func(n *Node) bool { return !s.votes(n) })]
}

func (s *stage) awaitState(n *Node, want cluster.NodeState) {
	s.t.Helper()
	s.await(2*time.Second, n.Name+" changes its state", func() bool { return s.View().Node(n.Core.Control().Self()).State == want })
}

// A leaving node takes no new seat, so two publish alone although three work.
func TestALeavingNodeDoesNotDelayTheThirdCopy(t *testing.T) {
	t.Parallel()
	s := newStage(t, 4, 1)
	s.WatchDisks()
	leader, third, friend, _ := s.fourNodes()
	leaver := s.others[0]
	if third == leaver {
		third = friend
	}
	s.NewReader(verdict.AllOutcomes, true).Connect(leader)
	third.Cut(true, true)
	leaver.Leave()
	s.awaitState(third, cluster.Down)
	s.keepViolating(leader, time.Second)
	s.awaitState(leaver, cluster.Leaving)
	if s.View().Shards[0].Present().Quorum != cluster.MinQuorum {
		t.Fatalf("the shard does not commit on two machines%s", s.describe())
	}
	third.Cut(false, false)
	s.violateDensely(leader)
}

// violateDensely gives a node a hundred new violations within a second.
func (s *stage) violateDensely(n *Node) {
	for i := range 100 {
		s.submit(n, ev(fmt.Sprint("dense", i), "c", "s", 1))
		s.Run(10 * ms)
	}
}

// The pair are also the only voters left. The third returns while they are apart, and the leader gives up just before they meet again.
func TestTwoStopPublishingAloneWhileTheControlGroupHasNoLeader(t *testing.T) {
	t.Parallel()
	s := stageOn(t, New(Options{Seed: 1, Nodes: 4, Shards: 1, Timeouts: Timeouts}))
	s.WatchDisks()
	leader, friend, lost, third := s.fourNodes()
	reader := s.follow(leader)
	lost.PowerOff()
	s.Run(2 * time.Second)
	third.Cut(true, true)
	s.awaitState(third, cluster.Down)
	s.Run(200 * ms)
	friend.Cut(true, true)
	third.Cut(false, false)
	s.await(2*time.Second, "the leader gives up", func() bool { return leader.Core.Control().Leader() == 0 })
	friend.Cut(false, false)
	s.violateDensely(leader)
	s.awaitKeys(reader, 100, 3*time.Second)
}

// Only the node that returns can reach the third. It gets no time at all in which to publish on two disks.
func TestANodeThatIsAdmittedAsOneOfTwoFirstAsksForTheThird(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := New(Options{Seed: seed, Nodes: 3, Shards: 4, Timeouts: Timeouts})
			w.addNode(false, true)
			s := stageOn(t, w)
			s.WatchDisks()
			leader := s.Node(s.Nodes[0].Core.Control().Leader())
			holders := slices.DeleteFunc(slices.Clone(s.Nodes[:3]), func(n *Node) bool { return n == leader })
			third, friend, far := holders[0], holders[1], 100*ms
			reader := s.follow(leader)
			friend.Kill()
			s.await(20*time.Second, "the fourth node votes", func() bool { return s.votes(s.Nodes[3]) && !s.votes(friend) })
			s.Net.Distance = between(friend, third, &far)
			s.cutFrom(third, []*Node{leader, s.Nodes[3]}, 3, false)
			s.awaitState(third, cluster.Down)
			if seed%2 == 0 {
				friend.Disk = Image{}
			}
			friend.Start()
			for i := range 100 {
				s.submit(leader, ev(fmt.Sprint(i), "c", "s", 1))
				s.Run(10 * ms)
				for _, v := range reader.Verdicts {
					if len(s.ledger.verdicts[v].machines) < cluster.FullQuorum {
						t.Fatalf("two machines have published %s alone", v.Key)
					}
				}
			}
			s.awaitKeys(reader, 100, 10*time.Second)
		})
	}
}

// Such a node answers beats, but can't be the third copy.
func TestTwoPublishBesideAThirdWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := stageOn(t, New(Options{Seed: seed, Nodes: 3, Shards: 4, Timeouts: Timeouts}))
			s.WatchDisks()
			third, friend := s.followers()
			reader := s.follow(friend)
			third.StickDisk(true)
			s.awaitState(third, cluster.Down)
			s.violateDensely(friend)
			s.awaitKeys(reader, 100, 200*ms)
		})
	}
}

// The third's answers stop for a round trip, which is longer than a node may be silent. Its own beats stop for only half of that.
func TestAHolderStaysUpWhenItsLastLinkSlowsAsTheOtherIsCut(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := stageOn(t, New(Options{Seed: seed, Nodes: 3, Shards: 12, Timeouts: Timeouts}))
			n, third := s.followers()
			s.Net.Distance = between(n, third, new(250*ms))
			s.cutFrom(n, []*Node{s.Node(n.Core.Control().Leader())}, 3, false)
			if s.RunUntil(5*time.Second, func() bool { return !s.View().Node(n.Core.Control().Self()).Working() }) {
				t.Error("a node that answers through a third is down")
			}
		})
	}
}

// No leader is left to admit the third's new process, so no view names it.
func TestTwoStopPublishingAloneOnceTheThirdHasRestarted(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"own", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			s := threeStoringOfFive(t)
			s.await(20*time.Second, "all five vote", func() bool { return s.votes(s.others[0]) && s.votes(s.others[1]) })
			reader := s.follow(s.home)
			s.witness.Kill()
			s.violateDensely(s.home)
			s.awaitKeys(reader, 100, time.Second)
			s.others[0].Kill()
			s.others[1].Kill()
			if s.Run(time.Second); disk == "empty" {
				s.witness.Disk = Image{}
			}
			s.witness.Start()
			s.Run(time.Second)
			before := len(reader.Verdicts)
			if s.keepViolating(s.home, 15*time.Second); len(reader.Verdicts) > before {
				t.Fatalf("two machines have published %d verdicts beside a third that runs", len(reader.Verdicts)-before)
			}
			s.others[0].Start()
			s.others[1].Start()
			s.await(20*time.Second, "the cluster is whole", s.Healthy)
			s.awaitKeys(s.follow(s.home), 250, 5*time.Second)
		})
	}
}

// Of five holders two are leaving, and can't finish. A third then loses every link but a slow one to a holder that stays.
func TestLeavingHoldersDoNotCallDownAThirdThatAnotherHears(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := stageOn(t, New(Options{Seed: seed, Nodes: 5, Shards: 16, Timeouts: Timeouts}))
			s.Run(15 * time.Second) // the shards spread
			leader := s.Node(s.Nodes[0].Core.Control().Leader())
			s.violateDensely(leader)
			s.Run(time.Second)
			rest := shuffled(s.Rand, slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n == leader }))
			n, leavers := rest[0], rest[2:]
			s.Net.Distance = between(n, rest[1], new(250*ms))
			s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindChunk })
			for _, leaver := range leavers {
				leaver.Leave()
			}
			s.Run(2 * time.Second)
			for _, leaver := range leavers {
				s.awaitState(leaver, cluster.Leaving)
			}
			s.cutFrom(n, append([]*Node{leader}, leavers...), 3, false)
			if s.RunUntil(5*time.Second, func() bool { return !s.View().Node(n.Core.Control().Self()).Working() }) {
				t.Errorf("%s is down, though %s hears it", n.Name, rest[1].Name)
			}
		})
	}
}

// Only a new view lets the third take copies again, and the voters that could make one are gone. The pair's log grows meanwhile.
func TestThreeHoldersPublishAgainWhileThereIsNoLeader(t *testing.T) {
	t.Parallel()
	s := threeStoringOfFive(t)
	s.await(20*time.Second, "all five vote", func() bool { return s.votes(s.others[0]) && s.votes(s.others[1]) })
	reader := s.follow(s.home)
	s.witness.Kill()
	s.Run(time.Second)
	s.others[0].Kill()
	s.others[1].Kill()
	s.witness.Start()
	s.Run(time.Second)
	s.ack(s.home, ev("k", "c", "s", 1))
	var withheld error
	if !s.RunUntil(30*time.Second, func() bool { return len(reader.Verdicts) > 0 }) {
		withheld = errors.New("three holders run, and withhold their verdicts")
	}
	known.Bug(t, withheld, "withhold their verdicts")
}
