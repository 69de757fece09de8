package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

// A receiver asks for every byte of its copies. So however many homes offer it one, no more is on its way than it can store.

const (
	// A copy's first request is for firstAsk bytes. Later ones are for more while they are answered quickly.
	firstAsk, leastAsk, mostAsk = 4 << 10, 64 << 10, 512 << 10
	// largePulls is how many copies go on past their first request at a time. While none needs to, up to smallPulls run.
	largePulls, smallPulls = 4, 64
	// askQueue is how much longer than two round trips a quick answer may take. It is about how long a copy holds up other messages.
	askQueue = 4 * time.Millisecond
	// catchUpEvery spaces the steps in which a copy is given the entries since its snapshot.
	catchUpEvery = time.Millisecond
	// After a copy that did not fit, the next waits misfitRests times as long as that took.
	misfitRests = 4
)

// offer is the last word from a leader that has a copy for a seat.
type offer struct {
	from   cluster.NodeID
	at     time.Duration
	queued bool
}

// pulls is the copies that a node receives.
type pulls struct {
	// The seats that have offers: those of shards that are short of copies, and the others.
	repairs, moves []*seat
	running        []*pull
	awaitsRoom     bool
	room           cluster.Room  // as last measured, which the view may not show yet
	restUntil      time.Duration // after a copy that did not fit
	extra          int           // may run beyond largePulls
	synced         disk.Position
	due            time.Duration // or 0
}

// pull is one copy.
type pull struct {
	*seat
	id, snapshot uint64
	from         cluster.NodeID
	applied      uint64        // when it began
	began        disk.Position // of its first record
	rows         disk.Import   // once that is synced
	head         []byte        // once the last byte has come

	got, until, ask  int
	askedAt, heardAt time.Duration
	roundTrip        time.Duration
	beganAt, stepAt  time.Duration
	stored, failed   bool
}

func (st *seat) heardOffer(from cluster.NodeID, ballot replication.Ballot) {
	if ballot != st.log.Ballot() || !st.log.Follows() {
		return
	}
	st.outage = outage{}
	switch c := &st.set.pulls; {
	case st.replica.Has >= st.replica.Wants:
		st.log.TellLevel()
		return
	case st.offer.queued:
	case st.set.env.View.FullyCopied(st.placement):
		c.moves = append(c.moves, st)
	default:
		c.repairs = append(c.repairs, st)
	}
	st.offer = offer{from, st.set.env.Now, true}
}

// advanceCopies is due in each iteration.
func (s *Set) advanceCopies() {
	c := &s.pulls
	if c.due = 0; s.serveExports() {
		c.due = s.env.Now
	}
	large, turns := 0, 1+s.env.Share(largePulls-1)
	if c.room > cluster.Ample { // a copy counts only once it is whole, so each may overfill the disk
		turns = 1
	}
	c.running = slices.DeleteFunc(c.running, func(p *pull) bool {
		if p.got >= firstAsk && p.head == nil {
			large, c.extra = large+1, 0
		}
		return p.advance(large <= turns || p.got < firstAsk)
	})
	for _, queue := range [...]*[]*seat{&c.repairs, &c.moves} {
		for ; len(*queue) > 0 && len(c.running) < turns+c.extra && !c.awaitsRoom && s.env.Now >= c.restUntil; *queue = (*queue)[1:] {
			(*queue)[0].beginPull()
		}
	}
}

// copiesDue is when advanceCopies should next be called, or else later.
func (s *Set) copiesDue(later time.Duration) time.Duration {
	if s.pulls.due == 0 {
		return later
	}
	return min(s.pulls.due, later)
}

// hasRoomFor reports whether a copy may take so many bytes. On a packed disk it must give back as many, by replacing an older one.
// What has expired from that one counts as given back.
func (st *seat) hasRoomFor(bytes uint64) bool {
	s := st.set
	if s.pulls.room < cluster.Packed && s.env.View.Node(s.env.Self()).TakesCopies() {
		return true
	}
	return len(s.disk.Asides(st.Shard)) > 0 && bytes <= max(s.disk.AsideBytesOf(st.Shard), s.asideSweep.sizes[st.Shard])
}

func (st *seat) beginPull() {
	s, r := st.set, &st.replica
	st.offer.queued = false
	if s.seats[st.Shard] != st || st.pull != nil || r.Has >= r.Wants || s.env.Now-st.offer.at > 2*copyResend || !st.log.Follows() || !st.hasRoomFor(0) {
		return
	}
	if began, ok := r.BeginCopy(); ok {
		st.pull = &pull{seat: st, id: s.env.NewVersion(), from: st.offer.from, applied: r.Applied(), began: began, ask: firstAsk, beganAt: s.env.Now, heardAt: s.env.Now}
		s.pulls.running = append(s.pulls.running, st.pull)
	}
}

