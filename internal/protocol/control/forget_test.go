package control_test

import (
	"testing"
	"time"

	"rove.example/rove/internal/verify/short"
)

func TestANodeIsForgottenAnHourAfterItWentDownWhoeverLeads(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	w := running(t, 1, 7, 16)
	m := w.bystander()
	id := m.Self()
	kill(m)
	w.run(20 * time.Minute)
	m.start() // which begins the hour anew
	w.settle()
	kill(m)
	for range 2 {
		w.run(25 * time.Minute)
		leader := w.leader()
		kill(leader)
		w.run(5 * time.Second)
		leader.start()
	}
	if w.run(8 * time.Minute); w.newest.Node(id) == nil {
		t.Fatal("the node was forgotten within the hour")
	}
	if w.run(3 * time.Minute); w.newest.Node(id) != nil {
		t.Fatal("the node is not forgotten after an hour")
	}
}
