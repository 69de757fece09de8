// Package replica is one member's copy of one shard: tables of monitors and
// verdicts that hold committed entries only, and the tail of the log, whose
// entries may still be dropped.
//
// Every change is the effect of one wire message. The caller journals that
// message, and Redo repeats it after a crash.
package replica

import (
	"errors"
	"fmt"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// Refusals of a message. None of them changes the replica.
var (
	ErrOutOfOrder = errors.New("an earlier message is missing")
	ErrAhead      = errors.New("this disk has commits that the home lacks")
)

// Replica is one member's copy of one shard. Callers only read its fields.
type Replica struct {
	// What every entry needs comes first, to share cache lines.
	tail              []logged
	tailBytes         int
	disk              *Disk
	monitors, batches disk.Space
	unsaved           bool

	Wants, Has   cluster.Level
	LogEpoch     uint64 // the last epoch whose start it has
	Applied      uint64 // the tables hold the log through this index
	AppliedEpoch uint64 // the epoch that made entry Applied
	Cursor       string // how far a copy towards Wants has come
	LastVerdict  uint64 // index of the newest verdicts
	Purged       uint64 // index of the newest verdicts that expired

	shard int
	index index
}

// New returns the shard's replica on a disk that has none.
func New(d *Disk, shard int) *Replica {
	first := monitorsOf(shard)
	return &Replica{
		disk: d, shard: shard, monitors: first, batches: first + 1,
		index: index{table: firstIndexSpace + disk.Space(shard)},
	}
}

// End is the index of the last entry.
func (r *Replica) End() uint64 { return r.Applied + uint64(len(r.tail)) }

// Position says how far this disk has come.
func (r *Replica) Position() peerproto.Position {
	return peerproto.Position{LogEpoch: r.LogEpoch, Applied: r.Applied, End: r.End(), Has: r.Has}
}

// Append takes entries from the home of an epoch.
func (r *Replica) Append(epoch uint64, m *peerproto.Append) error {
	var last Entry
	end := m.Prev
	for in := codec.NewReader(m.Entries); in.Len() > 0; end++ {
		last = Entry{}
		if last.read(&in); in.Err() != nil {
			return in.Err()
		}
	}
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
	r.unsaved = true
	if m.Prev == r.End() && end == m.Prev+1 { // the usual case needs no second reading
		r.push(&last, append(r.disk.buffer(), m.Entries...))
		if last.Keep > 0 && r.Wants == cluster.States {
			r.Fetch(last.Key) // for when it is committed
		}
		return nil
	}
	return r.pushAll(m.Entries, r.End()-m.Prev)
}

// start keeps what the new home's log shares with this one, and drops the rest.
// A replica that missed a committed entry begins again from nothing.
func (r *Replica) start(epoch uint64, m *peerproto.Append) {
	if r.Applied >= m.Prev || m.Prev <= r.End() && r.Entry(int(m.Prev-r.Applied-1)).Epoch == m.PrevEpoch {
		r.Commit(m.Prev)
	} else {
		r.Drop()
		r.Applied, r.AppliedEpoch = m.Prev, m.PrevEpoch
	}
	if r.LogEpoch == 0 {
		r.dropIndex() // a program that keeps no index leaves it behind when it drops the replica
	}
	if r.Wants != m.Wants {
		r.Cursor = ""
	}
	r.pop(len(r.tail))
	r.LogEpoch, r.Wants, r.Has = epoch, m.Wants, min(r.Has, m.Wants)
	if r.Applied == 0 {
		r.Has = m.Wants
	}
}

// Propose adds the home's own next entry. It returns the encoding, which is valid until the replica changes.
func (r *Replica) Propose(e *Entry) []byte {
	encoded := e.Append(r.disk.buffer())
	r.push(e, encoded)
	r.unsaved = true
	return encoded
}

// Commit applies the tail through an index.
func (r *Replica) Commit(index uint64) { r.Publish(index, func(Batch) {}) }

// Publish is Commit, and passes on each batch of verdicts that it commits. publish must not use the replica.
func (r *Replica) Publish(index uint64, publish func(Batch)) {
	if index <= r.Applied {
		return
	}
	n := int(min(index, r.End()) - r.Applied)
	for i := range n {
		e := r.Entry(i)
		r.Applied++
		if r.apply(&e); len(e.Verdicts) > 0 {
			publish(e.Batch(r.Applied))
		}
	}
	r.pop(n)
	r.unsaved = true
}

func (r *Replica) apply(e *Entry) {
	r.AppliedEpoch = e.Epoch
	switch d := r.disk; e.Op {
	case Write:
		keep, rest := r.changeToStore(e)
		h := readHeader(e.Header)
		if h.Standing() == Finished {
			d.Retire(r.monitors, e.Key, keep, rest)
		} else {
			d.Splice(r.monitors, e.Key, keep, rest)
		}
		r.noteWrite(e, &h)
		if len(e.Verdicts) > 0 {
			d.scratch = append(codec.Uint(codec.Bytes(d.scratch[:0], e.Key), e.Previous), e.Verdicts...)
			d.Retire(r.batches, batchKey(&d.batchKey, r.Applied), 0, d.scratch)
			r.LastVerdict = r.Applied
		}
	case Expire:
		d.Delete(r.monitors, e.Key)
		r.bury(e)
		r.deletePieces(e.Key, e.Keep)
		r.note(note{key: e.Key, standing: Finished})
		for in := codec.NewReader(e.Data); in.Len() > 0; {
			index := in.Uint()
			d.Delete(r.batches, batchKey(&d.batchKey, index))
			r.Purged = max(r.Purged, index)
		}
	case Prune:
		r.prune(e)
	case Catalog:
		r.editCatalog(e.Data)
	case Barrier:
	}
}

func (r *Replica) changeToStore(e *Entry) (keep int, rest []byte) {
	switch {
	case r.Wants < cluster.States:
		return 0, e.withoutState()
	case e.Keep == 0:
		return e.change(nil)
	}
	return e.change(r.disk.Get(r.monitors, e.Key))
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
	r.disk.Clear(r.tombstones())
	r.dropIndex()
	*r = *New(r.disk, r.shard)
	r.unsaved = true
}

// Redo repeats a journaled message, from behind its route.
func (r *Replica) Redo(kind peerproto.Kind, epoch uint64, in *codec.Reader) error {
	switch kind {
	case peerproto.KindAppend:
		var m peerproto.Append
		if m.Read(in); in.Err() == nil {
			return r.Append(epoch, &m)
		}
	case peerproto.KindCopy:
		var m peerproto.Copy
		if m.Read(in); in.Err() == nil {
			return r.TakeCopy(epoch, &m)
		}
	case peerproto.KindStates:
		var m peerproto.States
		m.Read(in)
		r.Fill(m.Items)
	case peerproto.KindAssume:
		r.Assume(in.Uint())
	case peerproto.KindDrop:
		r.Drop()
	default:
		return fmt.Errorf("a record has the unknown kind %d: a newer version of rove may have written it", kind)
	}
	return in.Err()
}

// own copies a string that aliases a message or a table.
func own(s string) string { return strings.Clone(s) }
