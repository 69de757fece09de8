package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/known"
)

func (s *stage) everyShardIsReset() error {
	if i := slices.IndexFunc(s.View().Shards, func(p cluster.Shard) bool { return p.Resets == 0 }); i >= 0 {
		return fmt.Errorf("shard %d marks no key", i)
	}
	return nil
}

// loseManyRestarts restores a backup, and returns a cursor that names none of its histories.
func (s *stage) loseManyRestarts(declared bool) (cursor string) {
	backup := s.snapshots()
	for range 10 {
		s.restartAll(nil, false)
	}
	s.violate("lost", 10)
	cursor = s.cursorAtEnd()
	s.restartAll(backup, declared)
	return cursor
}

func (s *stage) restoreFromManyRestartsAgo(declared bool) {
	cursor := s.loseManyRestarts(declared)
	s.showCursor(cursor)
	s.restartAll(nil, false)
	s.showCursor(cursor)
}

func TestACursorShowsTheRestoreOfABackupFromManyRestartsAgo(t *testing.T) {
	t.Parallel()
	for _, declared := range []bool{false, true} {
		s := newStage(t, 3, 4)
		s.restoreFromManyRestartsAgo(declared)
		s.wantResetsOfEach(1)
	}
}

func TestACursorShowsASecondRestoreFromManyRestartsAgo(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	s.restartAll(s.snapshots(), true)
	s.restoreFromManyRestartsAgo(false)
	var broken error
	if s.View().Shards[0].Resets < 2 {
		broken = errors.New("the second restore resets nothing")
	}
	known.Bug(t, broken, "resets nothing")
}

func TestReadersOfPartsShowARestoreFromManyRestartsAgo(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	cursor := s.loseManyRestarts(false)
	for i := range 2 {
		r := s.NewReader(violations, false)
		r.cursor, r.wanted.Part = cursor, cluster.Part{Index: i, Of: 2}
		s.readOn(r)
	}
	s.Run(markWithin)
	known.Bug(t, s.everyShardIsReset(), "marks no key")
}

func TestACursorShowsARestoreFromManyRestartsAgoThoughItsNodeIsCutOff(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	r := s.NewReader(violations, false)
	r.cursor = s.loseManyRestarts(false)
	apart := s.Nodes[0]
	apart.Cut(true, true)
	r.Connect(apart)
	s.await(clientTimeout, "a read ends", func() bool { return r.Ended != nil })
	_ = r.AcceptLoss()
	apart.Cut(false, false)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.showCursor(r.cursor)
	s.wantResetsOfEach(1)
}

// followPastALostShard restores a backup from many restarts ago, switches off the first shard's nodes, and has a follower go on from its 410.
func (s *stage) followPastALostShard(part cluster.Part) (r *Reader, off []*Node) {
	s.t.Helper()
	r = s.NewReader(violations, true)
	r.cursor, r.wanted.Part = s.loseManyRestarts(false), part
	for _, m := range s.View().Shards[0].Members {
		off = append(off, s.Node(m.Node))
		s.Node(m.Node).PowerOff()
	}
	s.Run(10 * time.Second)
	r.Connect(s.AnyReady())
	s.await(clientTimeout, "a read ends", func() bool { return r.Ended != nil })
	if r.AcceptLoss() == nil {
		s.t.Fatalf("the follower of %v gets %v", part, r.Ended)
	}
	r.Connect(s.AnyReady())
	if s.Run(5 * time.Second); r.Ended != nil {
		s.t.Fatalf("the follower of %v resumes with %v", part, r.Ended)
	}
	return r, off
}

func TestALostShardHoldsUpNoCursorFromManyRestartsAway(t *testing.T) {
	t.Parallel()
	for _, part := range []cluster.Part{{}, {Index: 0, Of: 8}} {
		newStage(t, 11, 8).followPastALostShard(part)
	}
}

func TestACursorShowsARestoreFromManyRestartsAgoThoughAShardIsSilent(t *testing.T) {
	t.Parallel()
	s := newStage(t, 11, 8)
	r, off := s.followPastALostShard(cluster.Part{})
	r.Disconnect()
	for _, n := range off {
		n.Start()
	}
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.showCursor(r.cursor)
	known.Bug(t, s.everyShardIsReset(), "marks no key")
}

