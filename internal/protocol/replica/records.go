package replica

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// RecordTag begins the records with which a replica logs the changes that no entry makes.
const RecordTag = 64

// The kinds of those records. Their numbers are stored.
const (
	recordOldChunk byte = 1 + iota
	recordStates
	recordAssume
	recordRingAside // this and the next are of earlier releases, and name no place
	recordRingMerge
	recordAside
	recordItems
	recordBeginCopy
	recordUseCopy
	recordAbandonCopy
)

// beginRecord first has the log say how far it is applied, so that a replay makes the change at the same index.
func (r *Replica) beginRecord(kind byte) []byte {
	r.Log.Record()
	return append(codec.Uint([]byte{RecordTag}, r.shard), kind)
}

// RecordShard reads the shard of a record of this package, and returns the rest for Redo.
func RecordShard(record []byte) (shard int, rest codec.Reader) {
	rest = codec.NewReader(record[1:])
	return rest.Below(cluster.MaxShards), rest
}

// Redo repeats a record after a crash.
func (r *Replica) Redo(in *codec.Reader) error {
	switch in.Byte() {
	case recordOldChunk:
		r.redoOldChunk(in)
	case recordItems:
		r.store(in.Rest())
	case recordBeginCopy:
		r.expectCopy(place(in.Byte()), r.Applied())
	case recordUseCopy:
		r.redoUseCopy(in)
	case recordAbandonCopy:
		r.dropCopy()
	case recordStates:
		r.fill(readStates(in))
	case recordAssume:
		r.assume(in.Uint())
	case recordRingAside, recordRingMerge:
		next, _ := r.disk.emptyPlace(r.shard)
		r.setAside(next)
	case recordAside:
		r.setAside(place(in.Byte()))
		in.Uint() // unused
	default:
		in.Fail()
	}
	return in.Err()
}

func (r *Replica) logStates(states []peerproto.State) {
	b := r.beginRecord(recordStates)
	for _, s := range states {
		b = codec.Bytes(codec.Fixed64(codec.Bytes(b, s.Key), s.Version), s.State)
	}
	r.disk.AppendWAL(b)
}

func readStates(in *codec.Reader) (states []peerproto.State) {
	for in.Len() > 0 {
		states = append(states, peerproto.State{Key: in.View(), Version: in.Fixed64(), State: in.Bytes()})
	}
	return states
}

// Assume declares the replica a complete holder, of a new origin: the states that it lacks are lost.
func (r *Replica) Assume(origin uint64) {
	r.disk.AppendWAL(codec.Uint(r.beginRecord(recordAssume), origin))
	r.assume(origin)
}

func (r *Replica) assume(origin uint64) {
	r.wake()
	r.dropCopy()
	r.Wants, r.Has, r.origin, r.unsaved = cluster.States, cluster.States, origin, true
}
