package control_test

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control"
)

func frees(h control.Handover) bool { return h.Over && h.Err == nil && !h.LastNodes && !h.Restart }

// copiesBeside counts the disks that have a shard's tables, or have had them since it was last whole.
// It keeps former up to date: a member that gets its seat back is no longer listed as one, and keeps its old tables until it has new ones.
func copiesBeside(s *cluster.Shard, freed map[cluster.NodeID]bool, former *[]cluster.NodeID) (copies int) {
	*former = append(slices.DeleteFunc(*former, func(id cluster.NodeID) bool {
		m := s.Member(id)
		return m == nil || m.Wants == cluster.Nothing || m.Has != cluster.Nothing
	}), s.Former...)
	for _, m := range s.Members {
		if (m.Has != cluster.Nothing || slices.Contains(*former, m.Node)) && !freed[m.Node] && !slices.Contains(s.Former, m.Node) {
			copies++
		}
	}
	return copies + len(slices.DeleteFunc(slices.Clone(s.Former), func(id cluster.NodeID) bool { return freed[id] }))
}

func TestNoFreedDiskTakesAThirdCopyAlong(t *testing.T) {
	t.Parallel()
	allFreed := 0
	for seed := range uint64(60) {
		w := running(t, seed, 4+int(seed%3), 16)
		w.copyEvery = w.upTo(200 * ms)
		order, freed := w.rand.Perm(len(w.nodes)), map[cluster.NodeID]bool{}
		absent, leavers, former := w.nodes[order[0]], order[3:], make([][]cluster.NodeID, w.shards)
		w.after(w.upTo(time.Second), []func(){absent.Restart, func() { kill(absent) }, func() { absent.paused = true }}[w.rand.IntN(3)])
		w.after(2*time.Second+w.upTo(30*time.Second), absent.start)
		for _, i := range leavers {
			w.after(w.upTo(2*time.Second), w.nodes[i].Leave)
		}
		w.until("the nodes have stopped", 2*time.Minute, func() bool {
			for _, m := range w.alive() {
				if h := m.Handover(); h.Over {
					if frees(h) {
						freed[m.Self()] = true
					}
					kill(m)
				}
			}
			for i := range w.newest.Shards {
				if s := &w.newest.Shards[i]; copiesBeside(s, freed, &former[i]) < cluster.FullQuorum {
					t.Fatalf("seed %d: the disks of %v may go, and shard %d is %+v", seed, freed, i, s)
				}
			}
			return !slices.ContainsFunc(leavers, func(i int) bool { return w.nodes[i].Control != nil })
		})
		if len(freed) == len(leavers) {
			allFreed++
		}
	}
	if allFreed < 15 {
		t.Errorf("all disks were freed in only %d runs", allFreed)
	}
}

func TestALeavingNodeWaitsForAThirdThatIsRestarting(t *testing.T) {
	w := running(t, 1, 4, 16)
	restarted, leaver := w.nodes[2], w.nodes[3]
	w.stopForRestart(restarted)
	leaver.Leave()
	if w.run(time.Minute); leaver.Left() {
		t.Fatalf("it has stopped with %+v", leaver.Handover())
	}
	restarted.start()
	if w.until("it has left", 30*time.Second, leaver.Left); !frees(leaver.Handover()) {
		t.Errorf("it has stopped with %+v", leaver.Handover())
	}
}

func TestTheViewNeedsADiskForAsLongAsItHasStrays(t *testing.T) {
	w := running(t, 1, 5, 16)
	m, id := w.nodes[4], w.nodes[4].Self()
	m.SetStrays(control.Strays{Shards: 1, Sure: true})
	m.Leave()
	if w.run(time.Minute); m.Left() || w.newest.Node(id).State != cluster.Leaving {
		t.Fatalf("it is %+v", w.newest.Node(id))
	}
	kill(m)
	w.run(10 * time.Second)
	m.start()
	m.SetStrays(control.Strays{Shards: 9})
	if w.run(5 * time.Second); !w.newest.DiskNeeds()[id].Strays {
		t.Fatal("the strays were forgotten before the new process had counted them")
	}
	m.SetStrays(control.Strays{Sure: true})
	if w.leave(m); w.newest.DiskNeeds()[id].Any() {
		t.Errorf("its disk is still needed: %+v", w.newest.DiskNeeds()[id])
	}
}

func TestARemovedNodeThatWakesWaitsToHearThatItHasNoVote(t *testing.T) {
	for seed := range uint64(5) {
		w := running(t, seed, 5, 16)
		m, id := w.voters()[4], w.voters()[4].Self()
		m.paused = true
		w.leader().Remove(w.newest.Node(id).Incarnation, func(error) {})
		w.until("only its vote is left", time.Minute, func() bool { return w.newest.DiskNeeds()[id] == cluster.DiskNeed{Vote: true} })
		m.resume()
		var h control.Handover
		m.afterInput = func() { // a node may look after any one message
			if m.View().Node(id).Removed && !h.Over {
				m.Leave()
				h = m.Handover()
			}
		}
		if w.until("it has stopped", time.Minute, func() bool { return h.Over }); !frees(h) {
			t.Errorf("seed %d: it has stopped with %+v", seed, h)
		}
	}
}

func TestAZoneWhoseNodesWereRemovedNoLongerCounts(t *testing.T) {
	w := newWorld(t, 1, 6, 16)
	for i, m := range w.nodes {
		m.zone = "abc"[i%3:][:1]
	}
	start(w.nodes...)
	w.settle()
	kill(w.nodes[2], w.nodes[5])
	w.run(5 * time.Second)
	for _, n := range w.newest.Nodes {
		if n.Zone == "c" {
			w.nodes[0].Remove(n.Incarnation, func(error) {})
		}
	}
	w.until("all is well", time.Minute, func() bool { return w.newest.UnderReplicated() == 0 && !w.newest.HangsOnAZone })
}

func TestTheDiskOfANodeThatDiesAsItReturnsAfterAResetIsNeeded(t *testing.T) {
	w := newWorld(t, 1, 5, 16)
	for _, m := range w.nodes {
		m.timeouts = cluster.Timeouts{Pending: time.Second, Retain: time.Hour, RetainIdle: time.Hour}
		m.start()
	}
	w.settle()
	m, id := w.nodes[4], w.nodes[4].Self()
	if err := w.await(func(done func(error)) { m.DeclareRestore(0, done) }); err != nil {
		t.Fatal(err)
	}
	w.settle()
	kill(m)
	w.run(10 * time.Second)
	m.start()
	m.SetStrays(control.Strays{Shards: 9})
	w.until("it is admitted", time.Minute, func() bool { return w.newest.Node(id).Working() })
	kill(m)
	if w.run(10 * time.Second); !w.newest.DiskNeeds()[id].Strays {
		t.Error("its disk may go, although it has not counted its strays")
	}
}
