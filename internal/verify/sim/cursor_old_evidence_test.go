package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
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

// wantDeclarationAsked requires a 410 that tells the operator to declare the restore.
func (s *stage) wantDeclarationAsked(cursor string) {
	s.t.Helper()
	r := s.NewReader(violations, false)
	r.cursor = cursor
	if _, losses := s.readOn(r); len(losses) != 1 || !strings.Contains(losses[0].Error(), "rove recover --restored") {
		s.t.Errorf("the reader is told of these losses: %v", losses)
	}
}

// The cursor does not name the history in which the two parted, so the first restore may account for its loss.
func TestACursorThatIsTooOldToProveASecondRestoreAsksForItsDeclaration(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	s.restartAll(s.snapshots(), true)
	s.wantDeclarationAsked(s.loseManyRestarts(false))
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
	s.wantResetsOfEach(1)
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

// followPastALostShard restores a backup from many restarts ago, switches off the nodes of a shard that has under half of the voters, and has a follower go on from its 410.
func (s *stage) followPastALostShard(inParts bool) (r *Reader, off []*Node) {
	s.t.Helper()
	r = s.NewReader(violations, true)
	r.cursor = s.loseManyRestarts(false)
	view := s.View()
	voters := slices.DeleteFunc(slices.Clone(view.Nodes), func(n cluster.Node) bool { return !n.Voter })
	lost := slices.IndexFunc(view.Shards, func(p cluster.Shard) bool {
		return 2*len(slices.DeleteFunc(slices.Clone(voters), func(n cluster.Node) bool { return p.Member(n.ID) == nil })) < len(voters)
	})
	if lost < 0 {
		s.t.Fatal("each shard has most voters")
	}
	if inParts {
		r.wanted.Part = cluster.Part{Index: lost, Of: len(view.Shards)}
	}
	part := r.wanted.Part
	for _, m := range view.Shards[lost].Members {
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
	for _, inParts := range []bool{false, true} {
		newStage(t, 11, 8).followPastALostShard(inParts)
	}
}

func TestACursorShowsARestoreFromManyRestartsAgoThoughAShardIsSilent(t *testing.T) {
	t.Parallel()
	s := newStage(t, 11, 8)
	r, off := s.followPastALostShard(false)
	r.Disconnect()
	for _, n := range off {
		n.Start()
	}
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.showCursor(r.cursor)
	if err := s.everyShardIsReset(); err != nil {
		t.Error(err)
	}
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
	if !errors.Is(r.Ended, request.ErrUnavailable) {
		t.Errorf("the read ends with %v", r.Ended)
	}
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

// Each node starts late in turn. A shard that needs two elections to start logs an empty entry in place of the one that it has lost.
func TestACursorShowsARestoreToShardsThatStartLate(t *testing.T) {
	t.Parallel()
	s := newStage(t, 7, 16)
	backup := s.snapshots()
	s.violate("lost", 2)
	cursor := s.cursorAtEnd()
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
		_ = r.AcceptLoss()
		late.Start()
		s.await(time.Minute, "the cluster is whole", s.Healthy)
		s.showCursor(r.cursor)
		if err := s.everyShardIsReset(); err != nil {
			t.Errorf("with %s late, %v", late.Name, err)
		}
	}
}

// A backup from before format 5 has no secret, so the restored cluster draws another.
func TestACursorThatABackupsSecretDoesNotSignAsksForADeclaration(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	backup := s.snapshots()
	for _, n := range s.Nodes {
		n.Core.Control().View().CursorSecret = "drawn after the backup"
	}
	s.violate("lost", 10)
	cursor := s.cursorAtEnd()
	s.restartAll(backup, false)
	s.wantDeclarationAsked(cursor)
}
