package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

// manyOnTwoHolders is a cluster in which so many live monitors have the holders of shard 0. Its timeout is 12 s.
func manyOnTwoHolders(t *testing.T, shardCount, keys int) (s *stage, emptyHolders func()) {
	t.Helper()
	timeouts := Timeouts
	timeouts.Pending = 12 * time.Second
	s = stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: shardCount, Timeouts: timeouts}))
	for index := uint64(0); index != s.View().Index; s.Run(3 * time.Second) {
		index = s.View().Index
	}
	shards := s.View().Shards
	holders := func(shard int) []cluster.NodeID {
		return slices.Sorted(slices.Values(shards[shard].WithRole(cluster.States)))
	}
	for i, sent := 0, 0; sent < keys; i++ {
		if key := fmt.Sprint(i); slices.Equal(holders(s.ShardOf(key)), holders(0)) {
			s.submit(s.Nodes[i%len(s.Nodes)], ev(key, "a", "s", 1))
			if sent++; sent%500 == 0 {
				s.Run(100 * ms)
			}
		}
	}
	s.Run(5 * time.Second)
	return s, func() {
		for _, id := range holders(0) {
			n := s.Node(id)
			n.PowerOff()
			n.Disk = Image{}
			n.Start()
		}
	}
}

// Each node has a fifteenth of a core, in turns of 70 ms. Reading tables takes no time here, so a real cluster that is aged does worse.
func TestAStarvedClusterMarksLostStatesInTime(t *testing.T) {
	t.Parallel()
	const keys, turn, period = 10_000, 70 * ms, 15 * 70 * ms
	s, emptyHolders := manyOnTwoHolders(t, 256, keys)
	reader := s.follow(s.Node(s.View().Shards[0].WithRole(cluster.Nothing)[0]))
	for i, n := range s.Nodes {
		s.After(time.Duration(i)*period/5, func() { n.Stutter(period-turn, period) })
	}
	s.Run(20 * time.Second)
	emptyHolders()
	s.Run(s.Pending + 15*time.Second)
	if len(reader.Verdicts) != keys {
		t.Errorf("%d of %d lost monitors were marked in time", len(reader.Verdicts), keys)
	}
}

// After each stall of over a second a node doubts its clock, just as it reads the frames that have waited longest.
func TestNodesThatAlwaysStallForOverASecondStillGetOn(t *testing.T) {
	t.Parallel()
	for _, turn := range []time.Duration{80 * ms, 500 * ms} {
		t.Run(turn.String(), func(t *testing.T) {
			t.Parallel()
			const keys, stall = 1000, 1200 * ms
			s, emptyHolders := manyOnTwoHolders(t, 64, keys)
			reader := s.follow(s.Node(s.View().Shards[0].WithRole(cluster.Nothing)[0]))
			for i, n := range s.Nodes {
				s.After(time.Duration(i)*(stall+turn)/5, func() { n.Stutter(stall, stall+turn) })
			}
			s.Run(20 * time.Second)
			emptyHolders()
			s.await(90*time.Second, "all lost monitors are marked", func() bool { return len(reader.Verdicts) == keys })
		})
	}
}

// A node that is short of CPU has late ticks, which cut its background work, and is now and then taken for dead.
func TestStarvedHomeMarksLostStatesInTime(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const keys = 10_000
	s, emptyHolders := manyOnTwoHolders(t, 1024, keys)
	shard := s.View().Shards[0]
	witness, reader := s.Node(shard.WithRole(cluster.Keys)[0]), s.follow(s.Node(shard.WithRole(cluster.Nothing)[0]))
	emptyHolders()
	for turn, due := 1, s.Now+s.Pending+15*time.Second; s.Now < due; turn++ {
		witness.Pause(true)
		s.Run(150 * ms)
		if turn%12 == 0 {
			s.Run(850 * ms)
		}
		witness.Pause(false)
		s.Run(5 * ms)
	}
	if len(reader.Verdicts) != keys {
		t.Errorf("%d of %d lost monitors were marked in time", len(reader.Verdicts), keys)
	}
}

// The witness used to ask every member about every monitor, and itself within one iteration.
func TestMarksDoNotWaitForAPassOverEndedMonitors(t *testing.T) {
	t.Parallel()
	const ended = 8000
	s := newStage(t, 5, 1)
	s.retain(ended / 1000)
	s.ack(s.home, ev("live", "a", "s", 1))
	s.Run(5 * time.Second)
	destroy(s.home, s.backup)
	s.home.Start()
	s.backup.Start()
	due, before := s.Now+s.Pending+15*time.Second, s.witness.disk.scanned
	s.Run(s.Pending - time.Second)
	if read := s.witness.disk.scanned - before; read > ended/4 {
		t.Errorf("the witness read %d entries, with %d monitors ended and one live", read, ended)
	}
	s.wantMarksBy(due, 1)
}

// The only copy of a state is in the log of the witness or a spare, and its key comes after many whose states are lost.
func TestAStateInALogIsFoundBehindManyLostOnes(t *testing.T) {
	t.Parallel()
	for _, witnessAway := range []bool{false, true} {
		s := newStage(t, 5, 1)
		s.retain(2)
		s.Run(5 * time.Second)
		s.stallCopies()
		destroy(s.backup)
		s.Run(time.Second)
		s.witness.Pause(witnessAway)
		s.ack(s.home, ev("young", "a", "s", 1), ev("young", "a", "s", 2))
		s.witness.Pause(false)
		s.Run(500 * ms)
		destroy(s.home)
		s.wantMarksBy(s.Now+s.Pending+15*time.Second, 0)
		s.wantMonitor(s.witness, "young", request.Live, 2)
	}
}

