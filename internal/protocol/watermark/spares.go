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

// spares is the answers that other hosts have taken for late, by eventDigest. A host may die with its copy before an earlier
// arrival turns up, and a registrar then folds the answer again in its place. See journal/bugs/a-late-answer-died-with-its-host.md.
type spares struct {
	copies map[uint64]*spare
	bytes  int
}

type spare struct {
	LateAnswer
	heard       time.Duration
	host        cluster.NodeID
	incarnation uint64
}

// ShareLate sends its registrars an answer that is about to be committed as late. Lanes may call it at the same time.
func (n *Node) ShareLate(m Moment, key string, a *LateAnswer, send func(cluster.NodeID, []byte)) {
	if a.Event.Replayed || n.Crowded(m.Now) {
		return
	}
	var packed peerproto.Delegation
	packed.Add(&a.Event)
	b := peerproto.AppendTime(codec.Fixed64([]byte{peerproto.KindLateAnswer}, m.View.Node(m.Self).Incarnation), a.TriedAt)
	b = codec.Bytes(codec.Bytes(codec.Bytes(b, a.Event.Entity), a.Event.Key), packed.Events)
	for _, r := range registrarsOf(m.View, m.View.ShardOf(key)) {
		if r.id != 0 && r.id != m.Self {
			send(r.id, b)
		}
	}
}

// ReceiveLate takes the fields of a peerproto.KindLateAnswer.
func (n *Node) ReceiveLate(now time.Duration, from cluster.NodeID, fields []byte) error {
	r := codec.NewReader(fields)
	incarnation, triedAt, entity, key := r.Fixed64(), peerproto.ReadTime(&r), r.View(), r.View()
	packed := peerproto.Delegation{Events: r.Bytes()}
	events, err := packed.Unpack(entity, key)
	if r.Err() != nil || err != nil || len(events) != 1 {
		return codec.ErrMalformed
	}
	s, digest := &n.spares, eventDigest(keyDigest(string(cluster.AppendKey(nil, entity, key))), &events[0])
	if s.forget(digest); s.bytes < maxLateBytes {
		if s.copies == nil {
			s.copies = map[uint64]*spare{}
		}
		s.copies[digest] = &spare{LateAnswer{events[0].Clone(), triedAt}, now, from, incarnation}
		s.bytes += s.copies[digest].size()
	}
	return nil
}

func (s *spares) forget(digest uint64) {
	if c := s.copies[digest]; c != nil {
		delete(s.copies, digest)
		if s.bytes -= c.size(); len(s.copies) == 0 {
			s.copies = nil
		}
	}
}

// useSpares is due in each round.
func (n *Node) useSpares(m Moment) {
	for _, digest := range slices.Sorted(maps.Keys(n.spares.copies)) {
		c, first := n.spares.copies[digest], n.events[digest].first
		host := m.View.Node(c.host)
		gone := host == nil || !host.Working() || host.Incarnation != c.incarnation
		switch {
		case gone && n.awaits(digest) && first < c.Event.Arrived-quickRound:
			n.spares.forget(digest)
			c.Event.Arrived = first
			n.FoldAgain(&c.LateAnswer)
		case m.Now-c.heard > 2*limits.RefusedLease:
			n.spares.forget(digest)
		}
	}
}
