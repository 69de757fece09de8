package replica

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// A row is a deadline in timeBytes of milliseconds, and then the monitor's name. One of a Queue begins with untimed.
	timeBytes = 6
	untimed   = "\xff"
)

// index has a row for each of a replica's monitors, in the order of their deadlines or else their last events, and counts them.
// So nobody need read the monitors to find what is due. It is exact. Each entry says how its monitor was listed before,
// so no member reads anything to keep it. See journal/index-by-due-time.md.
type index struct {
	// unbuilt is the first name that the index leaves out, after a migration. It is "" if there is none.
	unbuilt string
	// touched is the latest time at which a monitor with a deadline was written.
	touched time.Duration
	front   *Front
	table   disk.Space
	young   young
	counts  []Count
}

// Count is how many monitors of an entity have a version of the rules.
type Count struct {
	Entity string
	Rules  uint64
	by     [revived + 1 - finished]uint64
}

// Live counts those that are not finished, and stand for no expired one.
func (c *Count) Live() uint64 { return c.by[live-finished] }

// Finished counts those that are.
func (c *Count) Finished() uint64 { return c.by[0] }

// All counts them all.
func (c *Count) All() uint64 { return c.Finished() + c.Live() + c.by[revived-finished] }

// Counts returns those of the committed monitors, if the replica is Indexed. They are valid until it changes.
func (r *Replica) Counts() []Count { return r.index.counts }

// Indexed reports whether BuildIndex has nothing left to do.
func (r *Replica) Indexed() bool { return r.index.unbuilt == "" }

// Touched is the latest time that a monitor with a deadline has had in its header, if the replica is Indexed.
func (r *Replica) Touched() time.Duration { return r.index.touched }

// Unfinished yields the row and the name of each monitor that is not finished, from a row on, under the terms of Monitors.
func (r *Replica) Unfinished(from string) iter.Seq2[string, string] {
	return func(yield func(row, name string) bool) {
		r.storeYoung(0)
		r.disk.Scan(r.index.table, from, func(row string, _ []byte) bool { return yield(row, NameInRow(row)) })
	}
}

// Lasting is Unfinished, for the rest of the index.
func (r *Replica) Lasting(yield func(row, name string) bool) {
	r.disk.Scan(r.lasting(), "", func(row string, _ []byte) bool { return yield(row, NameInRow(row)) })
}

func (r *Replica) lasting() disk.Space { return r.place.space(r.shard, lastingTable) }

func (l *Listing) appendRow(b []byte, name string) []byte {
	if l.queue != 0 {
		return appendQueued(b, l.queue, l.period, name)
	}
	return appendRow(b, l.deadline, name)
}

func appendRow(b []byte, deadline time.Duration, name string) []byte {
	b = binary.BigEndian.AppendUint64(b, uint64(deadline.Milliseconds())<<(64-8*timeBytes))
	return append(b[:len(b)-8+timeBytes], name...)
}

// NameInRow returns that of a row's monitor.
func NameInRow(row string) string {
	if row >= untimed {
		return new(ReadQueued(row)).Name()
	}
	return row[timeBytes:]
}

// TimeInRow returns a row's deadline, or a time that never comes. It also takes any bound between rows.
func TimeInRow(row string) time.Duration {
	if row >= untimed {
		return math.MaxInt64
	}
	var ms [8]byte
	copy(ms[8-timeBytes:], row)
	return time.Duration(binary.BigEndian.Uint64(ms[:])) * time.Millisecond
}

// prefetch is a hint that a few rows are about to change.
func (x *index) prefetch() {
	prefetch.Slice(x.counts)
	prefetch.Slice(x.young.tags)
	prefetch.Next(x.young.slots)
	prefetch.Next(x.young.rows)
}

func (x *index) covers(name string) bool {
	return name < FirstPiece && (x.unbuilt == "" || name < x.unbuilt)
}

// reindex is due before a monitor's header changes. Tables that are not whole may differ from those that was describes.
func (r *Replica) reindex(name string, was *Listing, h *Header) {
	if !r.index.covers(name) {
		return
	}
	if was.standing == unknown || r.Has < cluster.Keys {
		was = new(new(r.Committed(name)).Listing())
	}
	r.relist(name, was, h)
}

