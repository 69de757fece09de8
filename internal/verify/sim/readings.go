package sim

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
)

// reading is a verdict's id, between two resets. Only a reset can give a verdict up, so that its instance may be judged again.
type reading struct {
	id    [16]byte
	since uint64 // the last history that began with a reset, or 0
}

// checkReading requires that an id reads the same to every reader and at every time, also after its monitor has expired.
// The reader has come through these histories in the verdict's shard. A verdict that a reset has kept is held to that in both.
func (l *ledger) checkReading(v verdict.Verdict, histories []cluster.History) {
	at := reading{id: v.BinaryID()}
	for _, h := range slices.Backward(histories) {
		if h.Lossy {
			at.since = h.ID
			break
		}
	}
	if first, read := l.readings[at]; read && first != v {
		l.world.Failf("one id reads in two ways: %.400s, and then %.400s", verdict.AppendJSON(nil, &first), verdict.AppendJSON(nil, &v))
	}
	l.readings[at] = v
}
