package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/verify/known"
)

func (s *stage) everyShardIsReset() error {
	if i := slices.IndexFunc(s.View().Shards, func(p cluster.Shard) bool { return p.Resets == 0 }); i >= 0 {
		return fmt.Errorf("shard %d marks no key", i)
	}
	return nil
}

func TestACursorShowsTheRestoreOfABackupFromManyRestartsAgo(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	backup := s.snapshots()
	for range 10 {
		s.restartAll(nil, false)
	}
	s.violate("lost", 10)
	cursor := s.cursorAtEnd()
	s.restartAll(backup, false)
	s.showCursor(cursor)
	known.Bug(t, s.everyShardIsReset(), "marks no key")
}

func TestACursorShowsARestoreToShardsThatStartLate(t *testing.T) {
	t.Parallel()
	s := newStage(t, 7, 16)
	backup := s.snapshots()
	s.violate("lost", 2)
	cursor := s.cursorAtEnd()
	var broken error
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
		_ = r.AcceptLoss() // for the cursor that comes with it
		late.Start()
		s.await(time.Minute, "the cluster is whole", s.Healthy)
		s.showCursor(r.cursor)
		if broken = s.everyShardIsReset(); broken != nil {
			break
		}
	}
	known.Bug(t, broken, "marks no key")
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
