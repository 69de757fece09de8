package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

// A node keeps this much of the latest changes, for nodes that missed some.
const (
	historyChanges = 64
	historyBytes   = 128 << 10
)

// referralGap is the least time between two referrals that a node follows. Nodes that name
// each other as the leader would otherwise keep it going round, and every repeated frame would add a round.
const referralGap = 5 * ms

// follower is a node's contact with the leader, and its way to newer states.
type follower struct {
	leader        cluster.NodeID
	leaderAddr    string
	term          uint64
	heard         time.Duration // from the leader; or when the wait for one began
	pinged        time.Duration // the stamp of its last ping
	patience      time.Duration // that the leader gets
	doubted       time.Duration // when the leader's connection broke, or 0
	lost          bool          // the leader is known to be gone
	news          bool          // the leader should hear this node's status now
	leaveAt       time.Duration
	stoppedAt     uint64 // the index at which this node stopped counting as working
	seekTimer     timer
	seekRound     int
	referredAt    time.Duration // when it last followed a referral, or 0
	leaderKnownAt time.Duration // when it first heard of one, or 0
	offerTimer    timer
	accompanied   time.Duration      // when it last heard a lasting node, while it heard no leader
	couriers      map[string]courier // by the address that they pass messages on to

	history    []state.Change
	aheadAddr  string // a node that has a newer state
	aheadIndex uint64
	fetchTimer timer
	fetchWait  time.Duration
}

// node describes this process.
func (c *Control) node() cluster.Node {
	return cluster.Node{
		ID: c.self, Name: c.cfg.Name, Addr: c.cfg.Addr, Incarnation: c.incarnation,
		Holds: c.cfg.Holds, Stays: c.cfg.Stays, Timeouts: c.cfg.Timeouts, Zone: c.cfg.Zone, CopyTime: c.copyTime, Format: cluster.Format,
	}
}

func (c *Control) status(term uint64, stamp time.Duration) status {
	s := status{c.node(), c.leaving, c.diskStalled, term, stamp, clockStatus{c.now, c.clock.drag}, c.restarting, c.stopwatch.last, c.offeredLineage(), c.strain.asks(), c.usage, c.observer.unheard, c.strays, 0}
	if s.Lineage != nil {
		s.Parting = c.cfg.Parting
	}
	return s
}

func (c *Control) sendStatus(term uint64, stamp time.Duration, addrs ...string) {
	c.send(kindStatus, c.status(term, stamp), addrs...)
}

func (c *Control) onStatus(m *message, s status) error {
	switch {
	case s.Node.State != cluster.Up:
		return codec.ErrMalformed
	case c.leader != nil:
		if m.Cluster == 0 && m.Seeds != 0 && m.Seeds != c.state.Seeds { // it may know this node by another address, and then heeds no ping
			c.refer(m.From)
		}
		c.leader.gaugeClock(m, s)
		c.leader.onStatus(s, m.Time)
	case c.cluster != 0 && s.Term == 0:
		c.refer(m.From)
		c.offerErrands(m)
		if !s.Leaving && !s.Restarting {
			c.departure.company = c.now
		}
	}
	return nil
}

func (c *Control) refer(addrs ...string) { c.sendMessage(c.referral(), addrs) }

func (c *Control) referral() message {
	leader := ""
	if c.led() {
		leader = c.follower.leaderAddr
	}
	return c.newMessage(kindRefer, referral{leader})
}

func (c *Control) onRefer(_ *message, r referral) error {
	if r.Leader != "" {
		c.follower.leaderKnownAt = cmp.Or(c.follower.leaderKnownAt, c.now)
	}
	if f := &c.follower; !c.led() && (f.referredAt == 0 || c.now-f.referredAt >= referralGap) {
		f.referredAt = c.now
		c.sendStatus(0, 0, r.Leader)
	}
	return nil
}

func (c *Control) onPing(m *message, p ping) error {
	// The copy of a ping that has come directly would put a dead leader's replacement off.
	repeated := p.Through != "" && p.Term == c.follower.term && p.Stamp <= c.follower.pinged
	if !repeated && p.Term >= c.state.Mark.Term && (p.Term >= c.follower.term || !c.led()) {
		c.hearLeader(p.Leader, m.From, p.Term)
		c.follower.pinged = p.Stamp
		c.follower.patience, c.strain.allowed = min(p.Patience, mostPatience), min(p.Allowed, mostPatience)
		c.distances = p.Distances
		c.heedDrags(p.Drags)
		c.heedSkew(m, &p)
		c.notePing()
	}
	if p.Through != "" {
		c.sendThrough(p.Through, kindStatus, c.status(p.Term, p.Stamp), m.From)
	} else {
		c.sendStatus(p.Term, p.Stamp, m.From)
	}
	return nil
}

