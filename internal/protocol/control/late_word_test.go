package control_test

import (
	"errors"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

func TestAWordThatComesLateIsNotTakenForOneAboutALaterRestore(t *testing.T) {
	t.Parallel()
	for name, word := range map[string]func(*machine, func(error)){
		"stop marking": func(m *machine, done func(error)) { m.StopMarking(done) },
		"confirm":      func(m *machine, done func(error)) { m.ConfirmRules("", done) },
	} {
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
		word(late, func(err error) { lateErr = err })
		if err := w.await(func(done func(error)) { leader.DeclareRestore(0, done) }); err != nil {
			t.Fatal(err)
		}
		w.isolate(late, false, false)
		w.run(5 * time.Second)
		if v := leader.View(); v.MarkingStoppedAt != 0 || !v.AwaitsConfirmation() || !errors.Is(lateErr, request.ErrOvertaken) {
			t.Errorf("%s: it ended with %v, the marking stopped at %v, and %q await confirmation", name, lateErr, v.MarkingStoppedAt, v.Unconfirmed)
		}
	}
}
