package replica

import (
	"bytes"
	"errors"
	"strconv"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// A copy is another member's tables as of one index. It arrives in an empty place, while the tables in use go on as before.
// The entries since that index are then applied to it too, and one record makes it the tables in use. So a crash leaves the old tables or all of the new.

// One step of CatchUp applies about so much.
const entriesPerStep, bytesPerStep = 256, 256 << 10

// ErrStaleCopy says that a copy is not of the log, or not of the origin, that its receiver has.
var ErrStaleCopy = errors.New("the copy does not fit this member's log")

// incoming is a copy that is not in use yet.
type incoming struct {
	tables  Replica
	rows    disk.Import // while they arrive
	head    []byte      // as Export gave it; it is set once all rows are stored
	reading bool        // the next step waits for the disk
	applied uint64      // the tables need no entry through here
}

func (r *Replica) spaces() (all []disk.Space) {
	for kind := range tableCount {
		all = append(all, r.place.space(r.shard, kind))
	}
	return all
}

// Export begins to read the tables as they are now, for a member with a role. The head is all that a copy has besides its rows.
func (r *Replica) Export(role cluster.Level) (head []byte, rows disk.Export) {
	head = r.appendFields(r.Log.AppliedBallot().Append(codec.Uint(nil, r.Applied())))
	return head, r.disk.Export(r.spaces(), func(kind int, value []byte) []byte {
		if role < cluster.States && table(kind) == monitorsTable {
			return forWitness(value, new(readRecord(value).Header))
		}
		return value
	})
}

// Copying reports whether a copy has begun, and is neither in use nor given up.
func (r *Replica) Copying() bool { return r.incoming != nil }

// BeginCopy takes a place for a copy, if one is settled. Import is due once the record is synced, so a crash leaves no rows that nothing names.
func (r *Replica) BeginCopy() (record disk.Position, ok bool) {
	at, settled := r.disk.emptyPlace(r.shard)
	if !settled {
		return 0, false
	}
	record = r.disk.AppendWAL(append(r.beginRecord(recordBeginCopy), byte(at)))
	r.expectCopy(at, r.Applied())
	return record, true
}

func (r *Replica) expectCopy(at place, after uint64) {
	r.incoming = &incoming{tables: Replica{Log: r.Log, disk: r.disk, shard: r.shard}}
	r.incoming.tables.moveTo(at)
	r.noteCopyApplied(after)
}

func (r *Replica) noteCopyApplied(index uint64) {
	r.incoming.applied, r.unsaved = index, true
	r.Log.Retain(index)
}

// Import returns what stores the copy's rows.
func (r *Replica) Import() disk.Import {
	r.incoming.rows = r.disk.Import(r.incoming.tables.spaces())
	return r.incoming.rows
}

// CatchUp is for a copy whose rows are stored. It applies some entries to it, and puts it in use once it has all that are applied.
func (r *Replica) CatchUp(head []byte) (done bool, err error) {
	if r.incoming.head == nil {
		in, theirs := codec.NewReader(head), Replica{disk: r.disk}
		index, ballot := in.Uint(), replication.ReadBallot(&in)
		if r.Log.Has(index, ballot) { // an idle leader is slow to say that it is committed
			r.Log.ApplyThrough(r.Log.Ballot(), index)
		}
		switch theirs.readFields(&in); {
		case in.Err() == nil && index > r.Applied():
			return false, nil
		case in.Err() != nil, !r.Log.Has(index, ballot), index < r.incoming.applied, theirs.origin != r.origin:
			return false, ErrStaleCopy
		}
		r.openCopy(head)
	}
	if r.applyToCopy(true); r.incoming.applied < r.Applied() {
		return false, nil
	}
	r.disk.AppendWAL(append(r.beginRecord(recordUseCopy), head...))
	r.useCopy()
	return true, nil
}

func (r *Replica) openCopy(head []byte) {
	c, in := r.incoming, codec.NewReader(head)
	r.noteCopyApplied(in.Uint())
	replication.ReadBallot(&in)
	c.tables.readFields(&in)
	c.head, c.rows, c.tables.Wants, c.tables.Has = bytes.Clone(head), nil, r.Wants, r.Wants
}

// applyToCopy takes one step. If it may wait, it instead begins to read the states that the step builds on, but not twice in a row.
func (r *Replica) applyToCopy(mayWait bool) {
	c := r.incoming
	var step []byte
	for _, encoded := range r.Log.Entries(c.applied, min(c.applied+entriesPerStep, r.Applied())) {
		if step = codec.Bytes(step, encoded); len(step) >= bytesPerStep {
			break
		}
	}
	mayWait, c.reading = mayWait && !c.reading, false
	if mayWait && r.Wants == cluster.States {
		for in := codec.NewReader(step); in.Len() > 0; {
			if e := Decode(in.Bytes()); e.Op == Write && e.Keep > 0 && c.tables.Fetch(e.Key) != 0 {
				c.reading = true
			}
		}
	}
	for in := codec.NewReader(step); in.Len() > 0 && !c.reading; {
		r.noteCopyApplied(c.applied + 1)
		c.tables.ApplyEntry(c.applied, in.Bytes(), new(Entry), new(Header))
	}
}

func (r *Replica) useCopy() {
	for r.incoming.applied < r.Applied() {
		r.applyToCopy(false)
	}
	d := r.disk
	d.vacate(r.shard, r.place, tableCount)
	*r = r.incoming.tables
	p := d.placesOf(r.shard)
	p.used, r.unsaved = r.place, true
	d.setPlaces(r.shard, p)
	r.Log.Release()
}

// AbandonCopy gives up the copy that has begun, if any.
func (r *Replica) AbandonCopy() {
	if r.incoming != nil {
		r.disk.AppendWAL(r.beginRecord(recordAbandonCopy))
		r.dropCopy()
	}
}

// dropCopy is AbandonCopy for a change that is logged itself.
func (r *Replica) dropCopy() {
	c := r.incoming
	if c == nil {
		return
	}
	if c.rows != nil {
		c.rows.Cancel()
	}
	r.disk.vacate(r.shard, c.tables.place, tableCount)
	r.incoming, r.unsaved = nil, true
	r.Log.Release()
}

func (r *Replica) redoUseCopy(in *codec.Reader) {
	if r.incoming == nil {
		in.Fail()
		return
	}
	if r.incoming.head == nil {
		r.openCopy(in.Rest())
	}
	r.useCopy()
}

// saveCopy lets a replay go on with the copy, as far as the checkpoint has it.
func (r *Replica) saveCopy() {
	c, key := r.incoming, strconv.Itoa(r.shard)
	if c == nil {
		r.disk.Delete(incomingSpace, key)
		return
	}
	r.disk.Put(incomingSpace, key, c.tables.appendFields(codec.Bytes(codec.Uint([]byte{byte(c.tables.place)}, c.applied), c.head)))
}

func (r *Replica) loadCopy() error {
	in := codec.NewReader(r.disk.Get(incomingSpace, strconv.Itoa(r.shard)))
	r.expectCopy(place(in.Byte()), in.Uint())
	if head := in.Bytes(); len(head) > 0 {
		r.incoming.head = bytes.Clone(head)
	}
	r.incoming.tables.readFields(&in)
	return in.Err()
}
