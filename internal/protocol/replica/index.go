package replica

import (
	"iter"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/peerproto"
)

// Standing is what a monitor may still be owed with no event to prompt it.
type Standing uint8

// The standings. Their numbers are stored.
const (
	Finished   Standing = iota // nothing
	Unfinished                 // a "*" verdict, if its state is lost
	Timed                      // that, and the verdicts of a deadline
)

// Standing returns the monitor's standing.
func (h *Header) Standing() Standing {
	switch {
	case h.Deadline != 0:
		return Timed
	case h.Flags&peerproto.Ended == 0 || h.Flags&peerproto.Open != 0:
		return Unfinished
	}
	return Finished
}

// index lists a replica's unfinished monitors, so that a failover need not read
// the far more numerous finished ones. It may overstate a standing, and never
// understates one. Each member derives its own, and it is in no message.
//
// A change of standing is first a note. Only a monitor that outlives the room
// for notes gets an entry.
type index struct {
	notes
	table disk.Space // the pages of notes, and then an entry for each monitor
}

// Standings yields, from a key on and in order, at least every committed monitor
// that is not Finished, with at least its standing.
// The terms of Monitors apply.
func (r *Replica) Standings(from string) iter.Seq2[string, Standing] {
	return func(yield func(string, Standing) bool) {
		r.compactNotes(0)
		r.disk.Scan(r.index.table, max(from, firstMonitor), func(key string, value []byte) bool {
			return yield(key, Standing(value[0]))
		})
	}
}

// enter sets a monitor's entry.
func (r *Replica) enter(key string, standing Standing) {
	if standing == Finished {
		r.disk.Delete(r.index.table, key)
	} else {
		r.disk.Put(r.index.table, key, storedStandings[standing:standing+1])
	}
}

var storedStandings = []byte{byte(Finished), byte(Unfinished), byte(Timed)}

func (r *Replica) dropIndex() {
	r.disk.Clear(r.index.table)
	r.index = index{table: r.index.table}
}
