package control_test

import (
	"bytes"
	"testing"
)

// A node whose disk shows no rules gives its store up to any other cluster that it meets, so the disk must not lag in that.
func TestTheFirstRulesAreSavedAtOnce(t *testing.T) {
	w := running(t, 1, 8, 16)
	for _, m := range w.nodes {
		if err := w.await(func(done func(error)) { m.AddSeen([]string{m.name}, done) }); err != nil { // every node has just saved
			t.Fatal(err)
		}
	}
	if _, err := w.putRules(w.nodes[0], "the first rules"); err != nil {
		t.Fatal(err)
	}
	w.run(200 * ms)
	for _, m := range w.nodes {
		if len(m.View().Rules) > 0 && !bytes.Contains(m.disk, []byte("the first rules")) {
			t.Errorf("%s works with rules that its disk lacks", m.name)
		}
	}
}
