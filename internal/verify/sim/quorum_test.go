package sim

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// watchedStage has one shard, and checks every answer against the disks.
func watchedStage(t *testing.T, nodes int) *stage {
	s := newStage(t, nodes, 1)
	s.WatchDisks()
	return s
}

// follow subscribes to all verdicts at a node.
func (s *stage) follow(n *Node) *Reader {
	r := s.NewReader(verdict.AllOutcomes, true)
	r.Connect(n)
	s.Run(100 * ms)
	return r
}

func TestRepeatAndConflictWaitForThreeDisks(t *testing.T) {
	t.Parallel()
	for stuck := range uint(1 << 5) {
		if bits.OnesCount(stuck) != 3 {
			continue
		}
		t.Run(fmt.Sprintf("%05b", stuck), func(t *testing.T) {
			s := watchedStage(t, 6)
			for i, n := range s.members() {
				n.StickDisk(stuck>>i&1 == 1)
			}
			first := s.submit(s.others[0], ev("k", "a", "s", 1))
			s.Run(5 * ms)
			repeat, conflict := s.submit(s.others[1], ev("k", "a", "s", 1)), s.submit(s.others[2], ev("k", "b", "s", 1))
			if s.Run(300 * ms); first.given || repeat.given || conflict.given {
				t.Fatalf("answers before the sync: %v, %v, %v", *first, *repeat, *conflict)
			}
			for _, n := range s.members() {
				n.StickDisk(false)
			}
			s.expect(first, request.Acked)
			s.expect(repeat, request.Acked)
			s.expect(conflict, request.Conflict)
			s.home.PowerOff()
			s.wantVerdicts("k * inconclusive conflict")
		})
	}
}

// Without the control group, nobody can be replaced.
func TestNoSingleMemberHoldsUpAVerdict(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*Node){
		"stuck disk": func(n *Node) { n.StickDisk(true) },
		"paused":     func(n *Node) { n.Pause(true) },
		"powerless":  (*Node).PowerOff,
	}
	for name, fault := range faults {
		for seat := range 5 {
			t.Run(fmt.Sprint(name, " ", seat), func(t *testing.T) {
				s := watchedStage(t, 6)
				host := s.outsider()
				r := s.follow(host)
				s.ack(host, ev("k", "a", "s", 1))
				s.Net.Blocked = func(_, _ *Node, frame []byte) bool { return frame[0] == peerproto.Control }
				fault(s.members()[seat])
				a := s.submit(host, ev("k", "c", "s", 2))
				s.await(50*ms, "the verdicts are published", func() bool { return a.given && len(r.Verdicts) == 2 })
			})
		}
	}
}

// The event that only the witness has was never acknowledged, so a new leader may take it up or do without it.
func TestWitnessAheadKeepsOrLosesItsTail(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{true, false} {
		t.Run(fmt.Sprint("heard ", heard), func(t *testing.T) {
			s := watchedStage(t, 5)
			s.ack(s.home, ev("k", "a", "s", 1))
			s.drop(func(from, to *Node, kind peerproto.Kind) bool {
				return from == s.home && to != s.witness || kind == kindPromise && (from == s.witness && !heard || from == s.spares[0] && heard)
			})
			s.submit(s.home, ev("k", "c", "s", 2))
			s.Run(50 * ms)
			s.home.PowerOff()
			want := []string{"k in-order satisfied", "k enough satisfied"}
			if heard {
				want = []string{"k in-order violated", "k enough satisfied"}
				s.ack(s.others[0], ev("k", "x", "s", 3))
			} else {
				s.ack(s.others[0], ev("k", "b", "s", 2), ev("k", "c", "s", 3))
			}
			s.Net.Dropped = nil
			s.Run(time.Second)
			s.CheckCopies()
			s.backup.PowerOff()
			s.wantVerdicts(want...)
		})
	}
}

