package sim

import (
	"time"

	"rove.example/rove/internal/protocol/peerproto"
)

// uplink is a machine's queue to a network that has a SendTime.
type uplink struct {
	freeAt         time.Duration
	taken, through map[string]uint64 // bytes, by address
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

func (u *uplink) progress(addr string) (taken, through uint64) { return u.taken[addr], u.through[addr] }
