package replica

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/verdict"
)

// While machines that a reset gave up may return, a verdict that expires leaves a tombstone of its own, beside those of the keys.

// AppendJudged adds the fingerprint of a verdict's instance to the Data of a Bury entry.
func AppendJudged(b []byte, v *verdict.Verdict) []byte {
	id := v.BinaryID()
	return append(b, id[:len(Fingerprint{})]...)
}

// Judged returns a function that reports whether a verdict's instance has a tombstone, as of the log's present end.
func (r *Replica) Judged() func(*verdict.Verdict) bool {
	inTail := r.buriedInTail()
	return func(v *verdict.Verdict) bool {
		f := AppendJudged(r.disk.fingerprint[:0], v)
		return inTail[Fingerprint(f)] || r.disk.Get(r.tombstones(), codec.View(f)) != nil
	}
}

// buriedInTail returns the fingerprints to which the tail gives tombstones.
func (r *Replica) buriedInTail() map[Fingerprint]bool {
	buried := map[Fingerprint]bool{}
	for i := range r.TailLen() {
		switch e := r.Entry(i); e.Op {
		case Expire:
			buried[FingerprintOf(e.Key)] = true
		case Bury:
			for f := range slices.Chunk(e.Data, len(Fingerprint{})) {
				buried[Fingerprint(f)] = true
			}
		default:
		}
	}
	return buried
}

// buryAll applies a Bury entry.
func (r *Replica) buryAll(e *Entry) {
	for f := range slices.Chunk(e.Data, len(Fingerprint{})) {
		r.disk.Retire(r.tombstones(), codec.View(f), 0, e.Header)
	}
}
