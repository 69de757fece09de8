package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/query"
)

// showCursor has a new reader go on from a cursor, and gives the cluster time to act on it.
func (s *stage) showCursor(cursor string) {
	s.t.Helper()
	r := s.NewReader(violations, false)
	r.cursor = cursor
	s.readOn(r)
	s.Run(markWithin)
}

func (s *stage) cursorAtEnd() string {
	s.t.Helper()
	r := s.NewReader(violations, false)
	s.readOn(r)
	r.Disconnect()
	return r.cursor
}

func (s *stage) wantResetsOfEach(want uint64) {
	s.t.Helper()
	if i := slices.IndexFunc(s.View().Shards, func(p cluster.Shard) bool { return p.Resets != want }); i >= 0 {
		s.t.Errorf("shard %d has had %d resets, not %d", i, s.View().Shards[i].Resets, want)
	}
}

// Only one key's lost event has a verdict, so the cursor shows nothing of the other shards.
func TestACursorThatShowsAnUndeclaredRestoreGetsItsKeysMarked(t *testing.T) {
	run := 0
	eachCluster(t, func(s *stage) {
		s.ackAll("quiet", 20, "a", 1)
		backup := s.snapshots()
		if run++; run%2 == 0 { // as the manual has it
			s.restartAll(nil, false)
		}
		s.ackAll("quiet", 20, "a", 2)
		if run != 2 { // else the cursor has only the lost history to show
			s.violate("lost", 1)
		}
		cursor := s.cursorAtEnd()
		s.restartAll(backup, false)
		s.wantResetsOfEach(0)
		s.showCursor(cursor)
		s.ack(s.home, ev("unknown", "a", "s", 1))
		s.wantRead(s.NewReader(1<<verdict.Inconclusive, false), 0, map[string]int{"quiet": 20, "unknown": 1})

		(&Workload{world: s.World}).stopMarking()
		s.wantNewKeyAfter(0, "new", request.Live)
		s.showCursor(cursor)
		s.wantResetsOfEach(1)
	})
}

func TestACursorMarksNothingAgainAfterADeclaredRestore(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	backup := s.snapshots()
	s.violate("lost", 10)
	cursor := s.cursorAtEnd()
	s.restartAll(backup, true)
	(&Workload{world: s.World}).stopMarking()
	s.restartAll(nil, false)
	s.showCursor(cursor)
	s.wantResetsOfEach(1)
}

func TestACursorThatTheClusterHasNotGivenMarksNothing(t *testing.T) {
	t.Parallel()
	invented := func(s *stage) string {
		c := query.Cursor{Cluster: s.View().Cluster, Places: []query.Place{{After: 1000}}}
		return c.String()
	}
	for name, obtain := range map[string]func(*stage) string{
		"invented": invented,
		"invented and then used": func(s *stage) string {
			r := s.NewReader(violations, false)
			r.cursor = invented(s)
			s.readOn(r)
			r.Disconnect()
			return r.cursor
		},
		"of a backup that was restored elsewhere": func(s *stage) string {
			s.restartAll(nil, true)
			s.violate("tried", 3)
			return s.cursorAtEnd()
		},
		"of a backup that was tried out": func(s *stage) string {
			for _, n := range s.Nodes {
				n.ClusterKeys = []string{"that of the copy"}
				defer func() { n.ClusterKeys = nil }()
			}
			s.restartAll(nil, false)
			s.violate("tried", 3)
			return s.cursorAtEnd()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 1)
			disks := s.snapshots()
			cursor := obtain(s)
			s.restartAll(disks, false)
			s.showCursor(cursor)
			s.wantResetsOfEach(0)
		})
	}
}

func TestAMistypedCursorOrAnotherClustersMarksNothing(t *testing.T) {
	t.Parallel()
	s, other := newStage(t, 3, 1), stageOn(t, New(Options{Seed: 77, Nodes: 3, Shards: 1, Timeouts: Timeouts}))
	other.violate("theirs", 3)
	own, cursors := s.cursorAtEnd(), []string{other.cursorAtEnd()}
	for i := 2; i < len(own)-1; i++ {
		if own[i] != 'x' {
			cursors = append(cursors, fmt.Sprint(own[:i], "x", own[i+1:]))
		}
	}
	s.restartAll(nil, false)
	for _, cursor := range cursors {
		r := s.NewReader(violations, false)
		r.cursor = cursor
		r.Connect(s.home)
		if s.Run(10 * ms); !errors.Is(r.Ended, request.ErrBadCursor) {
			t.Errorf("the cursor %s gives %v", cursor, r.Ended)
		}
	}
	s.Run(5 * time.Second)
	s.wantResetsOfEach(0)
}
