package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// fillDisks gives each machine room for so many seats as a keeper, and has it report the seats that it has filled.
func (s *stage) fillDisks(capacity func(*Node) uint64) {
	s.fills++
	fill := s.fills
	var measure func()
	measure = func() {
		if fill != s.fills {
			return
		}
		for _, n := range s.Nodes {
			n.Usage = cluster.Usage{Used: 1, Capacity: 100*capacity(n) + 1}
		}
		for _, shard := range s.View().Shards {
			for _, m := range shard.Members {
				if m.Has != cluster.Nothing {
					s.Node(m.Node).Usage.Used += 100
				}
			}
		}
		s.After(50*ms, measure)
	}
	measure()
}

func (s *stage) shardsLackingRoom() (n int) {
	for _, shard := range s.View().Shards {
		if s.View().LacksRoom(&shard) {
			n++
		}
	}
	return n
}

func TestFullDisksRefuseEventsAndStillServeReadsAndExpiry(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 10)
	s.ackAll("k", 20, "a", 1)
	capacity := uint64(6)
	s.fillDisks(func(*Node) uint64 { return capacity })
	s.await(time.Second, "all shards are full", func() bool { return s.shardsLackingRoom() == 10 })
	s.Run(time.Second)

	began := s.Now
	if s.expect(s.submit(s.home, ev("k0", "a", "s", 2)), request.Retry); s.Now-began > 200*ms {
		t.Errorf("the refusal took %v", s.Now-began)
	}
	s.wantMonitor(s.backup, "k0", request.Live, 1)
	s.await(2*s.RetainIdle, "a monitor expires", func() bool {
		s.submit(s.home, ev("new", "a", "s", 1))
		s.Run(s.RetainIdle / 100)
		_, err := s.lookup(s.backup, "k1")
		return err != nil
	})

	capacity = 12
	s.await(time.Second, "no shard is full", func() bool { return s.shardsLackingRoom() == 0 })
	s.Run(time.Second)
	s.ackAll("later", 20, "a", 1)
}

func TestOneFullDiskGivesItsSeatsUpAndStopsNoEvent(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 10)
	s.ackAll("k", 20, "a", 1)
	var small *Node
	s.fillDisks(func(n *Node) uint64 { return map[bool]uint64{true: 1, false: 40}[n == small] })
	s.Run(time.Second)
	small = s.backup
	for seq := uint64(2); seq < 40; seq++ {
		s.ackAll("k", 20, "a", seq)
		s.Run(100 * ms)
	}
	s.awaitReplacement(small)
	if s.RunUntil(2*time.Minute, func() bool { return s.keeps(small) || s.View().UnderReplicated() > 0 }) {
		t.Errorf("the small disk has seats again, or a shard lacks a copy%s", s.describe())
	}
}

func TestNoCopyOverfillsADiskAndANewNodeBringsTheClusterBack(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		lose := seed%2 == 1
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			const shards, capacity = 100, 59
			s := stageOn(t, New(Options{Seed: seed, Nodes: 5, Shards: shards, Timeouts: Timeouts}))
			s.await(time.Minute, "the seats are even", func() bool {
				return !slices.ContainsFunc(s.View().Nodes, func(n cluster.Node) bool { _, seats := s.heldBy(n.ID); return seats != 60 })
			})
			s.fillDisks(func(*Node) uint64 { return capacity })
			s.await(time.Second, "all shards are full", func() bool { return s.shardsLackingRoom() == shards })
			if lose {
				destroy(s.Nodes[seed%5])
				s.Run(time.Minute)
				if s.View().UnderReplicated() == 0 {
					t.Fatalf("disks with no room have taken copies%s", s.describe())
				}
				s.AddNode(true)
			}
			s.AddNode(true)
			s.await(5*time.Minute, "all shards are whole and have room", func() bool { return s.shardsLackingRoom()+s.View().UnderReplicated() == 0 })
			s.Run(time.Second)
			s.ackAll("later", 50, "a", 1)
		})
	}
}

// Three nodes go on without any one, so they must also go on with one that has no room. Its seats have nowhere to move.
func TestOneFullDiskAmongThreeStopsNoEventUntilAnotherIsLow(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 10)
	others := uint64(40)
	s.fillDisks(func(n *Node) uint64 { return map[bool]uint64{true: 1, false: others}[n == s.backup] })
	s.await(time.Second, "one disk is full", func() bool { return len(s.View().NodesWith(cluster.Packed)) == 1 })
	s.Run(time.Second)
	if n := s.shardsLackingRoom(); n > 0 {
		t.Fatalf("%d shards take no events", n)
	}
	s.ackAll("k", 20, "a", 1)

	others = 14
	s.await(time.Second, "all shards are full", func() bool { return s.shardsLackingRoom() == 10 })
}

// The refused events have too many keys for a watermark to name, so it names their shards.
func TestSendersThatRetryAtFullDisksDoNotStopExpiry(t *testing.T) {
	t.Parallel()
	timeouts := Timeouts
	timeouts.Pending, timeouts.Retain, timeouts.RetainIdle = 3*time.Second, 20*time.Second, 20*time.Second
	s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts}))
	s.ackAll("old", 20, "a", 1)
	s.fillDisks(func(*Node) uint64 { return 1 })
	s.await(time.Second, "the shard is full", func() bool { return s.shardsLackingRoom() == 1 })
	s.Run(time.Second)
	for i := range 300 {
		s.insist(s.Nodes, ev(fmt.Sprint("new", i), "a", "s", 1))
	}
	s.Run(3 * s.RetainIdle)
	if m, err := s.lookup(s.backup, "old1"); err == nil {
		t.Errorf("a monitor has outlived its retention: %+v", m)
	}
}

// The three disks have room for the data, and one is full only while it has part of a new copy beside its old one.
func TestANodeThatReturnsToLowDisksStopsNoEvent(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ackAll("k", 20, "a", 1)
	s.returnWithoutACopy(s.witness, (*Node).Kill, func(*Node) {})
	aside := (&replica.Disk{Disk: s.witness.disk}).AsideBytes()
	for _, c := range []struct {
		percent, asidePercent uint64
		stops                 bool
	}{{95, 70, false}, {105, 70, true}, {95, 2, true}, {95, 70, false}} {
		for _, n := range s.Nodes {
			capacity := 100 * aside / c.asidePercent
			if n.Usage = (cluster.Usage{Used: capacity * 70 / 100, Capacity: capacity}); n == s.witness {
				n.Usage.Used = capacity * c.percent / 100
			}
		}
		if s.Run(2 * time.Second); s.shardsLackingRoom() > 0 != c.stops {
			t.Errorf("with %+v, %d shards take no events", c, s.shardsLackingRoom())
		}
	}
}

func TestNoCopyBeginsOnAFullDiskThatIsAboutToBeErased(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ackAll("k", 20, "a", 1)
	s.witness.Usage = cluster.Usage{Used: 95, Cleared: 20, Capacity: 100}
	s.returnWithoutACopy(s.witness, (*Node).Kill, func(*Node) {})
	chunks := s.count(peerproto.KindChunk)
	if s.Run(3 * time.Second); *chunks > 0 {
		t.Errorf("%d chunks were sent", *chunks)
	}
	s.witness.Usage, s.Net.Dropped = cluster.Usage{Used: 75, Capacity: 100}, nil
	s.CheckCopies()
}
