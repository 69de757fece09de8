package control

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

// ErrSecondCluster ends a process whose cluster has never had rules, and so has no data, once it hears of one that has, or of a backup that is to be restored at its seeds.
// The node should start again with an empty disk, and then joins that one.
var ErrSecondCluster = errors.New("the seeds founded a second cluster while they were cut off from the first")

// founding is a node's search for its cluster. The seed with the lowest address
// founds one, once every seed has listened for a while and heard of none.
type founding struct {
	blanks   map[string]blank // by address
	foreign  []string         // seeds that belong to another cluster
	visitors []string         // the last addresses outside the state that have called while there was no leader
	timer    timer
	reminder timer
	// living means that the cluster that this node heard of, at heard, has committed something.
	living bool
	heard  time.Duration
}

type blank struct {
	node  cluster.Node
	seeds string
	heard time.Duration
}

func (c *Control) seedList() string { return strings.Join(c.cfg.Seeds, ",") }

func (c *Control) founder() bool { return c.isSeed(c.cfg.Addr) }

func (c *Control) tickFounding() {
	if f := &c.founding; c.cluster != 0 && c.state.Index == 0 && !f.living && c.now-f.heard > listenFirst {
		c.join(0, 0) // its founder crashed before anyone had its state
	}
	if c.state.Index > 0 && c.led() && c.founding.reminder.due(c.now, c.remindEvery()) {
		c.remindSeeds()
	}
	if c.cluster != 0 || !c.founder() || c.now-c.started < listenFirst || !c.founding.timer.due(c.now, retry) || c.refusedPeer() != "" || c.stranger.isFresh(c.now) {
		return
	}
	c.send(kindBlank, blankFounder{c.node(), c.seedList()}, c.cfg.Seeds...)
	if c.cfg.Seeds[0] == c.cfg.Addr && c.whyNotFound() == "" {
		c.found()
	}
}

// remindSeeds keeps founders that came back empty from founding a second cluster. Every node does it, since any link may be the only one.
func (c *Control) remindSeeds() {
	for _, addr := range c.cfg.Seeds {
		if !slices.ContainsFunc(c.state.Nodes, func(n cluster.Node) bool { return n.Addr == addr && n.Working() }) {
			m := c.referral()
			m.ToFormer = c.hasRetired(addr)
			c.sendMessage(m, []string{addr})
		}
	}
}

func (c *Control) remindEvery() time.Duration {
	if c.leader != nil {
		return listenFirst / 4
	}
	return max(listenFirst/4, beatFor(len(c.state.Nodes)))
}

// refusedPeer says why this node can't talk to one that may belong to a living cluster, or "".
func (c *Control) refusedPeer() string {
	if c.cfg.RefusedPeer == nil {
		return ""
	}
	return c.cfg.RefusedPeer()
}

func (c *Control) onBlank(m *message, b blankFounder) error {
	if c.cluster == 0 && c.isSeed(m.From) {
		c.founding.note(m.From, blank{b.Node, b.Seeds, c.now})
	}
	return nil
}

func (f *founding) note(addr string, b blank) {
	if f.blanks == nil {
		f.blanks = map[string]blank{}
	}
	f.blanks[addr] = b
}

// whyNotFound returns what keeps the seeds from founding a cluster, or "".
func (c *Control) whyNotFound() string {
	var silent []string
	names := []string{c.cfg.Name}
	for _, addr := range c.cfg.Seeds {
		switch b, heard := c.founding.blanks[addr]; {
		case addr == c.cfg.Addr:
		case !heard || c.now-b.heard > silence:
			silent = append(silent, addr)
		case b.seeds != c.seedList():
			return fmt.Sprintf("cannot found a cluster: %s was given the seeds %s, and this node %s", addr, b.seeds, c.seedList())
		case slices.Contains(names, b.node.Name):
			return fmt.Sprintf("cannot found a cluster: two seeds are named %q", b.node.Name)
		default:
			names = append(names, b.node.Name)
		}
	}
	if len(silent) > 0 {
		return "founding a cluster needs every seed: waiting for " + strings.Join(silent, ", ")
	}
	return ""
}

func (c *Control) whyNoCluster() string {
	switch {
	case c.cluster != 0:
		return "fetching the cluster's state"
	case !c.founder():
		return fmt.Sprintf("waiting for a cluster at the seeds %s (this node's address, %s, is not one of them)", c.seedList(), c.cfg.Addr)
	case c.stranger.isFresh(c.now):
		return c.stranger.why
	case c.now-c.started < listenFirst:
		return "listening for a living cluster before founding one"
	case c.refusedPeer() != "":
		return "not founding a cluster, since another may be running: " + c.refusedPeer()
	}
	if why := c.whyNotFound(); why != "" {
		return why
	}
	return "founding a cluster"
}

