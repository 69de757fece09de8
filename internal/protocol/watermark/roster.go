package watermark

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

// A node answers for each sender that has named itself there, until that has finished, has answered another node, or is given up.
// Words name only the senders that their nodes can't reach, so they cost nothing while all is well.
//
// Silence counts against a sender only while it could have been heard: there are results of rounds, and nodes take streams.

const (
	// rollEvery is the least time between two rolls on one stream.
	rollEvery = slowRound - quickRound
	// missingAfter is how long a sender may be silent after a roll, before the other nodes are asked for it.
	missingAfter = time.Second
	// A node remembers up to maxFinished senders that have finished, for finishedFor. Their former nodes may be away meanwhile.
	maxFinished, finishedFor = 1 << 16, time.Hour
)

// sender is a store of events, such as a ring. One of an earlier release has no name, and only one stream.
type sender struct {
	name   string
	digest uint64
	lines  []line
	heard  time.Duration // all that it had by then has its answer
	proved time.Duration // that, for a listed store, with no exemption
	// seen is when it last showed life, and calm the standing's hearing when it last did so or owed nothing.
	seen, calm time.Duration
	sought     time.Duration // when another node asked for it, or 0
	vouchedIn  time.Duration // the last round in which this node said that it has it
	excused    bool          // nobody waits for it here, until it shows life again
	confirming bool          // see storeAnswered
	left       bool          // it has no name, and has ended its stream on purpose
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
	// displaced is what the view said of this node when the roster was last whole.
	displaced uint64

	senders  []*sender
	byDigest map[uint64]*sender
	byStream map[request.RollStream]*sender
	// exempt is a time for which a new sender need not answer, since the others have been called or vouched for.
	exempt   time.Duration
	shut     time.Duration // the standing's hearing when all nodes last refused streams
	found    []*sender
	finished finished
	changed  bool                      // since SavedSenders
	wills    map[cluster.NodeID][]byte // the rosters of nodes that are leaving
	willAt   time.Duration             // when this node last sent its own
}

// finished has digests, the oldest first, and when each finished.
type finished struct {
	order []uint64
	at    map[uint64]time.Duration
}

func (f *finished) add(digest uint64, now time.Duration) {
	if f.at == nil {
		f.at = map[uint64]time.Duration{}
	}
	f.order, f.at[digest] = append(f.order, digest), now
	for ; len(f.order) > maxFinished || now-f.at[f.order[0]] > finishedFor; f.order = f.order[1:] {
		delete(f.at, f.order[0])
	}
}

func (r *roster) add(name string) *sender {
	if r.byStream == nil {
		r.byDigest, r.byStream = map[uint64]*sender{}, map[request.RollStream]*sender{}
	}
	s := &sender{name: name, digest: keyDigest(name), heard: r.exempt}
	if r.senders = append(r.senders, s); name != "" {
		r.byDigest[s.digest], r.changed = s, true
	}
	return s
}

func (r *roster) forget(s *sender) {
	for _, l := range s.lines {
		delete(r.byStream, l.stream)
	}
	delete(r.byDigest, s.digest)
	r.senders, r.changed = slices.DeleteFunc(r.senders, func(other *sender) bool { return other == s }), r.changed || s.name != ""
}

// showsLife has a sender count again.
func (n *Node) showsLife(s *sender, now time.Duration) {
	if s.excused {
		s.excused, s.heard, n.roster.changed = false, max(s.heard, n.roster.exempt), true
	}
	s.seen, s.calm = now, n.standing.hearing
}

// SenderOpened says that a stream has given a name, or is of an earlier release if that is "". A stream has one name at a time.
func (n *Node) SenderOpened(name string, stream request.RollStream, now time.Duration) {
	r := &n.roster
	n.SenderClosed(stream, false, now)
	s := r.byDigest[keyDigest(name)]
	if s == nil {
		s = r.add(name)
	}
	if strings.HasPrefix(name, "?") { // a ring that has finished may still reach a node as a repeat, whose drainer need not say so again
		delete(r.finished.at, s.digest)
	}
	s.lines, r.byStream[stream] = append(s.lines, line{stream: stream}), s
	n.showsLife(s, now)
}

