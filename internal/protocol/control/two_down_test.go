package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/verify/short"
)

// bringBack ends a node's pause or starts it again, and runs until it is up.
func (w *world) bringBack(m *machine) {
	w.t.Helper()
	if m.paused {
		m.resume()
	} else {
		m.start()
	}
	w.until("return of "+m.name, 10*time.Second, func() bool {
		return m.Why() == "" && w.process(w.newest, m.Self()) == m && w.newest.Node(m.Self()).State == cluster.Up
	})
}

// Nodes fail and return in any order, and stay away for less or more than a voter's grace.
func TestTheGroupGoesOnWhileAtMostTwoNodesAreDown(t *testing.T) {
	t.Parallel()
	for seed := range short.Or[uint64](12, 60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := running(t, seed, 5+int(seed%3/2), 8)
			w.noHints = seed%2 == 0
			up, down := slices.Clone(w.nodes), []*machine(nil)
			for range 30 {
				if len(down) == 2 || len(down) == 1 && w.rand.IntN(4) == 0 {
					i := w.rand.IntN(len(down))
					w.bringBack(down[i])
					w.run(100 * ms)
					up, down = append(up, down[i]), slices.Delete(down, i, i+1)
				} else {
					i := w.rand.IntN(len(up))
					m, id := up[i], up[i].Self()
					if m.paused = w.rand.IntN(2) == 0; !m.paused {
						kill(m)
					}
					up, down = slices.Delete(up, i, i+1), append(down, m)
					w.until("failover from "+m.name, 10*time.Second, func() bool { return !w.newest.Node(id).Working() })
				}
				if w.rand.IntN(2) == 0 {
					w.run(w.upTo(5 * time.Second))
				}
			}
		})
	}
}

// The group has four voters for a moment, and needs the three that are up.
func TestANodeThatReturnsOnlyBrieflyDoesNotStopAShortGroup(t *testing.T) {
	for seed := range uint64(40) {
		w := running(t, seed, 5, 8)
		brief := w.voters()[1+seed%4]
		brief.paused = true
		w.run(8 * time.Second)
		voters := w.voters()
		kill(voters[1])
		w.run(500*ms + w.upTo(100*ms))
		w.bringBack(brief)
		w.run(w.upTo(100 * ms))
		brief.paused = true
		w.run(5 * time.Second)
		if _, err := w.putRules(voters[0], "text"); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
