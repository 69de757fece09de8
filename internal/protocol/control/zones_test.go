package control_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/verify/short"
)

var replacements = flag.Uint64("replacements", 60, "how many seeds have faults while a voter is replaced")

// zoned starts a cluster with a node for each letter, in the zone of that name.
func zoned(t *testing.T, seed uint64, zones string) *world {
	w := newWorld(t, seed, len(zones), 64)
	for i, m := range w.nodes {
		m.zone = zones[i : i+1]
		m.start()
		w.run(300 * ms)
	}
	w.settle()
	return w
}

func (w *world) checkVotersApart() {
	w.t.Helper()
	count := map[string]int{}
	for _, m := range w.voters() {
		if count[m.zone]++; count[m.zone] > 2 || len(w.voters()) != 5 {
			w.t.Fatalf("%d voters, of which zone %s has %d", len(w.voters()), m.zone, count[m.zone])
		}
	}
}

func TestTheGroupOutlivesAnyZone(t *testing.T) {
	t.Parallel()
	for seed, zones := range []string{"aaaaabbcc", "abcabc", "aabbc", "aaaabbbbccccd"} {
		w := zoned(t, uint64(seed), zones)
		for _, zone := range "abc" {
			w.checkVotersApart()
			lost := slices.DeleteFunc(slices.Clone(w.nodes), func(m *machine) bool { return m.zone != string(zone) })
			w.cutAll(true, lost...)
			w.run(50 * time.Second)
			for _, s := range w.newest.Shards {
				if !w.newest.Serves(&s) {
					t.Fatalf("%s without %c: %+v does not serve", zones, zone, s)
				}
			}
			w.heal()
			w.run(12 * time.Second)
			w.settle()
			w.checkBalance()
		}
	}
}

// A leader whose zone is being cut off takes well voters for silent ones. Any zone then goes, at any step of their replacement.
func TestTheGroupOutlivesAZoneThatGoesWhileAVoterIsReplaced(t *testing.T) {
	t.Parallel()
	for seed := range short.Or(*replacements/5, *replacements) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := zoned(t, seed, []string{"abcabcabc", "abcabab", "abcabcd"}[seed%3])
			voters, doomed := w.voters(), w.inZone(rune('a'+w.rand.IntN(3)))
			w.rand.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
			others := slices.DeleteFunc(voters, func(m *machine) bool { return m == w.leader() || seed%3 == 1 && m.zone == "c" }) // which is the only one there
			if w.cutAll(true, others[0]); seed%6 == 0 {
				w.cutAll(true, others[1])
			}
			w.awaitReplacement()
			w.run(w.upTo(20*ms) * time.Duration(seed%4/2))
			w.heal()
			w.cutAll(true, doomed...)
			w.until("a leader in the other zones", time.Minute, func() bool {
				leads := func(m *machine) bool { return !slices.Contains(doomed, m) && m.Leader() == m.Self() }
				w.run(time.Second)
				return slices.ContainsFunc(w.alive(), leads) && !w.newest.Node(doomed[0].Self()).Working()
			})
			w.heal()
			w.run(12 * time.Second)
			w.settle()
			w.checkVotersApart()
		})
	}
}

func (w *world) inZone(zone rune) []*machine {
	return slices.DeleteFunc(w.alive(), func(m *machine) bool { return m.zone != string(zone) })
}

func TestAllSeemsWellOnlyIfAnyZoneMayGo(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, test := range []struct {
		zones string
		dead  []int
		well  bool
	}{
		{"abcabc", []int{2, 5}, false},
		{"abcabcabc", []int{2, 5, 8}, false},
		{"abcabca", []int{1, 2}, false},
		{"aaabc", nil, false},
		{"abcabc", []int{4, 5}, true},
		{"abcdabcd", []int{3, 7}, true},
		{"abc", nil, true},
	} {
		for _, zone := range "abc" {
			w := zoned(t, 1, test.zones)
			for _, i := range test.dead {
				kill(w.nodes[i])
			}
			w.run(200 * time.Second)
			if well := w.newest.UnderReplicated() == 0 && !w.newest.HangsOnAZone; well != test.well {
				t.Fatalf("%s without the nodes %v seems well: %v", test.zones, test.dead, well)
			}
			if !test.well {
				break
			}
			kill(w.inZone(zone)...)
			w.until("service without a zone", 10*time.Second, func() bool { w.run(time.Second); return w.serving() })
		}
	}
}

func TestAZoneIsMissedUntilAnotherTakesItsPlace(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	w := zoned(t, 1, "abcabc")
	kill(w.inZone('c')...)
	w.run(65 * time.Minute)
	if !w.newest.HangsOnAZone {
		t.Fatal("the zone that is down was forgotten")
	}
	m := w.add()
	m.zone = "d"
	m.start()
	w.run(time.Minute)
	if v := w.newest; v.HangsOnAZone || v.UnderReplicated() > 0 || len(v.Nodes) != 5 {
		t.Fatalf("with a new zone, the nodes are %+v", v.Nodes)
	}
}

// A third zone that stores nothing keeps the control group alive, but each shard has most of its members in one of the others.
func TestAThirdZoneWithoutShardsDoesNotSeemSafe(t *testing.T) {
	w := zoned(t, 1, "ababab")
	if w.newest.HangsOnAZone {
		t.Fatal("two zones promise nothing, so nothing is wrong")
	}
	m := w.add()
	m.zone, m.holds = "c", false
	m.start()
	w.run(time.Minute)
	if !w.newest.HangsOnAZone {
		t.Fatal("it seems that any zone may go")
	}
}
