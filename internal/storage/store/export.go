package store

import (
	"context"
	"sync"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/storage/cold"
)

const (
	// A stream passes between goroutines in parts of partBytes.
	partBytes = 32 << 10
	// partsAhead is how many an export reads before they are asked for.
	partsAhead = 8
	// The log that is kept for a lost node grows until its shards are copied. So a copy gains a byte for every keptPerCopied of
	// those, however little time the events leave. A node receives about four at once, so it keeps at most four times what it gets.
	keptPerCopied = 16
	// No part takes longer than slowestPart. Where other programs fill the cores, events are always behind, and each step seems dear.
	slowestPart = 100 * time.Millisecond
)

var parts = sync.Pool{New: func() any { return new([partBytes]byte) }}

func newPart() []byte { return parts.Get().(*[partBytes]byte)[:0] }

func freePart(part []byte) { parts.Put((*[partBytes]byte)(part[:partBytes])) }

// partDue is the longest that a part of a copy may take.
func (s *Store) partDue() time.Duration {
	return min(s.cold.TimeFor(disk.Passing, keptPerCopied*partBytes), slowestPart)
}

// partWriter cuts a stream into parts. Only the last is short, and none is empty.
type partWriter struct {
	open []byte
	pass func(part []byte)
}

func (w *partWriter) write(b []byte) {
	for len(w.open)+len(b) > partBytes {
		fits := partBytes - len(w.open)
		w.pass(append(w.open, b[:fits]...))
		w.open, b = newPart(), b[fits:]
	}
	w.open = append(w.open, b...)
}

type exportedPart struct {
	bytes []byte
	last  bool
}

// export is the caller's end of a disk.Export.
type export struct {
	ready  chan exportedPart
	held   []exportedPart
	first  int // the number of held[0]
	cancel context.CancelFunc
}

// Export implements disk.Disk. Its time follows the tables' cached entries only.
func (s *Store) Export(spaces []disk.Space, trim func(int, []byte) []byte) disk.Export {
	tables, older := make([]frozenTable, len(spaces)), s.cold.Snapshot()
	for i, space := range spaces {
		tables[i] = s.freezeTable(space, older)
	}
	ctx, cancel := context.WithCancel(s.closed)
	x := &export{ready: make(chan exportedPart, partsAhead), cancel: cancel}
	s.transfers.Go(func() {
		defer older.Close()
		work := s.budget.Begin()
		pass := func(part exportedPart) {
			if !part.last { // so a small shard never waits
				work.Rest(ctx, s.partDue())
			}
			select {
			case x.ready <- part:
				s.opts.Fetched()
				work.Resume()
			case <-ctx.Done():
			}
		}
		w := partWriter{newPart(), func(part []byte) { pass(exportedPart{bytes: part}) }}
		var head []byte
		for i, t := range tables {
			err := t.read(func(key string, value []byte) bool {
				value = trim(i, value)
				head = disk.AppendRowHead(head[:0], i, len(key), len(value))
				w.write(head)
				w.write(codec.Unview(key))
				w.write(value)
				return ctx.Err() == nil
			})
			if err != nil || ctx.Err() != nil || s.Failed() {
				return
			}
		}
		w.write([]byte{disk.EndOfRows})
		pass(exportedPart{w.open, true})
	})
	return x
}

// frozenTable is one table as it was at some moment.
type frozenTable struct {
	space  disk.Space
	cached []byte         // keys and values, in order; they overrule the older ones
	older  *cold.Snapshot // nil if it has no cold rows
}

func (s *Store) freezeTable(space disk.Space, older *cold.Snapshot) frozenTable {
	c, frozen := s.cache, frozenTable{space: space}
	t := c.filed(space)
	for _, id := range c.ordered(t, "") {
		if e := c.at(id); !e.clean || e.late != 0 {
			frozen.cached = codec.Bytes(codec.Bytes(frozen.cached, c.key(id)), c.get(id))
		}
	}
	if t.limit != "" {
		frozen.older = older
	}
	return frozen
}

// read visits the rows in order, until visit returns false.
func (t frozenTable) read(visit func(key string, value []byte) bool) (err error) {
	in, more := codec.NewReader(t.cached), true
	next, nextValue := in.View(), in.Bytes()
	visitCached := func() {
		more = len(nextValue) == 0 || visit(next, nextValue)
		in = codec.NewReader(in.Rest()) // the table may have more than one reader takes
		next, nextValue = in.View(), in.Bytes()
	}
	hasCached := func() bool { return more && in.Err() == nil }
	if t.older != nil {
		err = t.older.Scan(t.space, "", func(key string, value []byte) bool {
			overruled := false
			for hasCached() && next <= key {
				overruled = next == key
				visitCached()
			}
			more = more && (overruled || visit(key, value))
			return more
		})
	}
	for hasCached() {
		visitCached()
	}
	return err
}

// Peek implements disk.Export.
func (x *export) Peek(offset int) (some []byte, last bool) {
	i := offset/partBytes - x.first
	for len(x.held) <= i && len(x.ready) > 0 {
		x.held = append(x.held, <-x.ready)
	}
	if i < 0 || i >= len(x.held) {
		return nil, false
	}
	part := x.held[i]
	return part.bytes[min(offset%partBytes, len(part.bytes)):], part.last
}

// Discard implements disk.Export.
func (x *export) Discard(offset int) {
	for ; len(x.held) > 0 && x.first < offset/partBytes; x.first++ {
		freePart(x.held[0].bytes)
		x.held = x.held[1:]
	}
}

// Close implements disk.Export.
func (x *export) Close() {
	x.cancel()
	x.Discard((x.first + len(x.held)) * partBytes)
}
