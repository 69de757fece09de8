package control_test

import (
	"testing"
	"time"
)

// One more shard is copied every 20 ms, so the reports seldom pause.
func TestFinishedCopiesShareChangesOfTheView(t *testing.T) {
	w := running(t, 1, 5, 512)
	w.copyEvery = 20 * ms
	victim := w.nodes[0]
	if victim == w.leader() {
		victim = w.nodes[1]
	}
	kill(victim)
	copied := func() (n int) {
		for i := range w.newest.Shards {
			if w.newest.FullyCopied(&w.newest.Shards[i]) {
				n++
			}
		}
		return n
	}
	w.run(4 * time.Second) // until the repair has begun
	before, whole := w.newest.Index, copied()
	w.run(3 * time.Second)
	if n := copied(); n <= whole || n == w.shards {
		t.Errorf("in the middle of the repair, the view has %d whole shards, and had %d before", n, whole)
	}
	if changes := w.newest.Index - before; changes > 10 {
		t.Errorf("the view changed %d times in 3 s", changes)
	}
	w.settle()
}
