package sim

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	forHop = iota
	forCommit
	forReplication
	forPush
	forBundle
	forWatermark
	forControl
	forOther
)

// Causes names what frames are sent for.
var Causes = [...]string{
	forHop: "asks and grants", forCommit: "commits and dones", forReplication: "replication", forPush: "pushes",
	forBundle: "bundles and probes", forWatermark: "watermarks", forControl: "control", forOther: "other",
}

// causeOf goes by a frame's first message that does not only ride along.
func causeOf(frame []byte) int {
	switch frame[0] {
	case peerproto.Control:
		return forControl
	case peerproto.Routed:
		return forBundle
	}
	r := codec.NewReader(frame[1:])
	for peerproto.ReadHeader(&r); r.Len() > 0; {
		switch r.Bytes()[0] {
		case peerproto.KindMoved:
		case peerproto.KindAcquire, peerproto.KindGrant:
			return forHop
		case peerproto.KindCommit, peerproto.KindDone:
			return forCommit
		case peerproto.KindReplication:
			return forReplication
		case peerproto.KindPage:
			return forPush
		case peerproto.KindWatermark:
			return forWatermark
		default:
			return forOther
		}
	}
	return forOther
}
