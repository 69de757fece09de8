package sim

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// stallCopies loses every chunk from now on.
func (s *stage) stallCopies() {
	s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return isCopy(kind) })
}

// awaitSuccessor waits until a keeper is being copied to, and then until the log could have been trimmed.
func (s *stage) awaitSuccessor() {
	s.t.Helper()
	s.await(time.Minute, "a copy begins", func() bool {
		for _, m := range s.View().Shards[0].Members {
			if !m.Away && m.Has < m.Wants {
				return true
			}
		}
		return false
	})
	s.Run(3 * time.Second)
}

// stopForRestart has a node announce a restart, and ends its process.
func (s *stage) stopForRestart(n *Node) {
	s.t.Helper()
	n.Do(func(c *core.Core) { c.Control().Restart() })
	s.await(time.Minute, n.Name+" may restart", func() bool { return n.Core.Control().Left() })
	n.Part()
}

// sized is an event that adds about so many bytes to its monitor's state.
func sized(key string, seq uint64, bytes int) event.Event {
	e := ev(key, "a", "s", seq)
	e.Attrs = fmt.Appendf(nil, `{"n":"%d%s"}`, seq, strings.Repeat("x", bytes))
	return e
}

// wantNoLoss lets the pending timeout pass, and requires that each key has so many events.
func (s *stage) wantNoLoss(at *Node, events map[string]uint64) {
	s.t.Helper()
	s.Net.Dropped = nil
	s.Run(s.Pending + markWithin)
	for key, n := range events {
		s.wantMonitor(at, key, request.Live, n)
	}
}

// The backup goes for good. Later hops are on the home and one other machine, whatever becomes of the backup's seat.
func TestHopsWithoutTheBackupOutliveTheHome(t *testing.T) {
	t.Parallel()
	whens := map[string]func(*stage){
		"within its grace":     func(s *stage) { s.Run(1500 * ms) },
		"during the copy":      (*stage).awaitSuccessor,
		"after an empty start": func(s *stage) { s.backup.Start(); s.awaitSuccessor() },
		"with the spares away": func(s *stage) {
			for _, n := range s.spares {
				n.Kill()
				s.After(3*time.Second, n.Start)
			}
			s.Run(2 * time.Second)
		},
	}
	for name, when := range whens {
		for _, nodes := range []int{3, 5, 8} {
			for _, bytes := range []int{10, 20_000, 200_000} {
				t.Run(fmt.Sprint(name, "/", nodes, "/", bytes), func(t *testing.T) {
					t.Parallel()
					s := threeStoringOfFive(t)
					if nodes > 3 {
						s = newStage(t, nodes, 1)
					}
					s.WatchDisks()
					s.ack(s.witness, sized("old", 1, bytes))
					s.Run(time.Second)
					s.stallCopies()
					destroy(s.backup)
					s.Run(time.Second)
					s.ack(s.witness, sized("old", 2, bytes), sized("new", 1, bytes), sized("old", 3, 10), sized("new", 2, 10))
					when(s)
					destroy(s.home)
					s.After(5*time.Second, s.home.Start)
					s.wantNoLoss(s.witness, map[string]uint64{"old": 3, "new": 2})
				})
			}
		}
	}
}

// The backup is being replaced, and comes back with its disk just before or after the home goes.
func TestHolderThatReturnsDuringItsReplacementSavesTheShard(t *testing.T) {
	t.Parallel()
	causes := map[string]func(*stage){
		"grace": func(s *stage) { s.backup.Kill() },
		"huge key": func(s *stage) {
			for seq := range uint64(40) {
				s.ack(s.witness, sized("huge", seq+1, 60_000))
			}
			s.stopForRestart(s.backup)
			s.submit(s.witness, ev("huge", "x", "t", 1))
		},
	}
	for name, leave := range causes {
		for _, nodes := range []int{3, 4, 5} {
			for _, backFirst := range []bool{false, true} {
				t.Run(fmt.Sprint(name, "/", nodes, "/", backFirst), func(t *testing.T) {
					t.Parallel()
					s := watchedStage(t, nodes)
					s.ack(s.witness, ev("still", "a", "s", 1), ev("k", "a", "s", 1))
					s.Run(time.Second)
					s.stallCopies()
					leave(s)
					s.Run(time.Second)
					s.ack(s.witness, ev("k", "a", "s", 2))
					s.awaitSuccessor()
					if backFirst {
						s.backup.Start()
						s.Run(3 * time.Second)
						destroy(s.home)
					} else {
						destroy(s.home)
						s.backup.Start()
						s.home.Start() // or three nodes would have no control group
					}
					s.wantNoLoss(s.witness, map[string]uint64{"still": 1, "k": 2})
				})
			}
		}
	}
}

func TestVerdictsOutliveTheHomeWhileTwoKeepersAreReplaced(t *testing.T) {
	t.Parallel()
	s := watchedStage(t, 5)
	s.ack(s.home, ev("before", "a", "s", 1))
	s.stallCopies()
	s.backup.Kill()
	s.witness.Kill()
	s.Run(time.Second)
	s.ack(s.home, event.Event{Entity: Entity, Key: "k", ID: event.ID{Source: "s", Seq: 1}, Dropped: true})
	s.wantVerdicts("k * inconclusive dropped")
	s.awaitSuccessor()
	s.backup.Start()
	s.witness.Start()
	s.Run(3 * time.Second)
	destroy(s.home)
	s.wantNoLoss(s.witness, map[string]uint64{"before": 1})
	s.wantVerdicts("k * inconclusive dropped")
}

// Keepers go and return under load while copies crawl. One disk is destroyed meanwhile, and nothing may be lost.
func TestRandomFaultsDuringSlowCopies(t *testing.T) {
	eachSeed(t, max(1, *seeds/8), func(seed uint64) error {
		r := rand.New(rand.NewPCG(seed, 2))
		w := New(Options{Seed: seed, Nodes: pick(r, 3, 4, 5, 5, 6, 8), Shards: pick(r, 1, 1, 4), Timeouts: Timeouts})
		if err := w.Found(Rules); err != nil {
			return err
		}
		l := NewWorkload(w)
		l.Add(Mix{Keys: 40, MaxEvents: 11, Hot: 0.1, Gaps: 0.15}, 2*faultSpan)
		members, passing := w.victims(), pick(r, 0, 0.02, 0.2)
		w.Net.Dropped = func(_, _ *Node, message []byte) bool { return isCopy(message[0]) && !w.chance(passing) }
		keepers := shuffled(w.Rand, members[:cluster.FullQuorum])
		for _, n := range keepers[1:][:min(pick(r, 1, 1, 2), (len(w.Nodes)-1)/2)] {
			pick(w.Rand, n.Kill, n.PowerOff)()
			w.After(w.Between(2*time.Second, faultSpan), n.Start)
		}
		w.Run(w.Between(2*time.Second, faultSpan+2*time.Second))
		destroy(keepers[0])
		w.After(w.Between(0, 5*time.Second), keepers[0].Start)
		w.Run(faultSpan)
		w.Net.Dropped = nil
		return l.Check()
	})
}