// SenderHeard takes a stream's answer to a roll.
func (n *Node) SenderHeard(stream request.RollStream, number uint64, now time.Duration) {
	s := n.roster.byStream[stream]
	if s == nil {
		return
	}
	l := s.lines[slices.IndexFunc(s.lines, func(l line) bool { return l.stream == stream })]
	through := time.Duration(min(number, uint64(l.called.Milliseconds()))) * time.Millisecond
	n.showsLife(s, now)
	for i := range s.lines { // any of them speaks for the whole store
		s.lines[i].owes = false
	}
	n.storeAnswered(s, through)
	if s.heard = max(s.heard, through); s.sought != 0 && through >= s.sought.Truncate(time.Millisecond) {
		s.sought, n.roster.found = 0, append(n.roster.found, s)
	}
}

// SenderClosed says that a stream has ended, and whether either end meant it to.
func (n *Node) SenderClosed(stream request.RollStream, meant bool, now time.Duration) {
	if s := n.roster.byStream[stream]; s != nil {
		delete(n.roster.byStream, stream)
		s.lines = slices.DeleteFunc(s.lines, func(l line) bool { return l.stream == stream })
		if s.left, s.calm = meant && s.name == "", n.standing.hearing; !s.excused {
			s.seen = now
		}
	}
}

// SenderFinished says that a store is empty, and gets no more events.
func (n *Node) SenderFinished(name string, now time.Duration) {
	r, digest := &n.roster, keyDigest(name)
	if s := r.byDigest[digest]; s != nil {
		r.forget(s)
	}
	r.finished.add(digest, now)
}

func (n *Node) isMissing(s *sender) bool {
	return s.name != "" && (len(s.lines) == 0 || !s.excused && n.standing.hearing-s.calm > missingAfter)
}

// speakForSenders adds this node's roll to its word.
func (n *Node) speakForSenders(w *Word, m Moment) {
	r := &n.roster
	if self := m.View.Node(m.Self); self != nil && self.Displaced != r.displaced { // the disk that it had knew other senders
		r.displaced, r.changed = self.Displaced, true
		pending := m.View.Timeouts.Pending
		n.hearing.lose(0, m.Now, pending)
		n.hearing.lose(m.Now, m.Now+pending, pending) // they may be cut off, and would have been awaited for so long
	}
	w.roll = roll{heard: m.Now, wanted: n.hearing.wanted, lost: n.hearing.lost}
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
		w.roll.found, s.vouchedIn = append(w.roll.found, s.digest), w.round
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
		if s := r.byDigest[digest]; s == nil || !n.isMissing(s) || w.round <= s.vouchedIn+longestGap && s.vouchedIn != 0 {
			continue
		} else if s.excused = true; len(s.lines) == 0 {
			r.forget(s)
		}
	}
	for _, digest := range w.roll.alive { // it stays missing here, but is not given up
		if s := r.byDigest[digest]; s != nil && n.isMissing(s) {
			s.seen, s.calm = m.Now, max(s.calm, n.standing.hearing-2*missingAfter)
		}
	}
	for _, digest := range w.roll.missing {
		if _, finished := r.finished.at[digest]; finished {
			r.found = append(r.found, &sender{digest: digest})
		} else if s := r.byDigest[digest]; s != nil && s.sought == 0 && !n.isMissing(s) {
			s.sought = m.Now
		}
	}
	wanted := min(n.hearing.wanted+clockDrift, m.Now)
	if n.hearing.wanted == 0 {
		wanted = 0
	} else if wanted > r.exempt {
		r.exempt = m.Now
	}
	for _, s := range slices.Clone(r.senders) {
		if n.outlasts(m, s) {
			r.forget(s)
		} else if s.heard < wanted || s.sought != 0 || s.proved < wanted && n.isStore(s) {
			s.callRoll(wanted, m.Now)
		}
	}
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

// outlasts gives up a sender that has been silent for the pending timeout, and reports whether it is to be forgotten.
func (n *Node) outlasts(m Moment, s *sender) bool {
	for _, l := range s.lines {
		if l.stream.Spoke() {
			n.showsLife(s, m.Now)
		}
	}
	if !s.owes() {
		s.calm = n.standing.hearing
	}
	silent, ended := n.standing.hearing-max(s.calm, n.roster.shut), len(s.lines) == 0
	switch {
	case ended && m.View.Format < cluster.SixthFormat: // it may be at a node that can't say so
		return true
	case s.left:
		return silent >= limits.DeadlineGrace
	case silent < m.View.Timeouts.Pending:
		return false
	}
	if !s.excused {
		s.excused, n.roster.changed = true, true
		n.hearing.lose(s.heard, m.Now, m.View.Timeouts.Pending)
	}
	if ended {
		n.Vanished(s.name, s.seen)
	}
	return ended
}

// Senders counts those that this node answers for.
func (n *Node) Senders() int { return len(n.roster.senders) }
