package watermark

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// In format 6 heirs store nothing. They get the bare names of a node's rings, and a will with its whole roster once it is leaving.

// sixth is what that takes.
type sixth struct {
	// own is the names that this node last sent, to whom, and when. lookedAt is when it last compared them, and willAt when it last sent a will.
	own                      []byte
	heirs                    []cluster.NodeID
	sentAt, lookedAt, willAt time.Duration
	held                     map[cluster.NodeID]bareNames
	wills                    map[cluster.NodeID][]byte
}

type bareNames struct {
	names     []string
	displaced uint64 // as its node's roster had it
	at        time.Duration
}

func (n *Node) appendSixthRoster(b []byte, view *cluster.View) []byte {
	b = appendSpans(codec.Fixed64(b, view.Cluster), n.hearing.lost)
	for _, e := range n.entriesOf(n.roster.senders, view) {
		b = codec.Bool(codec.Bytes(b, e.name), e.excused)
	}
	return b
}

// readSixthRoster takes the spans from that of a process which ran until a time, and returns its senders.
func (n *Node) readSixthRoster(in *codec.Reader, view *cluster.View, lastAlive time.Duration) (entries []entry) {
	if in.Fixed64() != view.Cluster {
		return nil
	}
	n.hearing.lost = withSpans(n.hearing.lost, readSpans(in)...)
	for in.Len() > 0 {
		e := entry{name: in.Text(), excused: in.Bool(), heard: beforeAnyWait(lastAlive, view)}
		if in.Err() != nil {
			break
		}
		entries = append(entries, e)
	}
	return entries
}

// sendSixth is due in each tick of format 6.
func (n *Node) sendSixth(m Moment) {
	x, self := &n.sixth, m.View.Node(m.Self)
	if self == nil {
		return
	}
	if self.State == cluster.Leaving && m.Now-x.willAt >= quickRound {
		x.willAt = m.Now
		will := n.appendSixthRoster(begin(toHeir), m.View)
		for _, heir := range n.heirsOf(m) {
			n.Send(heir, will)
		}
	}
	if m.Now-x.lookedAt < depositEvery {
		return
	}
	x.lookedAt = m.Now
	var names []string
	for _, s := range n.roster.senders {
		if !s.gone && s.isRing() && (!s.excused || len(s.lines) > 0) {
			names = append(names, s.name)
		}
	}
	if len(names) == 0 && x.own == nil {
		return
	}
	message, heirs := codec.AppendList(codec.Fixed64(begin(toKeeper), self.Displaced), names, codec.Bytes[string]), n.heirsOf(m)
	if bytes.Equal(message, x.own) && slices.Equal(heirs, x.heirs) && m.Now-x.sentAt < renewEvery {
		return
	}
	x.own, x.heirs, x.sentAt = message, heirs, m.Now
	for _, heir := range heirs {
		n.Send(heir, message)
	}
}

func (n *Node) receiveWill(_ Moment, from cluster.NodeID, in *codec.Reader) {
	if n.sixth.wills == nil {
		n.sixth.wills = map[cluster.NodeID][]byte{}
	}
	n.sixth.wills[from] = bytes.Clone(in.Rest())
}

func (n *Node) receiveBareNames(m Moment, from cluster.NodeID, in *codec.Reader) {
	given := bareNames{displaced: in.Fixed64(), names: codec.ReadList(in, (*codec.Reader).Text), at: m.Now}
	if in.Err() != nil {
		return
	}
	if n.sixth.held == nil {
		n.sixth.held = map[cluster.NodeID]bareNames{}
	}
	if earlier := n.sixth.held[from]; earlier.displaced != given.displaced {
		n.inheritBare(m, earlier)
	}
	n.sixth.held[from] = given
}

// inheritSixth is due in each tick. It takes over the senders of the nodes that have gone.
func (n *Node) inheritSixth(m Moment) {
	x := &n.sixth
	if len(x.wills)+len(x.held) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(x.wills)) {
		if in := codec.NewReader(x.wills[id]); !m.View.Node(id).Working() {
			n.inherit(m, n.readSixthRoster(&in, m.View, m.Now), m.Now, 0)
			delete(x.wills, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(x.held)) {
		switch node := m.View.Node(id); {
		case !node.Working() || node.Displaced != x.held[id].displaced:
			n.inheritBare(m, x.held[id])
		case m.Now-x.held[id].at < depositFor:
			continue
		}
		delete(x.held, id)
	}
}

func (n *Node) inheritBare(m Moment, b bareNames) {
	entries := make([]entry, len(b.names))
	for i, name := range b.names {
		entries[i] = entry{name: name, heard: beforeAnyWait(b.at, m.View)}
	}
	n.inherit(m, entries, b.at, 0)
}
