package replication

import (
	"bytes"
	"slices"
	"time"

	"rove.example/rove/internal/base/invariant"
	"rove.example/rove/internal/model/cluster"
)

const (
	// The wait before asking again doubles between these, or a busy candidate would drown in its own answers.
	firstPrepareWait, lastPrepareWait = 100 * time.Millisecond, time.Second
	// fetchTimeout is how long the member with the best log may bring none of it, before another election looks again.
	fetchTimeout = 2 * time.Second
	// A promise brings up to offerBytes of entries, and the answer to a fetch at least one and about fetchBytes.
	offerBytes, fetchBytes = 4 << 10, 64 << 10
	// awaitDisksFor is how long silent acceptors are waited for, where the restarted ones suffice unless two of their disks are old.
	awaitDisksFor = 10 * time.Second
	stuckAfter    = 3 * time.Second
)

// election is a candidate's work, from its first Prepare until it leads.
type election struct {
	state        State
	promises     []promise // its own first
	began, askAt time.Duration
	evidence     evidence

	// Once the promises suffice:
	best      *promise
	matched   uint64
	fetchedAt time.Duration
}

type promise struct {
	from cluster.NodeID
	promiseMessage
}

func (e *election) find(node cluster.NodeID) *promise {
	for i := range e.promises {
		if e.promises[i].from == node {
			return &e.promises[i]
		}
	}
	return nil
}

// mayLead reports whether the member is the shard's home, or a holder that has every state.
func (g *Group) mayLead() bool {
	p, self := g.placement, g.placement.Member(g.node.self)
	switch {
	case self == nil || self.Away || g.behind || g.diverged || p.Mode == cluster.Force:
		return false
	case self.Node == p.Home():
		return true
	}
	return p.Mode == cluster.Normal && self.Has == cluster.States && g.machine.Level() == cluster.States && (!self.Stale || g.homeLacksStates())
}

func (g *Group) homeLacksStates() bool { return g.placement.Members[0].Has < cluster.States }

// mustLead reports whether the member campaigns without being asked.
func (g *Group) mustLead() bool {
	return g.mayLead() && (g.placement.Home() == g.node.self || g.homeLacksStates())
}

// Campaign tries to take the lead, if this member may. That is safe at any time.
func (g *Group) Campaign() {
	g.Wake()
	if g.placement == nil || !g.mayLead() {
		return
	}
	position := slices.IndexFunc(g.placement.Members, func(m cluster.Member) bool { return m.Node == g.node.self })
	invariant.Check(position < MaxMembers, "a ballot can name its owner")
	g.promise(g.promised.next(g.placement.Epoch, position))
	g.apply()
	own := promise{from: g.node.self, promiseMessage: promiseMessage{Position: g.Position(), trimmed: g.Trimmed()}}
	g.election = &election{state: Campaigning, promises: []promise{own}, began: g.node.Now()}
	g.hear(g.node.witnessedIn(g.log.shard))
	g.node.Stats.Elections++
	g.machine.StateChanged()
	g.tickElection(g.node.Now())
}

func (g *Group) tickElection(now time.Duration) {
	e := g.election
	switch {
	case e.state != Campaigning || now < e.askAt:
	case e.best == nil:
		e.askAt = now + min(firstPrepareWait+now-e.began, lastPrepareWait)
		for _, node := range g.placement.Acceptors() {
			if e.find(node) == nil {
				g.prepare(node, false)
			}
		}
		g.countPromises()
	case now-e.fetchedAt >= fetchTimeout+g.node.peers.lateAfter():
		g.Campaign()
	default:
		g.fetch()
	}
}

func (g *Group) prepare(to cluster.NodeID, fetch bool) {
	m := prepareMessage{g.Position(), max(g.commit, g.election.matched), fetch}
	g.node.send(to, m.append(g.begin(KindPrepare, g.promised)))
}

func (g *Group) fetch() {
	g.election.askAt = g.node.Now() + fetchTimeout/2
	g.prepare(g.election.best.from, true)
}

// handlePrepare promises. The answer counts entries that are not synced yet, since their acknowledgements are still to come.
func (g *Group) handlePrepare(from cluster.NodeID, ballot Ballot, m *prepareMessage) {
	repeated := ballot == g.promised
	if !g.admits(from, ballot) || g.diverged {
		return
	}
	g.apply()
	l, answer := &g.log, promiseMessage{Position: g.Position(), watermark: g.node.watermark, trimmed: g.Trimmed()}
	answer.witnessed = g.node.witnessedIn(l.shard)
	answer.prev = min(max(l.base, m.matched), l.end())
	if l.has(m.End, m.Last) {
		answer.prev = m.End
	}
	answer.prevBallot = l.ballotAt(answer.prev)
	b := answer.appendHead(g.begin(KindPromise, ballot))
	switch {
	case answer.Compare(m.Position) <= 0:
	case m.fetch:
		b, _ = l.encode(b, answer.prev, l.end(), fetchBytes, nil)
	case !repeated && answer.prev >= l.paged && len(l.framed(l.paged, l.end())) <= offerBytes+pageBytes:
		b, _ = l.encode(b, answer.prev, l.end(), offerBytes, nil)
	}
	g.node.send(from, b)
}

func (g *Group) handlePromise(from cluster.NodeID, ballot Ballot, m *promiseMessage) error {
	e := g.election
	if _, err := m.check(g.node.Readable); err != nil || ballot != g.promised || e == nil || e.state != Campaigning {
		return err
	}
	g.node.RaiseWatermark(m.watermark)
	g.hear(m.witnessed)
	switch {
	case e.best == nil && e.find(from) == nil:
		m.entries = bytes.Clone(m.entries)
		e.promises = append(e.promises, promise{from, *m})
		g.countPromises()
	case e.best != nil && e.best.from == from:
		if end, _ := m.end(); end > e.matched { // a repeated answer must not start a second chain of fetches
			g.takeBestLog(m)
		}
	}
	return nil
}