func (r *Replica) relist(name string, was *Listing, h *Header) {
	x := &r.index
	if h.Deadline != 0 {
		x.touched = max(x.touched, h.Touched)
	}
	if was.standing == unchanged {
		return
	}
	var now Listing
	if now.describe(h); *was == now {
		return
	}
	if was.standing != now.standing || was.rules != now.rules {
		x.count(name, &now, 1)
		x.count(name, was, -1)
	}
	d := r.disk
	if was.standing >= finished {
		if d.row = was.appendRow(d.row[:0], name); was.standing == finished {
			d.Delete(r.lasting(), codec.View(d.row))
		} else {
			r.removeRow(d.row)
		}
	}
	if now.standing >= finished {
		if d.row = now.appendRow(d.row[:0], name); now.standing == finished {
			d.Retire(r.lasting(), codec.View(d.row), 0, rowValue)
		} else {
			r.addRow(codec.View(d.row))
		}
	}
	if was.cut && !now.cut {
		d.Delete(r.lasting(), codec.View(appendQueued(nil, CutQueue, 0, name)))
	} else if now.cut && !was.cut {
		d.Retire(r.lasting(), codec.View(appendQueued(nil, CutQueue, 0, name)), 0, rowValue)
	}
}

func (x *index) count(name string, l *Listing, change int) {
	if l.standing == absent {
		return
	}
	entity, _ := cluster.SplitKey(name)
	i := len(x.counts) - 1 // the newest versions are the likeliest
	for i >= 0 && (x.counts[i].Rules != l.rules || x.counts[i].Entity != entity) {
		i--
	}
	if i < 0 {
		i, x.counts = len(x.counts), append(x.counts, Count{Entity: own(entity), Rules: l.rules})
	}
	if x.counts[i].by[l.standing-finished] += uint64(change); x.counts[i].All() == 0 {
		x.counts = slices.Delete(x.counts, i, i+1)
	}
}

func (r *Replica) addRow(row string) {
	x := &r.index
	x.front.change(row, true)
	if room := r.disk.youngRoom(); len(x.young.rows)+len(row)+2 > room {
		r.storeYoung(room * 3 / 4)
	}
	x.young.add(row)
}

func (r *Replica) removeRow(row []byte) {
	x := &r.index
	x.front.change(codec.View(row), false)
	if !x.young.remove(codec.View(row)) {
		r.disk.Delete(x.table, codec.View(row))
	}
}

// rowValue is that of every row, since a value can't be empty.
var rowValue = []byte{0}

// storeYoung moves the oldest young rows to the table, until at most so many bytes are left.
func (r *Replica) storeYoung(keep int) {
	r.index.young.shrink(keep, func(row string) {
		r.disk.Retire(r.index.table, row, 0, rowValue)
		r.unsaved = true
	})
}

// BuildIndex adds up to so many monitors to an index that leaves some out.
func (r *Replica) BuildIndex(most int) {
	var found Headers
	next, bytesRead := "", 0
	for name, rec := range r.Monitors(r.index.unbuilt) {
		if most--; most < 0 || bytesRead > maxScanBytes {
			next = own(name)
			break
		}
		found.Push(name, &rec.Header)
		bytesRead += len(rec.State)
	}
	for !found.Empty() {
		name, rec := found.Pop()
		r.relist(name, &Listing{standing: absent}, &rec.Header)
	}
	r.index.unbuilt, r.unsaved = next, true
}

// dropIndex empties the index, which then leaves out the names from unbuilt on.
func (r *Replica) dropIndex(unbuilt string) {
	r.disk.Clear(r.index.table)
	r.disk.Clear(r.lasting())
	r.index, r.unsaved = index{table: r.index.table, unbuilt: unbuilt}, true
}

// indexTag begins the saved index.
const indexTag = 65

func (x *index) append(b []byte) []byte {
	b = codec.Uint(peerproto.AppendTime(codec.Bytes(append(b, indexTag), x.unbuilt), x.touched), x.young.len())
	for row := range x.young.all {
		b = codec.Bytes(b, row)
	}
	return codec.AppendList(b, x.counts, func(b []byte, c Count) []byte {
		return codec.Uint(codec.Uint(codec.Uint(codec.Uint(codec.Bytes(b, c.Entity), c.Rules), c.by[0]), c.by[1]), c.by[2])
	})
}

// loadIndex reads the last of a replica's saved fields.
func (r *Replica) loadIndex(in *codec.Reader) {
	if in.Byte() != indexTag {
		in.Fail()
	}
	r.index = index{table: r.index.table, unbuilt: in.Text(), touched: peerproto.ReadTime(in)}
	for range in.Count() {
		r.index.young.add(in.View())
	}
	r.index.counts = codec.ReadList(in, func(in *codec.Reader) Count {
		return Count{in.Text(), in.Uint(), [...]uint64{in.Uint(), in.Uint(), in.Uint()}}
	})
}

// CountMonitors adds up some counts.
func CountMonitors(counts []Count) (all, finished uint64) {
	for _, count := range counts {
		all, finished = all+count.All(), finished+count.Finished()
	}
	return all, finished
}
