package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestANodeThatOutlivedTheOthersMovesNoTimeAtTheirNextStart(t *testing.T) {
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
