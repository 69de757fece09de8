package sim

import (
	"slices"
	"testing"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

func (s *stage) addSeen(n *Node, name string) {
	s.t.Helper()
	added := false
	n.Do(func(c *core.Core) { c.Calls().AddSeen([]string{name}, func(err error) { added = err == nil }) })
	s.await(clientTimeout, "the type is recorded", func() bool { return added })
}

func (s *stage) seenSince(n *Node, revision uint64) (seen request.Seen) {
	s.t.Helper()
	listed := false
	n.Do(func(c *core.Core) {
		c.Calls().Seen(revision, func(answer request.Seen, err error) { seen, listed = answer, err == nil })
	})
	s.await(clientTimeout, "the types are listed", func() bool { return listed })
	return seen
}

func TestOnlyANewTypeChangesTheRevisionOfSeenTypes(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.addSeen(s.home, "first")
	before := s.seenSince(s.home, 0)
	s.followFirstCommit()
	if after := s.seenSince(s.home, before.Revision); after.Revision != before.Revision || len(after.Names) > 0 {
		t.Errorf("a verdict has changed %+v to %+v", before, after)
	}
	s.addSeen(s.home, "second")
	if after := s.seenSince(s.home, before.Revision); !slices.Equal(after.Names, []string{"first", "second"}) {
		t.Errorf("a new type has changed %+v to %+v", before, after)
	}
}

// The witness has missed a new type and the home's next election.
func TestANewTypeMakesNoCursorSkipAfterARecover(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	r := s.followFirstCommit()
	s.cutOff(s.witness)
	s.addSeen(s.home, "new")
	s.home.Campaign(0)
	s.ack(s.home, ev("lost", "c", "s", 1))
	s.Run(clientTimeout)
	destroy(s.home, s.backup, s.spares[0], s.spares[1])
	s.Net.Blocked = nil
	s.home.Start()
	s.recoverAndResume(r, false)
}
