package replica

import (
	"bytes"
	"iter"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/verdict"
)

// A resolution lies in the row of its verdict's batch. So whatever copies, lists or deletes verdicts does the same to it.

// Resolutions is the Data of a Resolve entry.
type Resolutions []byte

// Add gives a resolution to a verdict of the batch at an index. Those of one batch should be added together.
func (l Resolutions) Add(index uint64, id [16]byte, resolution verdict.PackedResolution) Resolutions {
	return codec.Bytes(append(codec.Uint(l, index), id[:]...), resolution)
}

// ByBatch yields each batch's index, and its resolutions by id. The map is valid only in the loop's body.
func (l Resolutions) ByBatch() iter.Seq2[uint64, map[[16]byte]verdict.PackedResolution] {
	return func(yield func(uint64, map[[16]byte]verdict.PackedResolution) bool) {
		byID := map[[16]byte]verdict.PackedResolution{}
		for in := codec.NewReader(l); in.Len() > 0 && in.Err() == nil; {
			var id [16]byte
			index := in.Uint()
			copy(id[:], in.Take(len(id)))
			byID[id] = verdict.PackedResolution(in.View())
			if next := in; in.Len() == 0 || next.Uint() != index {
				if !yield(index, byID) {
					return
				}
				clear(byID)
			}
		}
	}
}

// resolve passes over the verdicts that have expired.
func (r *Replica) resolve(list Resolutions) {
	for index, byID := range list.ByBatch() {
		b := r.Batch(index)
		resolved := b.rewritten(func(v verdict.Verdict) verdict.Verdict {
			if v.Outcome != verdict.Satisfied {
				v.Resolution = v.Resolution.Then(byID[v.BinaryID()])
			}
			return v
		})
		if !bytes.Equal(resolved.Verdicts, b.Verdicts) {
			r.storeBatch(resolved)
		}
	}
}

// Relink has the batch at an index lead to an older one, once those between them are shed.
func Relink(index, previous uint64) []byte { return codec.Uint(codec.Uint(nil, index), previous) }

func (r *Replica) relink(link []byte) {
	if in := codec.NewReader(link); in.Len() > 0 {
		if b := r.Batch(in.Uint()); len(b.Verdicts) > 0 {
			b.Previous = in.Uint()
			r.storeBatch(b)
		}
	}
}
