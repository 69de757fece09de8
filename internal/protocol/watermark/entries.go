package watermark

import (
	"cmp"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// entry is all that another process needs in order to answer for a sender.
type entry struct {
	name  string
	heard time.Duration
	// seen is when it last showed life, or 0 if it was in touch. It then lasted as long as its node.
	seen    time.Duration
	opened  time.Duration // as in sender
	excused bool
	version uint64 // of the message that brought it, if it is held for another node
}

func appendEntries(b []byte, entries []entry) []byte {
	return codec.AppendList(b, entries, func(b []byte, e entry) []byte {
		b = peerproto.AppendTime(peerproto.AppendTime(codec.Bytes(b, e.name), e.heard), e.seen)
		return codec.Uint(codec.Bool(peerproto.AppendTime(b, e.opened), e.excused), e.version)
	})
}

func readEntries(in *codec.Reader) []entry {
	return codec.ReadList(in, func(in *codec.Reader) entry {
		return entry{name: in.Text(), heard: peerproto.ReadTime(in), seen: peerproto.ReadTime(in), opened: peerproto.ReadTime(in), excused: in.Bool(), version: in.Uint()}
	})
}

// unheardSince is the time after which a sender's events may be missing.
func (n *Node) unheardSince(s *sender, view *cluster.View) time.Duration {
	return cmp.Or(max(s.heard, n.hearing.through), beforeAnyWait(n.bornAt, view))
}

// beforeAnyWait stands in for a hearing that a process of some time could not know.
func beforeAnyWait(at time.Duration, view *cluster.View) time.Duration {
	return max(at-2*view.Timeouts.Pending, 1)
}

func (n *Node) entriesOf(senders []*sender, view *cluster.View) []entry {
	entries := make([]entry, 0, len(senders))
	for _, s := range senders {
		if s.name == "" || s.gone {
			continue
		}
		e := entry{name: s.name, heard: n.unheardSince(s, view), opened: s.opened, excused: s.excused}
		if s.excused || len(s.lines) == 0 {
			e.seen = max(s.lived, 1)
		}
		entries = append(entries, e)
	}
	return entries
}

// inherit has this node answer for the senders of a process that ran until a time. It is the only way in which one joins a roster unasked,
// and excuses none whose span is not lost already. heirOf is as in sender.
func (n *Node) inherit(m Moment, entries []entry, lastAlive time.Duration, heirOf cluster.NodeID) {
	r := &n.roster
	for _, e := range entries {
		digest, seen := keyDigest(e.name), cmp.Or(e.seen, lastAlive)
		if r.finished.covers(digest, e.opened) {
			continue
		}
		s := r.byDigest[digest]
		if s == nil {
			s = r.add(e.name)
			s.excused, s.heirOf, s.calm = true, heirOf, n.standing.hearing
		} else if s.heirOf != heirOf {
			s.heirOf = 0
		}
		switch {
		case e.excused:
		case !s.excused:
			s.heard = min(s.heard, e.heard)
		case s.givenUpAt == 0 || seen > s.lived:
			s.heard, s.excused, s.givenUpAt, s.calm = e.heard, false, 0, n.standing.hearing
		}
		s.seen, s.lived, s.opened, s.vouchedAt = max(s.seen, seen), max(s.lived, seen), max(s.opened, e.opened), m.Now
		n.list(s)
	}
}
