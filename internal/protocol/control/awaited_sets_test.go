package control_test

import (
	"testing"

	"rove.example/rove/internal/model/cluster"
)

func TestLostSetsAreAwaitedUntilAWhileAfterTheLastPut(t *testing.T) {
	t.Parallel()
	w := ruled(t, 1, 3)
	m := w.nodes[0]
	for _, step := range []func(done func(error)){
		func(done func(error)) { m.DeclareRestore(0, done) },
		func(done func(error)) { m.ConfirmRules(m.View().Unconfirmed[0], done) },
		func(done func(error)) { m.PutRules("second", func(_ uint64, err error) { done(err) }) },
	} {
		if err := w.await(step); err != nil {
			t.Fatal(err)
		}
		if w.run(cluster.SetsAwaitedFor * 3 / 5); !m.View().AwaitsSets() {
			t.Fatalf("the wait has ended by %v", w.now)
		}
	}
	if w.run(cluster.SetsAwaitedFor / 2); m.View().AwaitsSets() {
		t.Error("the wait does not end")
	}
}

func TestTheEndOfMarkingEndsTheWaitForLostSetsOnceTheOthersAreConfirmed(t *testing.T) {
	t.Parallel()
	w := ruled(t, 1, 3)
	m := w.nodes[0]
	for i, step := range []func(done func(error)){
		func(done func(error)) { m.DeclareRestore(0, done) },
		m.StopMarking,
		func(done func(error)) { m.ConfirmRules(m.View().Unconfirmed[0], done) },
		m.StopMarking,
	} {
		if err := w.await(step); err != nil || m.View().AwaitsSets() != (i < 3) {
			t.Fatalf("after step %d, sets are awaited: %v (%v)", i, m.View().AwaitsSets(), err)
		}
	}
}
