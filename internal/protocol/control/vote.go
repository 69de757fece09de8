package control

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/state"
)

// voter is a node's part in the Raft group.
type voter struct {
	group *consensus.Group // nil while it does not vote
	// log is what the node last had as voter logID. While it votes, the group has the log.
	log   consensus.Log
	logID uint64
	// savedBy is the first save that has the log with which this process began to vote.
	savedBy uint64

	rejoin *rejoin  // nil unless it is comparing disks
	askers []string // the addresses that last asked for this node's disk, whether or not it votes
	// addrs has the voters' addresses, which the state cannot have if all moved while they were stopped.
	addrs map[uint64]string

	campaignAt         time.Duration // 0 while a leader is heard
	campaigns          int           // since one was last heard
	rivalAt            time.Duration // when another voter was last heard to stand
	yieldUntil         time.Duration // for so long, it leaves the election to such a one
	lagging            time.Duration // since when the state has been ahead of the group, or 0
	abdicated, refused uint64        // the last terms whose leader gave up, and refused a connection
}

// raftHost connects the group to the node.
type raftHost struct{ *Control }

func (h raftHost) Persist(changed bool) uint64 { return h.persist(changed) }

// SendRaft also tries the state's address. The other may be that of a process which answered once more after it was replaced.
func (h raftHost) SendRaft(to uint64, msg []byte) {
	addrs := []string{h.voterAddr(to)}
	if n := h.voterNode(to); n != nil && n.Addr != addrs[0] {
		addrs = append(addrs, n.Addr)
	}
	h.send(kindRaft, raftMessage{msg}, addrs...)
}

func (h raftHost) Commit(payload []byte) error {
	old := h.state
	if err := h.applyChange(payload, ""); err != nil {
		return err
	}
	if h.leader != nil {
		h.leader.publish(old, payload)
	}
	return nil
}

// voterNode returns the node that has this Raft id, or nil.
func (c *Control) voterNode(id uint64) *cluster.Node {
	for _, v := range c.state.Voters {
		if v.ID == id {
			return c.state.Node(v.Node)
		}
	}
	return nil
}

func (c *Control) voterAddr(id uint64) string {
	if addr, known := c.voter.addrs[id]; known {
		return addr
	}
	if n := c.voterNode(id); n != nil {
		return n.Addr
	}
	return ""
}

func (c *Control) voterAddrs() (addrs []string) {
	for _, v := range c.state.Voters {
		addrs = append(addrs, c.voterAddr(v.ID))
	}
	return addrs
}

func (c *Control) noteVoterAddr(id uint64, addr string) {
	switch n := c.voterNode(id); {
	case n == nil || n.Addr == addr:
		delete(c.voter.addrs, id)
	case c.voter.addrs == nil:
		c.voter.addrs = map[uint64]string{id: addr}
	default:
		c.voter.addrs[id] = addr
	}
}

// appointment is this node's place in the group. Its ID is 0 if it has none.
func (c *Control) appointment() state.Voter {
	for _, v := range c.state.Voters {
		if c.state.Node(v.Node).Name == c.cfg.Name {
			return v
		}
	}
	return state.Voter{}
}

// ownLog is the part of this node's log that follows its state.
func (c *Control) ownLog() consensus.Log {
	if g := c.voter.group; g != nil {
		return g.Log().Rebase(c.state.Mark)
	}
	return c.voter.log.Rebase(c.state.Mark)
}

func (c *Control) startVoting(id uint64, l consensus.Log) {
	v := &c.voter
	if v.group == nil {
		v.savedBy = c.persist(true)
	}
	c.leader, v.rejoin, v.lagging, v.logID, v.log = nil, nil, 0, id, l
	v.group = consensus.Start(id, c.state.VoterIDs(), l, raftHost{c})
	v.group.Synced(c.disk.synced)
}

// restartVoter goes on as a follower, from the newest state. It serves both to step down and to catch up.
func (c *Control) restartVoter() { c.startVoting(c.voter.logID, c.ownLog()) }

// settleVoter makes the node's roles match the state.
func (c *Control) settleVoter() {
	v, mine := &c.voter, c.appointment()
	if g := v.group; g != nil && (g.ID() != mine.ID || g.Err() != nil) {
		v.log, v.group, c.leader = c.ownLog(), nil, nil
		if c.cfg.Parting = 0; g.Err() != nil {
			c.log.Error("this voter's log contradicts the group's, so it compares disks again", "cause", g.Err())
		}
	}
	switch {
	case mine.ID == 0, c.marked():
		v.rejoin = nil
	case v.group != nil:
	case mine.Incarnation == c.incarnation && v.logID != mine.ID:
		c.startVoting(mine.ID, consensus.Log{}.Rebase(c.state.Mark))
	default:
		c.settleRejoin(mine.ID)
	}
	switch leads := v.group != nil && v.group.Leads(); {
	case leads && c.leader == nil && c.timeInDispute():
		c.giveUpTime("this node's clock may have run ahead of the cluster's")
	case leads && (c.leader == nil || c.leader.term != v.group.Term()):
		c.becomeLeader()
	case !leads && c.leader != nil && !c.leader.handsOver:
		c.abdicate() // a higher term ended it, perhaps a restarted voter's, and no election need be under way
	case !leads:
		c.leader = nil
	}
	if c.leader != nil {
		c.leader.settle()
	}
}