// advance reports whether the copy is over.
func (p *pull) advance(hasTurn bool) (over bool) {
	s := p.set
	switch {
	case !p.replica.Copying() || p.failed:
		p.failed = true
	case p.rows != nil && !p.stored && !p.hasRoomFor(p.rows.Size()):
		p.failed, s.pulls.restUntil = true, s.env.Now+misfitRests*(s.env.Now-p.beganAt)
	case p.rows != nil:
		stored, err := p.rows.Done()
		if p.stored, p.failed = stored, err != nil; stored && !p.failed {
			over = p.catchUp()
		}
	case p.began <= s.pulls.synced:
		p.rows = p.replica.Import()
	}
	if p.rows != nil && p.head == nil && !p.failed {
		p.askForMore(hasTurn)
	}
	if p.failed {
		p.replica.AbandonCopy()
		p.send(peerproto.Pull{Over: true})
	}
	if over = over || p.failed; over {
		p.pull, p.offer.at = nil, 0 // another try needs another offer
	}
	return over
}

// askForMore asks for the next bytes once the last have come, or those again. With no turn or no room it only keeps the snapshot open.
func (p *pull) askForMore(hasTurn bool) {
	now, ask := p.set.env.Now, p.ask
	if !hasTurn || p.rows.Room() < ask {
		ask = 0
	}
	silent := now - p.heardAt
	if p.failed = silent > copyPatience || silent > 2*copyResend && p.offer.from != p.from; p.failed {
		return
	}
	overdue := now-max(p.askedAt, p.heardAt) >= copyResend+2*p.roundTrip
	if overdue {
		p.ask, ask = min(p.ask, leastAsk), min(ask, leastAsk)
	}
	if overdue || p.got >= p.until && ask > 0 {
		p.until, p.askedAt = p.got+ask, now
		p.send(peerproto.Pull{From: p.got, Bytes: ask})
	}
}

func (p *pull) send(m peerproto.Pull) {
	out := &p.set.env.Out
	m.ID, m.Role, m.Applied = p.id, p.replica.Wants, p.applied
	out.Send(p.from, m.Append(out.Scratch(), p.Route))
}

func (st *seat) takeChunk(in *codec.Reader) {
	var m peerproto.Chunk
	m.Read(in)
	p, now := st.pull, st.set.env.Now
	if in.Err() != nil || p == nil || p.id != m.ID || p.rows == nil || p.head != nil || !st.replica.Copying() {
		return
	}
	if p.snapshot == 0 {
		p.snapshot, p.roundTrip = m.Snapshot, now-p.askedAt
	}
	p.heardAt, p.failed = now, p.failed || m.Snapshot == 0 || m.Snapshot != p.snapshot
	if p.failed || m.From != p.got || len(m.Rows) == 0 || len(m.Rows) > p.rows.Room() {
		return
	}
	p.rows.Write(m.Rows, m.Last)
	switch p.got += len(m.Rows); {
	case m.Last:
		p.head = append([]byte{}, m.Head...)
		p.send(peerproto.Pull{Over: true})
	case p.got < p.until:
	case now-p.askedAt < p.roundTrip+min(p.roundTrip, env.QuickAnswer)+askQueue:
		p.ask = min(max(2*p.ask, leastAsk), mostAsk)
	default:
		p.ask = max(p.ask/2, leastAsk)
	}
}

// catchUp reports whether the copy is in use. A member that follows nobody may be recovering states from its tables, and keeps those.
func (p *pull) catchUp() (done bool) {
	c, now := &p.set.pulls, p.set.env.Now
	if !p.log.Follows() {
		p.failed = now-p.heardAt > copyPatience
		return false
	}
	if now >= p.stepAt {
		var err error
		done, err = p.replica.CatchUp(p.head)
		p.stepAt, p.failed = now+catchUpEvery, err != nil || !done && now-max(p.heardAt, p.offer.at) > copyPatience
	}
	if !done {
		c.due = p.set.copiesDue(p.stepAt)
		return false
	}
	if p.got < firstAsk {
		c.extra = min(c.extra+1, p.set.env.Share(smallPulls-largePulls))
	}
	p.log.TellLevel()
	return true
}
