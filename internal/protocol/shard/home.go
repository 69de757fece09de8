package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// resendAfter is how long a member may be silent before it is sent the tail again.
	resendAfter = 200 * time.Millisecond
	// stalledAfter is how long it may hold up commits before the control group is told.
	stalledAfter = 600 * time.Millisecond
	// ladenFor is added to that while bulk messages may be what holds it up. A new member would need them too.
	ladenFor = 5 * time.Second
	// reportEvery paces reports that the view does not show yet.
	reportEvery = 150 * time.Millisecond

	// A home with a tail this long takes no commits, so that a start always fits a frame.
	maxTailEntries = 4096
	maxTailBytes   = 16 << 20
	// One or two large states may pass that, as long as a frame has room for the largest entry after them.
	maxShortTailBytes = 28 << 20
)

// home leads one shard for one epoch.
type home struct {
	*seat
	set *Set
	env *env.Env

	members  []member // this node first
	agreed   uint64   // all members have synced the log through this index
	waiters  []waiter
	holders  int
	started  time.Duration
	reportAt time.Duration

	tours     []*tour
	usualTook time.Duration // how long the last host took to answer the grant of a turn
	watchers  []watcher
	catalog   catalog
	timers    *timers
}

// member is what the home knows of one member, itself included.
type member struct {
	node       cluster.NodeID
	wants, has cluster.Level
	started    bool // it has synced this epoch's start
	acked      uint64
	// Since owedAt it has owed an answer, and the tail was last sent at sentAt.
	owedAt, sentAt time.Duration
	askedAt        time.Duration // when the entry that it owes first was sent, or 0 if that is not known
	*contact
	cursor string
	copyAt time.Duration // when the next stretch may be sent

	stretchBytes int  // of the stretch at cursor, when it was last read
	doublings    int  // of the next stretch's size
	withheld     bool // the tail is to be sent as soon as bulk is admitted
	// wholeAt has the index at which each large state is sent whole, while the member lacks older states.
	wholeAt map[string]uint64
}

// contact is what all of this node's homes have seen of another node.
type contact struct {
	peer     cluster.NodeID
	heardAt  time.Duration // when it last made progress
	answered time.Duration // it has answered an entry that was sent this late
	bundling
}

// overdue reports whether the member's time is up. One that answers in other shards is more likely
// behind than cut off, and gets longer: to send it more, or to replace it, would feed an overload.
func (m *member) overdue(now, since, limit time.Duration) bool {
	const behindFactor = 5
	return now-since >= limit && (now-m.heardAt >= limit || now-since >= behindFactor*limit)
}

// resendDue reports whether the member should be sent the tail again. A node answers in
// order, so one that has answered a later entry of another shard is not behind: something was lost.
func (m *member) resendDue(now time.Duration) bool {
	limit := max(resendAfter, min(time.Second, (now-m.owedAt)/2))
	return m.overdue(now, m.sentAt, limit) || m.answered > m.sentAt && now-m.sentAt >= limit
}

func newHome(s *Set, st *seat, last *home) *home {
	h := &home{seat: st, set: s, env: s.env, started: s.env.Now}
	for _, m := range s.placement(st).Members {
		h.members = append(h.members, member{node: m.Node, wants: m.Wants, owedAt: s.env.Now, contact: s.contactWith(m.Node)})
		if m.Wants == cluster.States {
			h.holders++
		}
	}
	if last != nil {
		h.timers, h.watchers = last.timers, last.watchers
	} else {
		h.timers = &timers{}
		h.sweepSoon()
	}
	own := h.owed(&h.members[0])
	own.Entries = h.appendEntries(nil, 0, nil)
	start := own.Append(nil, h.Route)
	if err := st.replica.Append(h.Epoch, &own); err != nil {
		h.env.Log.Error("cannot start an epoch", "shard", h.Shard, "epoch", h.Epoch, "error", err)
		return nil
	}
	s.store(st, s.env.Self(), peerproto.KindAppend, start)
	for i := range h.members[1:] {
		m := &h.members[i+1]
		m.withheld = true // until it has gone
		h.sendTail(m)
	}
	h.openCatalog()
	return h
}

// serving reports whether commits could now reach two holders.
func (h *home) serving() bool {
	return h.holders >= 2 && h.env.Leaders()[h.Shard].Normal
}

func (h *home) full() bool {
	n, bytes := h.replica.TailLen(), h.replica.TailBytes()
	return n >= maxTailEntries || n > 2 && bytes > maxTailBytes || bytes > maxShortTailBytes
}

// propose adds an entry to the log, and sends it to the members while its own sync runs.
func (h *home) propose(e *replica.Entry) { h.proposeWith(e, false) }

