package control_test

import (
	"flag"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/verify/short"
)

var seeds = flag.Uint64("seeds", 60, "number of random histories")

// evicted reports whether every other node has a view in which the victim has no seat.
func (w *world) evicted(victim *machine, id cluster.NodeID) bool {
	for _, m := range w.alive() {
		if m != victim && !m.paused && m.View().Node(id).Working() {
			return false
		}
	}
	return !slices.ContainsFunc(w.newest.Shards, func(s cluster.Shard) bool {
		m := s.Member(id)
		return m != nil && (!m.Away || s.Home() == id) || s.Mode != cluster.Normal
	})
}

var faults = []struct {
	name   string
	limit  time.Duration
	inject func(*world, *machine)
}{
	{"kill", 450 * ms, func(w *world, m *machine) {
		kill(m)
		for _, peer := range w.alive() {
			peer.do(peer.Control, func() { peer.Unreachable(m.addr) })
		}
	}},
	{"power", 900 * ms, func(w *world, m *machine) { w.noHints = true; kill(m) }},
	{"pause", 900 * ms, func(_ *world, m *machine) { m.paused = true }},
	{"cut", 900 * ms, func(w *world, m *machine) { w.isolate(m, true, true) }},
	{"mute", 900 * ms, func(w *world, m *machine) { w.isolate(m, true, false) }},
	{"deaf", 900 * ms, func(w *world, m *machine) { w.isolate(m, false, true) }},
	{"stuck disk", 900 * ms, func(_ *world, m *machine) { m.stickDisk() }},
}

func (w *world) heal() {
	clear(w.cut)
	w.noHints = false
	for _, m := range w.nodes {
		if m.Control == nil {
			m.start()
		} else {
			m.resume()
		}
	}
}

func TestAnyOneNodeIsReplacedWithinASecondAndComesBack(t *testing.T) {
	t.Parallel()
	for _, n := range short.Or([]int{3, 5}, []int{3, 5, 40}) {
		for _, fault := range faults {
			t.Run(fmt.Sprintf("%d nodes/%s", n, fault.name), func(t *testing.T) {
				w := running(t, uint64(n), n, 64)
				var worst [2]time.Duration
				for round := range 6 {
					victim := w.leader()
					for round%2 == 1 && victim == w.leader() {
						victim = w.nodes[w.rand.IntN(n)]
					}
					w.run(w.upTo(time.Second))
					id := victim.Self()
					fault.inject(w, victim)
					worst[round%2] = max(worst[round%2], w.until("failover", fault.limit, func() bool { return w.evicted(victim, id) }))
					w.run(w.upTo(5 * time.Second))
					w.heal()
					w.settle()
					if w.deaths != round+1 {
						t.Fatalf("%d nodes were taken for dead after %d faults", w.deaths, round+1)
					}
				}
				w.run(11 * time.Second)
				w.checkBalance()
				t.Logf("worst failover: leader %v, other %v", worst[0], worst[1])
			})
		}
	}
}

func TestNoFailoverOnASlowLossyNetworkOrAfterAStallOfAll(t *testing.T) {
	w := running(t, 1, 7, 64)
	shards := w.newest.Shards
	w.loss, w.duplicate, w.delay = 0.02, 0.05, 60*ms
	for range 20 {
		w.run(5 * time.Second)
		for _, m := range w.nodes {
			m.paused = true
		}
		w.run(w.upTo(3 * time.Second))
		w.heal()
		w.run(time.Second)
		for _, m := range w.nodes {
			w.after(w.upTo(40*ms), m.stickDisk)
		}
		w.run(40*ms + w.upTo(3*time.Second))
		w.heal()
	}
	if w.deaths != 0 || !reflect.DeepEqual(w.newest.Shards, shards) {
		t.Fatalf("%d deaths in a healthy cluster, or shards moved", w.deaths)
	}
}

func TestPowerCutHealsDespiteOneBadDiskOrMissingMachine(t *testing.T) {
	t.Parallel()
	for _, n := range []int{3, 5, 8} {
		for _, flaw := range []string{"none", "old", "empty", "away"} {
			for victim := range 3 {
				t.Run(fmt.Sprintf("%d nodes/%s/voter %d", n, flaw, victim), func(t *testing.T) {
					w := running(t, 2, n, 32)
					m := w.voters()[victim]
					old := m.disk
					w.run(25 * time.Second)
					if _, err := w.putRules(w.nodes[0], "kept"); err != nil {
						t.Fatal(err)
					}
					clock := m.clock
					kill(w.nodes...)
					switch flaw {
					case "old":
						m.disk = old
					case "empty":
						m.disk = nil
					}
					for _, other := range w.nodes {
						if flaw != "away" || other != m {
							w.after(w.upTo(300*ms), other.start)
						}
					}
					w.run(300 * ms)
					if flaw == "away" && n == 3 { // either of the other two disks could be old
						if w.run(time.Minute); w.leader() != nil || !strings.Contains(w.alive()[0].Why(), "waits for "+m.name) {
							t.Fatalf("two restarted voters went on, or say %q", w.alive()[0].Why())
						}
						m.start()
					}
					limit := 5 * time.Second
					if flaw == "away" { // its seats are kept for a while
						t.Log("serving after", 300*ms+w.until("serving", limit, w.serving))
						limit = placement.MinGrace + time.Second
					}
					w.until("healing", limit, w.well)
					if !slices.Equal(w.newest.Rules, []string{"kept"}) || w.leader().clock < clock {
						t.Fatalf("rules %q at %v, after %v", w.newest.Rules, w.leader().clock, clock)
					}
				})
			}
		}
	}
}

