package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// cutOffZones cuts each of some zones off from all others.
func (s *stage) cutOffZones(zones ...string) {
	s.Net.Cut = func(from, to *Node) bool {
		return from.Zone != to.Zone && (slices.Contains(zones, from.Zone) || slices.Contains(zones, to.Zone))
	}
}

// leaveFirstZoneAlone cuts the two other zones off in turn, so that the first has a leader, and sends an event there.
func leaveFirstZoneAlone(t *testing.T) (*stage, *answer) {
	t.Helper()
	s := stageOn(t, New(Options{Seed: 1, Nodes: 4, Zones: 3, Shards: 4, Timeouts: Timeouts}))
	s.cutOffZones("z1")
	s.await(30*time.Second, "the voter is replaced", func() bool { return s.votes(s.Nodes[0]) && s.votes(s.Nodes[3]) && !s.votes(s.Nodes[1]) })
	s.ack(s.Nodes[0], ev("k", "a", "s", 1))
	s.cutOffZones("z1", "z2")
	s.await(10*time.Second, "the first zone is alone", func() bool { return !s.View().Node(s.Nodes[2].Core.Control().Self()).Working() })
	waiting := s.submit(s.Nodes[0], ev("k", "a", "s", 2))
	s.Run(5 * time.Second)
	return s, waiting
}

func TestOneZoneCommitsNothingByItself(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*stage){
		"another returns":      func(s *stage) { s.cutOffZones("z1") },
		"an operator recovers": func(s *stage) { s.Nodes[0].Recover() },
	} {
		t.Run(name, func(t *testing.T) {
			s, waiting := leaveFirstZoneAlone(t)
			if view := s.View(); waiting.given && waiting.result == request.Acked || view.Serves(&view.Shards[s.ShardOf("k")]) {
				t.Fatal("one zone has acknowledged an event, or seems to serve")
			}
			end(s)
			s.Run(5 * time.Second)
			s.ack(s.Nodes[0], ev("k", "a", "s", 2))
			s.wantMonitor(s.Nodes[0], "k", request.Live, 2)
			s.cutOffZones()
			s.await(30*time.Second, "zones bind again", func() bool { return s.View().CommitZones() != nil })
			s.Run(2 * time.Second)
			s.ack(s.Nodes[0], ev("k", "a", "s", 3))
		})
	}
}

func TestZonesThatAreCutOffInTurnLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := stageOn(t, New(Options{Seed: seed, Nodes: 4 + int(seed%4), Zones: 3, Shards: 4, Timeouts: Timeouts}))
			var acked []string
			for _, cut := range [][]string{{"z1"}, {"z1", "z2"}} {
				s.cutOffZones(cut...)
				for range 10 + s.Rand.IntN(30) {
					key := fmt.Sprint("k", s.Rand.Uint64())
					s.Nodes[0].Submit(ev(key, "a", "s", 1), func(r request.Result) {
						if r == request.Acked {
							acked = append(acked, key)
						}
					})
					s.Run(300 * time.Millisecond)
				}
			}
			destroy(slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n.Zone != "z0" })...)
			s.cutOffZones()
			for range 3 { // for the group, and then for the shards
				s.Run(s.Pending + markWithin)
				s.Nodes[2].Recover()
			}
			s.Run(s.Pending + markWithin)
			for _, key := range acked {
				if m, err := s.lookup(s.Nodes[2], key); err != nil || m.Events != 1 {
					t.Fatalf("an acknowledged key is %+v (%v)", m, err)
				}
			}
		})
	}
}

func TestAZoneThatStopsWithItsSeatsLetsNoOtherCommitAlone(t *testing.T) {
	t.Parallel()
	s := stageOn(t, New(Options{Seed: 1, Nodes: 4, Zones: 3, Shards: 4, Timeouts: Timeouts}))
	s.cutOffZones("z1")
	s.await(30*time.Second, "the voter is replaced", func() bool { return s.votes(s.Nodes[0]) && s.votes(s.Nodes[3]) && !s.votes(s.Nodes[1]) })
	s.ack(s.Nodes[0], ev("k", "a", "s", 1))
	s.Nodes[2].Leave()
	s.await(2*time.Minute, "the third zone's node has stopped", func() bool { return s.Nodes[2].Core == nil })
	waiting := s.submit(s.Nodes[0], ev("k", "a", "s", 2))
	if s.Run(5 * time.Second); waiting.given && waiting.result == request.Acked {
		t.Fatal("one zone has acknowledged an event")
	}
	s.cutOffZones()
	s.Run(10 * time.Second)
	s.ack(s.Nodes[0], ev("k", "a", "s", 2))
}
