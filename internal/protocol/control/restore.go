package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

// A restore takes the state back, so its indexes come again with other contents. Nodes therefore work together
// only within one line, and pass from one to another only by a whole state that they have examined.
// Where two lines run and hear each other, that of the later restore goes on, and the other's nodes give theirs up.
type line struct {
	Restore  uint64 `proto:"1"` // the last that the state has
	Apart    bool   `proto:"2"` // see savedRestore
	Declared uint64 `proto:"3"` // of that restore
}

func lineOf(s *state.State) line {
	h := s.RestoredHistory()
	return line{Restore: h.ID, Declared: h.Declared}
}

func (l line) after(other line) bool {
	return cmp.Or(cmp.Compare(l.Declared, other.Declared), cmp.Compare(l.Restore, other.Restore)) > 0
}

// savedRestore is what a disk from a backup says of itself, until the cluster has the operator's word.
type savedRestore struct {
	Pending bool `proto:"1"`
	// Apart means that the node takes nothing from disks that lack the mark, since those may have what the restore is to give up.
	// That ends if they turn out to include machines of the backup, which the operator has left as they were.
	Apart bool   `proto:"2"`
	Known uint64 `proto:"3"` // the backup's last restore
}

type restore struct {
	savedRestore
	declaring bool
	// These pace the fetches from other lines. Nodes that have no leader must not crowd out those that have one.
	ledTimer, unledTimer timer
	branchTimer          timer // and this those from other branches
	// strangers is the address of a machine that the backup lacks, and whose cluster was found to run at strangersAt.
	strangers   string
	strangersAt time.Duration
}

const strangersAdvice = "this data directory is from a backup, and machines that the backup lacks run its cluster, at %s. " +
	"To restore the backup, start most of its voters from it, and those machines stop. To add this node to them, use an empty data directory"

func (c *Control) hearsStrangers() bool {
	return c.restore.Apart && c.restore.strangers != "" && c.now-c.restore.strangersAt < groupLost
}

func (c *Control) line() line {
	l := lineOf(c.state)
	l.Apart = c.restore.Apart
	return l
}

// tickRestore declares a restore in a cluster that the node has joined. A leader that has one pending does so in its first change.
func (c *Control) tickRestore() {
	if r := &c.restore; r.Pending && c.view != nil {
		c.declare(request{Known: r.Known})
	}
}

// noticeDeclaration is due with each new state.
func (c *Control) noticeDeclaration() {
	if r := &c.restore; r.Pending && c.state.LastRestore() != r.Known {
		r.savedRestore = savedRestore{}
		c.persist(true)
	}
}

// screen handles a message from another line.
func (c *Control) screen(m *message) error {
	switch m.Kind {
	case kindFetch:
		c.showState(m.From)
	case kindChanges:
		if examined, err := c.examine(m); examined || err != nil {
			return err
		}
	case kindStatus:
		c.refer(m.From)
	case kindPing, kindRefer:
		if m.Led && c.led() && !c.restore.Apart && c.line().after(m.Line) { // it seeks no leader, and would not learn of this line
			c.refer(m.From)
		}
	case kindCompare, kindTexts:
		if err := handlers[m.Kind](c, m); err != nil {
			return err
		}
	case kindDisk:
		a, err := protostruct.Read[diskAnswer](m.Body)
		if err != nil {
			return err
		}
		stranger := c.restore.Apart && c.state.Named(a.Name) == nil   // a leader that it hears is none to wait for
		if a.Asker == c.incarnation && !c.wasSpared(m) && !stranger { // its log is of no use here, so it counts as empty
			led := m.Led && (c.restore.Apart || !c.line().after(m.Line)) // nor is that of a line which is to yield
			c.noteAnswer(a.Name, m.From, answeredDisk{Disk: consensus.Disk{Live: led, Led: led}, at: c.now})
		}
	default:
	}
	pace := &c.restore.unledTimer
	if m.Led {
		pace = &c.restore.ledTimer
	}
	if c.mayFollow(m) && pace.due(c.now, callRetry) {
		c.send(kindFetch, nil, m.From)
	}
	return nil
}

// showState answers a fetch from another line. That this node hears a leader does not show that its cluster
// lives: it may have been paused, or have got a ping that was under way when the others were stopped for a restore.
func (c *Control) showState(addr string) {
	show := func(living bool) {
		c.send(kindChanges, changeList{Changes: []state.Change{c.whole()}, Living: living, Seed: slices.Contains(c.cfg.Seeds, addr)}, addr)
	}
	if !c.led() {
		show(false)
		return
	}
	c.Confirm(func(err error) {
		if err == nil {
			show(true)
		}
	})
}

// wasSpared reports whether a message is from a machine of the backup that still has its newer shards. The operator has then
// put only some disks back, and the newer view says where the rest are.
func (c *Control) wasSpared(m *message) bool {
	me := c.state.Named(c.cfg.Name)
	return c.restore.Apart && m.Keeps && !m.Line.Apart && m.Index > c.state.Index && me != nil && me.Addr == c.cfg.Addr && c.knowsAddr(m.From)
}

func (c *Control) knowsAddr(addr string) bool {
	return slices.ContainsFunc(c.state.Nodes, func(n cluster.Node) bool { return n.Addr == addr })
}

// mayFollow reports whether the line of a message may be one for this node to pass to.
func (c *Control) mayFollow(m *message) bool {
	known := m.Line.Restore == 0 || slices.ContainsFunc(c.state.Histories, func(h cluster.History) bool { return h.ID == m.Line.Restore })
	if c.restore.Apart {
		return !known || (m.Led || c.wasSpared(m)) && m.Line.Restore == c.state.LastRestore()
	}
	return !known
}

