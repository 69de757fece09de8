package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/verify/short"
)

// Some voters are down while the others go on, and shrink the group if they have the time. Then all
// stop, one disk goes back, and the voters that know most are late.
func TestOneOldDiskNeverHidesAChange(t *testing.T) {
	t.Parallel()
	for seed := range short.Or[uint64](15, 60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := running(t, seed, 3+int(seed%5), 8)
			voters := w.voters()
			w.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
			restored, early, old := voters[0], voters[1:1+len(voters)/2], voters[0].disk
			kill(early...)
			w.run(time.Second + w.upTo(5*time.Second))
			if _, err := w.putRules(restored, "kept"); err != nil {
				t.Fatal(err)
			}
			kill(w.nodes...)
			restored.disk = [][]byte{old, nil}[seed/5%2]
			start(append(early, restored)...)
			if w.run(30 * time.Second); w.leader() != nil {
				t.Fatal("the group went on")
			}
			w.heal()
			if w.settle(); len(w.newest.Rules) != 1 {
				t.Fatal("acknowledged rules are lost")
			}
		})
	}
}

func TestAnyTwoOfFiveFailWithNoOperator(t *testing.T) {
	failures := map[string]func(*machine){
		"dies":     func(m *machine) { kill(m) },
		"restarts": (*machine).start,
		"is wiped": func(m *machine) { m.disk = nil; m.start() },
	}
	for first, failFirst := range failures {
		for second, failSecond := range failures {
			for _, apart := range []time.Duration{0, time.Second, 3200 * ms, 10 * time.Second} {
				t.Run(fmt.Sprintf("one %s, and another %s %v later", first, second, apart), func(t *testing.T) {
					w := running(t, uint64(apart), 5, 8)
					voters := w.voters()
					failFirst(voters[0])
					w.run(apart)
					failSecond(voters[1])
					w.settle()
				})
			}
		}
	}
}

func TestTwoNodesRestartLongAfterTheThirdDied(t *testing.T) {
	w := running(t, 1, 3, 8)
	kill(w.nodes[0])
	if w.run(5 * time.Second); w.newest.VotersBehind != 1 {
		t.Fatalf("%d voters are behind", w.newest.VotersBehind)
	}
	w.nodes[1].disk = nil
	start(w.nodes[1:]...)
	w.settle()
	w.heal()
	w.run(12 * time.Second)
	w.settle()
	w.checkBalance()
}

func TestAVoterThatReturnsWithLostRulesHasTheRulesConfirmed(t *testing.T) {
	w := running(t, 1, 5, 4)
	put := func(text string) {
		if _, err := w.putRules(w.nodes[0], text); err != nil {
			t.Fatal(err)
		}
		w.run(3 * time.Second)
	}
	put("kept")
	var backups [][]byte
	for _, m := range w.nodes {
		backups = append(backups, m.disk)
	}
	put("lost")
	kill(w.nodes...)
	w.forked = true
	clear(w.byIndex)
	clear(w.seats)
	for i, m := range w.nodes[:4] {
		m.disk = backups[i]
		m.start()
	}
	if w.run(11 * time.Second); w.leader() == nil || w.newest.AwaitsConfirmation() {
		t.Fatal("four old disks did not just go on")
	}
	w.heal()
	if w.run(5 * time.Second); len(w.newest.Rules) != 1 || !w.newest.AwaitsConfirmation() {
		t.Fatalf("the cluster goes on with the rules %q, and asks to confirm %v", w.newest.Rules, w.newest.Unconfirmed)
	}
}

func TestAVoterThatReturnsWithLostChangesHasItsShardsReset(t *testing.T) {
	w := running(t, 1, 5, 16)
	w.run(3 * time.Second)
	var backups [][]byte
	for _, m := range w.nodes {
		backups = append(backups, m.disk)
	}
	w.nodes[0].start()
	w.settle()
	w.run(3 * time.Second)
	kill(w.nodes...)
	w.forked = true
	clear(w.byIndex)
	clear(w.seats)
	for i, m := range w.nodes[:4] {
		m.disk = backups[i]
		m.start()
	}
	w.run(11 * time.Second)
	wasReset := func(s cluster.Shard) bool { return s.Resets > 0 }
	if w.leader() == nil || slices.ContainsFunc(w.newest.Shards, wasReset) {
		t.Fatal("four old disks did not just go on")
	}
	w.heal()
	w.run(5 * time.Second)
	w.settle()
	if i := slices.IndexFunc(w.newest.Shards, func(s cluster.Shard) bool { return s.Resets != 1 }); i >= 0 {
		t.Fatalf("shard %d was reset %d times", i, w.newest.Shards[i].Resets)
	}
}

// Nodes restart, die and are cut off while a replacement is under way, and one disk goes back. The voter that goes may come to lead.
func TestRandomFaultsDuringAReplacementHideNoChange(t *testing.T) {
	t.Parallel()
	for seed := range short.Or(*replacements/5, *replacements) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := running(t, seed, 6+int(seed%2), 8)
			voters, restored := w.voters(), w.nodes[w.rand.IntN(len(w.nodes))]
			old := [][]byte{restored.disk, nil}[w.rand.IntN(2)]
			w.cutAll(true, voters[1+w.rand.IntN(4)])
			w.awaitReplacement()
			kept := false
			voters[0].PutRules("kept", func(_ uint64, err error) { kept = err == nil })
			for range 8 {
				switch m := w.nodes[w.rand.IntN(len(w.nodes))]; w.rand.IntN(6) {
				case 0:
					kill(m)
				case 1:
					if m == restored {
						kill(m)
						m.disk, restored = old, nil
					}
					m.start()
				case 2:
					w.cutAll(true, m)
				case 3:
					kill(voters[0])
				default:
					w.cutAll(false, m)
				}
				w.run(w.upTo([]time.Duration{ms, 5 * ms, 2 * time.Second}[w.rand.IntN(3)]))
			}
			w.heal()
			w.run(12 * time.Second)
			if w.settle(); kept && len(w.newest.Rules) != 1 || w.voterCount() != 5 {
				t.Fatalf("there are %d voters, and %d versions of the rules", w.voterCount(), len(w.newest.Rules))
			}
		})
	}
}

// awaitReplacement runs until the voters have just changed.
func (w *world) awaitReplacement() {
	w.t.Helper()
	for began := w.now; w.voterCount() == 5; w.run(ms / 10) {
		if w.now-began > 10*time.Second {
			w.t.Fatal("no voter is replaced")
		}
	}
}
