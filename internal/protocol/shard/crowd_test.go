package shard

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/replica"
)

func TestALoadedCrowdLearnsOfAWithdrawal(t *testing.T) {
	e := &env.Env{Compile: rules.Parse, View: &cluster.View{Rules: []string{"entity: f\nrules: [{name: r, when: t, require: x}]\n"}}}
	var m monitor.Monitor
	if err := m.Load(e.Rules(1).Entity("f"), "k", nil); err != nil {
		t.Fatal(err)
	}
	rec := replica.Record{Header: replica.Header{Rules: 1}}
	for i := 0; len(rec.State) < loadedState; i++ {
		m.Fold(&event.Event{Type: "x", ID: event.ID{Source: fmt.Sprint("source-", i), Seq: 1}}, 0, time.Second)
		rec.State, _ = m.State()
	}
	h, queue := &home{seat: &seat{set: &Set{}}, env: e}, &waitQueue{key: string(cluster.AppendKey(nil, "f", "k"))}
	if first := h.loadCrowded(queue, &rec); first == nil || h.loadCrowded(queue, &rec) != first {
		t.Fatal("the monitor did not stay loaded")
	}
	e.View.Withdraw(cluster.Withdrawal{Entity: "f", Rule: "r"})
	loaded := h.loadCrowded(queue, &rec)
	loaded.Fold(&event.Event{Type: "t", ID: event.ID{Source: "s", Seq: 1}}, 0, time.Second)
	if verdicts := loaded.Verdicts(); len(verdicts) > 0 {
		t.Errorf("the withdrawn rule gave %v", verdicts)
	}
}
