package control

import (
	"fmt"
	"maps"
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

// A restore, or a recovery of lost voters, founds a cluster with a new identity. One node draws that and asks the others for their disks.
// Each that has no leader saves a pledge to it before it answers, and joins no other. See journal/a-new-identity.md.

// The new identity's indexes, terms and node ids are past any that the old one can have used, since the shards' logs name them.
const (
	recoveryIndexes = 1 << 32
	recoveryTerms   = consensus.Era << 10
	recoveryNodes   = 1 << 12
)

// orderedBit is set in the identity of a founding that an operator has ordered. A seed that waits for the others yields to such a one.
const orderedBit = 1 << 63

// recovery is the founding that this node leads.
type recovery struct {
	identity uint64
	// ordered means that an operator has given up the nodes that don't answer. Otherwise every seed is awaited.
	ordered  bool
	until    time.Duration
	askTimer timer
	lacking  int                     // see lackingShards
	met      map[string]bool         // the addresses that the state may lack
	disks    map[string]answeredDisk // by address
}

// pledge is the new identity that this node is to join. It ends when the node hears a leader.
type pledge struct {
	identity uint64
	save     uint64        // the first that has it
	askedAt  time.Duration // when its founder was last heard, or 0
}

func noLeaderAdvice(voters []string) string {
	return fmt.Sprintf("the control group has no leader: it needs %d of its voters (%s) in reach and with their data. "+
		"If they are lost for good, run `rove recover` against one surviving node", len(voters)/2+1, strings.Join(voters, ", "))
}

// Recover is an operator's word that missing machines will not return. A working group makes every shard that cannot
// end its comparison accept a loss. If no node in reach hears a leader, those nodes found a new identity.
func (c *Control) Recover(done func(error)) {
	if err := c.CheckMissing(); err != nil {
		done(err)
		return
	}
	c.ask(request{Op: opForce}, done)
	if !c.led() && c.state.Index > 0 && (!c.isBeingAsked() || c.marked()) && (c.recovery == nil || !c.recovery.ordered) {
		c.beginRecovery(true)
	}
}

func (c *Control) beginRecovery(ordered bool) {
	r := &recovery{identity: c.newIdentity() &^ orderedBit, ordered: ordered, until: c.now + recoverListen, met: map[string]bool{}, disks: map[string]answeredDisk{}}
	if ordered {
		r.identity |= orderedBit
	}
	c.recovery, c.pledge.askedAt = r, 0
}

// Refusal names a member that is running, but has another key or release than this node, or is "".
// The addresses in a backup don't count, since the cluster that it was taken from may be running there.
func (c *Control) Refusal() string {
	if c.cfg.Refuses == nil || c.refusedPeer() == "" || c.marked() {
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
	if c.recovery == nil && c.marked() && c.state.Index > 0 && c.cfg.Addr == c.cfg.Seeds[0] && !c.isBeingAsked() {
		c.beginRecovery(false)
	}
	r := c.recovery
	if r == nil {
		return
	}
	maps.DeleteFunc(r.disks, func(_ string, d answeredDisk) bool { return c.now-d.at > listenFirst })
	if !r.ordered && slices.ContainsFunc(c.cfg.Seeds, c.owesPledge) {
		r.until = c.now + recoverListen
	}
	switch running := c.CheckMissing(); {
	case c.led(), r.ordered && !c.caller.awaits(opForce, c.now): // after a pause, its caller has been told that it failed
		c.recovery = nil
	case running != nil:
		c.failRecovery(running)
	case r.askTimer.due(c.now, 2*beat):
		addrs := slices.AppendSeq(slices.Concat(c.cfg.Seeds, c.founding.visitors), maps.Keys(r.met))
		for _, n := range c.state.Nodes {
			addrs = append(addrs, n.Addr)
		}
		c.send(kindCompare, diskQuestion{c.incarnation, r.identity}, slices.Compact(slices.Sorted(slices.Values(addrs)))...)
	case c.now >= r.until && c.disk.synced > 0:
		c.endRecovery(r)
	}
}

// note takes an answer. One to a voter's question lacks the node, and must not replace one that has it.
func (r *recovery) note(addr string, d answeredDisk, visitors []string) {
	if d.node.Name != "" || r.disks[addr].node.Name == "" {
		r.disks[addr] = d
	}
	for _, visitor := range visitors {
		r.met[visitor] = true
	}
}

func (c *Control) owesPledge(addr string) bool {
	return addr != c.cfg.Addr && c.recovery.disks[addr].pledge != c.recovery.identity
}

func (c *Control) failRecovery(cause error) {
	c.recovery = nil
	c.caller.fail(opForce, cause)
}

// isBeingAsked reports whether the founding to which this node is pledged is still under way.
func (c *Control) isBeingAsked() bool {
	return c.pledge.askedAt != 0 && c.now-c.pledge.askedAt < listenFirst
}

// considerPledge takes a founder's question. A node keeps to the first, and of two founders the one with the higher identity goes on.
func (c *Control) considerPledge(identity uint64) {
	p := &c.pledge
	if c.led() || c.recovery != nil && c.recovery.identity > identity || c.isBeingAsked() && p.identity != identity && p.identity&orderedBit >= identity&orderedBit {
		return
	}
	if c.recovery, p.askedAt = nil, c.now; p.identity != identity {
		p.identity, p.save = identity, c.persist(true)
	}
}

func (c *Control) endPledge() {
	if c.pledge.identity != 0 {
		c.pledge = pledge{}
		c.persist(true)
	}
}

// savedPledge is the identity that this node has pledged to join, once a restart would remember that.
func (c *Control) savedPledge() uint64 {
	if c.disk.synced < max(c.pledge.save, 1) {
		return 0
	}
	return c.pledge.identity
}

// endRecovery founds the new identity, once every node with data that has answered can take part.
func (c *Control) endRecovery(r *recovery) {
	r.disks[c.cfg.Addr] = answeredDisk{c.ownDisk(), c.state.Index, c.now, c.voter.logID, c.node(), r.identity, c.prepared}
	var disks []consensus.Disk
	founders := []answeredDisk{r.disks[c.cfg.Addr]}
	for _, addr := range slices.Sorted(maps.Keys(r.disks)) {
		switch d := r.disks[addr]; {
		case d.node.Name == "":
			c.failRecovery(fmt.Errorf("%w: the node at %s runs the release before, which can't take part. Upgrade or stop it", outside.ErrNotLost, addr))
			return
		case d.Leads, d.Led, d.index > c.state.Index, d.node.Lasts() && c.owesPledge(addr):
			return
		case d.pledge == r.identity && !slices.ContainsFunc(founders, func(f answeredDisk) bool { return f.node.Name == d.node.Name }):
			founders = append(founders, d)
		}
		disks = append(disks, r.disks[addr].Disk)
	}
	log := consensus.Newest(0, c.state.Mark, disks)
	states := roster.StatesAlong(c.state, log)
	r.lacking = c.lackingShards(founders)
	switch lasting := slices.DeleteFunc(slices.Clone(founders), func(d answeredDisk) bool { return !d.node.Lasts() }); {
	case r.findsMajorities(states):
		c.log.Warn("not founding a new cluster, since most voters are running and can elect a leader")
		c.recovery = nil
	case r.lacking > 0: // whyMarked says so
	case len(lasting) < minHolders, c.restoresBackup() && countHolders(founders) < minHolders:
		c.failRecovery(fmt.Errorf("%w. Start one with an empty data directory and %s among its seeds, and try again", outside.ErrAlone, c.cfg.Addr))
	default:
		c.refound(c.successor(states[len(states)-1], log, founders))
	}
}

// findsMajorities reports whether most voters of each state have answered, and are voting.
func (r *recovery) findsMajorities(states []*state.State) bool {
	for _, s := range states {
		if !s.IsQuorum(func(v state.Voter) bool { d := r.disks[s.Node(v.Node).Addr]; return d.Live && d.logID == v.ID }) {
			return false
		}
	}
	return true
}

// successor is the first state of the new identity. Every shard owes a reset in it, since the old one may have gone on beyond the last state.
func (c *Control) successor(last *state.State, log consensus.Log, founders []answeredDisk) *state.State {
	s, now := last.Draft(), c.Now(c.now)
	s.Cluster, s.Predecessor, s.Ancestor, s.Seeds = c.recovery.identity, last.Cluster, last.Family(), c.seedsDigest()
	s.Index, s.LastNode = (s.Index/recoveryIndexes+1)*recoveryIndexes+state.MaxVoters, s.LastNode+recoveryNodes
	s.Mark = consensus.Mark{Term: (log.Term/recoveryTerms + 1) * recoveryTerms, Index: log.Last().Index + 1}
	s.RefoundedIn = s.Index
	s.Format = max(s.Format, cluster.SixthFormat) // the release before would forget the ancestor, and with it every cursor
	if c.marked() {                               // the cluster may have been finalized since the backup, and its marks need what that has brought
		s.Format = max(s.Format, commonFormat(founders))
	}
	s.AddGap(last.Index, now)
	s.DoubtRules(s.Cluster, now)
	for i, n := range s.Nodes {
		if n.Working() {
			s.Nodes[i].State, s.Nodes[i].DownAfter = cluster.Down, last.LastNode
		}
		s.Nodes[i].Presumed = true
	}
	if c.restoresBackup() {
		s.Nodes = nil
	}
	var voters []state.Voter
	for _, d := range founders {
		if id := admit(s, d.node); d.node.Lasts() && len(voters) < minVoters {
			voters = append(voters, state.Voter{ID: s.Index - uint64(len(voters)), Node: id, Incarnation: d.node.Incarnation})
		}
	}
	s.SetVoters(voters)
	updateSettings(&last.View, &s.View)
	s.NoteLoneZone(true)
	switch {
	case c.restoresBackup():
		c.beginHistory(&s.View, cluster.History{At: now, Restored: true})
		placeCopies(s, founders, now)
	case c.marked():
		c.declareIn(&s.View, 0, now)
	default:
		placement.Distrust(&s.View)
	}
	for _, d := range founders {
		c.noteDisk(s, s.Named(d.node.Name).ID, d.Lineage)
	}
	return s
}

// refound takes up the first state. Nobody hears of it before it is saved, or a restart could found another beside it.
func (c *Control) refound(s *state.State) {
	c.log.Warn("founding a cluster with a new identity, on an operator's word", "cluster", fmt.Sprintf("%016x", s.Cluster), "before", fmt.Sprintf("%016x", s.Predecessor))
	c.install(s, nil)
	c.disk.silentUntil = c.persist(true)
	c.caller.replace(opForce, opRefounded)
}