func TestRestartedVotersDoNotForgetWhatOnlyACutOffLeaderKnows(t *testing.T) {
	w := running(t, 3, 3, 16)
	leader, partner, laggard := w.voters()[0], w.voters()[1], w.voters()[2]
	w.isolate(laggard, true, true)
	if _, err := w.putRules(leader, "on two disks"); err != nil {
		t.Fatal(err)
	}
	clear(w.cut)
	w.isolate(leader, true, true)
	partner.disk = nil
	start(partner, laggard)
	w.run(10 * time.Second)
	if partner.Leader() != 0 || laggard.Leader() != 0 || !strings.Contains(laggard.Why(), "recover") {
		t.Fatalf("an empty disk made a majority; the laggard says %q", laggard.Why())
	}
	w.heal()
	w.settle()
}

func TestAnOldDiskAndACutTogetherLoseNothing(t *testing.T) {
	w := running(t, 3, 3, 16)
	leader, partner, laggard := w.voters()[0], w.voters()[1], w.voters()[2]
	old := partner.disk
	w.isolate(laggard, true, true)
	if _, err := w.putRules(leader, "kept"); err != nil {
		t.Fatal(err)
	}
	clear(w.cut)
	w.isolate(leader, true, true)
	partner.disk = old
	partner.start()
	if w.run(time.Minute); partner.Leader() != 0 || laggard.Leader() != 0 {
		t.Fatal("an old disk and a laggard went on")
	}
	w.heal()
	if w.settle(); len(laggard.View().Rules) != 1 {
		t.Fatal("acknowledged rules are lost")
	}
}

func TestWipedFoundersDoNotFoundAgainAndRecoverGoesOn(t *testing.T) {
	for _, n := range []int{4, 5, 40} {
		w := running(t, 4, n, 32)
		if _, err := w.putRules(w.nodes[0], "kept"); err != nil {
			t.Fatal(err)
		}
		for _, m := range w.nodes[:3] {
			m.disk = nil
			m.start()
		}
		w.noWinner = true
		w.run(10 * time.Second)
		survivor := w.nodes[n-1]
		if w.nodes[0].View() != nil || !strings.Contains(survivor.Why(), "lost for good") {
			t.Fatalf("%d nodes: a founder has a view, or the survivor says %q", n, survivor.Why())
		}
		if err := w.await(survivor.Recover); err != nil {
			t.Fatal(err)
		}
		w.run(4 * time.Second)
		if s := w.newest.Shards[0]; !s.Comparing() || !s.Lost || s.Resets != 0 {
			t.Fatalf("after the group's recovery: %+v", s)
		}
		if err := w.await(w.nodes[0].Recover); err != nil {
			t.Fatal(err)
		}
		w.settle()
		first, _ := w.newest.RulesText(1)
		inForce, _ := w.newest.RulesText(uint64(len(w.newest.Rules)))
		if s := w.newest.Shards[0]; s.Lost || s.Resets != 1 || s.ResetAt == 0 || string(first) != "kept" || string(inForce) != "kept" {
			t.Fatalf("after the shards' recovery: %+v", s)
		}
	}
}

func TestALostMajorityJoinsTheRecoveredGroupWithEmptyDisks(t *testing.T) {
	w := running(t, 5, 5, 32)
	kill(w.nodes[:3]...)
	w.recover(w.nodes[4])
	for _, m := range w.nodes[:3] {
		m.disk = nil
	}
	w.heal()
	w.recover(w.nodes[4]) // for the shards that it then finds lost
	w.settle()
	w.run(11 * time.Second)
	w.checkBalance()
}

