package control

import (
	"fmt"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/protocol/control/state"
)

// A fork is a second history within one identity, which only a restore that nobody declared can cause. Each side that has a leader marks its keys.

// forkID names the side of a fork that a message is from.
func forkID(m *message) uint64 { return (m.Cluster ^ m.Branch.ID) | 1<<63 }

// sharesHistory reports whether a message shows that its sender's view and this node's have not forked. Otherwise only a whole state can.
func (c *Control) sharesHistory(m *message) bool {
	s := c.state
	if m.Index <= s.Index {
		return s.Succeeds(m.Branch, m.Index)
	}
	own := s.Branch().ID
	return m.Branch.ID == own || m.Branch.Parent == own && s.Index <= m.Branch.From
}

// screenBranch handles a message that does not show that.
func (c *Control) screenBranch(m *message) error {
	forked := m.Index <= c.state.Index || c.forkedFrom == forkID(m) || m.Kind == kindTwin
	switch {
	case forked && c.mayMoveTo(m):
		c.moveTo(m)
		return nil
	case forked:
		_ = c.noteFork(m) // it never fails
		if m.Kind == kindStatus {
			c.send(kindForeign, nil, m.From)
		}
	case m.Kind != kindChanges && c.fetchTimer.due(c.now, callRetry):
		c.send(kindFetch, nil, m.From)
	}
	switch m.Kind {
	case kindFetch:
		c.sendChanges([]state.Change{c.whole()}, m.From)
	case kindChanges:
		return c.examineBranch(m)
	case kindTexts:
		return handlers[m.Kind](c, m)
	case kindCompare:
		return withBody(func(c *Control, m *message, q diskQuestion) error {
			return c.onCompare(m, diskQuestion{Asker: q.Asker})
		})(c, m)
	case kindDisk:
		if !forked { // the comparison then waits for that state
			return handlers[m.Kind](c, m)
		}
		a, err := protostruct.Read[diskAnswer](m.Body)
		if j := c.voter.rejoin; j != nil && err == nil && a.Asker == c.incarnation { // its log is of no use here, so it counts as empty
			j.disks[a.Name], j.heard[m.From] = answeredDisk{at: c.now}, c.now
		}
		return err
	default:
	}
	return nil
}

// examineBranch follows a whole state that succeeds this node's, and notes one that has forked from it.
func (c *Control) examineBranch(m *message) error {
	switch s, err := c.wholeStateIn(m); {
	case s == nil:
		return err
	case s.Succeeds(c.state.Branch(), c.state.Index):
		c.hearTime(m)
		return handlers[m.Kind](c, m)
	}
	c.forkedFrom = forkID(m)
	return c.noteFork(m)
}

func (c *Control) noteFork(m *message) error {
	c.markFor(m, forkID(m), fmt.Sprintf("the node at %s has another history of this cluster, so some disks are from a backup, and keys are marked: "+
		"keep one of the two sides, and start the other's nodes with empty data directories. `rove salvage` reads their present ones", m.From))
	return nil
}

// updateBranch is due before a draft gets any epoch.
func (l *leader) updateBranch(next *state.State) {
	if !l.admitted && next.Branch().ID != l.incarnation {
		next.BeginBranch(l.incarnation, l.state.Index)
	}
}
