package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

// Each cut leaves pairs of nodes that are up, and have no third that both reach.
func TestNodesThatAreUpServeAllKeysBesideAPartialCut(t *testing.T) {
	cuts := map[string]func(s *stage, a, b *Node) bool{
		"a zone keeps one link": func(s *stage, a, b *Node) bool {
			zone := s.Nodes[0].Zone
			return (a.Zone == zone) != (b.Zone == zone) && (a != s.Nodes[1] || b != s.Nodes[0])
		},
		"half of the links": func(s *stage, _, _ *Node) bool { return s.chance(0.5) },
	}
	for name, isCut := range cuts {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				s := stageOn(t, New(Options{Seed: seed + 1, Nodes: 9, Zones: 3, Shards: 32, Timeouts: Timeouts}))
				s.Run(15 * time.Second) // the shards spread
				cut := map[[2]*Node]bool{}
				for i, a := range s.Nodes {
					for _, b := range s.Nodes[:i] {
						cut[[2]*Node{a, b}] = isCut(s, a, b)
					}
				}
				s.Net.Blocked = func(from, to *Node, _ []byte) bool { return cut[[2]*Node{from, to}] || cut[[2]*Node{to, from}] }
				for i := range 200 {
					s.submit(s.Nodes[i%len(s.Nodes)], ev(fmt.Sprint("early", i), "a", "s", 1))
					s.Run(50 * ms)
				}
				up := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n.Core.Control().Why() != "" })
				if len(up) < 6 {
					t.Fatalf("only %d nodes are up", len(up))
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