// deaths runs for a time, and counts how often a node is declared down.
func (s *stage) deaths(n *Node, during time.Duration) (count int) {
	working, id := true, n.Core.Control().Self()
	for end := s.Now + during; s.Now < end; s.Run(20 * ms) {
		was := working
		if working = s.View().Node(id).Working(); was && !working {
			count++
		}
	}
	return count
}

// Each death and return gives its shards a new epoch, and the work of that makes a starved node late again.
func TestANodeThatIsOnlyLateIsNotDeclaredDownAgainAndAgain(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 8)
	n := s.Nodes[4]
	id := n.Core.Control().Self()
	s.Nodes[3].Stutter(300*ms, 3*time.Second) // one that is late alone gets no patience
	stop := n.Stutter(800*ms, 2*time.Second)
	if count := s.deaths(n, 90*time.Second); count > 3 {
		t.Errorf("it was declared down %d times", count)
	}
	stop()
	s.Run(2 * time.Second)
	n.Kill()
	s.await(300*ms, "a process that has ended is declared down", func() bool { return !s.View().Node(id).Working() })
}

func TestPatienceWithALateNodeEnds(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 8)
	n := s.Nodes[4]
	id := n.Core.Control().Self()
	s.Nodes[3].Stutter(300*ms, 3*time.Second)
	stop := n.Stutter(2*time.Second, 4*time.Second)
	s.Run(30 * time.Second)
	stop()
	s.Run(25 * time.Second)
	n.PowerOff()
	s.await(700*ms, "it is declared down", func() bool { return !s.View().Node(id).Working() })
}

// Every node falls behind now and then, each at its own times.
func TestAFrozenNodeIsReplacedThoughTheOthersKeepStalling(t *testing.T) {
	t.Parallel()
	for i := range 3 {
		s := newStage(t, 3, 1)
		stall := func(nodes ...*Node) {
			for _, n := range nodes {
				n.Pause(true)
				s.After(500*ms, func() { n.Pause(false) })
			}
			s.Run(1500 * ms)
		}
		for range 5 {
			stall(s.Nodes...)
		}
		s.Nodes[i].Pause(true)
		for range 10 {
			stall(s.Nodes[(i+1)%3], s.Nodes[(i+2)%3])
		}
		a := s.submit(s.Nodes[(i+1)%3], ev("k", "a", "s", 1))
		s.await(300*ms, "the event is answered", func() bool { return a.given })
		s.expect(a, request.Acked)
	}
}

func TestLateLeadersAreNotReplacedAgainAndAgain(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 8)
	for i, n := range s.Nodes {
		s.After(time.Duration(i)*time.Second, func() { n.Stutter(800*ms, 5*time.Second) })
	}
	s.Run(20 * time.Second)
	before := s.View().Index
	leaders := map[cluster.NodeID]bool{}
	for range 300 {
		s.Run(100 * ms)
		leaders[s.Nodes[0].Core.Control().Leader()] = true
	}
	if delete(leaders, 0); len(leaders) > 1 {
		t.Errorf("%d nodes led, and the view changed %d times", len(leaders), s.View().Index-before)
	}
}

// Among three nodes, a shard waits until the control group has declared the node down.
func TestANodeThatWasPausedBeforeIsReplacedWithinASecond(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*Node){
		"frozen":  func(n *Node) { n.Pause(true) },
		"cut off": func(n *Node) { n.Cut(true, true) },
		"disk":    func(n *Node) { n.StickDisk(true) },
	}
	for name, fail := range faults {
		for i := range 3 {
			t.Run(fmt.Sprint(name, i), func(t *testing.T) {
				s := newStage(t, 3, 1)
				stop := s.Nodes[i].Stutter(800*ms, 2*time.Second)
				s.Run(5 * time.Second)
				stop()
				s.Run(4 * time.Second)
				fail(s.Nodes[i])
				a := s.submit(s.Nodes[(i+1)%3], ev("k", "a", "s", 1))
				s.await(time.Second, "the event is answered", func() bool { return a.given })
				s.expect(a, request.Acked)
			})
		}
	}
}

// failAfterPausesOfAll pauses three nodes together three times, as on one host, and freezes one when all have been well for a time.
func failAfterPausesOfAll(t *testing.T, well time.Duration) error {
	t.Helper()
	for i := range 3 {
		s := newStage(t, 3, 1)
		for range 3 {
			s.Run(1500 * ms)
			for _, n := range s.Nodes {
				n.Pause(true)
				s.After(800*ms, func() { n.Pause(false) })
			}
			s.Run(800 * ms)
		}
		s.Run(well)
		s.Nodes[i].Pause(true)
		a := s.submit(s.Nodes[(i+1)%3], ev("k", "a", "s", 1))
		if !s.RunUntil(time.Second, func() bool { return a.given }) {
			return fmt.Errorf("an event waited over a second for %s", s.Nodes[i].Name)
		}
		s.expect(a, request.Acked)
	}
	return nil
}

func TestANodeIsReplacedWithinASecondLongAfterPausesOfAll(t *testing.T) {
	t.Parallel()
	if err := failAfterPausesOfAll(t, 5500*ms); err != nil {
		t.Error(err)
	}
}

func TestANodeIsReplacedWithinASecondSoonAfterPausesOfAll(t *testing.T) {
	t.Parallel()
	known.Bug(t, failAfterPausesOfAll(t, 2*time.Second), "waited over a second")
}
