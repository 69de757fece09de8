package replication

import (
	"iter"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/invariant"
	"rove.example/rove/internal/model/cluster"
)

// Machine is what a Group's entries are applied to, and hears what becomes of the group.
type Machine interface {
	// Apply takes the next committed entry. It is valid during the call, which must not change the group.
	Apply(index uint64, entry []byte)
	// Appended says that another member's entry has joined the log.
	Appended(entry []byte)
	// Ready reports whether the next committed entry can be applied without waiting for the disk. If not, a follower tries again at its next tick.
	Ready() bool
	// Truncated says that entries which were not applied have been dropped.
	Truncated()
	// Dropping says that applied entries are about to leave the log. The call must not change the group.
	Dropping()
	// Clear deletes the tables, since the log does not go on from where they are.
	Clear()
	// SetAside saves what the tables and the log hold, before either is given up while it may still be needed. It may log a record.
	SetAside()
	// Join says what the tables are to hold from now on, and the origin of the leader's.
	// With fromStart, they will be given every entry that the log ever had.
	Join(role cluster.Level, origin uint64, fromStart bool)
	// Role and Origin are as at the last Join. Level is how much of all that was ever applied the tables hold.
	Role() cluster.Level
	Origin() uint64
	Level() cluster.Level
	// AppendWhole appends the entry at an index, which is not applied yet, in a form that builds on no earlier one.
	AppendWhole(b []byte, index uint64) []byte

	// StateChanged says that State or Leader has.
	StateChanged()
	// Progressed tells a leader's machine that members have answered, and that what they committed is applied.
	Progressed()
	// CommittedLate says that the log of a ballot in which the member no longer leads is committed through an index.
	// Those entries may not be applied yet. The call must not change the group.
	CommittedLate(ballot Ballot, index uint64)
}

// State is what a member does in its group.
type State uint8

// The states.
const (
	Following   State = iota
	Campaigning       // it is gathering promises, or entries
	Elected           // it has every committed entry, and may call Lead
	Behind            // it won, but the entries that follow its log are gone
	Leading
)

// hot is the part of a Group that every entry needs, in few cache lines.
type hot struct {
	node       *Node
	machine    Machine
	leader     *leader   // while it leads
	election   *election // from Campaigning until Leading
	placement  *cluster.Shard
	epoch      uint64 // of that
	promised   Ballot // it refuses earlier ones
	commit     uint64
	trimTo     uint64 // every keeper has synced the log through here
	retainFrom uint64 // see Retain
	matched    uint64 // the log is that of the promised ballot's leader through here
	heardAt    time.Duration
	appealedAt time.Duration  // by the first appeal since the leader was last heard
	demotion   *cluster.Level // the role that this ballot's leader has given it, while it keeps its states
	following  bool           // it has taken entries in the promised ballot
	proposing  bool           // it is in the node's list of that name
	postponed  uint8          // ticks for which the machine has not been ready
	queued     bool           // in the node's committed
	awake      bool
	unsaved    bool
	joined     bool
	diverged   bool
	log        log
}

// Group is one member's part in one shard's log.
type Group struct {
	hot
	epochBegan time.Duration
	unsealedAt time.Duration // since when there have been past epochs, and no further member has gone away
	formers    formers
	inquiredAt time.Duration
	testimony  Commit // the latest that other nodes have told it of
	behind     bool   // it has been in that state, in this epoch
	restored   bool   // see ExpectOldDisks
}

// NewGroup gives the node an empty log for a shard.
func (n *Node) NewGroup(shard int, m Machine) *Group {
	if shard >= len(n.groups) {
		n.groups = append(n.groups, make([]*Group, shard+1-len(n.groups))...)
	}
	n.logs++
	n.store.room = n.Share(spareBytes) / n.logs
	n.groups[shard] = &Group{hot: hot{node: n, machine: m, log: log{shard: shard, store: &n.store}}}
	return n.groups[shard]
}

