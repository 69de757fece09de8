package control

import (
	"time"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/protocol/control/state"
)

// sameLength is how far apart the times of two histories can be if they went on from one.
const sameLength = ClockLag + maxStep

// fork is another history of this cluster in the same line, which only a restore that nobody declared can cause.
// The two exchange no index, time or change. One declares the restore, and the other then yields as any earlier line does.
// That is the one with the later cluster time, since it has served for longer after they parted.
type fork struct {
	branch  uint64 // of the other history
	index   uint64
	known   uint64 // the last restore of both
	longer  bool   // this node's history is
	foundAt time.Duration
}

// sharesHistory reports whether a message shows that its sender's view and this node's have not forked. Otherwise only a whole state can.
func (c *Control) sharesHistory(m *message) bool {
	s := c.state
	if m.Index <= s.Index {
		return s.Succeeds(m.Branch, m.Index)
	}
	own := s.Branch().ID
	return m.Branch.ID == own || m.Branch.Parent == own && s.Index <= m.Branch.From
}

func (c *Control) hasForked() bool { return c.fork.index != 0 && c.fork.known == c.LastRestore() }

// screenBranch handles a message that does not show that.
func (c *Control) screenBranch(m *message) error {
	forked := m.Index <= c.state.Index || c.hasForked() && c.fork.branch == m.Branch.ID
	switch {
	case m.Kind == kindChanges || !c.restore.branchTimer.due(c.now, callRetry):
	case forked && c.hasForked(): // the sender may not know, and may be the one to declare
		c.send(kindForeign, nil, m.From)
	default:
		c.send(kindFetch, nil, m.From)
	}
	switch m.Kind {
	case kindFetch:
		c.sendChanges([]state.Change{c.whole()}, m.From)
	case kindChanges:
		return withBody((*Control).examineBranch)(c, m)
	case kindCompare, kindTexts:
		return handlers[m.Kind](c, m)
	case kindDisk:
		if !forked { // the comparison then waits for that state
			return handlers[m.Kind](c, m)
		}
		a, err := protostruct.Read[diskAnswer](m.Body)
		if err == nil && a.Asker == c.incarnation { // its log is of no use here, so it counts as empty
			c.noteAnswer(a.Name, m.From, answeredDisk{at: c.now})
		}
		return err
	default:
	}
	return nil
}

// examineBranch follows a whole state that succeeds this node's, and notes one that has forked from it.
func (c *Control) examineBranch(m *message, list changeList) error {
	s, _, err := c.shown(m, list.Changes)
	switch {
	case s == nil:
		return err
	case s.Succeeds(c.state.Branch(), c.state.Index):
		c.hearTime(m)
		return c.onChanges(m, list)
	case !c.hasForked() && !c.runsBeside(m, s):
		c.log.Error("another node has a second history of this cluster, so some disks are from a backup, and the restore will be declared", "peer", m.From)
		c.fork = fork{branch: m.Branch.ID, index: s.Index, known: c.LastRestore(), longer: c.isLongerThan(m), foundAt: c.now}
	}
	return nil
}

// isLongerThan orders this node's history and that of a message. Nodes that start together may have taken each other's time before they forked.
func (c *Control) isLongerThan(m *message) bool {
	if lead := c.agreedTime(c.now) - m.Time; lead.Abs() > sameLength {
		return lead > 0
	}
	return c.state.Index > m.Index || c.state.Index == m.Index && c.state.Branch().ID > m.Branch.ID
}

// tickFork declares the restore. The shorter history does so only if the other has found no leader, and then takes in none of its shards.
func (c *Control) tickFork() {
	f := &c.fork
	if !c.hasForked() || c.view == nil || !f.longer && c.now-f.foundAt < groupLost {
		return
	}
	r := request{Known: f.known}
	if f.longer {
		r.Absorbs = f.index
	}
	c.declare(r)
}

// isAbsorbed reports whether this node is to hand its shards over to a restored cluster. That may have judged by a node which had long been away.
func (c *Control) isAbsorbed(m *message, s *state.State) bool {
	return s.Absorbs(&c.state.View) && c.agreedTime(c.now)-m.Time <= sameLength
}

// updateBranch is due before a draft gets any epoch. Those of a history that it absorbs must all come before its reset.
func (l *leader) updateBranch(next *state.State) {
	if !l.admitted && next.Branch().ID != l.incarnation {
		next.BeginBranch(l.incarnation, l.state.Index)
	}
	if r, _ := l.declaration(); r.Absorbs != 0 {
		next.Index = max(next.Index, r.Absorbs+eraIndexes)
	}
}
