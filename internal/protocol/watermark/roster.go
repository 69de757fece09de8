package watermark

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

// A node answers for each sender that has named itself there, until that has finished, is safe at another node, or is given up (giveup.go).
// See journal/a-sender-is-never-forgotten.md.
// Words name only the senders that their nodes can't reach, so they cost nothing while all is well.
//
// Silence counts against a sender only while it could have been heard: there are results of rounds, and nodes take streams.

const (
	// rollEvery is the least time between two rolls on one stream.
	rollEvery = slowRound - quickRound
	// missingAfter is how long a sender may be silent after a roll, before the other nodes are asked for it.
	missingAfter = time.Second
	// longestEcho is how long after it was spoken a word may still join a round.
	longestEcho = longestGap + slowRound
)

// sender is a store of events, such as a ring. One of an earlier release has no name, and only one stream.
type sender struct {
	name   string
	digest uint64
	lines  []line
	heard  time.Duration // all that it had by then has its answer
	proved time.Duration // that, for a listed store, with no exemption
	// seen is when this node last learned of its life, and calm the standing's hearing when it last did so or the sender owed nothing.
	seen, calm time.Duration
	lived      time.Duration // a time at which it still ran. That is well before seen, if the sign had waited in a socket.
	opened     time.Duration // when its latest stream did, if it may return: see finished.go
	sought     time.Duration // when another node asked for it, or 0
	vouchedAt  time.Duration // when this node, or one that it has it from, may last have said that it has it
	excused    bool          // nobody waits for it here, until it shows life again
	confirming bool          // see storeAnswered
	left       bool          // it has no name, and has ended its stream on purpose
	gone       bool          // it is forgotten, and waits to be swept

	listed uint64 // the version of the deposits that has its entry
	fresh  bool   // that is not on two disks yet
	// heirOf is the node for which alone it is awaited here, or 0.
	heirOf    cluster.NodeID
	givenUpAt time.Duration // when this process excused it with a lost span, or 0
	// inquired says that an inquiry is under way, and checked that one has been answered since it last had a stream.
	inquired, checked bool
}

// line is one of a sender's streams.
type line struct {
	stream request.RollStream
	called time.Duration
	owes   bool
}

func (s *sender) owes() bool {
	return len(s.lines) == 0 || slices.ContainsFunc(s.lines, func(l line) bool { return l.owes })
}

// roster is the senders that a node answers for. Its methods run while no lane does.
type roster struct {
	senders  []*sender
	byDigest map[uint64]*sender
	byStream map[request.RollStream]*sender
	// exempt is a time for which a new sender need not answer, since the others have been called or vouched for.
	exempt   time.Duration
	shut     time.Duration // the standing's hearing when all nodes last refused streams
	polled   time.Duration // what the streams have spoken since the last result came after this
	found    []*sender
	finished finished
	edits    uint64 // counts the changes to its entries
	unswept  int

	absent    []absent // as of the last result
	inquiries int
}

func (r *roster) add(name string) *sender {
	if r.byStream == nil {
		r.byDigest, r.byStream = map[uint64]*sender{}, map[request.RollStream]*sender{}
	}
	s := &sender{name: name, digest: keyDigest(name), heard: r.exempt}
	if r.senders = append(r.senders, s); name != "" {
		r.byDigest[s.digest] = s
	}
	return s
}

func (r *roster) forget(s *sender) {
	if s.gone {
		return
	}
	for _, l := range s.lines {
		delete(r.byStream, l.stream)
	}
	if s.gone, r.unswept = true, r.unswept+1; s.name != "" {
		delete(r.byDigest, s.digest)
		r.edits++
	}
}

// letGo is for a sender that is safe at another node, or has finished there.
func (r *roster) letGo(s *sender) {
	if s.excused = true; len(s.lines) == 0 {
		r.forget(s)
	}
}

// sweep is due before any walk over the senders.
func (r *roster) sweep() {
	if r.unswept > 0 {
		r.senders, r.unswept = slices.DeleteFunc(r.senders, func(s *sender) bool { return s.gone }), 0
	}
}

// showsLife has a sender count again, for a sign that it gave after lived.
func (n *Node) showsLife(s *sender, lived, now time.Duration) {
	s.lived = max(s.lived, lived)
	if s.excused {
		s.excused, s.givenUpAt, s.heard = false, 0, max(s.heard, n.roster.exempt)
		n.list(s)
	}
	s.seen, s.calm, s.heirOf, s.checked = now, n.standing.hearing, 0, false
}

// SenderOpened says that a stream has given a name, or is of an earlier release if that is "". A stream has one name at a time.
// It gets a welcome for each.
func (n *Node) SenderOpened(name string, stream request.RollStream, now time.Duration) {
	r, d := &n.roster, &n.deposits
	n.SenderClosed(stream, false, now)
	s := r.byDigest[keyDigest(name)]
	if s == nil {
		s = r.add(name)
	}
	if mayReturn(name) { // a ring that has finished may still reach a node as a repeat, whose drainer need not say so again
		r.finished.undo(s.digest)
		s.opened = now
	}
	s.lines, r.byStream[stream] = append(s.lines, line{stream: stream}), s
	if n.showsLife(s, n.ticks.readThrough(now), now); name == "" {
		return
	}
	n.list(s)
	if d.unwelcome = append(d.unwelcome, greeting{stream, s}); n.rounds.tree.view != nil && n.rounds.tree.view.Format < cluster.SeventhFormat {
		n.welcome()
	}
}

