package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// seat is this node's place in one shard. It is the machine of the shard's log.
type seat struct {
	// What every entry needs comes first, to share cache lines.
	log     *replication.Group
	machine machine
	home    *home   // while it leads and serves
	timers  *timers // once it has led, for as long as it has every state
	set     *Set
	peerproto.Route
	changed bool
	awake   bool
	replica replica.Replica

	placement *cluster.Shard
	announced replication.Ballot // the last of its own that readers were told of
	parked    parking
	orphans   []orphans
	reportAt  time.Duration
	repair    *repair
	outage    outage
	owed      replica.Headers      // the monitors that a repair has given up, for the next home to mark
	owedAt    replication.Position // of the log that those headers are from
	compare   *comparison
	kept      kept
	offer     offer
	pull      *pull
	undecided *undecided // from a reset until the home logs its history
}

// machine gives a seat the methods that replication needs.
type machine struct {
	*replica.Replica
	st *seat
}

func (s *Set) seat(shard int) *seat {
	if shard >= len(s.seats) {
		s.seats = append(s.seats, make([]*seat, shard+1-len(s.seats))...)
	}
	if s.seats[shard] == nil {
		st := &seat{set: s, Route: peerproto.Route{Shard: shard}, replica: *replica.New(s.disk, shard)}
		st.machine = machine{&st.replica, st}
		st.log = s.logs.NewGroup(shard, &st.machine)
		st.replica.Log, s.seats[shard] = st.log, st
		st.wake()
	}
	return s.seats[shard]
}

// Apply implements replication.Machine.
func (m *machine) Apply(index uint64, encoded []byte) {
	m.st.endDeposedHome() // a group that campaigns applies what is committed before it says that it has stepped down
	var e replica.Entry
	var header replica.Header
	m.ApplyEntry(index, encoded, &e, &header)
	if m.st.timers != nil && e.Op == replica.Write {
		m.st.schedule(e.Key, &header)
	}
	if e.Op == replica.Write && m.st.outage.giveUp != 0 && index > m.st.outage.after {
		m.st.outage = outage{}
	}
	if e.Op == replica.Expire || e.Op == replica.ShedBatches {
		m.st.noteExpiry(e.Key, index)
	}
	if h := m.st.home; h != nil && len(e.Verdicts) > 0 {
		h.publish(e.Batch(index))
	}
}

// Appended implements replication.Machine. The tail is described when it is first read.
func (*machine) Appended([]byte) {}

// StateChanged implements replication.Machine. A home ends at once, and the rest waits for Settle.
func (m *machine) StateChanged() {
	m.st.endDeposedHome()
	m.st.markChanged()
}

// endDeposedHome sees that no home runs unless its group leads, in the same ballot.
func (st *seat) endDeposedHome() {
	if h := st.home; h != nil && (st.log.State() != replication.Leading || st.log.Ballot() != h.ballot) {
		h.resign()
	}
}

// Progressed implements replication.Machine.
func (m *machine) Progressed() {
	if h := m.st.home; h != nil {
		h.answerWaiters()
	} else {
		m.st.markChanged()
	}
}

// CommittedLate implements replication.Machine.
func (m *machine) CommittedLate(ballot replication.Ballot, index uint64) {
	m.st.answerOrphans(ballot, index)
}

func (st *seat) markChanged() {
	if !st.changed {
		st.changed, st.set.changed = true, append(st.set.changed, st)
	}
}

// configure takes the shard's placement in a new view.
func (st *seat) configure(placement *cluster.Shard) {
	if st.placement == nil {
		st.replica.AbandonCopy() // an earlier process began it
	}
	newEpoch := st.placement == nil || st.Epoch != placement.Epoch
	copied := !newEpoch && st.placement.OneCopy && !placement.OneCopy
	st.placement, st.Epoch = placement, placement.Epoch
	if newEpoch {
		st.compare, st.reportAt = nil, 0
	}
	if newEpoch && placement.Mode == cluster.Force && placement.Home() == st.set.env.Self() {
		st.compare = newComparison(st)
	}
	st.log.ExpectOldDisks(st.set.env.View.RestoredSince(placement.History))
	st.log.Configure(placement)
	if copied || st.home == nil && st.log.State() == replication.Leading {
		st.markChanged()
	}
}

