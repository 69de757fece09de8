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
	rules    uint64
	deadline time.Duration
}

// Listing returns that of a header that was read from its encoding.
func (h *Header) Listing() Listing {
	switch {
	case h.Version == 0:
		return Listing{standing: absent}
	case h.Finished():
		return Listing{finished, h.Rules, 0}
	case h.Flags&peerproto.Expired != 0:
		return Listing{revived, h.Rules, h.Deadline}
	}
	return Listing{live, h.Rules, h.Deadline}
}

func (l Listing) append(b []byte) []byte {
	switch {
	case l.standing == unknown:
		return b
	case l.standing < finished:
		return append(b, byte(l.standing))
	}
	return peerproto.AppendTime(codec.Uint(append(b, byte(l.standing)), l.rules), l.deadline)
}

func readListing(in *codec.Reader) (l Listing) {
	if in.Len() > 0 {
		l.standing = standing(in.Below(int(revived) + 1))
	}
	if l.standing >= finished {
		l.rules, l.deadline = in.Uint(), peerproto.ReadTime(in)
	}
	return l
}

// changesMonitor reports whether an entry may change a listing.
func (e *Entry) changesMonitor() bool { return (e.Op == Write || e.Op == Expire) && e.Key < FirstPiece }

// describeChange completes Was in an entry that is about to be proposed.
func (r *Replica) describeChange(e *Entry) {
	if !e.changesMonitor() {
		return
	}
	if e.Was.standing == unknown {
		e.Was = r.Latest(e.Key).Listed
	}
	if e.Op == Write && e.Was.standing != absent && new(readHeader(e.Header)).Listing() == e.Was {
		e.Was = Listing{standing: unchanged}
	}
}
