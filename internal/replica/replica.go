// Package replica is one member's copy of one shard: tables of monitors and
// verdicts that hold committed entries only, and the tail of the log, whose
// entries may still be dropped.
//
// Every change is the effect of one wire message. The caller journals that
// message, and Redo repeats it after a crash.
package replica

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/disk"
	"rove.example/rove/internal/wire"
)

// Refusals of a message. None of them changes the replica.
var (
	ErrOutOfOrder = errors.New("an earlier message is missing")
	ErrAhead      = errors.New("this disk has commits that the home lacks")
)

// Replica is one member's copy of one shard. Callers only read its fields.
type Replica struct {
	LogEpoch     uint64 // the last epoch whose start it has
	Applied      uint64 // the tables hold the log through this index
	AppliedEpoch uint64 // the epoch that made entry Applied
	Wants, Has   cluster.Level
	Cursor       string // how far a copy towards Wants has come
	LastVerdict  uint64 // index of the newest verdicts
	Purged       uint64 // index of the newest verdicts that expired
	Tail         []Entry

	disk              disk.Disk
	shard             int
	monitors, batches disk.Space
	unsaved           bool
	keyBuffer         [8]byte
}

// New returns the shard's replica on a disk that has none.
func New(d disk.Disk, shard int) *Replica {
	first := firstShardSpace + 2*disk.Space(shard)
	return &Replica{disk: d, shard: shard, monitors: first, batches: first + 1}
}

// End is the index of the last entry.
func (r *Replica) End() uint64 { return r.Applied + uint64(len(r.Tail)) }

// Position says how far this disk has come.
func (r *Replica) Position() wire.Position {
	return wire.Position{LogEpoch: r.LogEpoch, Applied: r.Applied, End: r.End(), Has: r.Has}
}

// Append takes entries from the home of an epoch.
func (r *Replica) Append(epoch uint64, m *wire.Append) error {
	var room [4]Entry
	entries := room[:0]
	for in := codec.NewReader(bytes.Clone(m.Entries)); in.Len() > 0; {
		entries = append(entries, Entry{})
		if entries[len(entries)-1].read(&in); in.Err() != nil {
			return in.Err()
		}
	}
	end := m.Prev + uint64(len(entries))
	switch {
	case epoch > r.LogEpoch && m.Wants != cluster.Nothing:
		if r.Applied > end {
			return ErrAhead
		}
		r.start(epoch, m)
	case epoch != r.LogEpoch || m.Prev > r.End():
		return ErrOutOfOrder
	}
	r.Commit(m.Commit)
	if end > r.End() {
		r.Tail = append(r.Tail, entries[r.End()-m.Prev:]...)
	}
	r.unsaved = true
	return nil
}

// start keeps what the new home's log shares with this one, and drops the rest.
// A replica that missed a committed entry begins again from nothing.
func (r *Replica) start(epoch uint64, m *wire.Append) {
	if r.Applied >= m.Prev || m.Prev <= r.End() && r.Tail[m.Prev-r.Applied-1].Epoch == m.PrevEpoch {
		r.Commit(m.Prev)
	} else {
		r.Drop()
		r.Applied, r.AppliedEpoch = m.Prev, m.PrevEpoch
	}
	if r.Wants != m.Wants {
		r.Cursor = ""
	}
	r.LogEpoch, r.Wants, r.Has, r.Tail = epoch, m.Wants, min(r.Has, m.Wants), nil
	if r.Applied == 0 {
		r.Has = m.Wants
	}
}

// Propose adds the home's own next entry, which builds on the state `old`. It
// returns the entry as the tail holds it, and its encoding.
func (r *Replica) Propose(e *Entry, old []byte) (*Entry, []byte) {
	const overhead = 48
	encoded := e.Append(make([]byte, 0, overhead+len(e.Key)+len(e.Header)+len(e.Data)+len(e.Verdicts)))
	r.Tail = append(r.Tail, Entry{})
	kept, in := &r.Tail[len(r.Tail)-1], codec.NewReader(encoded)
	if kept.read(&in); e.Op == Write {
		kept.value = joinValue(e.Header, old[:e.Keep], e.Data)
	}
	r.unsaved = true
	return kept, encoded
}

// Commit applies the tail through an index.
func (r *Replica) Commit(index uint64) {
	if index <= r.Applied {
		return
	}
	n := int(min(index, r.End()) - r.Applied)
	for i := range r.Tail[:n] {
		r.Applied++
		r.apply(&r.Tail[i])
	}
	r.Tail = slices.Delete(r.Tail, 0, n)
	r.unsaved = true
}

func (r *Replica) apply(e *Entry) {
	r.AppliedEpoch = e.Epoch
	switch e.Op {
	case Write:
		r.disk.Put(r.monitors, e.Key, r.valueToStore(e))
		if len(e.Verdicts) > 0 {
			value := make([]byte, 0, 12+len(e.Key)+len(e.Verdicts))
			value = append(codec.Uint(codec.Bytes(value, e.Key), e.Previous), e.Verdicts...)
			r.disk.Put(r.batches, batchKey(&r.keyBuffer, r.Applied), value)
			r.LastVerdict = r.Applied
		}
	case Expire:
		r.disk.Delete(r.monitors, e.Key)
		for in := codec.NewReader(e.Data); in.Len() > 0; {
			index := in.Uint()
			r.disk.Delete(r.batches, batchKey(&r.keyBuffer, index))
			r.Purged = max(r.Purged, index)
		}
	case Barrier:
	}
}

func (r *Replica) valueToStore(e *Entry) []byte {
	switch {
	case r.Wants < cluster.States:
		return joinValue(e.Header, nil, nil)
	case e.value != nil:
		return e.value
	case e.Keep == 0:
		return e.after(nil)
	}
	return e.after(r.disk.Get(r.monitors, e.Key))
}

// Assume declares the replica complete: the states that it lacks are lost. With
// jumpTo beyond the log's end, the log goes on from there, so that no other disk matches it.
func (r *Replica) Assume(jumpTo uint64) {
	r.Wants, r.Has, r.Cursor, r.unsaved = cluster.States, cluster.States, "", true
	if jumpTo > r.End() {
		r.Commit(r.End())
		r.Applied, r.AppliedEpoch = jumpTo, 0
	}
}

// Drop deletes everything.
func (r *Replica) Drop() {
	r.disk.Clear(r.monitors)
	r.disk.Clear(r.batches)
	*r = *New(r.disk, r.shard)
	r.unsaved = true
}

// Redo repeats a journaled message, from behind its route.
func (r *Replica) Redo(kind wire.Kind, epoch uint64, in *codec.Reader) error {
	switch kind {
	case wire.KindAppend:
		var m wire.Append
		if m.Read(in); in.Err() == nil {
			return r.Append(epoch, &m)
		}
	case wire.KindCopy:
		var m wire.Copy
		if m.Read(in); in.Err() == nil {
			return r.TakeCopy(epoch, &m)
		}
	case wire.KindStates:
		var m wire.States
		m.Read(in)
		r.Fill(m.Items)
	case wire.KindAssume:
		r.Assume(in.Uint())
	case wire.KindDrop:
		r.Drop()
	default:
		in.Fail()
	}
	return in.Err()
}

// own copies a string that aliases a message or a table.
func own(s string) string { return strings.Clone(s) }
