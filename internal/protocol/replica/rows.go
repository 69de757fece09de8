package replica

import (
	"iter"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
)

// The rows of a long key lie behind its pieces, and are logged, copied and repaired like those. Each is stored with the time of its writing.

// rowsMark stands where the key of a piece has its number.
const rowsMark = "\xff\xff\xff\xff"

// OrphansPrefix and a RowPrefix name the catalog's record of the rows that an expired monitor has left. It has the time of that expiry.
const OrphansPrefix = "o"

// Prefix begins the keys of all the monitor's pieces and rows.
func (k *PieceKeys) Prefix() string { return string(k[:len(k)-len(rowsMark)]) }

// RowPrefix begins the keys of its rows.
func (k *PieceKeys) RowPrefix() string { return k.Prefix() + rowsMark }

// RowIn returns what follows the RowPrefix in a key from FirstPiece on. That is nothing for a piece.
func RowIn(key string) string { return key[len(PieceKeys{}):] }

// RowKeys yields the keys behind a RowPrefix, under the terms of Monitors. Those that the tail writes may come twice, and those that it deletes come too.
func (r *Replica) RowKeys(prefix string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for i := range r.TailLen() {
			if e := r.Entry(i); e.Op == Write && strings.HasPrefix(e.Key, prefix) && !yield(e.Key) {
				return
			}
		}
		r.disk.Scan(r.monitors, prefix, func(key string, _ []byte) bool { return strings.HasPrefix(key, prefix) && yield(key) })
	}
}

// witnessedRow are the flags of a row whose bytes the witness keeps too. No monitor has them, since one is Intact only if it is Reborn.
const witnessedRow = pieceFlags | peerproto.Intact

// IsWitnessed reports whether the header is that of such a row.
func (h *Header) IsWitnessed() bool { return h.Flags == witnessedRow }

// forWitness returns what a witness keeps of a stored value, given its header.
func forWitness(value []byte, h *Header) []byte {
	if h.IsWitnessed() {
		return value
	}
	_, state := splitValue(value)
	return value[len(state):]
}

// RowWrite is a row behind a RowPrefix.
type RowWrite struct {
	peerproto.Row
	At        time.Duration
	Number    uint64 // goes in the header's Hops, so it outlasts the loss of the row's bytes
	Witnessed bool
}

// Entry returns the entry that writes it.
func (row *RowWrite) Entry(prefix string, hash func([]byte) uint64) Entry {
	stored := append(peerproto.AppendTime(make([]byte, 0, 8+len(row.Bytes)), row.At), row.Bytes...)
	header := Header{Version: hash(stored), Hops: row.Number, Flags: pieceFlags, Touched: pieceTouched}
	if row.Witnessed {
		header.Flags = witnessedRow
	}
	return Entry{Op: Write, Key: prefix + string(row.Key[:]), Header: header.Append(nil), Data: stored}
}

// Row returns the bytes of a record that is one, and when it was written.
func (rec *Record) Row() (row []byte, written time.Duration) {
	in := codec.NewReader(rec.State)
	written = peerproto.ReadTime(&in)
	return in.Rest(), written
}

// ShedRowsEntry returns the entry that deletes rows behind a RowPrefix. Their keys follow one another.
func ShedRowsEntry(prefix string, keys []byte) Entry {
	return Entry{Op: ShedRows, Data: append(codec.Bytes(nil, prefix), keys...)}
}

// RowsShed yields the keys of those that the entry deletes.
func (e *Entry) RowsShed() iter.Seq[string] {
	return func(yield func(string) bool) {
		if e.Op != ShedRows {
			return
		}
		in := codec.NewReader(e.Data)
		prefix := in.View()
		for key := range slices.Chunk(in.Rest(), len(peerproto.RowKey{})) {
			if !yield(prefix + string(key)) {
				return
			}
		}
	}
}

// deleteBatches deletes those whose indexes are listed.
func (r *Replica) deleteBatches(listed []byte) {
	for in := codec.NewReader(listed); in.Len() > 0; {
		index := in.Uint()
		r.disk.Delete(r.batches, batchKey(&r.disk.batchKey, index))
		r.Purged = max(r.Purged, index)
	}
}
