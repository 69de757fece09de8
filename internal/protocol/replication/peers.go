package replication

import (
	"iter"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

const (
	// A peer is late once it has owed an answer for lateFactor times the usual, and at least for minLate.
	minLate    = 2 * time.Millisecond
	lateFactor = 3
	// maxLate bounds that. After an outage, the latest answers are as slow as it was long.
	maxLate = time.Second
	// It is prompt again after so many answers in time. Any longer, and a busy cluster would write to its spares for good.
	promptAnswers = 3
	// It counts as troubled, and is not given the lead back, for holdFactor times as long
	// as it took, up to maxHold. So one that stutters stays troubled.
	holdFactor = 20
	maxHold    = 5 * time.Second
	// One answer moves its peer's mean time by this fraction of the difference. That mean counts for meanLasts.
	meanSteps = 8
	meanLasts = time.Second
	// A peer's peak is its slowest recent answer, and falls by this fraction with each later one.
	peakSteps = 256
	// It counts once the peer has given peakAnswers, and for peakLasts after the last. No peer is late before peakFactor times the least peak.
	peakAnswers = 32
	peakLasts   = 10 * time.Second
	peakFactor  = 2

	// A peer is sent no entries while maxInFlight bytes are on their way to it, and no committed ones while catchUpInFlight are.
	maxInFlight     = 8 << 20
	catchUpInFlight = 256 << 10
	// A shard whose commits wait for a peer goes before those in which that is still a learner.
	awaitedInFlight = 4 * catchUpInFlight
	// Commits go on without a late peer, so nothing else would keep its queue short.
	lateInFlight = 32 << 10
	// But a keeper may always have in flight what it takes in flowTime. The log is kept until it has caught up,
	// and a spare that is needed meanwhile must be sent all of that first. See journal/starved-holders.md.
	flowTime = 150 * time.Millisecond
)

// peers is how promptly the other nodes, and this one's own disk, answer. A node's
// shards share its connections and its disk, so what one shard sees holds for all.
type peers struct {
	byID    map[cluster.NodeID]*peer
	all     []*peer
	timed   []*peer // have a sample
	blocked []*peer
	// usual is the median of the peers' mean times. It rises under overload, which therefore makes nobody late.
	// A median of single answers would not, since the quickest peer gives most of those.
	usual time.Duration
	means []time.Duration
	// leastPeak is of the other nodes. Delays that even the best of them has are the cluster's, and no machine's fault.
	leastPeak time.Duration
	checkedAt time.Duration
	slack     time.Duration
}

type peer struct {
	id       cluster.NodeID
	inFlight int
	flow     int   // the bytes that it has taken in about the last flowTime
	round    round // of appends
	sending  bool  // it is in the node's list of that name
	// sample is the entry whose answer is being timed, and latest the last that was sent.
	sample, latest sending
	overdue        bool          // the sample is
	doubted        int           // it is late until it has given so many more answers in time
	learnsUntil    time.Duration // its link may be full of what it has missed
	troubledUntil  time.Duration
	mean, peak     time.Duration
	answeredAt     time.Duration
	answers        int

	waiting  []*Group // for room in flight
	lateTime time.Duration
	tickedAt time.Duration

	pingedAt, pongFor, pongAt time.Duration
	suspectedAt               time.Duration // when the probe of this peer began
}

type sending struct {
	group  *Group
	ballot Ballot
	index  uint64
	at     time.Duration
}

func (s *sending) obsolete() bool { return s.group.leader == nil || s.group.promised != s.ballot }

func (s *sending) answeredBy(g *Group, index uint64) bool { return s.group == g && index >= s.index }

func newPeers() peers { return peers{byID: map[cluster.NodeID]*peer{}, usual: minLate / lateFactor} }

func (ps *peers) get(id cluster.NodeID) *peer {
	p := ps.byID[id]
	if p == nil {
		p = &peer{id: id}
		ps.byID[id], ps.all = p, append(ps.all, p)
	}
	return p
}

func (ps *peers) lateAfter() time.Duration {
	return min(max(minLate+ps.slack, lateFactor*ps.usual, peakFactor*ps.leastPeak), maxLate)
}

func (p *peer) late() bool { return p.overdue || p.doubted > 0 }

func (p *peer) troubled(now time.Duration) bool { return p.overdue || now < p.troubledUntil }

func (ps *peers) noteSent(p *peer, g *Group, index uint64, now time.Duration) {
	p.latest.group, p.latest.ballot, p.latest.index, p.latest.at = g, g.promised, index, now
	if p.sample.group == nil {
		p.sample = p.latest
		if !slices.Contains(ps.timed, p) {
			ps.timed = append(ps.timed, p)
		}
	}
}

func (ps *peers) noteAnswer(p *peer, g *Group, index uint64, now time.Duration) {
	if p.latest.answeredBy(g, index) {
		p.latest = sending{}
	}
	if !p.sample.answeredBy(g, index) {
		return
	}
	took := now - p.sample.at
	if p.answeredAt == 0 || p.sample.at-p.answeredAt >= meanLasts {
		p.mean = took
	}
	p.mean, p.answeredAt = p.mean+(took-p.mean)/meanSteps, now
	p.peak, p.answers = max(p.peak-p.peak/peakSteps, took), p.answers+1
	p.endSample(now)
}

func (p *peer) endSample(now time.Duration) {
	p.doubted = max(p.doubted-1, 0)
	if p.overdue {
		p.doubted = promptAnswers
		p.troubledUntil = max(p.troubledUntil, now+min(holdFactor*(now-p.sample.at), maxHold))
	}
	if p.latest.group != nil && p.latest.obsolete() {
		p.latest = sending{}
	}
	p.sample, p.overdue = p.latest, false
}

// noticeLate reports whether an answer has just become overdue.
func (ps *peers) noticeLate(now time.Duration) (news bool) {
	limit := ps.lateAfter()
	for _, p := range ps.timed {
		if p.sample.group != nil && p.sample.obsolete() {
			p.endSample(now)
		}
		switch owed := now - p.sample.at; {
		case p.sample.group == nil || p.overdue || owed < limit:
		case owed >= 3*limit && now-ps.checkedAt >= 2*limit: // this node did not run, so the answer may be waiting unread
			p.sample.at = now
		default:
			news = true // even if it is doubted, which may have begun after the entry was sent
			p.overdue = true
		}
	}
	ps.checkedAt = now
	ps.timed = slices.DeleteFunc(ps.timed, func(p *peer) bool { return p.sample.group == nil })
	return news
}

func (ps *peers) due() time.Duration {
	due := Never
	for _, p := range ps.timed {
		if p.sample.group != nil && !p.overdue {
			due = min(due, p.sample.at+ps.lateAfter())
		}
	}
	return due
}

// hasRoom reports whether a leader may send a member more entries.
func (g *Group) hasRoom(m *progress) bool {
	limit, catchingUp := max(g.node.Share(maxInFlight), catchUpInFlight), m.sent < g.log.applied
	switch {
	case m.away:
		limit = g.node.Share(catchUpInFlight)
	case g.leader.needsAll && (catchingUp || g.node.Now() < m.peer.learnsUntil):
		limit = g.node.Share(awaitedInFlight)
	case m.peer.late() && g.node.peers.lateAfter() == maxLate && g.leader.lacksPromptQuorum(): // so little in a round trip would stall the shard
		limit = awaitedInFlight
	case m.peer.late():
		limit = lateInFlight
	case catchingUp:
		limit = catchUpInFlight
	}
	if !m.away && m.role != cluster.Nothing {
		limit = max(limit, min(m.peer.flow, g.node.Share(maxInFlight)))
	}
	return m.peer.inFlight < limit
}

// lacksPromptQuorum reports whether commits must wait for a late member.
func (l *leader) lacksPromptQuorum() bool {
	prompt, zones := 0, zoneSet(0)
	for i := range l.members {
		if m := &l.members[i]; !m.away && !m.peer.late() {
			prompt, zones = prompt+1, zones|m.zone
		}
	}
	return prompt < l.quorum || !zones.several()
}

func (ps *peers) block(m *progress, g *Group) {
	p := m.peer
	if len(p.waiting) == 0 && !slices.Contains(ps.blocked, p) {
		ps.blocked = append(ps.blocked, p)
	}
	m.blocked, p.waiting = true, append(p.waiting, g)
}

// resumeBlocked lets the groups that wait for room go on, each in its turn.
func (n *Node) resumeBlocked() {
	ps := &n.peers
	for _, p := range ps.blocked {
		for turns := len(p.waiting); turns > 0; turns-- {
			g := p.waiting[0]
			var m *progress
			if g.leader != nil {
				m = g.leader.member(p.id)
			}
			if m != nil && m.blocked && !g.hasRoom(m) {
				break
			}
			p.waiting = p.waiting[1:]
			if m != nil && m.blocked {
				m.blocked = false
				g.sendToAll()
			}
		}
	}
	ps.blocked = slices.DeleteFunc(ps.blocked, func(p *peer) bool { return len(p.waiting) == 0 })
}

func (ps *peers) tick(self cluster.NodeID, now time.Duration) {
	ps.means, ps.leastPeak = ps.means[:0], 0
	for _, p := range ps.all {
		if p.id != self && p.answers >= peakAnswers && now-p.answeredAt < peakLasts && (ps.leastPeak == 0 || p.peak < ps.leastPeak) {
			ps.leastPeak = p.peak
		}
		if p.answeredAt != 0 && now-p.answeredAt < meanLasts {
			ps.means = append(ps.means, p.mean)
		}
		if p.troubled(now) && p.tickedAt != 0 {
			p.lateTime += now - p.tickedAt
		}
		if p.flow > 0 {
			p.flow = int(float64(p.flow) * math.Exp(-float64(now-p.tickedAt)/float64(flowTime)))
		}
		p.tickedAt = now
	}
	if len(ps.means) > 0 {
		slices.Sort(ps.means)
		ps.usual = ps.means[(len(ps.means)-1)/2]
	}
}

// Peer is how promptly one node has answered this one's entries.
type Peer struct {
	Node cluster.NodeID
	Late bool
	// LateTime is for how long, in all, it has counted as late.
	LateTime time.Duration
	// Owed is how long ago the entry that it has yet to answer was sent, or 0.
	Owed time.Duration
}

// Peers yields the nodes that this one has led, and itself for its own disk.
func (n *Node) Peers() iter.Seq[Peer] {
	return func(yield func(Peer) bool) {
		now := n.Now()
		for _, p := range n.peers.all {
			peer := Peer{Node: p.id, Late: p.troubled(now), LateTime: p.lateTime}
			if p.sample.group != nil {
				peer.Owed = now - p.sample.at
			}
			if !yield(peer) {
				return
			}
		}
	}
}

// KeepPeers forgets the nodes that the cluster no longer knows.
func (n *Node) KeepPeers(known func(cluster.NodeID) bool) {
	n.peers.all = slices.DeleteFunc(n.peers.all, func(p *peer) bool {
		if !known(p.id) {
			delete(n.peers.byID, p.id)
		}
		return !known(p.id)
	})
}
