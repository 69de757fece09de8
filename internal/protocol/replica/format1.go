package replica

import (
	"fmt"
	"strconv"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// Format 1 kept the log's uncommitted entries with the tables' fields, each behind the epoch that made it,
// and its records were messages. Each began with one of these kinds, a shard and an epoch.
const (
	format1Append = 3
	format1Copy   = 5
	format1States = 10
	format1Assume = 14
	format1Drop   = 15
)

// IsRecord reports whether a record that begins with this byte is one of this package's.
func IsRecord(tag byte) bool {
	switch tag {
	case RecordTag, format1Append, format1Copy, format1States, format1Assume, format1Drop:
		return true
	}
	return false
}

// loadFormat1 moves a replica's saved fields to their present places.
func (r *Replica) loadFormat1() error {
	key, log := strconv.Itoa(r.shard), r.Log.Import()
	in := codec.NewReader(r.disk.Get(format1SavedSpace, key))
	r.format1Epoch = in.Uint()
	log.Restart(in.Uint(), replication.Ballot{Epoch: in.Uint()})
	r.LastVerdict, r.Purged, r.Wants, r.Has, _ = in.Uint(), in.Uint(), cluster.Level(in.Byte()), cluster.Level(in.Byte()), in.Text()
	r.pushFormat1(&in, 0)

	r.dropIndex(firstName)
	r.disk.Delete(format1SavedSpace, key)
	r.disk.Delete(format1IndexedSpace, key)
	return in.Err()
}

// pushFormat1 adds entries to the log, but for the first few.
func (r *Replica) pushFormat1(in *codec.Reader, skip uint64) {
	for in.Len() > 0 {
		var e Entry
		ballot, encoded := replication.Ballot{Epoch: in.Uint()}, in.Rest()
		e.read(in)
		switch {
		case in.Err() != nil:
		case skip > 0:
			skip--
		default:
			r.Log.Import().Push(ballot, encoded[:len(encoded)-in.Len()])
		}
	}
}

func (r *Replica) redoFormat1(kind byte, in *codec.Reader) error {
	epoch, log := in.Uint(), r.Log.Import()
	switch kind {
	case format1Append:
		return r.redoFormat1Append(epoch, in)
	case format1Copy:
		log.Commit(in.Uint())
		in.Bytes() // where it began
		r.redoOldChunk(true, in)
	case format1States:
		in.Uint() // the question that it answered
		r.fill(readStates(in))
	case format1Assume:
		r.assume(0)
		if jumpTo := in.Uint(); jumpTo > r.End() {
			log.Commit(r.End())
			log.Restart(jumpTo, replication.Ballot{})
		}
	case format1Drop:
		log.Drop()
		r.format1Epoch = 0
	}
	return in.Err()
}

// redoFormat1Append repeats entries. The first of an epoch had a role, and replaced all that followed prev.
func (r *Replica) redoFormat1Append(epoch uint64, in *codec.Reader) error {
	log, prev := r.Log.Import(), in.Uint()
	commit, role := prev-in.Uint(), cluster.Level(in.Byte())
	var prevBallot replication.Ballot
	if role != cluster.Nothing {
		prevBallot.Epoch = in.Uint()
	}
	if role != cluster.Nothing && epoch > r.format1Epoch {
		if r.Applied() >= prev || log.Has(prev, prevBallot) {
			log.Commit(prev)
		} else {
			r.Clear()
			log.Restart(prev, prevBallot)
		}
		log.Truncate()
		r.format1Epoch = epoch
		r.Join(role, 0, r.Applied() == 0)
	}
	if prev > r.End() {
		return fmt.Errorf("shard %d: entries after %d do not follow the log's end at %d", r.shard, prev, r.End())
	}
	log.Commit(commit)
	r.pushFormat1(in, r.End()-prev)
	return in.Err()
}
