package watermark

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// letterEvents keeps a letter to about 20 KB.
	letterEvents = 1024
	// resendAfter is how long a registrar may take to confirm a letter.
	// In an overload the letter is more likely queued than lost, and its repeats could fill the links by themselves.
	resendAfter, crowdedResendAfter = time.Second, limits.RefusedLease / 2
)

// letters takes each arrival to its shard's registrars, which are normally its home and its backup. A node tells them until
// they confirm it, and again if they change. So the home has the first arrival of any event that a commit takes for late.
// The cost is a few bytes for each event that waits, at any size of cluster. See journal/arrivals-at-the-home.md.
type letters struct {
	view       *cluster.View
	registrars []registrars // by shard, under that view
	outbox     map[cluster.NodeID]*outbox
	doubted    map[cluster.NodeID]doubted
	vouched    map[cluster.NodeID]voucher
	repeatedAt time.Duration
	delivered  time.Duration // when the latest letter was written that has been confirmed
	number     uint64
	disowned   uint64 // the last letter that was written before this node's clock caught up
	// speaker is the last node that was heard in a round. It stands in for a registrar that is silent.
	speaker cluster.NodeID
	spokeAt time.Duration
	buffer  []byte
}

type registrars [2]struct {
	id          cluster.NodeID
	incarnation uint64
}

func (r *registrars) has(id cluster.NodeID) bool { return r[0].id == id || r[1].id == id }

// registrarsOf takes working members that have a shard's states, and failing those any working nodes.
func registrarsOf(view *cluster.View, shard int) (r registrars) {
	found := 0
	add := func(n *cluster.Node) {
		if found < len(r) && n.Working() && !r.has(n.ID) {
			r[found].id, r[found].incarnation = n.ID, n.Incarnation
			found++
		}
	}
	for _, m := range view.Shards[shard].Members {
		if m.Has == cluster.States {
			add(view.Node(m.Node))
		}
	}
	for i := 0; found < len(r) && i < len(view.Nodes); i++ {
		add(&view.Nodes[(shard+i)%len(view.Nodes)])
	}
	return r
}

// letter names events by eventDigest. Word of a timely commit is not repeated, since a wait that it fails to end lapses anyway.
type letter struct {
	waiting, committed []uint64
	confirms           uint64 // the number of one of the receiver's letters
	vouches            uint64 // that of one of the sender's, which was only slow
}

// doubted is a node's last letter, if it seemed old when it came. Its sender's clock may have stood still, so its stamps count as that
// much later. The confirmation has the receiver's time, which shows the sender whether its clock is right. If so, it vouches for the letter.
type doubted struct {
	number             uint64
	sentAt, receivedAt time.Duration
	arrivals           []byte
}

// voucher is the last that a node was sent.
type voucher struct {
	number uint64
	at     time.Duration
}

// outbox is what one node has yet to confirm. Only one letter of arrivals is in flight to it, so letters can't feed an overload.
type outbox struct {
	letter
	sent              int // that letter has so many of the first that are waiting
	number            uint64
	writtenAt, sentAt time.Duration // when it first and last went
}

func (l *letters) tell(id cluster.NodeID, digest uint64, committed bool) {
	if l.outbox[id] == nil {
		if l.outbox == nil {
			l.outbox = map[cluster.NodeID]*outbox{}
		}
		l.outbox[id] = new(outbox)
	}
	if to := l.outbox[id]; committed {
		to.committed = append(to.committed, digest)
	} else if len(to.waiting) < maxArrivals {
		to.waiting = append(to.waiting, digest)
	}
}

func (l *letters) registrarsOf(key uint64) *registrars {
	return &l.registrars[key%uint64(len(l.registrars))]
}

// post sends what there is to tell.
func (n *Node) post(m Moment) {
	l := &n.letters
	maps.DeleteFunc(l.doubted, func(_ cluster.NodeID, d doubted) bool { return m.Now-d.receivedAt > limits.RefusedLease })
	if len(n.events)+len(n.news)+len(l.outbox) == 0 {
		return
	}
	n.study(m.View)
	for _, x := range n.news {
		for _, r := range l.registrarsOf(x.key) {
			if x.committed || n.awaits(x.digest) {
				l.tell(r.id, x.digest, x.committed)
			}
		}
	}
	n.news = nil
	delete(l.outbox, 0)
	delete(l.outbox, m.Self)
	for _, id := range slices.Sorted(maps.Keys(l.outbox)) {
		n.write(m, id)
	}
}

// OwesLetters reports whether there is something to tell, or a letter that is not confirmed.
func (n *Node) OwesLetters() bool { return len(n.news)+len(n.letters.outbox) > 0 }

