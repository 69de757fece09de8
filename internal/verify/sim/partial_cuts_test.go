package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

type links map[[2]*Node]bool

func (l links) has(a, b *Node) bool { return l[[2]*Node{a, b}] || l[[2]*Node{b, a}] }

// separates reports whether two of these nodes have no link, and no third among them that both reach.
func (l links) separates(nodes []*Node) bool {
	for i, a := range nodes {
		for _, b := range nodes[:i] {
			if !slices.ContainsFunc(nodes, func(third *Node) bool { return !l.has(a, third) && !l.has(third, b) }) {
				return true
			}
		}
	}
	return false
}

func (s *stage) linksWhere(match func(a, b *Node) bool) links {
	l := links{}
	for i, a := range s.Nodes {
		for _, b := range s.Nodes[:i] {
			l[[2]*Node{a, b}] = match(a, b)
		}
	}
	return l
}

// canBear reports whether a cut leaves a voter that can lead, and each such voter six nodes, with a holder and a quorum of every shard.
// Two of the six must be separated, or the cut would test nothing. A node stays up if the leader reaches it directly or through one other.
func (s *stage) canBear(cut links) (led bool) {
	for _, leader := range s.Nodes {
		near := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool {
			return !slices.ContainsFunc(s.Nodes, func(third *Node) bool { return !cut.has(leader, third) && !cut.has(third, n) })
		})
		if !s.votes(leader) || len(slices.DeleteFunc(slices.Clone(near), func(n *Node) bool { return !s.votes(n) })) < 3 {
			continue
		}
		if !cut.separates(near) {
			return false
		}
		for _, shard := range s.View().Shards {
			left := slices.DeleteFunc(slices.Clone(shard.Members), func(m cluster.Member) bool { return !slices.Contains(near, s.Node(m.Node)) })
			if len(near) < 6 || len(left) < cluster.FullQuorum || left[0].Has != cluster.States {
				return false
			}
		}
		led = true
	}
	return led
}

// Each cut leaves pairs of nodes that are up, and have no third that both reach.
func TestNodesThatAreUpServeAllKeysBesideAPartialCut(t *testing.T) {
	t.Parallel()
	cuts := map[string]func(*stage) links{
		"a zone keeps one link": func(s *stage) links {
			zone := s.Nodes[0].Zone
			return s.linksWhere(func(a, b *Node) bool {
				return (a.Zone == zone) != (b.Zone == zone) && (a != s.Nodes[1] || b != s.Nodes[0])
			})
		},
		"half of the links": func(s *stage) links {
			for {
				if cut := s.linksWhere(func(_, _ *Node) bool { return s.chance(0.5) }); s.canBear(cut) {
					return cut
				}
			}
		},
	}
	for name, draw := range cuts {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				s := stageOn(t, New(Options{Seed: seed + 1, Nodes: 9, Zones: 3, Shards: 32, Timeouts: Timeouts}))
				s.Run(15 * time.Second) // the shards spread
				cut := draw(s)
				s.Net.Blocked = func(from, to *Node, _ []byte) bool { return cut.has(from, to) }
				for i := range 200 {
					s.submit(s.Nodes[i%len(s.Nodes)], ev(fmt.Sprint("early", i), "a", "s", 1))
					s.Run(50 * ms)
				}
				up := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n.Core.Control().Why() != "" })
				if len(up) < 6 {
					t.Fatalf("only %d nodes are up", len(up))
				}
				if !cut.separates(up) {
					t.Fatal("no two nodes that are up are separated")
				}
				var answers []*answer
				for i := range 300 {
					answers = append(answers, s.submit(up[i%len(up)], ev(fmt.Sprint("k", i), "a", "s", 1)))
				}
				for _, a := range answers {
					s.expect(a, request.Acked)
				}
				if slices.ContainsFunc(up[0].Core.View().Shards, func(shard cluster.Shard) bool { return shard.Lost }) {
					t.Fatal("a shard is called lost")
				}
			})
		}
	}
}
