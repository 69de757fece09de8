package watermark

import (
	"bytes"
	"maps"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// A machine takes its node's disk along with its rings, so each node deposits its senders' names with its heirs.
// Those only report the senders that no node finds. They wait for none, since the node itself is awaited.

const (
	// Names that have changed are sent after depositEvery, and others after renewEvery, since a keeper may have restarted.
	depositEvery, renewEvery = slowRound, 10 * time.Second
	// depositFor is how long a keeper holds the names of a working node that has other heirs by now.
	depositFor = 3 * renewEvery
)

type deposits struct {
	// own is what this node last sent, to whom, and when. lookedAt is when it last compared that.
	own              []byte
	keepers          []cluster.NodeID
	sentAt, lookedAt time.Duration
	held             map[cluster.NodeID]deposit
}

type deposit struct {
	names     []string
	displaced uint64 // as its node's roster had it
	at        time.Duration
}

// depositNames is due in each tick. A node that has never had a sender with something to lose sends nothing.
func (n *Node) depositNames(m Moment) {
	d, self := &n.deposits, m.View.Node(m.Self)
	if m.View.Format < cluster.SixthFormat || m.Now-d.lookedAt < depositEvery || self == nil {
		return
	}
	d.lookedAt = m.Now
	var names []string
	for _, s := range n.roster.senders {
		if s.name != "" && !strings.HasPrefix(s.name, "?") && (!s.excused || len(s.lines) > 0) {
			names = append(names, s.name)
		}
	}
	if len(names) == 0 && d.own == nil {
		return
	}
	message := codec.AppendList(codec.Fixed64([]byte{peerproto.KindWatermark, byte(toKeeper)}, self.Displaced), names, codec.Bytes[string])
	keepers := n.heirsOf(m.Self)
	if bytes.Equal(message, d.own) && slices.Equal(keepers, d.keepers) && m.Now-d.sentAt < renewEvery {
		return
	}
	d.own, d.keepers, d.sentAt = message, keepers, m.Now
	for _, keeper := range keepers {
		n.Send(keeper, message)
	}
}

func (n *Node) receiveNames(m Moment, from cluster.NodeID, fields []byte) error {
	in := codec.NewReader(fields)
	given := deposit{displaced: in.Fixed64(), names: codec.ReadList(&in, (*codec.Reader).Text), at: m.Now}
	if in.Err() != nil {
		return in.Err()
	}
	if n.deposits.held == nil {
		n.deposits.held = map[cluster.NodeID]deposit{}
	}
	if earlier := n.deposits.held[from]; earlier.displaced < given.displaced {
		n.seek(earlier)
	}
	n.deposits.held[from] = given
	return nil
}

// seekNames is due in each tick. It follows inherit, since a will says more, but a node may leave before that arrives.
func (n *Node) seekNames(m Moment) {
	held := n.deposits.held
	for _, id := range slices.Sorted(maps.Keys(held)) {
		switch node := m.View.Node(id); {
		case !node.Working() || node.Displaced > held[id].displaced:
			n.seek(held[id])
		case m.Now-held[id].at < depositFor:
			continue
		}
		delete(held, id)
	}
}

// seek has the other nodes asked for some senders, until they are found or given up.
func (n *Node) seek(d deposit) {
	r := &n.roster
	for _, name := range d.names {
		if _, finished := r.finished.at[keyDigest(name)]; !finished && r.byDigest[keyDigest(name)] == nil {
			s := r.add(name)
			s.seen, s.calm, s.excused = d.at, n.standing.hearing, true
		}
	}
}
