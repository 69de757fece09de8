package cold

import (
	"bytes"
	"cmp"
	"slices"

	"rove.example/rove/internal/base/disk"
)

// runCursor is a place in a run.
type runCursor struct {
	key, value []byte
	age        int // the run's place in its version
	rows       *fileRows
	tables     []*table // the one that it is in, and those that follow
	// space is the last that was found not to be cleared.
	space disk.Space
}

// cursor is a place in some runs of a version. It shows the newest row of each key, even if that is a deletion.
type cursor struct {
	version *version
	end     disk.Space
	heap    []*runCursor
	passed  []byte
	err     error
}

// newCursor stands at the first row from a key on, and ends before a space. It reads the runs that are chosen.
func (v *version) newCursor(from []byte, end disk.Space, chosen func(*run) bool) *cursor {
	c := &cursor{version: v, end: end}
	for age := range v.runs {
		r, start := &v.runs[age], from
		if !chosen(r) {
			continue
		}
		if bytes.Compare(r.from, start) > 0 {
			start = r.from
		}
		if at := (&runCursor{age: age, tables: r.tables[r.search(start):], space: disk.EndOfSpaces}); c.seek(at, start) && c.step(at) {
			c.heap = append(c.heap, at)
		}
	}
	for i := len(c.heap)/2 - 1; i >= 0; i-- {
		c.sink(i)
	}
	return c
}

func (c *cursor) leave(at *runCursor) {
	if at.rows != nil {
		c.err, at.rows = cmp.Or(c.err, at.rows.close()), nil
	}
}

// seek goes on to just before a key, and reports whether a table is left.
func (c *cursor) seek(at *runCursor, key []byte) bool {
	c.leave(at)
	for len(at.tables) > 0 && bytes.Compare(at.tables[0].largest, key) < 0 {
		at.tables = at.tables[1:]
	}
	if c.err != nil || len(at.tables) == 0 || max(spaceOf(key), spaceOf(at.tables[0].smallest)) >= c.end {
		return false
	}
	at.rows = at.tables[0].read(key, c.end)
	return true
}

func (c *cursor) seekNextTable(at *runCursor) bool {
	if at.tables = at.tables[1:]; len(at.tables) == 0 {
		c.leave(at)
		return false
	}
	return c.seek(at, at.tables[0].smallest)
}

// step goes to a run's next row, and reports whether there is one.
func (c *cursor) step(at *runCursor) bool {
	for more := true; more; {
		switch at.key, at.value = at.rows.next(); {
		case at.key == nil:
			more = c.seekNextTable(at)
		case spaceOf(at.key) != at.space && c.version.hides(&c.version.runs[at.age], spaceOf(at.key)):
			more = c.seek(at, appendKey(nil, spaceOf(at.key)+1, ""))
		default:
			at.space = spaceOf(at.key)
			return true
		}
	}
	return false
}

func (at *runCursor) before(other *runCursor) bool {
	order := bytes.Compare(at.key, other.key)
	return order < 0 || order == 0 && at.age < other.age
}

func (c *cursor) sink(i int) {
	for h := c.heap; ; {
		child := 2*i + 1
		if child+1 < len(h) && h[child+1].before(h[child]) {
			child++
		}
		if child >= len(h) || h[i].before(h[child]) {
			return
		}
		h[i], h[child], i = h[child], h[i], child
	}
}

// reorder follows a move of the first run, which may have ended.
func (c *cursor) reorder(more bool) {
	if last := len(c.heap) - 1; !more {
		c.heap[0], c.heap = c.heap[last], c.heap[:last]
	}
	c.sink(0)
}

// row returns the run that has the current row, or nil at the end or after an error.
func (c *cursor) row() *runCursor {
	if c.err != nil || len(c.heap) == 0 {
		return nil
	}
	return c.heap[0]
}

// next goes to the next key.
func (c *cursor) next() {
	c.passed = append(c.passed[:0], c.heap[0].key...)
	for same := true; same; same = c.row() != nil && bytes.Equal(c.heap[0].key, c.passed) {
		c.reorder(c.step(c.heap[0]))
	}
}

// aloneThrough reports whether only the current row's run has any up to a key.
func (c *cursor) aloneThrough(key []byte) bool {
	return !slices.ContainsFunc(c.heap[1:], func(at *runCursor) bool { return bytes.Compare(at.key, key) <= 0 })
}

// skipTable passes over the rest of the current row's table.
func (c *cursor) skipTable() { c.reorder(c.seekNextTable(c.heap[0]) && c.step(c.heap[0])) }

func (c *cursor) close() error {
	for _, at := range c.heap {
		c.leave(at)
	}
	return c.err
}