func (c *Control) tickVoter() {
	v := &c.voter
	if v.group == nil {
		return
	}
	// Raft sends no snapshots here: a voter gets states as every node does.
	switch {
	case !c.state.Mark.After(v.group.Base()) || c.leader != nil && c.leader.term >= c.state.Mark.Term:
		v.lagging = 0
	case v.lagging == 0:
		v.lagging = c.now
	case c.now-v.lagging >= retry:
		c.restartVoter()
	}
	if c.led() || c.diskStalled {
		v.campaignAt, v.campaigns = 0, 0
		return
	}
	if v.campaignAt == 0 {
		rank := time.Duration(c.campaignRank())
		ahead := min(rank, 2) // the last leader may be the only one that can win
		v.campaignAt = c.now + max(rank*electionStagger, ahead*c.candidacyTime())
		v.yieldUntil = c.now + ahead*c.electionTime()
	}
	yields := c.now < min(v.yieldUntil, v.rivalAt+c.electionTime())
	// A slow disk delays votes, and a new campaign would waste those under way.
	if c.now >= v.campaignAt && !yields && c.disk.synced == c.disk.begun {
		// An election takes two round trips, so the wait grows until one has time to end.
		wait := max(beat<<min(v.campaigns/4, 2), c.electionTime())
		v.campaignAt, v.campaigns = c.now+wait+time.Duration(c.cfg.Rand.Int64N(int64(2*wait))), v.campaigns+1
		v.group.Campaign()
	}
}

// campaignRank is this voter's turn to stand for election. The last leader goes last.
func (c *Control) campaignRank() int {
	rank := 0
	for _, v := range c.state.Voters {
		if v.Node == c.follower.leader || c.state.Node(v.Node).State != cluster.Up {
			continue
		}
		if v.ID == c.voter.logID {
			return rank
		}
		rank++
	}
	return 2 * maxVoters
}

func (c *Control) onRaft(m *message, r raftMessage) error {
	g, f := c.voter.group, &c.follower
	if g == nil {
		return nil
	}
	loyal := c.leader != nil || c.led() && f.doubted == 0 && c.now-f.heard < electionTimeout-2*beat
	term := g.Term()
	heard, err := g.Step(r.Data, loyal)
	if g.Term() > term && c.voter.campaignAt != 0 {
		c.voter.campaignAt = max(c.voter.campaignAt, c.now+max(2*beat, c.electionTime())) // let the election that has begun end
	}
	n := c.voterNode(heard.From)
	if n == nil {
		return err
	}
	c.noteVoterAddr(heard.From, m.From)
	switch {
	case heard.FromLeader:
		c.hearLeader(n.ID, m.From, g.Term())
	case heard.InTerm && c.leader != nil:
		c.leader.voterHeard[heard.From] = c.now
	default:
		c.voter.rivalAt = c.now
	}
	return err
}

func (c *Control) stepDown(cause string) {
	c.log.Warn("giving up the leadership of the control group", "cause", cause)
	c.abdicate()
	c.restartVoter()
}

// abdicate ends this node's leadership, and tells the voters not to wait for the timeout.
func (c *Control) abdicate() {
	c.send(kindAbdicate, abdication{c.leader.term}, c.voterAddrs()...)
	c.leader = nil
	c.loseLeader()
}

func (c *Control) onAbdicate(_ *message, a abdication) error {
	if a.Term == c.follower.term && c.leader == nil {
		c.voter.abdicated = a.Term
		c.loseLeader()
	}
	return nil
}

// broken reports whether committed entries may have been lost between two terms.
func broken(earlier, later uint64) bool { return earlier/consensus.Era != later/consensus.Era }

func (c *Control) whyNoLeader() string {
	if j := c.voter.rejoin; j != nil && len(j.awaited) > 0 && c.now-c.follower.heard >= compareGrace {
		return j.why()
	}
	if c.now-c.follower.heard < groupLost {
		return "waiting for the control group to elect a leader"
	}
	var names []string
	for _, v := range c.state.Voters {
		names = append(names, c.state.Node(v.Node).Name)
	}
	slices.Sort(names)
	return noLeaderAdvice(names)
}
