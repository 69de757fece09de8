package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

func TestANodeThatOutlivedTheOthersMovesNoTimeAtTheirNextStart(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]struct{ during, after, back func(*Node) }{
		"killed":  {func(*Node) {}, (*Node).Kill, (*Node).Start},
		"frozen":  {func(n *Node) { n.Pause(true) }, func(*Node) {}, func(n *Node) { n.Pause(false) }},
		"cut off": {func(n *Node) { n.Cut(true, true) }, func(*Node) {}, func(n *Node) { n.Cut(false, false) }},
	} {
		for i := range 5 {
			t.Run(fmt.Sprint(name, i), func(t *testing.T) {
				s := newStage(t, 5, 1)
				survivor, other := s.Nodes[i], s.Nodes[(i+1)%5]
				others := func(do func(*Node)) {
					for _, n := range s.Nodes {
						if n != survivor {
							do(n)
						}
					}
				}
				way.during(survivor)
				others((*Node).Kill)
				s.Run(time.Minute)
				way.after(survivor)
				others((*Node).Start)
				s.Run(15 * time.Second)
				s.wantTimeKept(other, func() {
					others((*Node).Kill)
					way.back(survivor)
					others((*Node).Start)
				})
			})
		}
	}
}

// Its links heal one by one, and that to the leader last.
func TestASurvivorSetsNoTimeoutByItsOwnClock(t *testing.T) {
	t.Parallel()
	for i := range 5 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			s := newStage(t, 5, 8)
			survivor, other := s.Nodes[i], s.Nodes[(i+1)%5]
			processes := map[*core.Core]bool{}
			run := func(d time.Duration) {
				s.RunUntil(d, func() bool { processes[survivor.Core] = true; return false })
			}
			survivor.Cut(true, true)
			for _, n := range s.Nodes {
				if n != survivor {
					n.Kill()
					s.After(time.Minute, n.Start)
				}
			}
			s.Run(time.Minute + 15*time.Second)
			leader := s.Node(other.Core.Control().Leader())
			s.Net.Blocked = func(from, to *Node, _ []byte) bool {
				return from == leader && to == survivor || from == survivor && to == leader
			}
			survivor.Cut(false, false)
			var acked []string
			for n := range 100 {
				if key := fmt.Sprint("k", n); survivor.Ready() {
					s.Send(survivor, ev(key, "d", "s", 2), func(r request.Result) {
						if r == request.Acked {
							acked = append(acked, key)
						}
					})
				}
				run(50 * ms)
			}
			s.Net.Blocked = nil
			run(s.Pending + 10*time.Second)
			for _, key := range acked {
				s.wantMonitor(other, key, request.Inconclusive, 1)
			}
			if delete(processes, nil); len(processes) != 2 {
				t.Errorf("the survivor has had %d processes", len(processes))
			}
		})
	}
}