// The old home gets no news of its successor, and the members get its entries.
func TestDeposedHomeAnswersNothing(t *testing.T) {
	t.Parallel()
	s := watchedStage(t, 5)
	s.holdViews(s.home)
	s.drop(func(_, to *Node, kind peerproto.Kind) bool { return to == s.home && kind != kindAck })
	s.await(3*time.Second, "there is a new home", func() bool { return s.homeNow() != s.home })
	s.ack(s.others[0], ev("k", "c", "s", 1))
	s.wantUnavailable(s.home, "k")
	s.expect(s.submit(s.home, ev("other", "a", "s", 1)), request.Retry)
	s.wantNoCompleteRead(s.home)

	s.Net.Dropped = nil // it learns who leads, and is a host like any other
	s.ack(s.home, ev("k", "x", "s", 2))
	s.wantMonitor(s.others[0], "k", request.Live, 2)
}

// No view tells of a takeover, so only the members' promises stop the home.
func TestOvertakenHomeAnswersNothing(t *testing.T) {
	t.Parallel()
	s := watchedStage(t, 5)
	s.drop(func(_, to *Node, kind peerproto.Kind) bool { return to == s.home && kind != kindAck })
	s.ack(s.others[0], ev("k", "c", "s", 1))
	a := s.submit(s.home, ev("k", "a", "t", 1))
	s.wantUnavailable(s.home, "k")
	s.expect(a, request.Retry)
	s.wantNoCompleteRead(s.home)
}

// The witness and a spare promise while the entry waits for their disks. Their answers then let the old home acknowledge it.
func TestPromiseReportsUnsyncedEntries(t *testing.T) {
	t.Parallel()
	s := watchedStage(t, 5)
	slow := []*Node{s.witness, s.spares[0]}
	s.drop(func(from, to *Node, kind peerproto.Kind) bool {
		return from == s.home && !slices.Contains(slow, to) || to == s.home && kind != kindAck
	})
	for _, n := range slow {
		n.StickDisk(true)
	}
	a := s.submit(s.home, ev("k", "a", "s", 1))
	s.Run(50 * ms)
	s.backup.Campaign(0)
	s.Run(20 * ms)
	for _, n := range slow {
		n.StickDisk(false)
	}
	s.expect(a, request.Acked)
	destroy(s.home)
	s.wantMonitor(s.backup, "k", request.Live, 1)
}

// The home spreads an entry of its earlier ballot to three disks. The backup's log has a later ballot, and still replaces it.
func TestEntryOfAnEarlierBallotCommitsOnlyWithALaterOne(t *testing.T) {
	t.Parallel()
	s := watchedStage(t, 5)
	s.ack(s.home, ev("first", "a", "s", 1))
	r := s.follow(s.home)
	apart := func(n, from, to *Node) bool { return from == n || to == n }
	s.drop(func(from, to *Node, kind peerproto.Kind) bool { return apart(s.home, from, to) || kind == kindAppend })
	s.submit(s.home, ev("k", "c", strings.Repeat("s", 40_000), 1)) // its entry fills a message
	s.Run(20 * ms)
	s.backup.Campaign(0)
	s.Run(20 * ms)

	s.Net.Dropped = func(from, to *Node, message []byte) bool {
		return apart(s.backup, from, to) || kindOf(message) == kindAppend && len(message) < 40_000
	}
	for range 2 { // the first ballot may be too low
		s.home.Campaign(0)
		s.Run(50 * ms)
	}
	if n := len(s.ledger.verdicts); n != 2 {
		t.Fatalf("the disks have %d verdicts", n)
	}
	s.home.PowerOff()
	s.Net.Dropped = nil
	s.Run(time.Second)
	if s.wantVerdicts(); len(r.Verdicts) > 0 {
		t.Errorf("a verdict was published and then lost: %.100v", r.Verdicts[0])
	}
}

// The backup cannot tell that the home's commit reached a second holder, so it logs that version again.
func TestVersionThatIsLoggedTwiceGetsOneMark(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.wantVerdicts()
	s.Run(time.Second)
	s.drop(func(_, to *Node, kind peerproto.Kind) bool {
		return kind == kindAck || kind == kindAppend && slices.Contains(s.spares, to)
	})
	s.submit(s.backup, ev("k", "b", "s", 2))
	s.Run(ms)
	s.backup.Campaign(0)
	s.Run(20 * ms)
	destroy(s.home, s.backup)
	s.Net.Dropped = nil
	s.Run(s.Pending + markWithin)
	s.wantVerdicts("k * inconclusive state_lost")
}

