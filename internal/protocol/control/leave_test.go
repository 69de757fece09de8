package control_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// cutAll stops or restores all traffic to and from the machines.
func (w *world) cutAll(cut bool, machines ...*machine) {
	for _, m := range machines {
		for _, other := range w.nodes {
			w.cut[[2]*machine{m, other}], w.cut[[2]*machine{other, m}] = cut, cut
		}
	}
}

func (w *world) bystander() *machine {
	return w.nodes[slices.IndexFunc(w.nodes, func(m *machine) bool { return !slices.Contains(w.voters(), m) })]
}

func TestHandoverWaitsForALeader(t *testing.T) {
	w := running(t, 1, 7, 64)
	m, away := w.bystander(), w.voters()[:3]
	w.cutAll(true, away...)
	w.run(time.Second)
	m.Leave()
	w.run(20 * time.Second)
	if h := m.Handover(); h.Over || h.Shards == 0 {
		t.Fatalf("with no leader: %+v", h)
	}
	w.cutAll(false, away...)
	w.until("the handover", 20*time.Second, m.Left)
	if h := m.Handover(); h.Err != nil || h.Shards > 0 || h.LastNodes {
		t.Fatalf("%+v", h)
	}
}

func TestHandoverSaysWhenNoLeaderComes(t *testing.T) {
	w := running(t, 1, 7, 64)
	m := w.bystander()
	kill(w.voters()[:3]...)
	m.Leave()
	if w.run(2 * time.Minute); m.Left() {
		t.Fatalf("it gave up while other nodes wait for a leader too: %+v", m.Handover())
	}
	for _, other := range w.alive() {
		other.Leave()
	}
	w.until("giving up", time.Minute, m.Left)
	if h := m.Handover(); h.Err == nil || !strings.Contains(h.Err.Error(), "no leader") || h.Shards == 0 {
		t.Fatalf("%+v", h)
	}
}

func TestHandoverLastsAsLongAsShardsMove(t *testing.T) {
	w := running(t, 2, 5, 16)
	w.copyEvery = time.Minute
	m := w.nodes[4]
	m.Leave()
	took := w.until("the handover", time.Hour, m.Left)
	if h := m.Handover(); h.Err != nil || h.Shards > 0 || took < 10*time.Minute || w.newest.Node(m.Self()).State != cluster.Left {
		t.Fatalf("after %v: %+v", took, h)
	}
}

func TestHandoverWaitsForOneLargeShard(t *testing.T) {
	w := running(t, 2, 5, 1)
	w.copyEvery = 10 * time.Minute
	m := w.process(w.newest, w.newest.Shards[0].Home())
	m.Leave()
	took := w.until("the handover", time.Hour, m.Left)
	if h := m.Handover(); h.Err != nil || h.Shards > 0 || took < 9*time.Minute {
		t.Fatalf("after %v: %+v", took, h)
	}
}

func TestHandoverTellsAStoppingClusterFromDeadTakers(t *testing.T) {
	w := running(t, 3, 3, 16)
	kill(w.nodes[0])
	w.run(5 * time.Second)
	m := w.nodes[1]
	m.Leave()
	w.until("leaving", 5*time.Second, m.Left)
	if h := m.Handover(); h.Err == nil || !strings.Contains(h.Err.Error(), "down") {
		t.Fatalf("with a taker dead: %+v", h)
	}

	for seed := range uint64(20) {
		w = running(t, seed, 3+int(seed%5), 16)
		for _, m := range w.nodes {
			m.Leave()
			w.run(w.upTo(20 * ms))
		}
		w.leave(w.nodes...)
	}
}

func TestALeavingNodeWaitsForHoldersThatAreDownForAMoment(t *testing.T) {
	w := newWorld(t, 34, 8, 64)
	for _, m := range w.nodes[:5] {
		m.holds = false
	}
	start(w.nodes...)
	w.settle()
	leaver, paused := w.nodes[5], w.nodes[6]
	paused.paused = true
	w.until("a holder is down", 2*time.Second, func() bool { return w.newest.Node(paused.Self()).State == cluster.Down })
	leaver.Leave()
	if w.run(2 * time.Second); leaver.Left() {
		t.Fatalf("it gave up: %v", leaver.Handover().Err)
	}
	paused.resume()
	w.until("it has left", 15*time.Second, leaver.Left)
	if err := leaver.Handover().Err; err != nil {
		t.Fatal(err)
	}
}

func TestAClusterStartsWithoutTheDisksThatWereHandedOver(t *testing.T) {
	for _, size := range [][2]int{{5, 3}, {3, 3}, {3, 2}, {5, 1}} {
		w := newWorld(t, 1, size[0]+size[1], 16)
		for _, m := range w.nodes[size[0]:] {
			m.holds = false
		}
		start(w.nodes...)
		w.settle()
		var kept []*machine
		for step := 0; len(w.alive()) > 0; step++ {
			if step%50 == 0 && step/50 < len(w.nodes) {
				w.nodes[step/50].Leave()
			}
			for _, m := range w.alive() {
				if h := m.Handover(); h.Over {
					if kill(m); h.LastNodes || h.Err != nil {
						kept = append(kept, m)
					}
				}
			}
			if w.run(10 * ms); step > 10_000 {
				t.Fatal("the nodes have not stopped")
			}
		}
		for _, m := range w.nodes {
			if !slices.Contains(kept, m) {
				m.disk = nil
			}
		}
		start(w.nodes...)
		w.settle()
	}
}

func TestTheLastNodesDoNotMissARemovedOne(t *testing.T) {
	w := running(t, 1, 4, 16)
	dead := w.newest.Node(w.nodes[3].Self()).Incarnation
	kill(w.nodes[3])
	w.run(10 * time.Second)
	w.nodes[0].Remove(dead, func(err error) {
		if err != nil {
			t.Error(err)
		}
	})
	w.run(10 * time.Second)
	w.nodes[0].Leave()
	w.nodes[1].Leave()
	w.until("it has left", time.Minute, w.nodes[0].Left)
	if h := w.nodes[0].Handover(); !h.LastNodes || h.Err != nil {
		t.Fatalf("%+v", h)
	}
}

// Kubernetes signals the pods of a set that is scaled to 0 some tenths of a second apart. The last two may be in one zone.
func TestNodesThatAreStoppedAMomentApartStopAsOneCluster(t *testing.T) {
	for seed := range uint64(12) {
		w := zoned(t, seed, "aabcc")
		first := w.nodes[:1+seed%4]
		for _, m := range first {
			m.Leave()
		}
		for range 100 {
			for _, m := range first {
				if h := m.Handover(); h.Over && h.Err != nil {
					t.Fatalf("seed %d: with %d of 5 leaving: %+v", seed, len(first), h)
				}
			}
			w.run(10 * ms)
		}
		w.leave(w.nodes...)
	}
}