// SenderHeard takes a stream's answer to a roll.
func (n *Node) SenderHeard(stream request.RollStream, number uint64, now time.Duration) {
	s := n.roster.byStream[stream]
	if s == nil {
		return
	}
	l := s.lines[slices.IndexFunc(s.lines, func(l line) bool { return l.stream == stream })]
	through := time.Duration(min(number, uint64(l.called.Milliseconds()))) * time.Millisecond
	n.showsLife(s, n.ticks.readThrough(now), now)
	for i := range s.lines { // any of them speaks for the whole store
		s.lines[i].owes = false
	}
	n.storeAnswered(s, through)
	if s.heard = max(s.heard, through); s.sought != 0 && through >= s.sought.Truncate(time.Millisecond) && !s.fresh {
		s.sought, n.roster.found = 0, append(n.roster.found, s)
	}
}

// SenderClosed says that a stream has ended, and whether either end meant it to.
func (n *Node) SenderClosed(stream request.RollStream, meant bool, now time.Duration) {
	if s := n.roster.byStream[stream]; s != nil {
		if !s.excused && !n.isMissing(s) { // or else a timeout may have ended the stream
			s.lived = max(s.lived, n.ticks.readThrough(now))
		}
		delete(n.roster.byStream, stream)
		s.lines = slices.DeleteFunc(s.lines, func(l line) bool { return l.stream == stream })
		if s.left, s.calm = meant && s.name == "", n.standing.hearing; !s.excused {
			s.seen = now
		}
		if s.name != "" {
			n.roster.edits++
		}
	}
}

func (n *Node) isMissing(s *sender) bool {
	return s.name != "" && (len(s.lines) == 0 || !s.excused && n.standing.hearing-s.calm > missingAfter)
}

// speakForSenders adds this node's roll to its word.
func (n *Node) speakForSenders(w *Word, m Moment) {
	r := &n.roster
	w.roll = roll{heard: min(m.Now, n.reviewDeposits(m)), wanted: n.hearing.wanted, lost: n.hearing.lost, ended: maps.Clone(r.finished.untold)}
	if r.sweep(); !n.claim.over {
		w.roll.heard = 0
	}
	n.speakForStores(&w.roll, m.View)
	for _, s := range r.senders {
		if !s.excused {
			w.roll.heard = min(w.roll.heard, s.heard)
		}
		if n.isMissing(s) {
			w.roll.missing = append(w.roll.missing, s.digest)
		} else if s.sought != 0 && !s.excused {
			w.roll.alive = append(w.roll.alive, s.digest)
		}
	}
	for _, s := range r.found {
		if !s.gone || r.finished.has(s.digest) {
			w.roll.found, s.vouchedAt = append(w.roll.found, s.digest), m.Now
		}
	}
	r.exempt, r.found = max(r.exempt, w.roll.heard), nil
}

// reviewSenders is due with each result. Only time in which there are results counts against a sender, since others may have it.
func (n *Node) reviewSenders(m Moment, w *Word) {
	r := &n.roster
	if m.View.AwaitsConfirmation() {
		r.shut = n.standing.hearing
	}
	for _, digest := range w.roll.found {
		if s := r.byDigest[digest]; s != nil && n.isMissing(s) && (w.round > s.vouchedAt+longestEcho || s.vouchedAt == 0) {
			r.letGo(s)
		}
	}
	n.takeEnds(w.roll.ended)
	maps.DeleteFunc(r.finished.untold, func(digest uint64, at time.Duration) bool { return w.roll.ended[digest] >= at })
	for _, digest := range w.roll.alive { // it stays missing here, but is not given up
		if s := r.byDigest[digest]; s != nil && n.isMissing(s) {
			s.seen, s.lived, s.calm = m.Now, max(s.lived, w.round), max(s.calm, n.standing.hearing-2*missingAfter)
		}
	}
	for _, digest := range w.roll.missing {
		if e, ended := r.finished.last[digest]; e.dated {
			r.finished.untold.add(digest, e.at)
		} else if ended {
			r.found = append(r.found, &sender{digest: digest})
		}
		if s := r.byDigest[digest]; s != nil && s.sought == 0 && !n.isMissing(s) {
			s.sought = m.Now
		}
	}
	wanted := min(n.hearing.wanted+clockDrift, m.Now)
	if n.hearing.wanted == 0 {
		wanted = 0
	} else if wanted > r.exempt {
		r.exempt = m.Now
	}
	r.sweep()
	r.absent = nil
	for _, s := range r.senders {
		if n.outlast(m, w, s); !s.gone && (s.heard < wanted || s.sought != 0 || s.proved < wanted && n.isStore(s)) {
			s.callRoll(wanted, m.Now)
		}
	}
	r.polled = n.ticks.readThrough(m.Now)
}

// callRoll repeats one that has no answer, since a sender may pass over a roll that it can't answer yet. One that is given up is asked only about new doubts.
func (s *sender) callRoll(wanted, now time.Duration) {
	for i := range s.lines {
		l := &s.lines[i]
		if since := now - l.called; !l.owes && since >= rollEvery || since >= missingAfter && (!s.excused || l.called < max(wanted, s.sought)) {
			l.called, l.owes = now, true
			l.stream.CallRoll(uint64(now.Milliseconds()))
		}
	}
}
