package control

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	outside "rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

// A recovery moves the index, the term, the node ids and the version of the rules past any that the lost group can have used.
const (
	recoveryIndexes = 1 << 32
	recoveryTerms   = consensus.Era << 10
	recoveryNodes   = 1 << 12
)

// restoreSpread is how many versions more a restore may skip, at random, since two restores of one backup know nothing of each other.
const restoreSpread = 1000

// skipVersions moves a draft past the versions that may have been lost. That overtakes the puts under way, which name their versions.
func skipVersions(s *state.State, change, more uint64) {
	if len(s.Rules) > 0 {
		s.SkipVersions(int(more))
		noteChange(s, request{ID: change})
	}
}

// recovery gathers what the nodes in reach know, before this one founds the group anew.
type recovery struct {
	until    time.Duration
	askTimer timer
	disks    map[string]answeredDisk // by address
}

func noLeaderAdvice(voters []string) string {
	return fmt.Sprintf("the control group has no leader: it needs %d of its voters (%s) in reach and with their data. "+
		"If they are lost for good, run `rove recover` against one surviving node", len(voters)/2+1, strings.Join(voters, ", "))
}

// Recover is an operator's word that missing machines will not return. A working
// group makes every shard that cannot end its comparison accept a loss. If no
// node in reach hears a leader, this node founds the group anew from the newest
// view, and every shard compares its disks.
func (c *Control) Recover(done func(error)) {
	if err := c.CheckMissing(); err != nil {
		done(err)
		return
	}
	c.ask(request{Op: opForce}, done)
	if !c.led() && c.recovery == nil && c.state.Index > 0 {
		c.recovery = &recovery{until: c.now + recoverListen, disks: map[string]answeredDisk{}}
	}
}

// Refusal names a member that is running, but has another key or release than this node, or is "".
// The addresses in a backup don't count, since the cluster that it was taken from may be running there.
func (c *Control) Refusal() string {
	if c.cfg.Refuses == nil || c.refusedPeer() == "" || c.restore.Pending {
		return ""
	}
	for i := range c.state.Nodes {
		if n := &c.state.Nodes[i]; n.State != cluster.Left && !n.Removed && !n.Presumed && n.Name != c.cfg.Name {
			if err := c.cfg.Refuses(n.Addr); err != nil {
				return fmt.Sprintf("%s is running at %s, but this node can't talk to it: %v", n.Name, n.Addr, err)
			}
		}
	}
	return ""
}

// CheckMissing fails if machines that seem to be missing are not.
func (c *Control) CheckMissing() error {
	if refusal := c.Refusal(); refusal != "" {
		return fmt.Errorf("%w: %s. Mend that, or stop that node", outside.ErrNotLost, refusal)
	}
	return nil
}

func (c *Control) tickRecovery() {
	r := c.recovery
	if r == nil {
		return
	}
	switch running := c.CheckMissing(); {
	case c.led(), !c.caller.awaits(opForce, c.now): // after a pause, its caller has been told that it failed
		c.recovery = nil
	case running != nil:
		c.recovery = nil
		c.caller.fail(opForce, running)
	case c.now >= r.until:
		c.recovery = nil
		c.refound(r)
	case r.askTimer.due(c.now, 2*beat):
		addrs := slices.Clone(c.cfg.Seeds)
		for _, n := range c.state.Nodes {
			addrs = append(addrs, n.Addr)
		}
		c.askDisks(addrs...)
	}
}

// findsMajorities reports whether most voters of each state have answered, and are voting.
func (r *recovery) findsMajorities(states []*state.State) bool {
	for _, s := range states {
		voting := 0
		for _, v := range s.Voters {
			if d := r.disks[s.Node(v.Node).Addr]; d.Live && d.logID == v.ID {
				voting++
			}
		}
		if voting <= len(s.Voters)/2 {
			return false
		}
	}
	return true
}

func (c *Control) refound(r *recovery) {
	disks := []consensus.Disk{c.ownDisk()}
	for _, n := range c.state.Nodes {
		d, answered := r.disks[n.Addr]
		if d.Leads || d.Led || d.index > c.state.Index {
			return
		}
		if answered {
			disks = append(disks, d.Disk)
		}
	}
	log := consensus.Newest(0, c.state.Mark, disks)
	states := roster.StatesAlong(c.state, log)
	r.disks[c.cfg.Addr] = answeredDisk{c.ownDisk(), c.state.Index, c.now, c.voter.logID}
	if r.findsMajorities(states) {
		c.log.Warn("not founding the control group anew, since most voters are running and can elect a leader")
		return
	}
	last := states[len(states)-1]
	s := last.Draft()
	s.LastNode += recoveryNodes
	skipVersions(s, c.incarnation^last.Index, 0)
	for i, n := range s.Nodes {
		if _, answered := r.disks[n.Addr]; !answered && n.Working() {
			s.Nodes[i].State, s.Nodes[i].DownAfter = cluster.Down, last.LastNode
		}
	}
	me := admit(s, c.node())
	// Should two nodes recover at once, the higher index wins.
	rank := uint64(me) % consensus.Era
	s.Index = (s.Index/recoveryIndexes+1)*recoveryIndexes + rank*recoveryIndexes/consensus.Era
	s.AddGap(last.Index, c.Now(c.now))
	updateSettings(&c.state.View, &s.View)
	s.Mark = consensus.Mark{Term: (log.Term/recoveryTerms+1)*recoveryTerms + rank*consensus.Era, Index: log.Last().Index + 1}
	s.SetVoters([]state.Voter{{ID: s.Index, Node: me, Incarnation: c.incarnation}})
	placement.Distrust(&s.View)
	c.noteDisk(s, me, c.lineage)
	c.log.Warn("founding the control group anew, on an operator's word", "answered", len(disks), "nodes", len(s.Nodes))
	c.adopt(s, nil)
	c.voter.campaignAt = c.now
	c.caller.replace(opForce, opRefounded)
}
