package control_test

import (
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

func TestAChangeThatComesLateUndoesNoLaterOne(t *testing.T) {
	for name, change := range map[string]func(*machine, func(uint64, error)){
		"put": func(m *machine, done func(uint64, error)) { m.PutRules("older", done) },
		"withdraw": func(m *machine, done func(uint64, error)) {
			m.Withdraw(cluster.Withdrawal{Entity: "parcel", Rule: "rule"}, done)
		},
	} {
		// The later put may be of the text that is in force already, and so make no version.
		for _, later := range []string{"first", "newer"} {
			w := running(t, 2, 5, 16)
			leader, late := w.leader(), w.nodes[0]
			if late == leader {
				late = w.nodes[1]
			}
			if _, err := w.putRules(late, "first"); err != nil {
				t.Fatal(err)
			}
			w.isolate(late, true, true)
			var lateErr error
			change(late, func(_ uint64, err error) { lateErr = err })
			want, err := w.putRules(leader, later)
			if err != nil {
				t.Fatal(err)
			}
			w.isolate(late, false, false)
			w.run(5 * time.Second)
			if got := uint64(len(leader.View().Rules)); got != want || !errors.Is(lateErr, request.ErrOvertaken) {
				t.Errorf("a late %s after %q made version %d of %d, and ended with %v", name, later, got, want, lateErr)
			}
		}
	}
}
