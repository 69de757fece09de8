package replica

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
)

// Finished reports whether a monitor is owed nothing unless an event comes: no deadline's verdict, and no mark if its state is lost.
func (h *Header) Finished() bool {
	return h.Deadline == 0 && h.Flags&(peerproto.Ended|peerproto.Open) == peerproto.Ended
}

// standing is how a monitor is counted. The numbers are stored.
type standing uint8

const (
	unknown   standing = iota // to whoever has the listing, as in an entry of an earlier release
	unchanged                 // by an entry
	absent
	finished
	live
	revived // it is not finished, and only stands for an expired one
)

// Listing is all that the index takes from a monitor's header. The zero value says nothing.
type Listing struct {
	standing standing
	cut      bool
	queue    Queue // and period, if it has no deadline
	period   uint32
	rules    uint64
	deadline time.Duration
}

// Listing returns that of a header that was read from its encoding.
func (h *Header) Listing() (l Listing) {
	l.describe(h)
	return l
}

func (l *Listing) describe(h *Header) {
	l.standing, l.cut, l.queue, l.period, l.rules, l.deadline = live, h.Eras > 0, 0, 0, h.Rules, h.Deadline
	if h.Flags&peerproto.Expired != 0 {
		l.standing = revived
	}
	switch {
	case h.Version == 0:
		*l = Listing{standing: absent}
		return
	case h.Deadline != 0:
		return
	case h.Finished():
		l.standing, l.queue = finished, FinishedQueue
	case h.Flags&peerproto.Ended != 0:
		l.queue = EndedQueue
	default:
		l.queue = IdleQueue
	}
	l.period = uint32(h.Touched / l.queue.period())
}

// The first byte of a listing has its standing, and above that its queue and whether it has had a cut.
const queueShift, cutBit = 3, 1 << 6

func (l Listing) append(b []byte) []byte {
	first := byte(l.standing) | byte(l.queue)<<queueShift
	if l.cut {
		first |= cutBit
	}
	switch {
	case l.standing == unknown:
		return b
	case l.standing < finished:
		return append(b, first)
	case l.queue != 0:
		return codec.Uint(codec.Uint(append(b, first), l.rules), l.period)
	}
	return peerproto.AppendTime(codec.Uint(append(b, first), l.rules), l.deadline)
}

func (l *Listing) read(in *codec.Reader) {
	*l = Listing{}
	if in.Len() > 0 {
		first := in.Byte()
		l.standing, l.queue, l.cut = standing(first%(1<<queueShift)), Queue(first%cutBit>>queueShift), first&cutBit != 0
	}
	switch {
	case l.standing > revived || l.queue > FinishedQueue:
		in.Fail()
	case l.queue != 0:
		l.rules, l.period = in.Uint(), uint32(in.Uint())
	case l.standing >= finished:
		l.rules, l.deadline = in.Uint(), peerproto.ReadTime(in)
	}
}

// changesMonitor reports whether an entry may change a listing.
func changesMonitor(op Op, key string) bool { return (op == Write || op == Expire) && key < FirstPiece }

// describeChange completes Was in an entry that is about to be proposed.
func (r *Replica) describeChange(e *Entry) {
	if !changesMonitor(e.Op, e.Key) {
		return
	}
	if e.Was.standing == unknown {
		e.Was = r.Latest(e.Key).Listed
	}
	if e.Op == Write && e.Was.standing != absent {
		var h Header
		if h.read(e.Header); h.Listing() == e.Was {
			e.Was = Listing{standing: unchanged}
		}
	}
}