// TestRandomFaults allows any number of crashes, cuts and pauses at once, but
// a disk goes back in time only while the others are whole and in reach.
func TestRandomFaults(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, 3+int(seed%6), 16)
			w.loss, w.duplicate, w.delay, w.syncTime = w.rand.Float64()/8, w.rand.Float64()/8, ms+w.upTo(30*ms), ms+w.upTo(60*ms)
			w.lenient = true
			start(w.nodes...)
			var acked []string
			for round := range 4 {
				victim := w.nodes[w.rand.IntN(len(w.nodes))]
				old := [][]byte{nil, victim.disk}[w.rand.IntN(2)]
				for step := range 12 {
					w.run(w.upTo(1500 * ms))
					text := fmt.Sprint(round, "/", step)
					if m := w.nodes[w.rand.IntN(len(w.nodes))]; m.Control != nil && !m.paused {
						m.PutRules(text, func(version uint64, err error) {
							if acked = append(acked, text); err != nil {
								acked = acked[:len(acked)-1]
							} else if m.View().Rules[version-1] != text {
								t.Errorf("version %d is not %q", version, text)
							}
						})
					}
					w.run(w.upTo(50 * ms))
					w.randomFault()
				}
				w.finishLeaving()
				w.settle()
				victim.disk = old
				if victim.start(); w.rand.IntN(2) == 0 {
					start(w.nodes...)
				}
				w.settle()
			}
			w.loss = 0
			w.run(12 * time.Second)
			w.settle()
			w.checkBalance()
			for _, text := range acked {
				if i := slices.Index(w.newest.Rules, text); i < 0 || slices.Contains(w.newest.Rules[i+1:], text) {
					t.Fatalf("rules %q were acknowledged, and the versions are %q", text, w.newest.Rules)
				}
			}
		})
	}
}

func (w *world) randomFault() {
	m := w.nodes[w.rand.IntN(len(w.nodes))]
	if leader := w.leader(); leader != nil && w.rand.IntN(3) == 0 {
		m = leader
	}
	switch choice := w.rand.IntN(14); {
	case m.Control == nil || choice == 0:
		m.start()
	case choice <= len(faults):
		faults[choice-1].inject(w, m)
	case choice == 8:
		start(w.nodes...)
	case choice == 9:
		m.Leave()
		m.leaving = true
	case choice == 10:
		w.cut[[2]*machine{m, w.nodes[w.rand.IntN(len(w.nodes))]}] = true
	default:
		w.heal()
	}
}

// finishLeaving heals the world, and starts every leaving node again once it has left.
func (w *world) finishLeaving() {
	w.heal()
	for _, m := range w.nodes {
		if m.leaving {
			w.until(m.name+" leaving", 25*time.Second, m.Left)
			m.start()
		}
	}
}

func TestALaggardAndAnOldDiskDoNotOutvoteTheNewestDisk(t *testing.T) {
	for seed := range uint64(20) {
		w := running(t, seed, 3, 16)
		partner, laggard := w.voters()[1], w.voters()[2]
		old := partner.disk
		w.isolate(laggard, true, true)
		if _, err := w.putRules(w.leader(), "kept"); err != nil {
			t.Fatal(err)
		}
		clear(w.cut)
		kill(w.nodes...)
		partner.disk = old
		w.run(time.Second)
		start(w.nodes...)
		if w.settle(); len(laggard.View().Rules) != 1 {
			t.Fatalf("seed %d: acknowledged rules are lost", seed)
		}
	}
}

// A leader that hears nothing can still send, so what it proposes may be committed by the next.
func TestADeafLeaderEvictsNoOther(t *testing.T) {
	for seed := range uint64(40) {
		w := running(t, seed, 3+int(seed%3), 16)
		w.run(w.upTo(time.Second))
		leader := w.leader()
		w.isolate(leader, false, true)
		if seed%2 == 0 {
			leader.Suspect(w.voters()[1].Self())
		}
		if w.run(2 * time.Second); w.deaths != 1 {
			t.Fatalf("seed %d: %d deaths", seed, w.deaths)
		}
	}
}

// The members that are left have restarted, have no vote, and have long looked for a leader.
func TestWipedFoundersHearOfRestartedMembers(t *testing.T) {
	for seed := range uint64(10) {
		w := running(t, seed, 7, 4)
		voters := w.voters()
		kill(w.nodes...)
		for _, m := range w.nodes[3:] {
			if !slices.Contains(voters, m) {
				m.start()
			}
		}
		w.run(10*time.Second + w.upTo(2*time.Second))
		for _, m := range w.nodes[:3] {
			m.disk = nil
			m.start()
		}
		w.run(5 * time.Second)
		if w.nodes[0].View() != nil {
			t.Fatalf("seed %d: the founders have founded a second cluster", seed)
		}
	}
}

func TestRecoverLeavesAGroupAloneWhoseVotersAreOnlySlow(t *testing.T) {
	w := running(t, 5, 5, 32)
	for _, m := range w.nodes {
		m.stickDisk()
	}
	w.run(3 * time.Second)
	before := w.newest.Index
	if err := w.await(w.nodes[4].Recover); err == nil {
		t.Fatal("a group without a leader took a request")
	}
	w.heal()
	if w.settle(); w.newest.Index > before+1000 {
		t.Fatalf("the group was founded anew: its index went from %d to %d", before, w.newest.Index)
	}
}