// takeUpRole does what the group's state calls for.
func (st *seat) takeUpRole() {
	if st.replica.Has < cluster.States {
		st.timers = nil
	}
	if st.log.Follows() {
		st.owed, st.undecided = replica.Headers{}, nil
	}
	if st.replica.Has != cluster.Keys || st.log.Follows() || st.placement.Home() != st.set.env.Self() {
		st.suspendRepair()
	}
	state := st.log.State()
	if state == replication.Elected || state == replication.Behind {
		st.won()
	}
	if st.log.State() == replication.Leading && st.home == nil && st.retractUndecided() && st.mayServe() {
		st.openHome()
	}
	if state != replication.Following && st.announced != st.log.Ballot() {
		st.announced = st.log.Ballot()
		st.set.watching.each(st.set.env.Now, st.redirect)
	}
	st.resumeParked()
}

// won goes on from an election: it leads with every state, and otherwise first recovers those.
func (st *seat) won() {
	r, self := &st.replica, st.placement.Member(st.set.env.Self())
	if st.log.EndsReset() && st.undecided == nil {
		st.undecided = &undecided{after: st.replica.Applied()}
	}
	if blank := st.log.EndReset(); blank {
		r.Clear()
		r.Assume(st.set.env.NewVersion())
	}
	switch {
	case st.log.State() != replication.Elected:
	case r.Has == cluster.States && self.Wants == cluster.States:
		if st.log.Position().Compare(st.owedAt) != 0 { // the election has brought another leader's entries
			st.owed = replica.Headers{}
		}
		st.log.Lead()
	case r.Has == cluster.Keys && self.Node == st.placement.Home():
		st.repair = newRepair(st, st.repair)
	}
	st.reportAt = 0
}

// mayServe reports whether a leader can take commits. After a restart of most members, the view must first give
// the shard a new history, and the leader must see in the tables whether an earlier one has logged that.
func (st *seat) mayServe() bool {
	return st.set.env.Leaders()[st.Shard].Normal && (st.log.AppliedInherited() || st.hasLoggedHistory())
}

func (st *seat) tick() {
	now := st.set.env.Now
	if len(st.parked.messages) > 0 && now-st.parked.since >= parkFor {
		st.set.env.Stats.Unserved += uint64(len(slices.DeleteFunc(st.takeParked(), func(p parkedMessage) bool { return p.message[0] == peerproto.KindAppeal })))
	}
	st.noteTrimmed()
	if !st.replica.Indexed() {
		st.set.unindexed = append(st.set.unindexed, st)
	}
	if st.outage.giveUp != 0 {
		st.reviewOutage()
	}
	switch {
	case st.compare != nil:
		st.compare.tick()
	case st.repair != nil && st.log.State() == replication.Elected:
		st.repair.tick()
	}
	if now >= st.reportAt {
		st.reportNews()
	}
}

// canDrop reports whether the shard is fully copied without this node, which has no seat in it.
func (st *seat) canDrop() bool {
	p := st.placement
	return !slices.Contains(p.Former, st.set.env.Self()) && !st.log.Diverged() &&
		(st.replica.Wants == cluster.Nothing || p.Mode == cluster.Normal && !slices.ContainsFunc(p.Members, isIncomplete))
}

func (st *seat) drop() {
	st.takeParked()
	st.log.Drop()
	st.replica.Save()
	st.set.seats[st.Shard], st.repair = nil, nil
}

// others lists the members and former members besides this node.
func (st *seat) others() []cluster.NodeID {
	nodes := slices.Clone(st.placement.Former)
	for _, m := range st.placement.Members {
		nodes = append(nodes, m.Node)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(id cluster.NodeID) bool { return id == st.set.env.Self() })
}