// Configure takes the shard's placement in a new view.
func (g *Group) Configure(placement *cluster.Shard) {
	g.Wake()
	last := g.placement
	g.placement, g.epoch = placement, placement.Epoch
	resumed := placement.Resumed
	if g.log.applied > resumed.Index && g.log.ballotAt(g.log.applied).Epoch < resumed.Epoch && placement.Mode != cluster.Force {
		g.diverged = true
	}
	if last != nil && last.Epoch == placement.Epoch {
		return
	}
	if last == nil { // an earlier process may have made promises in any earlier epoch
		g.promise(Ballot{Epoch: placement.Epoch})
	}
	if last == nil || len(last.Past) == 0 || hasGoneAway(last, placement) {
		g.unsealedAt = g.node.Now()
	}
	g.epochBegan, g.heardAt, g.behind = g.node.Now(), g.node.Now(), false
	g.diverged = g.diverged && (last == nil || last.Resets == placement.Resets)
	g.stepDown()
	if g.mustLead() {
		g.Campaign()
	} else {
		g.machine.StateChanged()
	}
}

func hasGoneAway(last, next *cluster.Shard) bool {
	return slices.ContainsFunc(last.Members, func(before cluster.Member) bool {
		now := next.Member(before.Node)
		return !before.Away && now != nil && now.Away
	})
}

// promise makes the member refuse earlier ballots. That needs no sync, since a new process begins a new epoch.
func (g *Group) promise(ballot Ballot) {
	g.stepDown()
	g.promised, g.matched, g.following, g.appealedAt, g.demotion = ballot, 0, false, 0, nil
}

func (g *Group) stepDown() {
	if g.leader != nil {
		g.logProposals()
		g.leader.release()
		if g.commit < g.leader.logged {
			g.keepFormer()
		}
	}
	g.leader, g.election = nil, nil
}

// State is what the member does now.
func (g *Group) State() State {
	switch {
	case g.leader != nil:
		return Leading
	case g.election != nil:
		return g.election.state
	}
	return Following
}

// Leader returns the member that leads or means to, as far as this one knows, and its ballot.
func (g *Group) Leader() (cluster.NodeID, Ballot) {
	first, members := Ballot{Epoch: g.placement.Epoch}, g.placement.Members
	if !g.promised.After(first) || g.promised.owner() >= len(members) {
		return g.placement.Home(), first
	}
	return members[g.promised.owner()].Node, g.promised
}

// Follows reports whether the member has taken entries from the leader of the ballot that it has promised.
func (g *Group) Follows() bool { return g.following }

// Diverged reports whether the member has applied entries that the shard has gone on without, and that no reset has given up. It takes no others.
func (g *Group) Diverged() bool { return g.diverged && !g.predatesReset(g.log.ballotAt(g.log.applied)) }

// Shard is the shard's number.
func (g *Group) Shard() int { return g.log.shard }

// Position says how far the log has come.
func (g *Group) Position() Position {
	return Position{Last: g.log.newest.ballot, Applied: g.log.applied, End: g.log.end()}
}

// Applied is the index of the last entry that the machine was given.
func (g *Group) Applied() uint64 { return g.log.applied }

// Committed is the index through which the machine is about to be given entries.
func (g *Group) Committed() uint64 { return g.commit }

// Trimmed is the index through which every keeper is known to have synced the log.
func (g *Group) Trimmed() uint64 { return max(g.trimTo, g.log.base) }

// Base is the index through which this member's entries are gone.
func (g *Group) Base() uint64 { return g.log.base }

// End is the index of the last entry.
func (g *Group) End() uint64 { return g.log.end() }

// Entry returns one after Applied, which is valid until the group changes. A leader's first is empty.
func (g *Group) Entry(index uint64) []byte { return g.log.entry(index) }

// Entries yields the entries after one index and through another, which lie between Base and End.
// Each is valid in the loop's body, which must not use the disk.
func (g *Group) Entries(after, through uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		l := &g.log
		for after < min(l.paged, through) {
			for r := l.pageAfter(after); r.next() && r.index <= through; {
				if r.index > after && !yield(r.index, r.entry) {
					return
				}
				after = max(after, r.index)
			}
		}
		for after < through && yield(after+1, l.entry(after+1)) {
			after++
		}
	}
}

