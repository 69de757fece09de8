package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// takesEventsFor reports whether any shard that a node keeps takes events.
func (s *stage) takesEventsFor(n *Node) bool {
	return slices.ContainsFunc(s.View().Shards, func(shard cluster.Shard) bool {
		keeps := func(m cluster.Member) bool { return s.Node(m.Node) == n && m.Wants != cluster.Nothing }
		return slices.ContainsFunc(shard.Members, keeps) && !s.View().LacksRoom(&shard)
	})
}

func TestEventsLeaveEveryDiskTheRoomToDelete(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		r := rand.New(rand.NewPCG(seed, 0))
		s := newStage(t, 3+r.IntN(3), 12)
		for _, n := range s.Nodes {
			n.Usage = cluster.Usage{Used: 10, Capacity: pick[uint64](r, 200, 300, 10_000)}
		}
		for range 500 {
			for _, n := range s.Nodes {
				if s.takesEventsFor(n) {
					n.Usage.Used++
				}
				if 8*n.Usage.Used > 9*n.Usage.Capacity {
					t.Fatalf("seed %d: events have filled %s to %+v", seed, n.Name, n.Usage)
				}
			}
			s.Run(200 * ms)
		}
		for _, n := range s.Nodes {
			n.Usage.Used = 10
		}
		s.await(2*time.Second, "all shards have room again", func() bool { return s.shardsLackingRoom() == 0 })
	}
}

func TestADiskThatItsTablesHaveOutgrownStopsEventsAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	for _, used := range []uint64{10, 115} {
		s.backup.Usage = cluster.Usage{Used: used, Capacity: 100}
		s.Run(time.Second)
	}
	s.backup.Kill()
	s.backup.Start()
	if s.Run(3 * time.Second); s.takesEventsFor(s.backup) {
		t.Error("events go on")
	}
}

// Other programs have filled the two disks. Each also keeps shards whose other disks are ample.
func TestNoEventGoesToTwoFullDisksThatShareAShard(t *testing.T) {
	t.Parallel()
	s := newStage(t, 4, 24)
	s.Run(time.Minute)
	members := s.View().Shards[0].Members
	first, second := s.Node(members[0].Node), s.Node(members[1].Node)
	first.Usage = cluster.Usage{Used: 200, Capacity: 100}
	if s.Run(time.Second); s.shardsLackingRoom() > 0 {
		t.Error("one full disk stops events")
	}
	second.Usage = first.Usage
	if s.Run(time.Second); s.takesEventsFor(first) || s.takesEventsFor(second) {
		t.Error("both holders of a shard may run out of room")
	}
}

func TestNoLogIsKeptForACopyThatHasNoRoom(t *testing.T) {
	t.Parallel()
	for _, plot := range []string{"holder", "witness", "spare at first"} {
		t.Run(plot, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 1)
			s.WatchDisks()
			s.publishTen("old")
			n := map[bool]*Node{true: s.backup, false: s.witness}[plot == "holder"]
			n.Usage = cluster.Usage{Used: 101, Capacity: 100}
			s.Run(time.Second)
			if n.Kill(); plot == "spare at first" {
				s.await(time.Minute, "it has lost its seat", func() bool { return !s.keeps(n) })
			}
			n.Disk = Image{}
			n.Start()
			for i := range 300 {
				s.insist([]*Node{s.home}, ev(fmt.Sprint("new", i), "c", "s", 1))
				s.Run(10 * ms)
			}
			s.Run(20 * time.Second)
			for _, n := range s.Nodes {
				if log := s.replicaOnDisk(n).Log; log.Trimmed()+10 < log.End() {
					t.Errorf("%s keeps the entries from %d to %d%s", n.Name, log.Trimmed(), log.End(), s.describe())
				}
			}
			n.Usage.Used = 10
			s.await(time.Minute, "the shard is whole", s.Healthy)
			s.CheckCopies()
		})
	}
}

func TestADiskThatAnOlderCopyFillsTakesANewOneThatIsNoLarger(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ackAll("k", 20, "a", 1)
	n := s.witness
	n.Usage = cluster.Usage{Used: 105, Capacity: 100}
	s.Run(time.Second)
	s.returnWithoutACopy(n, (*Node).Kill, func(*Node) { s.ackAll("more", 100, "a", 1) })
	s.Net.Dropped = nil
	if s.Run(5 * time.Second); n.asides() == 0 {
		t.Fatal("a larger copy has overfilled the disk")
	}
	s.await(3*s.RetainIdle, "the expired keys have left the disk", func() bool { return n.asides() == 0 && s.Healthy() })
}