func (c *Control) hearLeader(id cluster.NodeID, addr string, term uint64) {
	f := &c.follower
	f.leaderKnownAt = cmp.Or(f.leaderKnownAt, c.now)
	c.endPledge()
	changed := f.term != term
	if changed && c.leader != nil && c.leader.term < term {
		c.stepDown("another node leads")
	}
	if !changed && f.lost && c.voter.abdicated == term {
		return
	}
	f.leader, f.leaderAddr, f.term, f.heard, f.doubted, f.lost = id, addr, term, c.now, 0, false
	if changed {
		c.log.Info("the control group has a new leader", "leader", addr, "term", term)
		f.patience = 0
		c.caller.hurry()
	}
}

func (c *Control) leaderTimeout() time.Duration {
	timeout := electionTimeout + c.follower.patience
	if c.voter.group != nil || !c.admitted {
		return timeout
	}
	return timeout + 2*(beatFor(len(c.state.Nodes))-beat)
}

// led reports whether this node hears a leader.
func (c *Control) led() bool {
	f := &c.follower
	return c.leader != nil || f.leader != 0 && !f.lost && c.now-f.heard < c.leaderTimeout()
}

// loseLeader notes that the leader is gone, without waiting for the timeout.
func (c *Control) loseLeader() {
	c.follower.lost, c.follower.doubted = true, 0
}

func (c *Control) tickFollower() {
	f := &c.follower
	c.tickCouriers()
	if f.doubted != 0 && c.leader == nil {
		c.sendStatus(0, 0, f.leaderAddr)
		if c.now-f.doubted >= refusedTimeout {
			c.loseLeader()
		}
	}
	switch {
	case !c.led(), c.stranded(): // the leader may not hear it
		c.seek()
		if f.news && c.led() {
			c.sendStatus(0, 0, f.leaderAddr)
		}
	case f.news, !c.admitted && f.seekTimer.due(c.now, c.knockEvery()):
		c.sendStatus(0, 0, f.leaderAddr)
	}
	f.news = false
	if f.aheadIndex > c.state.Index && f.fetchTimer.due(c.now, f.fetchWait) {
		c.send(kindFetch, nil, f.aheadAddr)
		f.fetchWait, f.aheadIndex = min(2*f.fetchWait, time.Second), 0
	}
}

// knockEvery is how often a node asks to be admitted. One that joins through the seeds asks less
// often the longer it has waited, since hundreds that start together would keep the seeds too busy to admit any.
// A member that has restarted keeps its pace, since founders that came back empty listen for it only for listenFirst.
func (c *Control) knockEvery() time.Duration {
	if c.self != 0 || c.founder() || c.state.Named(c.cfg.Name) != nil {
		return beat
	}
	return min(max(beat, (c.now-c.started)/4), slowestKnock)
}

// seek looks for the leader. It also tells founders that came back empty that their cluster lives.
func (c *Control) seek() {
	f := &c.follower
	if !f.seekTimer.due(c.now, max(min(beatFor(len(c.state.Nodes)), 4*beat), c.knockEvery())) {
		return
	}
	f.seekRound++
	addrs := slices.Clone(c.cfg.Seeds)
	if s := c.state; s.Index > 0 {
		addrs = append(addrs, s.Node(s.Voters[f.seekRound%len(s.Voters)].Node).Addr, s.Nodes[c.cfg.Rand.IntN(len(s.Nodes))].Addr)
		slices.Sort(addrs)
	}
	c.sendStatus(0, 0, slices.Compact(addrs)...)
}

// noteIndex remembers where a newer state can be had. The fetch waits a moment, as the change is usually on its way.
func (c *Control) noteIndex(addr string, index uint64) {
	if f := &c.follower; index > c.state.Index && index >= f.aheadIndex {
		if f.fetchWait == 0 {
			f.fetchWait, f.fetchTimer = retry, timer{c.now + retry/5, true}
		}
		f.aheadAddr, f.aheadIndex = addr, index
	}
}

