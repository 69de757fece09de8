package sim

import (
	"time"

	"rove.example/rove/internal/protocol/peerproto"
)

// ackTimeout is how long a connection lasts whose bytes stay undelivered.
const ackTimeout = 2 * time.Second

// uplink is a machine's queue to a network that has a SendTime, or cut links.
type uplink struct {
	freeAt         time.Duration
	taken, through map[string]uint64 // bytes, by address
	stranded       map[*Node]stranded
}

// stranded is what waits on a cut link. It is lost, as with a connection that breaks.
type stranded struct {
	bytes uint64
	since time.Duration
}

func (n *Node) isCutFrom(to *Node) bool {
	cut := n.world.Net.Cut
	return n.mute || to.deaf || cut != nil && cut(n, to)
}

// strand reports whether a frame's link is cut, and then leaves it waiting there.
func (n *Node) strand(to *Node, frame []byte) bool {
	if !n.isCutFrom(to) {
		return false
	}
	if n.uplink.stranded == nil {
		n.uplink.stranded = map[*Node]stranded{}
	}
	s := n.strandedTo(to)
	n.uplink.stranded[to] = stranded{s.bytes + uint64(len(frame)), s.since}
	return true
}

func (n *Node) strandedTo(to *Node) stranded {
	s, waits := n.uplink.stranded[to]
	if waits && n.isCutFrom(to) && n.world.Now-s.since < ackTimeout {
		return s
	}
	delete(n.uplink.stranded, to)
	return stranded{since: n.world.Now}
}

// queueFrame returns when a frame has left the machine. Those of the control group go round the queue, as on a second connection.
func (n *Node) queueFrame(addr string, frame []byte) time.Duration {
	w, u, size := n.world, &n.uplink, uint64(len(frame))
	if w.Net.SendTime == 0 || frame[0] == peerproto.Control {
		return w.Now
	}
	if u.taken == nil {
		u.taken, u.through = map[string]uint64{}, map[string]uint64{}
	}
	u.taken[addr] += size
	u.freeAt = max(u.freeAt, w.Now) + time.Duration(size)*w.Net.SendTime
	w.After(u.freeAt-w.Now, func() { u.through[addr] += size })
	return u.freeAt
}

func (n *Node) progress(addr string) (taken, through uint64) {
	return n.uplink.taken[addr] + n.strandedTo(n.world.byAddr[addr]).bytes, n.uplink.through[addr]
}