// examine takes a whole state of another line, if the message has one, and it is this node's to take.
func (c *Control) examine(m *message) (examined bool, err error) {
	list, err := protostruct.Read[changeList](m.Body)
	if err != nil || !c.mayFollow(m) {
		return false, err
	}
	s, whole, err := c.shown(m, list.Changes)
	if s == nil {
		return whole, err
	}
	switch { // a copy of the cluster that is being tried out at other addresses is ignored
	case c.restore.Apart:
		c.examineFromBackup(m, s, list.Living)
	case slices.Contains(c.cfg.Seeds, m.From), c.knowsAddr(m.From), (list.Seed || s.Absorbs(&c.state.View)) && !c.runsBeside(m, s):
		c.examineRestored(m, s, list.Living)
	}
	return true, nil
}

// shown returns the state that a message's changes make, if they are one whole state and this node has its texts.
func (c *Control) shown(m *message, changes []state.Change) (s *state.State, whole bool, err error) {
	if len(changes) != 1 {
		return nil, false, nil
	}
	if from, _ := changes[0].Span(); from != 0 {
		return nil, false, nil
	}
	s, err = c.stateAfter(changes[0], m.From)
	if errors.Is(err, state.ErrOtherBase) {
		return nil, true, nil
	} else if err != nil {
		return nil, true, err
	}
	if err := checkFormat(&s.View); err != nil {
		c.fail(err)
		return nil, true, err
	}
	return s, true, nil
}

// examineFromBackup lets a node from a backup join a cluster that was only partly put back, or follow the declaration of its own restore.
func (c *Control) examineFromBackup(m *message, s *state.State, living bool) {
	declared := s.LastRestore() != c.restore.Known
	logged := func(later *state.State) bool { return later.LastRestore() == s.LastRestore() }
	if !living && !c.wasSpared(m) && !slices.ContainsFunc(roster.StatesAlong(c.state, c.ownLog()), logged) {
		return
	}
	me := s.Named(c.cfg.Name)
	moved := me != nil && me.Addr != c.cfg.Addr
	stranger := me == nil && !slices.ContainsFunc(s.Nodes, func(n cluster.Node) bool { return slices.Contains(c.cfg.Seeds, n.Addr) })
	// If the node has run since the cluster's last restore, that was not this one.
	ranSince := me != nil && !slices.Contains(c.lineage, me.Incarnation)
	switch {
	case living && !declared && (me == nil || moved), living && stranger, moved && ranSince:
		c.fail(fmt.Errorf("this data directory is from a backup, but its cluster is still running, at %s. To try a backup out, give the copies another cluster key. "+
			"To restore it, stop every node of that cluster first. To add this node to it, use an empty data directory", m.From))
	case living && (!declared || ranSince) && !slices.Contains(c.fellowsIn(s), m.From):
		c.restore.strangers, c.restore.strangersAt = m.From, c.now
		c.send(kindFetch, nil, c.fellowsIn(s)...)
	case s.Index > c.state.Index:
		c.restore.Apart = false
		if ranSince {
			c.restore.Known = s.LastRestore()
		}
		c.follow(m, s)
	case declared:
		c.giveUpHistory(m, s)
	}
}

// fellowsIn lists the addresses at which a newer state has machines of this node's backup at work.
func (c *Control) fellowsIn(s *state.State) (addrs []string) {
	for _, n := range s.Nodes {
		if n.Working() && c.state.Named(n.Name) != nil {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

// examineRestored takes a state that has a restore which this node has not heard of.
func (c *Control) examineRestored(m *message, s *state.State, living bool) {
	me := s.Named(c.cfg.Name)
	switch {
	case s.Continues(&c.state.View) && (c.self == 0 || me != nil && me.Incarnation == c.incarnation):
		c.follow(m, s)
	case living && lineOf(s).after(c.line()) && !c.runsBeside(m, s),
		living && !c.led() && c.now-c.follower.heard > groupLost: // a wrong clock must not keep a node in a line that has ended
		c.giveUpHistory(m, s)
	}
}

// runsBeside reports whether a state is of a copy, one of whose machines merely has an address that this cluster knows.
// None of its nodes has then taken its own place here, and some work in both at once.
// A copy lists its nodes at their old addresses until it has admitted them, so one that still works here must speak for itself.
func (c *Control) runsBeside(m *message, s *state.State) (doubled bool) {
	for _, theirs := range s.Nodes {
		if ours := c.state.Named(theirs.Name); ours != nil && theirs.Working() {
			moved := ours.Addr != theirs.Addr
			if !moved && !theirs.Presumed && (!ours.Working() || ours.Addr == m.From) {
				return false
			}
			doubled = doubled || moved && ours.Working()
		}
	}
	return doubled
}

func (c *Control) follow(m *message, s *state.State) {
	c.hearTime(m)
	c.adopt(s, nil)
}

// giveUpHistory starts afresh from the state of a restored cluster, unless that would destroy data.
func (c *Control) giveUpHistory(m *message, s *state.State) {
	switch absorbed := c.isAbsorbed(m, s); {
	case c.self != 0:
		c.fail(fmt.Errorf("the cluster has been restored from a backup while this node ran: %w", ErrStartAgain))
	case c.cfg.Keeps && !absorbed:
		c.fail(errors.New("the cluster has been restored from a backup, and this data directory has shards from after that backup: " +
			"put this node's copy from the backup in its place, or use an empty data directory"))
	default:
		c.log.Warn("the cluster has been restored from a backup: this node gives up what it knew from after that")
		c.cfg.Forget(absorbed)
		c.join(c.cluster, m.Time)
		c.missed = missed{}
		c.adopt(s, nil)
		c.persist(true)
	}
}
