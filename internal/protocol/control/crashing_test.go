package control_test

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func TestANodeThatKeepsCrashingKeepsNoNewOneEmpty(t *testing.T) {
	t.Parallel()
	w := running(t, 1, 6, 48)
	crashing, added := w.nodes[5], w.add()
	for lap := range 7 {
		kill(crashing)
		w.run(3 * time.Second)
		crashing.start()
		if w.run(3 * time.Second); lap == 0 {
			added.start()
		}
	}
	keeps := func(s cluster.Shard) bool { m := s.Member(added.Self()); return m != nil && m.Has != cluster.Nothing }
	if !slices.ContainsFunc(w.newest.Shards, keeps) {
		t.Error("the new node keeps no shard")
	}
}
