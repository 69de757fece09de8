package replica

import (
	"bytes"
	"iter"
	"strconv"

	"rove.example/rove/internal/base/codec"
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
	// building is set while the monitors from buildFrom on may be missing.
	building  bool
	buildFrom string
}

// Indexed reports whether the index is complete.
func (r *Replica) Indexed() bool { return !r.index.building }

// Standings yields, from a key on and in order, at least every committed monitor
// that is not Finished, with at least its standing. Until the replica is Indexed,
// that takes all monitors. The terms of Monitors apply.
func (r *Replica) Standings(from string) iter.Seq2[string, Standing] {
	return func(yield func(string, Standing) bool) {
		if r.Indexed() {
			r.sift(0)
			r.disk.Scan(r.index.table, max(from, firstMonitor), func(key string, value []byte) bool {
				return yield(key, Standing(value[0]))
			})
			return
		}
		for key, rec := range r.Monitors(from) {
			if !yield(key, rec.Standing()) {
				return
			}
		}
	}
}

// BuildIndex looks at up to limit more monitors of a replica that is not Indexed, and returns how many.
func (r *Replica) BuildIndex(limit int) (looked int) {
	var keys []string
	var standings []Standing
	next := ""
	for key, standing := range r.Standings(r.index.buildFrom) {
		if looked == limit {
			next = own(key)
			break
		}
		if looked++; standing != Finished {
			keys, standings = append(keys, own(key)), append(standings, standing)
		}
	}
	for i, key := range keys {
		r.enter(key, standings[i])
	}
	r.index.building, r.index.buildFrom, r.unsaved = next != "", next, true
	return looked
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

// saveIndex writes the index's fields, with the position of the replica for which they hold.
func (r *Replica) saveIndex(position []byte) {
	d, x := r.disk, &r.index
	d.text = codec.Bytes(codec.Bool(codec.Bytes(d.text[:0], position), x.building), x.buildFrom)
	d.text = codec.Bytes(codec.Uint(d.text, x.pages), x.open)
	d.Put(indexedSpace, strconv.Itoa(r.shard), d.text)
}

// loadIndex starts the index again unless it was saved at the replica's position.
// Otherwise the last program to write the replica was one that keeps no index.
func (r *Replica) loadIndex() {
	in, x := codec.NewReader(r.disk.Get(indexedSpace, strconv.Itoa(r.shard))), &r.index
	savedAt := in.View()
	x.building, x.buildFrom, x.pages, x.open = in.Bool(), in.Text(), in.Below(maxPages+1), bytes.Clone(in.Bytes())
	if in.Err() != nil || savedAt != string(r.appendPosition(nil)) {
		r.dropIndex()
		x.building = true
	}
}