func (c *Control) onFetch(m *message) error {
	if m.Index >= c.state.Index {
		return nil
	}
	for i, change := range c.follower.history {
		if from, _ := change.Span(); from == m.Index && m.Branch == c.state.Branch() && m.Line == c.line() {
			c.sendChanges(c.follower.history[i:], m.From)
			return nil
		}
	}
	c.sendChanges([]state.Change{c.whole()}, m.From)
	return nil
}

func (c *Control) sendChanges(changes []state.Change, addrs ...string) {
	c.send(kindChanges, changeList{Changes: changes}, addrs...)
}

func (c *Control) onChanges(m *message, list changeList) error {
	for _, change := range list.Changes {
		if err := c.applyChange(change, m.From); err != nil && !errors.Is(err, state.ErrOtherBase) {
			return err
		}
	}
	if len(list.PassTo) > 0 {
		c.sendChanges(list.Changes, list.PassTo...)
	}
	return nil
}

// applyChange takes a committed change, unless the state already includes it.
func (c *Control) applyChange(change state.Change, sender string) error {
	from, to := change.Span()
	if to <= c.state.Index || c.fatal != nil {
		return nil
	}
	next, err := c.stateAfter(change, sender)
	if err != nil {
		return err
	}
	if err := checkFormat(&next.View); err != nil {
		c.fail(err)
		return err
	}
	if c.losesRules(next) {
		c.fail(fmt.Errorf("the cluster has gone on without rules that this node has used: %w", ErrStartAgain))
		return nil
	}
	if from == 0 {
		change = nil
	}
	c.install(next, slices.Clone(change))
	return nil
}

// install makes a committed state this node's. change leads to it from the present one, or is nil.
func (c *Control) install(next *state.State, change state.Change) {
	old, f := c.state, &c.follower
	next.CountVotersBehind()
	next.CountCrowdedZone()
	c.noteMissed(old, next)
	if len(next.Voters) < len(old.Voters) { // a restart would wait for the one that has gone
		c.persist(true)
	}
	if old.Index > 0 && next.Cluster != old.Cluster {
		c.cluster, c.recovery, c.pledge, c.prepared, c.stranger, f.heard = next.Cluster, nil, pledge{}, prepared{}, stranger{}, c.now
		c.persist(true)
	}
	c.state, f.fetchWait = next, 0
	f.remember(change)
	me := next.Named(c.cfg.Name)
	admitted := me != nil && me.Incarnation == c.incarnation
	switch {
	case admitted && c.self != 0 && me.ID != c.self:
		c.fail(errors.New("the cluster gave this node a new id after it lost track of it: start it again"))
	case admitted:
		if !c.admitted || old.Node(me.ID).Working() != me.Working() {
			f.stoppedAt = next.Index
			c.persist(true)
		}
		if !c.admitted || old.Timeouts != next.Timeouts {
			c.noteTimeouts(next.Timeouts)
		}
		c.self = me.ID
		c.showView()
	case c.self == 0:
	case !c.admitted || me == nil || broken(old.Mark.Term, next.Mark.Term):
	case change == nil && me.Addr == c.cfg.Addr && me.Displaced != c.incarnation: // the state names an earlier process of this machine
		c.fail(fmt.Errorf("this node was admitted by voters with old disks, whose cluster had gone on without them: %w", ErrStartAgain))
	default:
		c.fail(fmt.Errorf("a newer process named %q has joined the cluster, at %s", me.Name, me.Addr))
	}
	c.admitted = admitted
}

// showView lets an admitted process work under its state. Its time can't go back from then on, so it first waits for any doubt about that to end.
func (c *Control) showView() {
	if len(c.state.Shards[0].Members) > 0 && (c.view != nil || !c.DoubtsTime()) {
		c.settleSteadiness()
		c.view = &c.state.View
	}
}

func (f *follower) remember(change state.Change) {
	if change == nil {
		f.history = nil
		return
	}
	f.history = append(f.history, change)
	size := 0
	for _, kept := range f.history {
		size += len(kept)
	}
	for len(f.history) > historyChanges || len(f.history) > 1 && size > historyBytes {
		size -= len(f.history[0])
		f.history = slices.Delete(f.history, 0, 1)
	}
}
