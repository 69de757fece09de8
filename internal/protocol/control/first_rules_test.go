package control_test

import (
	"slices"
	"testing"
)

// A node whose disk shows no rules gives its store up to any other cluster that it meets, and one that lacks
// a version can't read the monitors that it stores. So the disk must not lag in either.
func TestRulesAreSavedAtOnce(t *testing.T) {
	w := running(t, 1, 8, 16)
	for _, m := range w.nodes {
		if err := w.await(func(done func(error)) { m.FreeRules(nil, done) }); err != nil { // every node has just saved
			t.Fatal(err)
		}
	}
	for i, text := range []string{"the first rules", "later rules"} {
		if _, err := w.putRules(w.nodes[0], text); err != nil {
			t.Fatal(err)
		}
		w.run(200 * ms)
		for _, m := range w.nodes {
			if len(m.View().Rules) > i && !slices.Contains(m.Texts(), text) {
				t.Errorf("%s works with %s, which its disk lacks", m.name, text)
			}
		}
	}
}
