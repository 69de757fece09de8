package sim

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
)

// The one holder that returns has an old disk, so half the states are lost for sure. It takes 8 s over each answer.
func TestASlowHolderDelaysNoMark(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ackThousands(4, 1)
	old := s.home.Snapshot()
	s.ackThousands(2, 2)
	due := s.Now + s.Pending + markWithin + 2*time.Second
	s.switchHoldersOff(8 * time.Second)
	s.Run(s.Pending - 4*time.Second)
	s.home.Disk = old
	s.home.Start()
	r := s.follow(s.witness)
	s.Run(due - s.Now)
	if len(r.Verdicts) != 2000 {
		t.Errorf("%d monitors were marked in time, and 2000 were lost", len(r.Verdicts))
	}
}

func TestAListingOfOnePartNeedsNoOtherPartsShard(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 16)
	s.ackAll("k", 100, "c", 1)
	s.Run(time.Second)
	holders := []*Node{s.home, s.backup}
	shards := s.View().Shards
	well := slices.IndexFunc(shards, func(shard cluster.Shard) bool {
		return slices.ContainsFunc(shard.WithRole(cluster.States), func(id cluster.NodeID) bool { return !slices.Contains(holders, s.Node(id)) })
	})
	list := func() *Reader {
		r := s.NewReader(verdict.AllOutcomes, false)
		r.wanted.Part = cluster.Part{Index: well, Of: len(shards)}
		r.Connect(s.witness)
		s.Run(clientTimeout)
		return r
	}
	before := list()
	if !errors.Is(before.Ended, io.EOF) || len(before.Verdicts) == 0 {
		t.Fatalf("a whole cluster listed %d verdicts: %v", len(before.Verdicts), before.Ended)
	}
	destroy(holders...)
	s.Run(5 * time.Second)
	if _, err := s.lookup(s.witness, before.Verdicts[0].Key); err != nil {
		t.Fatal("the part's own shard is down:", err)
	}
	if r := list(); !errors.Is(r.Ended, io.EOF) || !slices.Equal(r.Verdicts, before.Verdicts) {
		t.Errorf("the listing has %d of %d verdicts, and ended with: %v", len(r.Verdicts), len(before.Verdicts), r.Ended)
	}
	s.wantNoCompleteRead(s.witness)
}
