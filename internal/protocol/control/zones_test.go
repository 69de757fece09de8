package control_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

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

// A leader whose zone is being cut off takes a well voter for a silent one, and removes it before it adds a successor.
func TestTheGroupOutlivesAZoneThatGoesWhileAVoterIsReplaced(t *testing.T) {
	t.Parallel()
	w := zoned(t, 1, "abcabcabc")
	voters := w.voters()
	paired := slices.IndexFunc(voters, func(m *machine) bool {
		return slices.ContainsFunc(voters, func(other *machine) bool { return other != m && other.zone == m.zone })
	})
	doomed := w.inZone(rune(voters[paired].zone[0]))
	w.cutAll(true, slices.DeleteFunc(voters[1:], func(m *machine) bool { return slices.Contains(doomed, m) })[0])
	for began := w.now; len(w.voters()) == 5 && w.now-began < 10*time.Second; {
		w.run(ms)
	}
	w.heal()
	w.cutAll(true, doomed...)
	w.run(time.Minute)
	broken := errors.New("the other zones have no leader")
	if slices.ContainsFunc(w.alive(), func(m *machine) bool { return !slices.Contains(doomed, m) && m.Leader() == m.Self() }) {
		broken = nil
	}
	known.Bug(t, broken, "no leader")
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
