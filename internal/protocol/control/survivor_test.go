package control_test

import (
	"slices"
	"testing"
	"time"
)

// The survivor sees two voters fall silent and come back empty, as if they had died at once. If it went on with them, there would be two groups.
func TestTwoEmptyVotersMayHavePassedTheirVotesOn(t *testing.T) {
	w := running(t, 1, 3, 16)
	survivor, two := w.voters()[2], w.voters()[:2]
	heirs := []*machine{w.add(), w.add(), w.add()}
	w.isolate(survivor, true, true)
	start(heirs...)
	w.run(10 * time.Second)
	for _, m := range two {
		kill(m)
		w.run(10 * time.Second)
	}
	for _, m := range two {
		for _, heir := range heirs {
			w.cut[[2]*machine{m, heir}], w.cut[[2]*machine{heir, m}] = true, true
		}
		w.cut[[2]*machine{m, survivor}], w.cut[[2]*machine{survivor, m}] = false, false
		m.disk = nil
		m.start()
	}
	w.run(time.Minute)
	if _, err := w.putRules(heirs[0], "text"); err != nil {
		t.Fatal("the group has not gone on among the new nodes:", err)
	}
	if slices.ContainsFunc(append(two, survivor), func(m *machine) bool { return m.Leader() != 0 }) {
		t.Error("the first three nodes have a leader too")
	}
}