// Rewrite replaces an entry that is not applied yet with another form of it. The caller logs what it needs to do that again.
func (g *Group) Rewrite(index uint64, entry []byte) {
	g.log.entries.replace(int(index-g.log.paged-1), entry)
	g.unsaved = true
}

// accept makes a batch part of the log, which has the entry before it. It drops only entries that conflict.
func (g *Group) accept(b *batch) {
	l := &g.log
	var r batchReader
	for r.begin(b); r.next(); {
		if r.index <= l.applied || l.has(r.index, r.ballot) {
			continue
		}
		if r.index <= l.end() {
			invariant.Check(r.index > g.commit, "a committed entry is never replaced")
			l.truncate(r.index - 1)
			g.machine.Truncated()
		}
		l.push(r.ballot, r.entry)
		g.machine.Appended(r.entry)
	}
}

// contradicts reports whether a batch shows another history than the committed entries here.
func (g *Group) contradicts(b *batch) bool {
	l := &g.log
	for r, more := b.reader(), true; more && r.index <= g.commit; more = r.next() {
		if r.ballot.After(l.ballotAt(g.commit)) || r.index >= l.base && r.ballot != l.ballotAt(r.index) {
			return true
		}
	}
	return false
}

// enqueue has the next Apply attend to the group.
func (g *Group) enqueue() {
	if !g.queued {
		g.Wake()
		g.queued, g.node.committed = true, append(g.node.committed, g)
	}
}

func (g *Group) hasToApply() bool {
	return g.log.applied < g.commit || g.log.drops(g.trimmable())
}

func (g *Group) apply() {
	for g.log.applied < g.commit {
		g.applyNext()
	}
	g.trim()
}

func (g *Group) applyNext() {
	g.log.applied++
	g.machine.Apply(g.log.applied, g.log.entry(g.log.applied))
	g.unsaved = true
}

func (g *Group) trim() {
	l := &g.log
	base, through := l.base, min(g.trimmable(), l.applied)
	if l.drops(through) {
		g.machine.Dropping()
	}
	l.trim(through)
	g.unsaved = g.unsaved || l.base != base // the saved log may list pages that are gone now
}

// join tells the machine its role, if that is news.
func (g *Group) join(role cluster.Level, origin uint64) {
	if g.joined && role == g.machine.Role() && origin == g.machine.Origin() {
		return
	}
	g.apply()
	if role == cluster.Nothing && g.machine.Role() != cluster.Nothing {
		g.keepCopy()
	}
	g.write(codec.Uint(codec.Uint(g.beginRecord(recordJoin), role), origin))
	g.redoJoin(role, origin)
}

func (g *Group) redoJoin(role cluster.Level, origin uint64) {
	g.joined = true
	g.machine.Join(role, origin, g.log.applied == 0)
}

// restart drops the log and the tables, and goes on after an entry of the leader's.
func (g *Group) restart(index uint64, ballot Ballot) {
	g.apply()
	g.keepCopy()
	g.write(ballot.Append(codec.Uint(g.beginRecord(recordRestart), index)))
	g.redoRestart(index, ballot)
}

func (g *Group) redoRestart(index uint64, ballot Ballot) {
	g.redoRestartLog(index, ballot)
	g.machine.Clear()
}

func (g *Group) redoRestartLog(index uint64, ballot Ballot) {
	g.log.restart(index, ballot)
	g.commit, g.trimTo = index, index
	g.machine.Truncated()
}

// Drop deletes the log and the tables, and takes the group from its node.
func (g *Group) Drop() {
	n := g.node
	g.stepDown()
	g.formers = formers{}
	if g.joined || g.log.end() > 0 {
		g.keepCopy()
		g.write(g.beginRecord(recordDrop))
		g.redoDrop()
	}
	if g.unsaved { // also if a replay has done the above
		g.save()
	}
	n.groups[g.log.shard], n.logs = nil, n.logs-1
	n.appeals = slices.DeleteFunc(n.appeals, func(other *Group) bool { return other == g })
}

func (g *Group) redoDrop() {
	g.redoRestart(0, Ballot{})
	g.joined = false
}