// DeliveredSince reports whether a letter has been confirmed that this node wrote after a time.
func (n *Node) DeliveredSince(at time.Duration) bool { return n.letters.delivered > at }

func (n *Node) patience(now time.Duration) time.Duration {
	if n.Crowded(now) {
		return crowdedResendAfter
	}
	return resendAfter
}

// repeat sends again, for limits.RefusedLease, what nobody confirms and a timely answer may depend on.
// That is each voucher, and word of each late commit whose key is still held from an earlier time.
func (n *Node) repeat(now time.Duration) {
	l := &n.letters
	if len(l.vouched)+len(n.late) == 0 || now < l.repeatedAt {
		l.repeatedAt = now
	}
	if now-l.repeatedAt < n.patience(now) {
		return
	}
	l.repeatedAt = now
	maps.DeleteFunc(l.vouched, func(_ cluster.NodeID, v voucher) bool { return now-v.at > limits.RefusedLease })
	for _, id := range slices.Sorted(maps.Keys(l.vouched)) {
		n.mail(id, 0, &letter{}, now)
	}
	for _, digest := range slices.Sorted(maps.Keys(n.late)) {
		if a := n.events[digest]; a.committed && now-a.last <= limits.RefusedLease && n.heldSince(a.key) < a.judged.stamp-quickRound {
			n.news = append(n.news, news{digest, a.key, true})
		}
	}
}

// write sends a node its next letter, or the last one again.
func (n *Node) write(m Moment, id cluster.NodeID) {
	l, o := &n.letters, n.letters.outbox[id]
	next := letter{committed: o.committed}
	if again := o.sent > 0 && m.Now-o.sentAt >= n.patience(m.Now) && l.spokeAt > o.sentAt; again || o.sent == 0 {
		if again && n.standing.voices[id].round < o.sentAt && l.speaker != id && !n.Crowded(m.Now) {
			for _, digest := range o.waiting {
				if a := n.events[digest]; a.own && l.registrarsOf(a.key).has(id) {
					l.tell(l.speaker, digest, false)
				}
			}
		}
		if !slices.ContainsFunc(o.waiting[:o.sent], n.awaits) {
			o.waiting = slices.DeleteFunc(o.waiting, func(digest uint64) bool { return !n.awaits(digest) })
			l.number++
			o.sent, o.number, o.writtenAt = min(len(o.waiting), letterEvents), l.number, m.Now
		}
		next.waiting, o.sentAt = o.waiting[:o.sent], m.Now
	}
	if len(next.waiting)+len(next.committed) > 0 {
		n.mail(id, o.number, &next, m.Now)
	}
	if o.committed = nil; len(o.waiting) == 0 {
		delete(l.outbox, id)
	}
}

func (n *Node) mail(to cluster.NodeID, number uint64, content *letter, now time.Duration) {
	content.vouches = n.letters.vouched[to].number // its receiver forgets a doubted letter at the next
	n.letters.buffer = n.appendLetter(n.letters.buffer[:0], number, content, now)
	n.Send(to, n.letters.buffer)
}

// study takes up a view. A shard's arrivals are news to its new registrars.
func (n *Node) study(view *cluster.View) {
	l := &n.letters
	if l.view == view {
		return
	}
	if l.doubted == nil {
		l.doubted, l.vouched = map[cluster.NodeID]doubted{}, map[cluster.NodeID]voucher{}
	}
	former := l.registrars
	l.view, l.registrars = view, make([]registrars, len(view.Shards))
	for shard := range l.registrars {
		l.registrars[shard] = registrarsOf(view, shard)
	}
	if len(former) != len(l.registrars) || slices.Equal(former, l.registrars) {
		return
	}
	var moved []uint64
	for digest, a := range n.events {
		if shard := a.key % uint64(len(former)); former[shard] != l.registrars[shard] && !a.committed && a.shared() {
			moved = append(moved, digest)
		}
	}
	slices.Sort(moved)
	for _, digest := range moved {
		n.news = append(n.news, news{digest: digest, key: n.events[digest].key})
	}
}

// correction is the number of a letter from Correct.
const correction = 0

// correctionDelay is how long one may take before its stamps count as later. Nobody vouches for it, so slow links need more than limits.ClockBehind.
const correctionDelay = 600 * time.Millisecond

// Correct is for a home. If some of the events that a commit takes for late arrived earlier, it appends a message that tells their host so.
func (s *arrivals) Correct(b []byte, late []peerproto.Arrival, now time.Duration) (message []byte, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var earlier letter
	for _, x := range late {
		if s.awaits(x.Event) && s.events[x.Event].first < x.At-time.Millisecond { // messages round times up
			earlier.waiting = append(earlier.waiting, x.Event)
		}
	}
	if len(earlier.waiting) == 0 {
		return nil, false
	}
	return s.appendLetter(b, correction, &earlier, now), true
}

