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

// ErrSecondCluster ends a process whose cluster has never had rules, and so has no data, once it hears of one that has.
// The node should start again with an empty disk, and then joins that one.
var ErrSecondCluster = errors.New("the seeds founded a second cluster while they were cut off from the first")

// founding is a node's search for its cluster. The seed with the lowest address
// founds one, once every seed has listened for a while and heard of none.
type founding struct {
	blanks   map[string]blank // by address
	foreign  []string         // seeds that belong to another cluster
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

func (c *Control) founder() bool { return slices.Contains(c.cfg.Seeds, c.cfg.Addr) }

func (c *Control) tickFounding() {
	if f := &c.founding; c.cluster != 0 && c.state.Index == 0 && !f.living && c.now-f.heard > listenFirst {
		c.join(0, 0) // its founder crashed before anyone had its state
	}
	if c.state.Index > 0 && c.led() && c.founding.reminder.due(c.now, c.remindEvery()) {
		c.remindSeeds()
	}
	if c.cluster != 0 || !c.founder() || c.now-c.started < listenFirst || !c.founding.timer.due(c.now, retry) || c.refusedPeer() != "" {
		return
	}
	c.send(kindBlank, blankFounder{c.node(), c.seedList()}, c.cfg.Seeds...)
	if c.cfg.Seeds[0] == c.cfg.Addr && c.whyNotFound() == "" {
		c.found()
	}
}

// remindSeeds keeps founders that came back empty from founding a second cluster. Every node does it, since any link may be the only one.
func (c *Control) remindSeeds() {
	c.refer(slices.DeleteFunc(slices.Clone(c.cfg.Seeds), func(addr string) bool {
		return slices.ContainsFunc(c.state.Nodes, func(n cluster.Node) bool { return n.Addr == addr && n.Working() })
	})...)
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
	if c.cluster == 0 && slices.Contains(c.cfg.Seeds, m.From) {
		if c.founding.blanks == nil {
			c.founding.blanks = map[string]blank{}
		}
		c.founding.blanks[m.From] = blank{b.Node, b.Seeds, c.now}
	}
	return nil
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
	s.Cluster, s.Index, s.Shards = c.cfg.Rand.Uint64()|1, roster.FoundingIndex, make([]cluster.Shard, c.cfg.Shards)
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
	c.join(s.Cluster, 1)
	c.adopt(s, nil)
	c.sendChanges([]state.Change{c.whole()}, c.cfg.Seeds...)
}

// join starts afresh in a cluster, at its time.
func (c *Control) join(id uint64, clock time.Duration) {
	c.cluster, c.offset, c.state, c.admitted, c.self = id, clock-c.now, &state.State{}, false, 0
	c.clock.noteBreak(c.now)
	c.founding, c.voter, c.leader = founding{}, voter{}, nil
	c.follower, c.clock.offers = follower{heard: c.now}, nil
	c.clock.term, c.clock.disputedIn, c.clock.slowedFrom, c.disk.clockTerm = 0, 0, 0, 0
}

// checkCluster reports whether a message is for this node's cluster. A node
// joins the first cluster that it hears of. It leaves one only if that never
// committed anything, as when a founder crashed half-way and founded again, or if it never had rules.
func (c *Control) checkCluster(m *message) (ours bool, err error) {
	if m.Cluster != c.cluster && (c.cluster == 0 && m.Index > 0 || c.state.Index <= roster.FoundingIndex && m.Index > roster.FoundingIndex) {
		c.join(m.Cluster, m.Time)
	}
	if m.Cluster != c.cluster {
		c.noticeTwin(m)
	}
	switch {
	case m.Cluster == c.cluster:
		if m.Index > 0 {
			c.founding.heard, c.founding.living = c.now, c.founding.living || m.Index > roster.FoundingIndex
		}
		return true, nil
	case m.Cluster == 0 || c.cluster == 0:
		return m.Kind == kindStatus, nil
	case m.Led && m.Ruled && len(c.state.Rules) == 0:
		c.fail(fmt.Errorf("%w, which %s belongs to", ErrSecondCluster, m.From))
	case m.Kind == kindStatus:
		c.send(kindForeign, nil, m.From)
	case m.Kind == kindForeign && !m.Ruled && len(c.state.Rules) > 0 && (c.led() || c.now-c.started < groupLost): // those seeds may be about to yield
	case m.Kind == kindForeign && m.Ruled && len(c.state.Rules) == 0: // this node yields once those hear their leader
	case m.Kind == kindForeign && m.Index > roster.FoundingIndex:
		c.noteForeign(m.From)
	}
	return false, fmt.Errorf("%q belongs to cluster %016x, and this node to %016x", m.From, m.Cluster, c.cluster)
}

func (c *Control) noteForeign(addr string) {
	f := &c.founding
	if c.self != 0 || !slices.Contains(c.cfg.Seeds, addr) || slices.Contains(f.foreign, addr) {
		return
	}
	f.foreign = append(f.foreign, addr)
	if len(f.foreign) > len(c.cfg.Seeds)/2 {
		c.fail(fmt.Errorf("this node's data belongs to cluster %016x, but the seeds %s belong to another: correct the seeds, or use an empty data directory",
			c.cluster, strings.Join(f.foreign, ", ")))
	}
}
