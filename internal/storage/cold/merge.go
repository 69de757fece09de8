package cold

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/storage/pace"
)

// merges is the part of Tables that knows which are running. It needs the lock editing.
type merges struct {
	running []*merge
	// withheld has the families in which none may begin.
	withheld [disk.Families]bool
}

// merge joins neighbouring runs, a file at a time. After each file the version is like any other: the new
// run has the keys below some point, and the old ones the rest. So a merge needs little room, and may stop at any time.
type merge struct {
	family disk.Family
	// inputs and output are ids of runs.
	inputs []uint64
	output uint64
	batch  uint64 // of the output
	// known is the last batch before it began. It may copy rows that a later one clears.
	known      uint64
	bitsPerKey int
	packing

	work    pace.Work
	gear    float64 // see gearOf
	rests   int     // an erasure's, in place of that: times as long as the work
	hurried bool    // see writer
	stepped int     // bytes since the last rest

	cancel context.CancelFunc
	done   chan struct{}
	err    error
}

func (m *merge) reads(r *run) bool { return slices.Contains(m.inputs, r.id) }

func (m *merge) lastInput(v *version) int {
	last := len(v.runs) - 1
	for last >= 0 && !m.reads(&v.runs[last]) {
		last--
	}
	return last
}

func (ms *merges) busy(r *run) bool {
	return slices.ContainsFunc(ms.running, func(m *merge) bool { return m.reads(r) || m.output == r.id })
}

// knownToMerges returns the last batch whose clearings all merges know.
func (ms *merges) knownToMerges(v *version) uint64 {
	known := v.lastBatch
	for _, m := range ms.running {
		known = min(known, m.known)
	}
	return known
}

// beginMerges starts those that are due. It needs the lock editing.
func (c *Tables) beginMerges() {
	for family := range disk.Families {
		runs, _ := c.current.Load().runsOf(family)
		for !c.withheld[family] && c.closed.Err() == nil && c.check(nil) == nil {
			some := due(runs, c.options.Memory, c.busy)
			if some == nil {
				some = c.copiesToCompress(runs)
			}
			if some == nil {
				break
			}
			c.beginMerge(family, some, 0)
		}
	}
}

// beginMerge needs the lock editing.
func (c *Tables) beginMerge(family disk.Family, runs []run, rests int) *merge {
	v := c.current.Load()
	all, _ := v.runsOf(family)
	ctx, cancel := context.WithCancel(c.closed)
	m := &merge{
		family: family, output: c.newRunID(), known: v.lastBatch, bitsPerKey: bitsPerKey(weigh(runs), weigh(all)),
		work: c.options.Budget.Begin(), gear: gearOf(runs), rests: rests, cancel: cancel, done: make(chan struct{}),
	}
	m.brief = rests == 0 && c.isBrief(family, weigh(runs))
	for _, r := range runs {
		m.inputs, m.batch = append(m.inputs, r.id), max(m.batch, r.batch)
	}
	c.running = append(c.running, m)
	c.workers.Go(func() {
		defer close(m.done)
		defer cancel()
		if !m.brief {
			m.dictionary, m.err = c.dictionaryFor(m)
		}
		for more := len(runs) > 0; more && m.err == nil; {
			more, m.err = c.mergeOneFile(ctx, m)
		}
		if m.err != nil && !errors.Is(m.err, context.Canceled) && !errors.Is(m.err, ErrMergePutOff) {
			_ = c.check(fmt.Errorf("merge the tables: %w", m.err))
		}
		PauseIfPutOff(c.closed, m.err)
		c.editing.Lock()
		defer c.editing.Unlock()
		c.running = slices.DeleteFunc(slices.Clone(c.running), func(other *merge) bool { return other == m })
		c.beginMerges()
	})
	return m
}

func (c *Tables) awaitMerges(chosen func(*merge) bool) {
	for {
		c.editing.Lock()
		running := c.running
		c.editing.Unlock()
		i := slices.IndexFunc(running, chosen)
		if i < 0 {
			return
		}
		<-running[i].done
	}
}

func (c *Tables) mergeOneFile(ctx context.Context, m *merge) (more bool, err error) {
	v := c.hold()
	defer c.release(v)
	older, w := m.lastInput(v)+1, c.newWriters(MergeCategory, m.bitsPerKey, m.packing)
	rows := v.newCursor(appendKey(nil, 0, ""), disk.EndOfSpaces, m.reads)
	var kept []*table
	for at := rows.row(); at != nil && !w.last.full() && w.last.err == nil; at = rows.row() {
		if t := at.tables[0]; bytes.Equal(at.key, t.smallest) && m.dictionary == nil && c.mayKeep(v, at) && rows.aloneThrough(t.largest) {
			w.endFiles()
			kept = append(kept, t)
			rows.skipTable()
			continue
		}
		if len(w.last.done) > 0 {
			break
		}
		if len(at.value) > 0 || v.mayHave(c.probe(at.key), older) {
			w.last.hurried = m.hurried
			w.add(at.key, at.value)
		}
		if c.countWork(ctx, m, len(at.key)+len(at.value)+rowWeight) {
			w.fail(ctx.Err())
		}
		rows.next()
	}
	rest := appendKey(nil, disk.EndOfSpaces, "")
	if more = rows.row() != nil; more {
		rest = bytes.Clone(rows.row().key)
	}
	w.fail(cmp.Or(c.check(rows.close()), ctx.Err()))
	return more, w.commit(func(v *version) { m.advance(v, w, kept, rest) })
}

// mayKeep reports whether nothing but the rows of other runs would be a reason to rewrite a cursor's table.
// A dictionary is one, since it may have text from rows of other files, which have been deleted.
func (c *Tables) mayKeep(v *version, at *runCursor) bool {
	const smallShare = 32
	t := at.tables[0]
	return t.dictionaryAt.len() == 0 && !t.deletions && t.size >= int64(c.options.fileBytes/smallShare) &&
		!slices.ContainsFunc(t.spaces, func(space disk.Space) bool { return v.hides(&v.runs[at.age], space) })
}

// advance gives the new run the written and the kept tables, which have all rows of the old runs below a key.
func (m *merge) advance(v *version, written *writers, kept []*table, rest []byte) {
	at := slices.IndexFunc(v.runs, func(r run) bool { return r.id == m.output })
	if at < 0 {
		at = m.lastInput(v) + 1
		v.runs = slices.Insert(v.runs, at, run{family: m.family, batch: m.batch, id: m.output})
	}
	tables := slices.Concat(written.of[m.family].done, kept)
	slices.SortFunc(tables, func(a, b *table) int { return bytes.Compare(a.smallest, b.smallest) })
	v.runs[at].add(tables...)
	slices.SortStableFunc(v.runs, func(a, b run) int { return cmp.Compare(a.family, b.family) })
	for i := range v.runs {
		if r := &v.runs[i]; m.reads(r) && bytes.Compare(rest, r.from) > 0 {
			r.from = rest
		}
	}
}
