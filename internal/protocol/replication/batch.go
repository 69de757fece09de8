package replication

import "rove.example/rove/internal/base/codec"

// batch is consecutive entries of a log. Messages, records and pages all hold entries in this form.
type batch struct {
	prev       uint64 // the index before the first
	prevBallot Ballot
	// Each entry stands behind its length plus one. A zero is followed by the ballot of the entries after it.
	entries []byte
}

func appendEntry(b, entry []byte) []byte { return append(codec.Uint(b, len(entry)+1), entry...) }

func appendBallotChange(b []byte, ballot Ballot) []byte { return ballot.Append(append(b, 0)) }

// batchReader steps through a batch. Before the first step it stands at the batch's prev.
type batchReader struct {
	in     codec.Reader
	index  uint64
	ballot Ballot
	entry  []byte
}

func (r *batchReader) begin(b *batch) {
	r.in, r.index, r.ballot = codec.NewReader(b.entries), b.prev, b.prevBallot
}

func (b *batch) reader() (r batchReader) {
	r.begin(b)
	return r
}

func (r *batchReader) next() bool {
	for r.in.Len() > 0 {
		size := r.in.Below(r.in.Len() + 1)
		if size == 0 {
			r.changeBallot()
			continue
		}
		r.entry = r.in.Take(size - 1)
		r.index++
		return r.in.Err() == nil
	}
	return false
}

func (r *batchReader) changeBallot() {
	ballot := ReadBallot(&r.in)
	if !ballot.After(r.ballot) {
		r.in.Fail()
	}
	r.ballot = ballot
}

// end returns the index of the last entry, or an error if the batch is malformed.
func (b *batch) end() (uint64, error) { return b.check(nil) }

// check is end, and also has any readable look at each entry.
func (b *batch) check(readable func(entry []byte) bool) (uint64, error) {
	var r batchReader
	r.begin(b)
	end := b.prev
	for r.next() {
		if end = r.index; readable != nil && !readable(r.entry) {
			return 0, codec.ErrMalformed
		}
	}
	return end, r.in.Err()
}
