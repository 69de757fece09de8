package replica

import (
	"encoding/binary"
	"iter"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// Committed returns a monitor as the tables hold it.
func (r *Replica) Committed(key string) Record { return readRecord(r.disk.Get(r.monitors, key)) }

// Latest returns a monitor as of the log's end. Its State is valid until any replica changes.
func (r *Replica) Latest(key string) (rec Record) {
	r.ReadLatest(key, HashKey(key), &rec)
	return rec
}

// ReadLatest is Latest into an empty record.
func (r *Replica) ReadLatest(key string, hash KeyHash, rec *Record) {
	if value := r.valueBefore(key, hash, r.TailLen()); len(value) > 0 {
		var header []byte
		header, rec.State = splitValue(value)
		rec.read(header)
	}
	rec.Listed = rec.Listing()
}

// Fetch is disk.Disk's, for a monitor.
func (r *Replica) Fetch(key string) disk.Read { return r.disk.Fetch(r.monitors, key) }

// Monitors yields the committed monitors from a key on. Key and record are valid
// only in the loop's body, which must not change the replica.
func (r *Replica) Monitors(from string) iter.Seq2[string, Record] {
	return func(yield func(string, Record) bool) {
		r.disk.Scan(r.monitors, from, func(key string, value []byte) bool { return key < FirstPiece && yield(key, readRecord(value)) })
	}
}

// Records is Monitors, and goes on through the pieces.
func (r *Replica) Records(from string) iter.Seq2[string, Record] {
	return func(yield func(string, Record) bool) {
		r.disk.Scan(r.monitors, from, func(key string, value []byte) bool { return yield(key, readRecord(value)) })
	}
}

// LookupCost is what reading one monitor by its key costs, in steps of a scan.
const LookupCost = 40

// readMany visits the values of n keys. While those are many, in order and close together,
// it reads them in one scan, which is far cheaper than a lookup for each.
func (r *Replica) readMany(n int, keyAt func(int) string, visit func(i int, value []byte) bool) {
	// Opening a scan costs as much as some lookups, and it may then find the keys far apart.
	const fewest, mostSkipped, earnedByEach = 32, 4 * LookupCost, LookupCost / 4
	next, skipped, more := 0, 0, true
	if n >= fewest {
		r.disk.Scan(r.monitors, keyAt(0), func(key string, value []byte) bool {
			for ; more && next < n && keyAt(next) <= key; next++ {
				switch {
				case next > 0 && keyAt(next) <= keyAt(next-1):
					return false
				case keyAt(next) == key:
					more, skipped = visit(next, value), max(0, skipped-earnedByEach)
				default:
					more = visit(next, nil)
				}
			}
			skipped++
			return more && next < n && skipped < mostSkipped
		})
	}
	for ; more && next < n; next++ {
		more = visit(next, r.disk.Get(r.monitors, keyAt(next)))
	}
}

// Batches yields the committed verdicts after an index, under the terms of Monitors.
func (r *Replica) Batches(after uint64) iter.Seq[Batch] {
	return func(yield func(Batch) bool) {
		if after >= r.LastVerdict {
			return
		}
		var buffer [8]byte
		r.disk.Scan(r.batches, batchKey(&buffer, after+1), func(key string, value []byte) bool {
			return yield(readBatch(binary.BigEndian.Uint64(codec.Unview(key)), value))
		})
	}
}

// Batch returns the committed verdicts at an index, or none if they have expired. They are valid until any replica changes.
func (r *Replica) Batch(index uint64) Batch {
	return readBatch(index, r.disk.Get(r.batches, batchKey(&r.disk.batchKey, index)))
}

// FetchBatch is Fetch, for the verdicts at an index.
func (r *Replica) FetchBatch(index uint64) disk.Read {
	return r.disk.Fetch(r.batches, batchKey(&r.disk.batchKey, index))
}

// LastLoggedVerdict is LastVerdict as of the log's end.
func (r *Replica) LastLoggedVerdict() uint64 {
	for i := r.TailLen() - 1; i >= 0; i-- {
		if len(r.Entry(i).Verdicts) > 0 {
			return r.Applied() + uint64(i) + 1
		}
	}
	return r.LastVerdict
}

// Chain yields one monitor's batches, from the one at index back to its first.
func (r *Replica) Chain(index uint64) iter.Seq[Batch] {
	return func(yield func(Batch) bool) {
		for index != 0 && index <= r.End() {
			var b Batch
			if index > r.Applied() {
				e := r.Entry(int(index - r.Applied() - 1))
				b = e.Batch(index)
			} else {
				b = r.Batch(index)
			}
			if !yield(b) || b.Previous >= index {
				return
			}
			index = b.Previous
		}
	}
}
