package cold

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// A file's summary has the checksum of the rest, whether any row is a deletion, where filter and dictionary are, the index of the pages, the
// smallest key, and the sections. Each of those has its last key, its first head and its weight.
func (f *file) appendSummary(b []byte, t *table, top []byte, lastKeys [][]byte) []byte {
	b = codec.Bool(codec.Fixed32(b, f.sum), t.deletions)
	b = codec.Uint(codec.Uint(b, f.filter.start), f.filter.end)
	b = codec.Uint(codec.Uint(b, f.dictionaryAt.start), f.dictionaryAt.end)
	b = codec.Bytes(codec.Bytes(b, top), t.smallest)
	b = codec.Uint(b, len(t.sections))
	for i, s := range t.sections {
		b = codec.Uint(codec.Uint(codec.Bytes(b, lastKeys[i]), s.lastHead-s.firstHead), s.weight)
	}
	return b
}

// readSummary fills in the file and a table, and visits the last key of each space.
func (f *file) readSummary(t *table, visit func(key []byte)) error {
	b := newBuffers()
	defer b.free()
	if err := f.readAt(&b.stored, f.summary, false); err != nil {
		return err
	}
	summary, err := f.block(b, f.summary.start, b.stored)
	if err != nil {
		return err
	}
	in := codec.NewReader(summary)
	f.sum, t.deletions = in.Fixed32(), in.Bool()
	f.filter = extent{uint32(in.Uint()), uint32(in.Uint())}
	f.dictionaryAt = extent{uint32(in.Uint()), uint32(in.Uint())}
	top := in.Bytes()
	t.smallest = bytes.Clone(in.Bytes())
	t.sections = make([]section, in.Count())
	t.spaces = make([]disk.Space, len(t.sections))
	for i := range t.sections {
		last := in.Bytes()
		if len(last) < prefixBytes {
			return f.tables.damaged(f, codec.ErrMalformed)
		}
		t.spaces[i], t.sections[i] = spaceOf(last), section{headOf(last) - in.Uint(), headOf(last), int64(in.Uint())}
		t.largest, t.weight = append(t.largest[:0], last...), t.weight+t.sections[i].weight
		visit(last)
	}
	if in.Err() != nil {
		return f.tables.damaged(f, in.Err())
	}
	f.top = newTopIndex(top)
	return nil
}

// open makes a table of a file whose number and summary's place are set.
func (f *file) open(t *table, family disk.Family) error {
	t.file, t.size = f, int64(f.summary.end)
	if err := f.keepOpen(); err != nil {
		return err
	}
	if err := f.readSummary(t, func([]byte) {}); err != nil {
		return err
	}
	if slices.ContainsFunc(t.spaces, func(space disk.Space) bool { return f.tables.options.FamilyOf(space) != family }) {
		return fmt.Errorf("%s has a table of another family, so another program has written it", f.path())
	}
	f.pages, t.filterBytes = make([]atomic.Pointer[index], f.top.len()), f.filter.len()
	return nil
}

func (f *file) lastKeys(visit func(key []byte)) error {
	again := file{tables: f.tables, number: f.number, handle: f.handle, summary: f.summary}
	return again.readSummary(new(table), visit)
}