// While the backup lags, the second copy of a small state is in a spare's log.
func TestSpareGetsWholeStates(t *testing.T) {
	t.Parallel()
	s := watchedStage(t, 5)
	s.ack(s.home, ev("k", "a", "s", 1))
	s.Run(time.Second)
	s.backup.StickDisk(true)
	began := s.Now
	if s.ack(s.home, ev("k", "b", "s", 2), ev("k", "c", "s", 3)); s.Now-began > 100*ms {
		t.Errorf("two events waited %v", s.Now-began)
	}
}

func TestLargeHopWaitsForASecondHolder(t *testing.T) {
	withLargeKeys(t, func(l *largeKeys) {
		l.WatchDisks()
		l.backup.StickDisk(true)
		a := l.submit(l.others[0], ev("k1", "x", "t", 1))
		l.ack(l.others[0], ev("small", "x", "t", 1))
		l.wantAnswered(200*ms, false, a)
		l.backup.StickDisk(false)
		l.expect(a, request.Acked)

		destroy(l.backup)
		l.rounds(l.others[0], 1)
	})
}

// A host sends its commit again to a new leader, which has it from the log alone.
func TestLargeHopIsNotDoneByATakeover(t *testing.T) {
	t.Parallel()
	l := newLargeKeys(t, monitor.Pieces, "k")
	l.WatchDisks()
	l.home.StickDisk(true)
	a := l.submit(l.others[0], ev("k", "x", "t", 1))
	l.Run(20 * ms)
	l.backup.Campaign(0)
	l.wantAnswered(200*ms, false, a)
	l.home.StickDisk(false)
	l.expect(a, request.Acked)
}

func TestShortAbsenceCopiesNothing(t *testing.T) {
	t.Parallel()
	absences := map[string]func(*Node) (comeBack func()){
		"pause":   func(n *Node) func() { n.Pause(true); return func() { n.Pause(false) } },
		"cut":     func(n *Node) func() { n.Cut(true, true); return func() { n.Cut(false, false) } },
		"restart": func(n *Node) func() { n.PowerOff(); return n.Start },
	}
	for name, leave := range absences {
		for seat := range 3 {
			t.Run(fmt.Sprint(name, " ", seat), func(t *testing.T) {
				t.Parallel()
				s := newStage(t, 5, 1)
				s.ackAll("before", 1000, "c", 1)
				s.Run(time.Second)
				s.WatchDisks()
				chunks, absent := s.count(peerproto.KindChunk), s.members()[seat]
				comeBack := leave(absent)
				s.Run(time.Second)
				s.ackAll("during", 300, "c", 1)
				if len(s.homeNow().disk.live[replica.PagesOf(0)]) == 0 {
					t.Error("the log for the absent keeper was not moved to the disk")
				}
				before := absent.BytesIn
				comeBack()
				s.Run(100 * ms)
				s.await(2*time.Second, "the cluster is whole", s.Healthy)
				if got, all := absent.BytesIn-before, s.homeNow().bytesPerMonitor(0)*1300; *chunks > 0 || float64(got) > all/2 {
					t.Errorf("it was sent %d chunks and %d bytes, where the shard has %.0f", *chunks, got, all)
				}
				s.CheckCopies()
				for _, n := range s.Nodes {
					if pages := len(n.disk.live[replica.PageSpace]) + len(n.disk.live[replica.PagesOf(0)]); pages > 0 {
						t.Errorf("%s still keeps %d pages of the log", n.Name, pages)
					}
				}
			})
		}
	}
}

