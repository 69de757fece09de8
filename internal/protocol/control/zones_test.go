package control_test

import (
	"slices"
	"testing"
	"time"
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