// proposeWith is propose. A patient entry may wait for others first.
func (h *home) proposeWith(e *replica.Entry, patient bool) {
	r, out := &h.replica, &h.env.Out
	a := peerproto.Append{Prev: r.End(), Commit: r.Applied}
	e.Epoch = h.Epoch
	a.Entries = r.Propose(e)
	message := a.Append(h.set.proposal[:0], h.Route)
	h.set.store(h.seat, h.env.Self(), peerproto.KindAppend, message)
	fits := replica.Fits(e, h.Shard, h.env.View)
	for i := range h.members[1:] {
		m := &h.members[i+1]
		if m.started && m.acked == a.Prev {
			m.owedAt, m.sentAt, m.askedAt = h.env.Now, h.env.Now, h.env.Now
		}
		patient = patient && fits && m.complete()
		switch {
		case m.withheld: // it could not take this entry before the others
		case fits && m.complete():
			h.bundle(m, &a, e)
		case m.needsWhole() || len(message) >= peerproto.BulkBytes:
			m.withheld = !h.sendEntries(m, peerproto.Append{Prev: a.Prev, Commit: a.Commit})
		default:
			h.set.sendBundle(m.contact)
			out.Send(m.node, message)
		}
	}
	if patient {
		h.set.gathering.add(h.env.Now)
	} else {
		h.set.Hurry()
	}
}

// acked notes what a member has synced, and how far all have.
func (h *home) acked(from cluster.NodeID, kind peerproto.Kind, a *peerproto.Ack) {
	commit := h.replica.End()
	for i := range h.members {
		m := &h.members[i]
		if m.node == from && a.Index <= h.replica.End() {
			h.noteAck(m, kind, a)
		}
		if !m.started {
			commit = 0
		}
		commit = min(commit, m.acked)
	}
	if commit > h.agreed {
		h.agreed, h.set.agreed = commit, append(h.set.agreed, h)
	}
}

// CommitAgreed commits what all members have synced, for many shards at a time.
func (s *Set) CommitAgreed() {
	const together = 32
	for homes := range slices.Chunk(s.agreed, together) {
		for _, h := range homes {
			prefetch.Slice(h.waiters)
			s.disk.ExpectCommit(&h.replica, h.agreed)
		}
		s.disk.WarmExpected()
		for _, h := range homes {
			h.replica.Publish(h.agreed, h.publish)
			h.answerWaiters()
		}
	}
	s.agreed = s.agreed[:0]
}

func (h *home) noteAck(m *member, kind peerproto.Kind, a *peerproto.Ack) {
	if !m.started || a.Index > m.acked {
		m.owedAt, m.sentAt, m.heardAt = h.env.Now, h.env.Now, h.env.Now
		m.answered, m.askedAt = max(m.answered, m.askedAt), 0
	}
	if !m.started || a.Has > m.has {
		h.reportAt = 0
	}
	advanced := kind == peerproto.KindCopied && a.Cursor > m.cursor
	if advanced {
		m.stretchBytes = 0
		m.fitStretch(a.Cursor, h.env.Now)
	}
	if !m.started || kind == peerproto.KindCopied {
		m.cursor, m.copyAt = string([]byte(a.Cursor)), 0
	}
	if a.Has == cluster.States {
		m.wholeAt = nil
	}
	m.started, m.acked, m.has = true, max(m.acked, a.Index), max(m.has, a.Has)
	if advanced && m.has < m.wants { // waiting for the tick would hold one shard to a stretch for each
		h.sendCopy(m)
	}
}

// allStarted reports whether every member has synced this epoch's start.
func (h *home) allStarted() bool {
	return !slices.ContainsFunc(h.members, func(m member) bool { return !m.started })
}

func (h *home) tick() {
	now := h.env.Now
	for i := range h.members[1:] {
		m := &h.members[i+1]
		if h.owes(m) && m.resendDue(now) || m.withheld {
			h.sendTail(m)
		}
		if m.started && m.has < m.wants && now >= m.copyAt {
			h.sendCopy(m)
		}
	}
	if now >= h.reportAt {
		h.reportMembers()
	}
	if h.serving() {
		h.tickTours()
		h.tendCatalog()
		h.sweep()
		h.goOnExpiring()
		h.fireTimers()
	}
}

func (h *home) owes(m *member) bool { return !m.started || m.acked < h.replica.End() }

// stalled reports whether a member that owes an answer should be replaced.
func (h *home) stalled(m *member) bool {
	now := h.env.Now
	return m.overdue(now, m.owedAt, stalledAfter) && (now-m.owedAt >= stalledAfter+ladenFor || !h.env.Laden(m.node))
}

// reportMembers tells the control group what the view does not show yet.
func (h *home) reportMembers() {
	placement := h.set.placement(h.seat)
	fresh := placement.Mode == cluster.Fresh
	for i := range h.members {
		m, seat := &h.members[i], placement.Members[i]
		report := cluster.Report{Shard: h.Shard, Epoch: h.Epoch, Node: m.node, Has: m.has}
		switch {
		case i > 0 && h.owes(m) && h.stalled(m):
			report.Kind = cluster.Stalled
		case fresh && h.allStarted(), !fresh && m.started && (seat.Restarted || seat.Has != m.has):
			report.Kind = cluster.Verified
		default:
			continue
		}
		h.set.report(report)
		h.reportAt = h.env.Now + reportEvery
	}
}