func (c *Control) found() {
	s := &state.State{Mark: consensus.Mark{Term: 1, Index: 1}}
	s.Cluster, s.Index, s.Shards = c.newIdentity(), roster.FoundingIndex, make([]cluster.Shard, c.cfg.Shards)
	s.Nodes = []cluster.Node{c.node()}
	for _, addr := range c.cfg.Seeds[1:] {
		s.Nodes = append(s.Nodes, c.founding.blanks[addr].node)
	}
	slices.SortFunc(s.Nodes, func(a, b cluster.Node) int { return strings.Compare(a.Name, b.Name) })
	var voters []state.Voter
	for i := range s.Nodes {
		s.LastNode++
		s.Nodes[i].ID = s.LastNode
		if i < state.VotersFor(len(s.Nodes)) {
			voters = append(voters, state.Voter{ID: uint64(s.LastNode), Node: s.LastNode, Incarnation: s.Nodes[i].Incarnation})
		}
	}
	for i := range s.Shards {
		s.Shards[i].Mode = cluster.Fresh
	}
	s.SetVoters(voters)
	updateSettings(&cluster.View{}, &s.View)
	s.ContextSecret = c.secret
	c.log.Info("founding a cluster", "cluster", fmt.Sprintf("%016x", s.Cluster), "shards", len(s.Shards))
	c.join(s.Cluster, FoundingTime)
	c.install(s, nil)
	c.sendChanges([]state.Change{c.whole()}, c.cfg.Seeds...)
}

// join starts afresh in a cluster, at its time.
func (c *Control) join(id uint64, clock time.Duration) {
	c.cluster, c.offset, c.state, c.admitted, c.self = id, clock-c.now, &state.State{}, false, 0
	c.clock.noteBreak(c.now)
	c.founding, c.voter, c.leader, c.recovery, c.pledge, c.missed = founding{}, voter{}, nil, nil, pledge{}, missed{}
	c.follower = follower{heard: c.now}
	c.clock.term, c.clock.disputedIn, c.clock.slowedFrom, c.clock.saved, c.disk.clockTerm = 0, 0, 0, SavedClock{}, 0
}

// findCluster has a node join the first cluster that it hears of at its seeds. It leaves one that never committed anything, as when a founder crashed half-way and founded again.
func (c *Control) findCluster(m *message) {
	unborn := c.state.Index <= roster.FoundingIndex && m.Index > roster.FoundingIndex && (m.Led || !c.founding.living)
	switch {
	case m.Cluster == c.cluster, m.Cluster == c.pledge.identity, !unborn && (c.cluster != 0 || m.Index == 0):
	case c.mayBeClaimedBy(m), m.isPlainPing():
		c.join(m.Cluster, m.Time)
		c.stranger = stranger{}
	case c.cluster == 0 && c.founder() && !isMarked(m.Cluster):
		c.noteStranger(fmt.Sprintf("not founding a cluster, since %s belongs to one with other seeds that knows this address. "+
			"To join that, give this node its seeds. Otherwise stop it, or use another address", m.From))
	}
	if m.Cluster == c.cluster && m.Index > 0 {
		c.founding.heard, c.founding.living = c.now, c.founding.living || m.Index > roster.FoundingIndex
	}
}

// noteCompany keeps track of who is there while the cluster has no leader.
func (c *Control) noteCompany(m *message) {
	if c.led() {
		return
	}
	f := &c.founding
	switch i := slices.IndexFunc(c.state.Nodes, func(n cluster.Node) bool { return n.Addr == m.From }); {
	case i >= 0 && c.state.Nodes[i].Lasts():
		c.follower.accompanied = c.now
	case i < 0 && !slices.Contains(f.visitors, m.From):
		f.visitors = append(f.visitors[max(0, len(f.visitors)+1-maxAskers):], m.From)
	}
	if c.recovery != nil {
		c.recovery.met[m.From] = true
	}
	if c.marked() && c.isSeed(m.From) {
		f.note(m.From, blank{heard: c.now})
	}
}

func (c *Control) whyMarked() string {
	silent := slices.DeleteFunc(slices.Clone(c.cfg.Seeds), func(addr string) bool {
		b, heard := c.founding.blanks[addr]
		return addr == c.cfg.Addr || heard && c.now-b.heard < groupLost
	})
	switch {
	case len(silent) > 0:
	case c.recovery != nil && c.recovery.lacking > 0:
		return fmt.Sprintf("founding a cluster from a backup needs all its parts: no running node with shards has %d of the shards", c.recovery.lacking)
	default:
		return "waiting for the first seed, " + c.cfg.Seeds[0] + ", to found a cluster from a backup. That takes two nodes with shards"
	}
	return "founding a cluster from a backup needs every seed, started from that backup or empty: waiting for " + strings.Join(silent, ", ") +
		". If those machines are lost for good, run `rove recover`"
}