func TestAnOlderCopyThatNoNewOneCanReplaceKeepsNoExpiredKey(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ackAll("old", 20, "a", 1)
	n := s.witness
	n.Usage = cluster.Usage{Used: 105, Capacity: 100}
	s.Run(s.RetainIdle / 2)
	s.returnWithoutACopy(n, (*Node).Kill, func(*Node) { s.ackAll("new", 100, "a", 1) })
	s.Net.Dropped = nil
	s.Run(s.RetainIdle * 3 / 4)
	if _, err := s.lookup(s.home, "old1"); err == nil {
		t.Fatal("the old keys have not expired")
	}
	if (&replica.Disk{Disk: n.disk}).AsideBytes() > 0 {
		t.Error("the tables that are aside still have the expired keys")
	}
}

func TestAnOlderCopyLosesOnlyTheKeysThatHaveExpired(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	for seq := range uint64(100) { // more batches than one step deletes
		s.ack(s.home, ev("ended", "c", "s", seq+1))
	}
	s.ack(s.home, ev("ended", "end", "s", 101), ev("idle", "c", "s", 1))
	n := s.witness
	s.Run(time.Second)
	s.returnWithoutACopy(n, (*Node).Kill, func(*Node) {})
	wantAside := func(want string) {
		t.Helper()
		tables := (&replica.Disk{Disk: n.disk}).Aside(0)
		var keys []string
		for monitors, _ := tables.Monitors("", 10); !monitors.Empty(); {
			key, _ := monitors.Pop()
			keys = append(keys, key)
		}
		batches := 0
		for index := range tables.Extent().End + 1 {
			batches += min(1, len(tables.Batch(index).Verdicts))
		}
		if got := fmt.Sprint(len(keys), " keys with ", batches); got != want {
			t.Errorf("it has %s batches, not %s", got, want)
		}
	}
	s.Run(90 * time.Second)
	wantAside("2 keys with 101")
	s.JumpClocks(s.Retain)
	s.Run(time.Minute)
	wantAside("1 keys with 1")
}

func TestASpareThatIsPromotedPutsItsLogsVerdictsInItsTablesBeforeItTrims(t *testing.T) {
	t.Parallel()
	s := newStage(t, 4, 1)
	s.WatchDisks()
	spare := s.spares[0]
	spare.Usage = cluster.Usage{Used: 101, Capacity: 100}
	s.publishTen("old")
	s.Run(time.Second)
	s.witness.Kill()
	s.publishTen("new")
	s.await(time.Minute, "the spare is a keeper", func() bool { return s.keeps(spare) })
	s.Run(time.Second)
	kept := s.replicaOnDisk(spare).End()
	s.witness.Start()
	s.trickle(s.home, ms)
	s.await(time.Minute, "its log is trimmed", func() bool { return s.replicaOnDisk(spare).Log.Base() >= kept })
	if batches := slices.Collect(s.replicaOnDisk(spare).Batches(0)); len(batches) < 10 || batches[9].Index > kept {
		t.Errorf("its tables have %d batches of verdicts%s", len(batches), s.describe())
	}
}

func (s *stage) replicaOnDisk(n *Node) *shadowShard {
	return s.ledger.disks[slices.IndexFunc(s.ledger.disks, func(d *shadow) bool { return d.of == n.disk })].shards[0]
}

// Applying a kept log of minutes to tables that a copy then replaces held a node up for seconds.
func TestASuccessorFillsNoTablesWhileItWaitsForItsCopy(t *testing.T) {
	t.Parallel()
	s := newStage(t, 4, 1)
	s.WatchDisks()
	spare := s.spares[0]
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindChunk })
	s.witness.Kill()
	s.publishTen("before")
	s.await(time.Minute, "the spare is a keeper", func() bool { return s.keeps(spare) })
	for _, stage := range []string{"promoted", "restarted"} {
		s.publishTen(stage)
		s.Run(2 * time.Second)
		if batches := slices.Collect(s.replicaOnDisk(spare).Batches(0)); len(batches) > 0 {
			t.Fatalf("once %s, its tables have %d batches of verdicts", stage, len(batches))
		}
		spare.Kill()
		spare.Start()
	}
	s.Net.Dropped = nil
	s.await(time.Minute, "the shard is whole", s.Healthy)
	s.CheckCopies()
}