// countPromises chooses the best log once no commit of any unsealed epoch can be missing from all who have promised.
func (g *Group) countPromises() {
	e := g.election
	best := &e.promises[0]
	for i := range e.promises {
		if p := &e.promises[i]; p.Compare(best.Position) > 0 {
			best = p
		}
	}
	e.evidence = g.weigh(g.placement.Present())
	for _, past := range g.inDoubt(best.Position) {
		e.evidence = max(e.evidence, g.weigh(past))
	}
	if g.lacksWitnessed(best.End) {
		e.evidence = lacking
	}
	if e.evidence == lacking || e.evidence == likely && g.node.Now()-g.awaitedSince() < awaitDisksFor {
		return
	}
	e.best = best
	g.takeBestLog(&e.best.promiseMessage)
}

// awaitedSince returns when the wait for the silent began. For those that are no longer present, it spans epochs.
func (g *Group) awaitedSince() time.Duration {
	if slices.ContainsFunc(g.placement.Present().Acceptors, func(a cluster.Acceptor) bool { return g.election.find(a.Node) == nil }) {
		return g.epochBegan
	}
	return g.unsealedAt
}

// Awaited is how long a member that is Elected has waited for acceptors that it then went on without.
func (g *Group) Awaited() time.Duration {
	if g.election.evidence != likely {
		return 0
	}
	return awaitDisksFor
}

// evidence is how well the promises cover one epoch's commits.
type evidence uint8

const (
	sure   evidence = iota
	likely          // unless several disks are old
	lacking
)

// weigh counts the acceptors that may have synced an entry without showing it. It takes a quorum of them to hide a commit.
func (g *Group) weigh(epoch cluster.Epoch) evidence {
	return g.weighWith(epoch, func(cluster.NodeID) bool { return false })
}

// weighWith takes some of the silent acceptors to have promised, with logs that have not gone back.
func (g *Group) weighWith(epoch cluster.Epoch, assumed func(cluster.NodeID) bool) evidence {
	silent, restarted, bad := 0, 0, 0
	for _, a := range epoch.Acceptors {
		p := g.election.find(a.Node)
		switch {
		case p == nil && !assumed(a.Node):
			silent++
		case !a.Restarted:
		case a.Replaced, p != nil && g.hasGoneBack(p) && !g.restored:
			restarted, bad = restarted+1, bad+1
		default:
			restarted++
		}
	}
	switch {
	case silent+restarted < epoch.Quorum:
		return sure
	case epoch.MayHideCommit(silent, restarted, bad):
		return lacking
	case silent == 0: // waiting would show nothing more
		return sure
	}
	return likely
}

// ExpectOldDisks says whether an operator has declared a restore for which the shard is yet to be reset.
// An election then goes on from logs that have gone back.
func (g *Group) ExpectOldDisks(restored bool) { g.restored = restored }

// hasGoneBack reports whether a keeper lacks entries that another member knows every keeper to have synced.
func (g *Group) hasGoneBack(p *promise) bool {
	m := g.placement.Member(p.from)
	return m != nil && m.Has != cluster.Nothing && slices.ContainsFunc(g.election.promises, func(other promise) bool {
		return other.trimmed > p.End && !g.predatesReset(other.Last)
	})
}

// takeBestLog takes entries of the best log, and asks for more until it has them all.
func (g *Group) takeBestLog(m *promiseMessage) {
	e, l := g.election, &g.log
	if g.Position().Compare(e.best.Position) < 0 {
		if !l.has(m.prev, m.prevBallot) || g.contradicts(&m.batch) {
			e.state, g.behind = Behind, true
			g.machine.StateChanged()
			return
		}
		if !g.joined {
			g.join(g.placement.Member(g.node.self).Wants, 0)
		}
		e.matched, _ = m.end()
		e.fetchedAt = g.node.Now()
		g.take(&appendMessage{batch: m.batch, commit: min(m.Applied, e.matched)})
		g.apply()
	}
	if g.Position().Compare(e.best.Position) < 0 {
		g.fetch()
		return
	}
	if l.applied == 0 {
		g.join(g.placement.Member(g.node.self).Wants, g.machine.Origin())
	}
	e.state = Elected
	g.machine.StateChanged()
}

// Stuck reports whether the member has campaigned for a while, and the acceptors that work may all lack a commit.
func (g *Group) Stuck() bool {
	if g.State() != Campaigning || g.election.evidence != lacking || g.mayYetSuffice() {
		return false
	}
	since := g.election.began
	if len(g.placement.Past) > 0 { // nobody has led in this epoch, and the holders may keep ending each other's campaigns
		since = g.epochBegan
	}
	return g.node.Now()-since >= stuckAfter
}

// mayYetSuffice reports whether acceptors that work have yet to promise, and may then end the election. Those are only slow.
func (g *Group) mayYetSuffice() bool {
	awaited := func(node cluster.NodeID) bool { return g.election.find(node) == nil && g.node.Working(node) }
	if !slices.ContainsFunc(g.placement.Acceptors(), awaited) {
		return false
	}
	return !slices.ContainsFunc(append(slices.Clip(g.placement.Unsealed()), g.placement.Present()), func(epoch cluster.Epoch) bool {
		return g.weighWith(epoch, awaited) == lacking
	})
}
