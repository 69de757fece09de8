package routing

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

// A node is dense while it has more frames than forwarding would cost it. Its frames, both ways, then go from the sender's
// gateway to the receiver's, in each plane, and share bundles with those of all other nodes. See journal/one-forwarding-layer.md.
const (
	// A forwarded frame tells its receiver that the sender is dense, for denseFor. One that only sends is told in half of that.
	tellEvery = denseFor / 2
	// So many bytes leave at once. They gain nothing by company.
	fullBundle = peerproto.FrameTarget / 4
	// A serial and a flag fit three bytes. A copy that comes after over lateSerials others is taken for a new process's frame.
	serials, lateSerials = 1 << 20, 1 << 10
)

// forwarding is what a node knows of the forwarded frames to and from a peer.
type forwarding struct {
	gateways   gateways
	denseUntil time.Duration // the peer's
	toldAt     time.Duration // that this node is dense
	nextTurn   time.Duration // by the pace of one bundle in a stride

	doubted     bool // since its last answer
	bypassUntil time.Duration

	sent   uint32
	opened window
}

// window finds the second copies.
type window struct {
	newest uint32
	seen   uint64 // a bit for each serial from the newest down
	at     time.Duration
}

// isNew takes note of a serial.
func (w *window) isNew(serial uint32, now time.Duration) bool {
	behind := (w.newest - serial) % serials
	switch {
	case w.seen == 0 || now-w.at >= denseFor && behind >= 64:
		w.newest, w.seen, behind = serial, 0, 0
	case behind >= lateSerials:
		w.newest, w.seen, behind = serial, w.seen<<(serials-behind), 0
	case behind >= 64 || w.seen>>behind&1 != 0:
		return false
	}
	w.seen, w.at = w.seen|1<<behind, now
	return true
}

// IsDense reports whether this node's frames are forwarded.
func (r *Router) IsDense() bool {
	if r.env.ForwardByTurns { // each node is dense for two seconds in three
		return r.overlay.degree > 0 && (int64(r.env.Now/time.Second)+int64(r.env.Self()))%3 != 0
	}
	return r.overlay.degree > 0 && r.env.Now < r.density.until
}

// Stride is the time between two bundles on a link.
func (r *Router) Stride() time.Duration { return r.overlay.stride() }

// Leeway is how much longer an answer may take because frames are forwarded.
func (r *Router) Leeway() time.Duration {
	if r.env.Now >= r.forwardedUntil {
		return 0
	}
	return 4 * r.overlay.stride()
}

// forwards reports whether the frames for a peer go through gateways.
func (r *Router) forwards(l *link) bool {
	return r.overlay.degree > 0 && (r.IsDense() || r.env.Now < l.denseUntil) && r.env.Now >= l.bypassUntil && l.gateways[0] != 0
}

// forward sends messages in each plane, or only once if no other node is on their way.
func (r *Router) forward(l *link, messages []byte) {
	if l.sent == 0 {
		l.sent = r.env.Rand.Uint32()
	}
	l.sent++
	label := l.sent % serials << 1
	if r.IsDense() {
		label, l.toldAt = label|1, r.env.Now
	}
	r.body = append(codec.Uint(r.body[:0], label), messages...)
	r.env.Stats.Relayed++
	r.forwardedUntil = r.env.Now + denseFor/4
	self := r.self
	for plane := range planes {
		if own, theirs := self.gateways[plane], l.gateways[plane]; own == l.id || theirs == self.id || own == self.id && theirs == l.id {
			r.load(l, &record{kindForwarded + kind(plane), self.id, l.id, r.body})
			return
		}
	}
	for plane := range planes {
		next := self.gateways[plane]
		if next == self.id {
			next = l.gateways[plane]
		}
		r.load(r.link(next), &record{kindForwarded + kind(plane), self.id, l.id, r.body})
	}
}

// forwardApart sends a frame's pinned messages direct, and forwards the others. If those rode along, a home would get
// commits between the bundles too, and would spend four frames and three syncs on each few.
func (r *Router) forwardApart(l *link, header, messages []byte) {
	r.pinned, r.loose = append(r.pinned[:0], header...), r.loose[:0]
	for reader := codec.NewReader(messages); reader.Len() > 0; {
		if message := reader.Bytes(); traitsOfOne(message)&pinned != 0 {
			r.pinned = codec.Bytes(r.pinned, message)
		} else {
			r.loose = codec.Bytes(r.loose, message)
		}
	}
	r.emit(l.id, r.pinned)
	r.forward(l, r.loose)
}

// relay passes another node's record on. Only the first gateway may choose a second, so none goes round in a circle, whatever their views.
func (r *Router) relay(via *link, m *record) {
	next := r.link(m.to)
	if theirs := next.gateways[m.kind-kindForwarded]; via.id == m.from && theirs != 0 && theirs != r.env.Self() && theirs != m.from {
		next = r.link(theirs)
	}
	r.env.Stats.Forwarded++
	r.forwardedUntil = r.env.Now + denseFor/4
	r.load(next, m)
}

func (r *Router) receiveForwarded(from *link, body *codec.Reader) error {
	label := uint32(body.Below(2 * serials))
	if body.Err() != nil || !from.opened.isNew(label>>1, r.env.Now) {
		return body.Err()
	}
	if from.denseUntil = 0; label&1 != 0 {
		from.denseUntil = r.env.Now + denseFor
	}
	if body.Len() == 0 {
		return nil
	}
	return r.receiveMessages(from, body.Rest())
}

// tell sees that a peer whose frames come here knows that this node is dense.
func (r *Router) tell(l *link) {
	if r.env.Now-l.toldAt >= tellEvery && r.IsDense() && r.forwards(l) {
		r.forward(l, nil)
	}
}

// dispatchDue sends a link's bundle if its turn has come, and otherwise returns when that will be.
func (r *Router) dispatchDue(l *link) time.Duration {
	now, stride := r.env.Now, r.overlay.stride()
	if !l.urgent && stride > 0 && len(l.bundle) < fullBundle {
		if now < l.nextTurn {
			return l.nextTurn
		}
		phase := r.ahead + r.legsBefore(l)*r.leg
		l.nextTurn = (now - phase).Truncate(stride) + phase + stride
	}
	r.dispatch(l)
	return replication.Never
}

// legsBefore is a link's place on the way: to a gateway, between two, or from one. Its turns come so many legs after the beat, just as its records do.
func (r *Router) legsBefore(l *link) time.Duration {
	switch {
	case slices.Contains(r.self.gateways[:], l.id):
		return 0
	case slices.Contains(l.gateways[:], r.self.id):
		return 2
	}
	return 1
}
