package control_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// putLarge stores versions that no packing shrinks.
func (w *world) putLarge(versions, size int) {
	w.t.Helper()
	for i := range versions {
		text := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}).Read(text[1:])
		text[0] = '#'
		if _, err := w.putRules(w.leader(), string(text)); err != nil {
			w.t.Fatal(err)
		}
	}
}

func TestAChangeOfMembersWritesAndSendsNoRules(t *testing.T) {
	const size = 200_000
	w := running(t, 1, 5, 16)
	w.putLarge(10, size)
	w.run(5 * time.Second)
	for _, m := range w.nodes {
		m.written = 0
	}
	largest := 0
	w.tap = func(msg []byte) { largest = max(largest, len(msg)) }
	away := w.nodes[slices.IndexFunc(w.nodes, func(m *machine) bool { return m != w.leader() })]
	kill(away)
	w.run(2 * time.Second)
	for range 100 { // more than any node's history has
		if err := w.await(func(done func(error)) { w.leader().FreeRules(nil, done) }); err != nil {
			t.Fatal(err)
		}
	}
	away.start()
	w.settle()
	if away.written > size || w.leader().written > 5*size || largest > size/2 || !slices.Equal(away.View().Rules, w.newest.Rules) {
		t.Errorf("the node wrote %d bytes, and the leader %d. The largest message had %d", away.written, w.leader().written, largest)
	}
}

func TestAnEmptyNodeFetchesEveryTextOverALossyNetwork(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		w := running(t, seed, 4, 16)
		w.putLarge(150, 30_000)
		w.loss, w.duplicate = 0.1, 0.1
		m := w.nodes[3]
		m.disk = nil
		m.start()
		w.until("it has a view", 30*time.Second, func() bool { return m.View() != nil })
		w.loss = 0
		w.settle()
		start(w.nodes...)
		if w.settle(); len(m.View().Rules) != 150 || !slices.Equal(m.View().Rules, w.nodes[0].View().Rules) {
			t.Fatalf("seed %d: it has %d versions, or others than its peer", seed, len(m.View().Rules))
		}
	}
}

func TestFreedRulesLeaveTheDisk(t *testing.T) {
	w := running(t, 1, 3, 16)
	w.putLarge(3, 1000)
	w.freed = []uint64{1, 2}
	if err := w.await(func(done func(error)) { w.leader().FreeRules(w.freed, done) }); err != nil {
		t.Fatal(err)
	}
	w.run(5 * time.Second)
	for _, m := range w.nodes {
		if size := len(m.texts); size != 3 { // a page, the newest, and what stands for a freed one
			t.Errorf("%s has %d texts", m.name, size)
		}
	}
}
