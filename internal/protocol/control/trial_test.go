package control_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/protocol/control"
)

// tryOut restores copies of some machines' disks on others, which have their own seeds.
func (w *world) tryOut(disks, on []*machine) {
	w.t.Helper()
	w.forked, w.lenient = true, true
	var seeds []string
	for _, m := range on {
		seeds = append(seeds, m.addr)
	}
	for i, m := range on {
		m.seeds, m.disk = seeds, nil
		if i < len(disks) {
			m.name, m.disk, m.restored = disks[i].name, disks[i].disk, true
		}
		m.start()
	}
	w.until("the trial runs", time.Minute, func() bool {
		return !slices.ContainsFunc(on, func(m *machine) bool { return m.View() == nil || m.Leader() == 0 })
	})
	w.run(5 * time.Second)
	if err := w.await(func(done func(error)) { on[0].ConfirmRules("", done) }); err != nil {
		w.t.Fatal(err)
	}
	w.run(10 * time.Second)
}

func ruled(t *testing.T, seed uint64, nodes int) *world {
	w := running(t, seed, nodes, 16)
	if _, err := w.putRules(w.nodes[0], "first"); err != nil {
		t.Fatal(err)
	}
	w.run(5 * time.Second)
	return w
}

func TestATrialTakesNoEmptyNodeOfTheLiveCluster(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := ruled(t, seed, 5)
			live, identity := slices.Clone(w.nodes), w.newest.Cluster
			w.rand.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
			kill(live...)
			empty := live[4]
			empty.disk = nil
			empty.start()
			w.tryOut(live[:3], []*machine{w.add(), w.add(), w.add()})
			start(live[:4]...)
			w.run(30 * time.Second)
			for _, m := range live {
				if v := m.View(); v == nil || v.Cluster != identity || v.LastRestore() != 0 {
					t.Fatalf("%s belongs to %x and not %x, or is marked. It says %q", m.name, m.Cluster(), identity, m.Why())
				}
			}
		})
	}
}

func TestATrialOnARetiredFoundersMachineDisturbsNothing(t *testing.T) {
	t.Parallel()
	for name, disks := range map[string]int{"with a copy": 3, "empty": 2} {
		t.Run(name, func(t *testing.T) {
			w := ruled(t, 1, 4)
			retired, live := w.nodes[0], slices.Clone(w.nodes[1:])
			retired.Leave()
			w.run(20 * time.Second)
			kill(retired)
			retired.name = "reused"
			trial := []*machine{w.add(), w.add(), retired}
			w.tryOut(live[:disks], trial)
			if v := live[0].View(); v.LastRestore() != 0 || retired.Cluster() != trial[0].Cluster() {
				t.Errorf("the live cluster has the histories %+v, and the reused machine belongs to %x", v.Histories, retired.Cluster())
			}
		})
	}
}

func TestAnEmptyNodeStillFindsItsOwnCluster(t *testing.T) {
	t.Parallel()
	for name, prepare := range map[string]func(w *world) *machine{
		"its seeds have all left": func(w *world) *machine {
			for _, m := range w.nodes[:3] {
				m.Leave()
				w.run(20 * time.Second)
				kill(m)
			}
			return w.nodes[6]
		},
		"it knows the leader by another name": func(w *world) *machine {
			m := w.add()
			m.seeds, w.byAddr["alias:1"] = []string{"alias:1"}, w.leader()
			return m
		},
		"it knows a leader of the release before by another name": func(w *world) *machine {
			m := w.add()
			m.seeds, w.byAddr["alias:1"], w.leader().rewrite = []string{"alias:1"}, w.leader(), control.AsOfRelease6
			return m
		},
		"it is its own only seed": func(w *world) *machine {
			w.nodes[0].seeds = []string{w.nodes[0].addr}
			return w.nodes[0]
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := ruled(t, 1, 7)
			m := prepare(w)
			kill(m)
			m.disk = nil
			m.start()
			w.until("it is admitted", 10*time.Second, func() bool { return m.View() != nil && len(m.View().Rules) > 0 })
		})
	}
}

func TestSeedsThatGotRulesBeforeABackupCalledThemMarkTheirKeys(t *testing.T) {
	t.Parallel()
	w := ruled(t, 1, 4)
	seeds, late := w.nodes[:3], w.nodes[3]
	kill(w.nodes...)
	w.checker = newChecker(t)
	w.forked, w.lenient = true, true
	for _, m := range seeds {
		m.disk = nil
		m.start()
	}
	w.settle()
	if _, err := w.putRules(seeds[0], "first"); err != nil {
		t.Fatal(err)
	}
	late.restored = true
	late.start()
	w.run(30 * time.Second)
	for _, m := range seeds {
		if v := m.View(); v.LastRestore() == 0 || v.RestoredHistory().Declared != 1 || !strings.Contains(m.Why(), "backup") {
			t.Errorf("%s has the histories %+v, and says %q", m.name, v.Histories, m.Why())
		}
	}
}