func (s *arrivals) appendLetter(b []byte, number uint64, l *letter, now time.Duration) []byte {
	b = peerproto.AppendTime(codec.Uint(append(b, peerproto.KindArrivals), number), now)
	b = codec.AppendList(codec.Uint(codec.Uint(b, l.confirms), l.vouches), l.committed, func(b []byte, digest uint64) []byte {
		a, age := s.events[digest], time.Duration(0)
		if a.committed {
			age = max(0, now-a.last)
		}
		b = codec.Uint(codec.Fixed64(b, digest), age/time.Second)
		if b = peerproto.AppendTime(b, a.judged.stamp); a.judged.stamp != 0 {
			b = codec.Fixed64(b, a.key)
		}
		return b
	})
	for _, digest := range l.waiting {
		if a, known := s.events[digest]; known {
			b = codec.Fixed64(codec.Fixed64(b, digest), a.key)
			b = codec.Uint(codec.Uint(b, max(0, now-a.first)/time.Millisecond), max(0, now+limits.HostGiveUp-a.last)/time.Millisecond)
		}
	}
	return b
}

// ReceiveLetter takes the fields of a peerproto.KindArrivals. Lanes may run meanwhile.
func (n *Node) ReceiveLetter(m Moment, from cluster.NodeID, fields []byte) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	l, r := &n.letters, codec.NewReader(fields)
	n.study(m.View)
	number, sentAt, confirms, vouches := r.Uint(), peerproto.ReadTime(&r), r.Uint(), r.Uint()
	if o := l.outbox[from]; o != nil && o.sent > 0 && o.number == confirms {
		if sentAt-o.writtenAt > limits.ClockBehind && sentAt-m.Now <= limits.ClockBehind && confirms > l.disowned {
			l.vouched[from] = voucher{confirms, m.Now}
			n.mail(from, 0, &letter{}, m.Now)
		}
		o.waiting, o.sent, l.delivered = o.waiting[o.sent:], 0, max(l.delivered, o.writtenAt)
		n.write(m, from)
	}
	if d, found := l.doubted[from]; found && d.number == vouches {
		delete(l.doubted, from)
		if err := n.readArrivals(m, from, d.arrivals, d.sentAt, false); err != nil {
			return err
		}
	}
	for range r.Count() {
		digest, age := r.Fixed64(), time.Duration(r.Uint())*time.Second
		key, by := uint64(0), judgement{peerproto.ReadTime(&r), from}
		if by.stamp != 0 {
			key = r.Fixed64()
		}
		if r.Err() == nil {
			n.settle(digest, key, by, m.Now-age)
		}
	}
	if r.Err() != nil || r.Len() == 0 {
		return r.Err()
	}
	trusted := max(sentAt, m.Now-limits.ClockBehind)
	if number == correction {
		trusted = max(sentAt, m.Now-correctionDelay)
	} else {
		n.mail(from, 0, &letter{confirms: number}, m.Now)
		if delete(l.doubted, from); trusted > sentAt {
			l.doubted[from] = doubted{number, sentAt, m.Now, slices.Clone(r.Rest())}
		}
	}
	return n.readArrivals(m, from, r.Rest(), trusted, number == correction)
}

func (n *Node) readArrivals(m Moment, from cluster.NodeID, arrivals []byte, sentAt time.Duration, corrected bool) error {
	r := codec.NewReader(arrivals)
	for r.Len() > 0 {
		digest, a := r.Fixed64(), arrival{key: r.Fixed64(), toldBy: from, corrected: corrected}
		a.first, a.last = max(sentAt-peerproto.ReadTime(&r), 1), min(sentAt, m.Now)+limits.HostGiveUp-peerproto.ReadTime(&r)
		if r.Err() == nil {
			n.learn(m, digest, a)
		}
	}
	return r.Err()
}

// learn takes in another node's arrival. That hears if this one knows better, and a stand-in passes it on.
func (n *Node) learn(m Moment, digest uint64, told arrival) {
	a, isNews := n.note(digest, told, m.Now)
	switch r := n.letters.registrarsOf(a.key); {
	case a.committed || a.first < told.first-limits.ClockBehind && r.has(m.Self) && !r.has(told.toldBy):
		n.letters.tell(told.toldBy, digest, a.committed)
	case isNews && !r.has(m.Self) && !r.has(told.toldBy):
		n.news = append(n.news, news{digest: digest, key: a.key})
	}
}