// The last commit is on the home and the spares. After a power cut, the disks that answer first all lack it.
func TestPowerCutWaitsForEveryDiskThatMayHaveACommit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ oldHome, emptySpare bool }{"an old disk": {oldHome: true}, "an empty disk": {}, "two empty disks": {emptySpare: true}} {
		t.Run(name, func(t *testing.T) {
			s := watchedStage(t, 5)
			s.ack(s.home, ev("k", "a", "s", 1))
			s.Run(time.Second)
			old := s.home.Snapshot()
			s.drop(func(_, to *Node, _ peerproto.Kind) bool { return to == s.backup || to == s.witness })
			s.ack(s.home, ev("k", "c", "s", 2))
			for _, n := range s.Nodes {
				n.PowerOff()
			}
			s.Net.Dropped, s.home.Disk = nil, Image{}
			if c.oldHome {
				s.home.Disk = old
			}
			late := s.spares
			if c.emptySpare {
				late[0].Disk, late = Image{}, late[1:]
			}
			for _, n := range s.Nodes {
				n.Start()
			}
			s.drop(func(from, _ *Node, _ peerproto.Kind) bool { return slices.Contains(late, from) }) // the control group hears them
			s.Run(30 * time.Second)
			s.wantUnavailable(s.backup, "k")
			s.Net.Dropped = nil
			s.Run(2 * time.Second)
			s.wantVerdicts("k in-order violated", "k enough satisfied")
			s.wantMonitor(s.backup, "k", request.Live, 2)
		})
	}
}

// Three machines become spares, and the power fails before any leader has written to them. Their disks lack nothing.
func TestPowerCutAmongNewSparesNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{8, 5} { // the spares are old machines, or join after the shard's last entry
		t.Run(fmt.Sprint(nodes), func(t *testing.T) { cutPowerAmongNewSpares(watchedStage(t, nodes)) })
	}
}

func cutPowerAmongNewSpares(s *stage) {
	s.ack(s.home, ev("k", "c", "s", 1))
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == kindPrepare })
	for len(s.Nodes) < 8 {
		s.AddNode(true)
	}
	s.Run(time.Second)
	for _, n := range s.members()[2:] {
		n.PowerOff()
		s.Run(4 * time.Second)
	}
	for _, n := range s.Nodes {
		n.PowerOff()
		n.Start()
	}
	s.Net.Dropped = nil
	s.Run(time.Second)
	s.wantVerdicts("k in-order violated", "k enough violated")
}

// One machine is down while the other two go on. Then one of those comes back from a backup, and the other is late.
func TestOldDiskAndLateMachineLoseNoVerdict(t *testing.T) {
	t.Parallel()
	for down := range 3 {
		for step := 1; step <= 2; step++ {
			t.Run(fmt.Sprint(down, step), func(t *testing.T) {
				s := watchedStage(t, 3)
				first, restored, late := s.Nodes[down], s.Nodes[(down+step)%3], s.Nodes[(down+2*step)%3]
				s.ack(late, ev("k", "a", "s", 1))
				s.Run(3 * time.Second)
				old := restored.Snapshot()
				first.PowerOff()
				s.Run(2 * time.Second)
				s.ack(late, ev("k", "c", "s", 2))
				s.wantVerdicts("k in-order violated", "k enough satisfied")
				restored.PowerOff()
				late.PowerOff()
				restored.Disk = old
				first.Start()
				restored.Start()
				s.Run(30 * time.Second)
				if first.Ready() {
					s.wantNoCompleteRead(first)
				}
				late.Start()
				s.Run(2 * time.Second)
				s.wantVerdicts("k in-order violated", "k enough satisfied")
			})
		}
	}
}

func TestCutLinkPublishesNoVerdictOnTwoMachines(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			s := watchedStage(t, 3)
			between := s.Nodes[i]
			r := s.follow(between)
			s.Net.Blocked = func(from, to *Node, _ []byte) bool { return from != between && to != between }
			r.OnVerdict = func(v verdict.Verdict) {
				if n := len(s.ledger.verdicts[v].machines); n < 3 {
					t.Errorf("at %v: three machines are up, and a verdict is on %d", s.Now, n)
				}
			}
			for key := range 10 {
				s.Send(between, ev(fmt.Sprint(key), "d", "s", 1), func(request.Result) {})
				s.Run(time.Second)
			}
			s.Net.Blocked = nil
			s.await(20*time.Second, "all verdicts are published", func() bool { return len(r.Verdicts) == 10 })
		})
	}
}