// missManyRestarts leaves one node cut off, and returns it with a reader whose cursor names none of its histories.
func (s *stage) missManyRestarts() (*Node, *Reader) {
	s.t.Helper()
	s.restartAll(nil, false)
	apart, others := s.Nodes[len(s.Nodes)-1], s.Nodes[:len(s.Nodes)-1]
	apart.Cut(true, true)
	for range 10 {
		for _, n := range others {
			n.PowerOff()
		}
		for _, n := range others {
			n.Start()
		}
		s.Run(15 * time.Second)
	}
	if missed := len(others[0].Core.Control().View().Histories) - len(apart.Core.Control().View().Histories); missed < 10 {
		s.t.Fatalf("it has missed only %d histories", missed)
	}
	s.ack(others[0], ev("k", "c", "s", 1))
	r := s.NewReader(violations, false)
	r.Connect(others[0])
	s.await(clientTimeout, "a read ends", func() bool { return r.Ended != nil })
	return apart, r
}

func TestANodeThatHasMissedManyRestartsTellsOfNoRestore(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 4)
	apart, r := s.missManyRestarts()
	for _, r.wanted.Follow = range []bool{false, true} {
		r.Connect(apart)
		s.await(clientTimeout, "a read ends", func() bool { return r.Ended != nil })
		if !errors.Is(r.Ended, request.ErrUnavailable) {
			t.Errorf("with follow %v, the read ends with %v", r.wanted.Follow, r.Ended)
		}
	}
}

func TestANodeThatHasMissedManyRestartsTellsAPartOfNoRestore(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 4)
	apart, r := s.missManyRestarts()
	r.wanted.Part = cluster.Part{Index: 0, Of: 2}
	r.Connect(apart)
	s.await(clientTimeout, "a read ends", func() bool { return r.Ended != nil })
	var broken error
	if loss := r.AcceptLoss(); loss != nil && loss.Restored {
		broken = errors.New("the reader is told of a restore")
	}
	known.Bug(t, broken, "told of a restore")
}

func TestANodeThatHasMissedManyRestartsTakesNoCursorForEvidence(t *testing.T) {
	t.Parallel()
	for _, backAfter := range []time.Duration{0, 200 * ms, 3 * time.Second} {
		s := newStage(t, 5, 4)
		apart, r := s.missManyRestarts()
		r.Connect(apart)
		s.Run(backAfter)
		apart.Cut(false, false)
		s.Run(markWithin + clientTimeout)
		s.wantResetsOfEach(0)
	}
}

func TestACursorShowsARestoreToShardsThatStartLate(t *testing.T) {
	t.Parallel()
	if err := showCursorToLateShards(t, true); err != nil {
		t.Error(err)
	}
}

// A shard that needs two elections to start logs an entry in place of the one that it has lost.
func TestACursorShowsTheLossOfOneEntryInAShardThatStartsLate(t *testing.T) {
	t.Parallel()
	known.Bug(t, showCursorToLateShards(t, false), "marks no key")
}

// showCursorToLateShards has each node start late in turn. It judges the turns in which a shard that has started refuses the cursor, or the others.
func showCursorToLateShards(t *testing.T, refused bool) error {
	s := newStage(t, 7, 16)
	backup := s.snapshots()
	s.violate("lost", 2)
	cursor := s.cursorAtEnd()
	judged := 0
	for _, late := range s.Nodes {
		for i, n := range s.Nodes {
			n.PowerOff()
			n.Disk = backup[i]
		}
		s.startAllBut(late)
		s.Run(5 * time.Second)
		r := s.NewReader(violations, false)
		r.cursor = cursor
		s.await(time.Minute, "a node is ready", func() bool { return s.AnyReady() != nil })
		r.Connect(s.AnyReady())
		s.await(clientTimeout, "a read ends", func() bool { return r.Ended != nil })
		loss := r.AcceptLoss()
		late.Start()
		s.await(time.Minute, "the cluster is whole", s.Healthy)
		s.showCursor(r.cursor)
		if (loss != nil) != refused {
			continue
		}
		if err := s.everyShardIsReset(); err != nil {
			return err
		}
		judged++
	}
	if judged == 0 {
		t.Fatal("no turn is of that kind")
	}
	return nil
}

// A backup from before format 5 has no secret, so the restored cluster draws another.
func TestACursorShowsTheRestoreOfABackupWithoutItsSecret(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	backup := s.snapshots()
	for _, n := range s.Nodes {
		n.Core.Control().View().CursorSecret = "drawn after the backup"
	}
	s.violate("lost", 10)
	cursor := s.cursorAtEnd()
	s.restartAll(backup, false)
	s.showCursor(cursor)
	known.Bug(t, s.everyShardIsReset(), "marks no key")
}
