package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/notes"
	"rove.example/rove/internal/verify/short"
)

func reference(writer string, call int) event.ID {
	return event.Reference{Writer: writer, Call: uint64(call), Mark: event.Unread}.ID()
}

func (s *stage) storeNotes(writer string, list ...clientproto.Note) (err error) {
	s.t.Helper()
	done := false
	s.home.Do(func(c *core.Core) { c.Notes().Store(writer, list, func(e error) { err, done = e, true }) })
	s.await(clientTimeout, "the notes are answered", func() bool { return done })
	return err
}

func (s *stage) storeEmptyNote(writer string, call uint64) {
	s.t.Helper()
	if err := s.storeNotes(writer, clientproto.Note{First: call, Count: 1}); err != nil {
		s.t.Fatal(err)
	}
}

func TestANoteReleasesATriggerWhoseEntityHasLeftTheRules(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	host := s.followingSpare()
	s.ack(host, ev("k", "c", "t", 1, reference("p", 0)))
	host.PowerOff()
	s.Run(time.Second)
	s.putRules("entity: other\nrules: [{name: r, when: a, require: b}]\n")
	s.storeEmptyNote("p", 0)
	s.Run(s.Pending)
	s.wantVerdicts("k in-order violated", "k enough violated")
}

func TestANotesAnswerRevivesNoExpiredKey(t *testing.T) {
	t.Parallel()
	timeouts := Timeouts
	timeouts.Pending, timeouts.Retain, timeouts.RetainIdle = time.Minute, 4*time.Second, time.Hour
	s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts}))
	end := ev("k", "end", "t", 1, reference("gone", 0))
	s.ack(s.backup, end)
	s.Run(s.Pending / 2)
	s.ack(s.backup, end)
	s.Run(s.Pending/2 + 2*time.Second)
	s.wantVerdicts()
	if m, err := s.lookup(s.home, "k"); !errors.Is(err, request.ErrNotFound) {
		t.Errorf("the lookup gives %+v and %v", m, err)
	}
}

func TestNotesThatFollowExpiredOnesGetNoVerdict(t *testing.T) {
	t.Parallel()
	timeouts := Timeouts
	timeouts.Retain, timeouts.RetainIdle = 20*time.Second, 20*time.Second
	s := stageOn(t, New(Options{Seed: 1, Nodes: 3, Shards: 1, Timeouts: timeouts}))
	s.storeEmptyNote("p", 0)
	s.Run(s.RetainIdle * 3 / 2)
	s.storeEmptyNote("p", 1)
	s.ack(s.backup, ev("k", "c", "t", 1, reference("p", 1)))
	s.Run(time.Second)
	s.wantVerdicts("k in-order violated", "k enough violated")
}

func TestAFrameOfNotesThatOverlapWidelyIsRefused(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	wide := []clientproto.Note{{Count: 1 << 20}}
	if err := s.storeNotes("p", slices.Repeat(wide, 10)...); !errors.Is(err, notes.ErrTooScattered) {
		t.Errorf("ten such notes give %v", err)
	}
	if err := s.storeNotes("p", wide...); err != nil {
		t.Errorf("one gives %v", err)
	}
}

func TestManyReferencesToWritersThatAreGoneLeaveOtherKeysSure(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for writers, events := range map[int]int{8: 17_000, 1: 67_000} {
		t.Run(fmt.Sprint(events), func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 3, 1)
			s.storeEmptyNote("alive", 0)
			for i := range events {
				var after []event.ID
				for w := range writers {
					after = append(after, reference(fmt.Sprint("gone", w), i))
				}
				if s.submit(s.home, ev(fmt.Sprint(i), "x", "t", 1, after...)); i%1000 == 0 {
					s.Run(40 * ms)
				}
			}
			s.ack(s.home, ev("k", "c", "t", 1, reference("alive", 0)))
			s.Run(6 * time.Second)
			s.wantVerdicts("k in-order violated", "k enough violated")
		})
	}
}
