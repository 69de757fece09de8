package routing

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

// keptBuffer is the largest buffer that a link uses again.
const keptBuffer = 16 << 10

// Router is one node's ways to the others. It needs a view.
type Router struct {
	env *env.Env
	// transmit copies a frame and sends it to a neighbour.
	transmit func(addr string, frame []byte)
	// deliver handles the messages of one frame.
	deliver func(from cluster.NodeID, messages []byte) error

	links   map[cluster.NodeID]*link
	loaded  []*link // have a bundle
	watched []*link // owe an answer, or are being probed
	scratch [64]byte
}

// link is what a node knows of one peer.
type link struct {
	id      cluster.NodeID
	bundle  []byte        // the frame that is being filled
	heardAt time.Duration // of the last direct frame
	watch
}

// New returns a router that sends frames with transmit, and passes the messages for this node to deliver.
func New(env *env.Env, transmit func(addr string, frame []byte), deliver func(from cluster.NodeID, messages []byte) error) *Router {
	return &Router{env: env, transmit: transmit, deliver: deliver, links: map[cluster.NodeID]*link{}}
}

func (r *Router) link(id cluster.NodeID) *link {
	l := r.links[id]
	if l == nil {
		l = &link{id: id}
		r.links[id] = l
	}
	return l
}

// NextHop is the node to which a large frame for a peer goes first.
func (r *Router) NextHop(to cluster.NodeID) cluster.NodeID {
	if l := r.links[to]; l != nil {
		return cmp.Or(l.detour, to)
	}
	return to
}

// Send takes a Data frame for another node, which it copies.
func (r *Router) Send(to cluster.NodeID, frame []byte) {
	reader := codec.NewReader(frame[1:])
	peerproto.ReadHeader(&reader)
	l, messages := r.link(to), reader.Rest()
	if traitsOf(r.env.Self(), messages)&asks != 0 {
		r.noteAsked(l)
	}
	if l.detour == 0 {
		r.emit(to, frame)
		return
	}
	r.post(l.detour, kindMessages, to, messages)
}

func (r *Router) emit(to cluster.NodeID, frame []byte) {
	if node := r.env.View.Node(to); node != nil {
		r.transmit(node.Addr, frame)
	}
}

// post adds a record of this node's to the bundle for a neighbour.
func (r *Router) post(via cluster.NodeID, kind kind, to cluster.NodeID, body []byte) {
	r.load(r.link(via), &record{kind, r.env.Self(), to, body})
}

func (r *Router) load(l *link, m *record) {
	if len(l.bundle) > 0 && len(l.bundle)+len(m.body) > peerproto.FrameTarget {
		r.dispatch(l)
	} else if len(l.bundle) == 0 {
		r.loaded = append(r.loaded, l)
	}
	if len(l.bundle) == 0 {
		l.bundle = peerproto.Header{Cluster: r.env.View.Cluster, From: r.env.Self(), To: l.id}.Append(l.bundle, peerproto.Routed)
	}
	l.bundle = m.append(l.bundle)
}

func (r *Router) dispatch(l *link) {
	r.emit(l.id, l.bundle)
	l.bundle = l.bundle[:0]
	if cap(l.bundle) > keptBuffer {
		l.bundle = nil
	}
}

// Flush ends an iteration, after its last Send.
func (r *Router) Flush() {
	for _, l := range r.loaded {
		r.dispatch(l)
	}
	r.loaded = r.loaded[:0]
}

// Tick is due every env.TickEvery.
func (r *Router) Tick() {
	r.watched = slices.DeleteFunc(r.watched, func(l *link) bool {
		l.listed = r.tickWatch(l)
		return !l.listed
	})
}

// Receive handles what follows the header of a Data or Routed frame from another node.
func (r *Router) Receive(channel peerproto.Channel, from cluster.NodeID, rest []byte) error {
	if r.env.View.Node(from) == nil { // it has joined in a later view
		if channel == peerproto.Data {
			return r.deliver(from, rest)
		}
		return nil
	}
	l := r.link(from)
	l.heardAt = r.env.Now
	if channel == peerproto.Data {
		return r.receiveMessages(l, rest)
	}
	for reader := codec.NewReader(rest); reader.Len() > 0; {
		m := readRecord(&reader)
		if reader.Err() != nil {
			return reader.Err()
		}
		if err := r.receiveRecord(l, &m); err != nil {
			return err
		}
	}
	return nil
}

func (r *Router) receiveRecord(via *link, m *record) error {
	self := r.env.Self()
	switch {
	case m.from == self || m.to != self && m.from != via.id:
		return codec.ErrMalformed
	case r.env.View.Node(m.from) == nil || r.env.View.Node(m.to) == nil:
		return nil
	case m.to != self:
		if m.kind == kindMessages {
			r.env.Stats.Forwarded++
		}
		r.load(r.link(m.to), m)
		return nil
	}
	l, body := r.link(m.from), codec.NewReader(m.body)
	switch m.kind {
	case kindMessages:
		return r.receiveMessages(l, m.body)
	case kindPing:
		r.receivePing(l, via.id, readPing(&body))
	case kindPong:
		r.receivePong(l, via.id, readPong(&body))
	default:
		body.Fail()
	}
	return body.Err()
}

func (r *Router) receiveMessages(l *link, messages []byte) error {
	if l.askedAt != 0 && traitsOf(l.id, messages)&answers != 0 {
		l.askedAt = 0
	}
	return r.deliver(l.id, messages)
}
