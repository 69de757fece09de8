package cold

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sort"
	"sync/atomic"

	"rove.example/rove/internal/base/disk"
)

// run is tables in the order of their keys, of which no two overlap.
type run struct {
	family disk.Family
	tables []*table
	ends   []disk.Space // the last space of each
	// from hides the keys below it, which a merge has taken.
	from []byte
	// batch is the number of the newest one whose rows it may have.
	batch uint64
	// id stays the same from version to version.
	id uint64
	// bulk says that all its tables are from bulk batches. It is not stored.
	bulk bool
	// hidesSome says that it has rows of a cleared space.
	hidesSome bool

	// size is that of its tables, and cleared the part of it in cleared spaces. weight leaves those out.
	size, cleared, weight int64
	filterBytes           int
}

// version is the tables at one moment. It never changes.
type version struct {
	// runs is sorted by family, and has the newer of two rows with one key first.
	runs []run
	// cleared has the batch that last cleared a space, for as long as an older run may have rows of that.
	cleared   map[disk.Space]uint64
	markers   map[string][]byte
	lastBatch uint64
	users     atomic.Int32
}

func (v *version) hides(r *run, space disk.Space) bool { return r.batch < v.cleared[space] }

// runsOf returns those of a family, and where they begin.
func (v *version) runsOf(family disk.Family) (runs []run, first int) {
	start := func(family disk.Family) int {
		return sort.Search(len(v.runs), func(i int) bool { return v.runs[i].family >= family })
	}
	return v.runs[start(family):start(family+1)], start(family)
}

func (v *version) tables(yield func(*table) bool) {
	for _, r := range v.runs {
		for _, t := range r.tables {
			if !yield(t) {
				return
			}
		}
	}
}

// add appends tables that lie above all that it has.
func (r *run) add(tables ...*table) {
	for _, t := range tables {
		r.tables, r.ends = append(r.tables, t), append(r.ends, spaceOf(t.largest))
		r.size, r.weight, r.filterBytes = r.size+t.size, r.weight+t.weight, r.filterBytes+t.filterBytes
	}
}

// search returns the first table that ends at or after a key.
func (r *run) search(key []byte) int {
	space, low, high := spaceOf(key), 0, len(r.ends)
	for low < high {
		if i := (low + high) / 2; r.ends[i] > space || r.ends[i] == space && bytes.Compare(r.tables[i].largest, key) >= 0 {
			high = i
		} else {
			low = i + 1
		}
	}
	return low
}

// tablesOf returns those that may have rows of a space.
func (r *run) tablesOf(space disk.Space) []*table {
	first, _ := slices.BinarySearch(r.ends, space)
	last, _ := slices.BinarySearch(r.ends, space+1)
	return r.tables[first:min(last+1, len(r.tables))]
}

// usualRuns is more than a family has while the merges keep up.
const usualRuns = 48

// candidates appends the tables that may have a key, from a run on and the newest first.
// A filter's line is seldom in any cache of the processor, so it asks for those of all runs before it looks at one.
func (v *version) candidates(list []*table, p *probe, from int) []*table {
	for i := from; i < len(v.runs); i++ {
		r := &v.runs[i]
		if r.family != p.family {
			continue
		}
		if at := r.search(p.key); at < len(r.tables) && (!r.hidesSome || !v.hides(r, p.space)) && (r.from == nil || bytes.Compare(p.key, r.from) >= 0) {
			list = append(list, r.tables[at])
			r.tables[at].prefetch(p)
		}
	}
	return slices.DeleteFunc(list, func(t *table) bool { return !t.mayHave(p) })
}

func (v *version) mayHave(p probe, from int) bool {
	return len(v.candidates(make([]*table, 0, usualRuns), &p, from)) > 0
}

// tidy drops the tables and runs that show no row, and works out the runs' sizes. It forgets the clearings up to a batch that hide nothing.
func (v *version) tidy(through uint64) {
	needed := maps.Clone(v.cleared)
	maps.DeleteFunc(needed, func(_ disk.Space, batch uint64) bool { return batch <= through })
	for i, old := range v.runs {
		r := run{family: old.family, from: old.from, batch: old.batch, id: old.id, bulk: old.bulk}
		for _, t := range old.tables {
			if bytes.Compare(t.largest, r.from) < 0 {
				continue
			}
			var hidden section
			for j := 0; j < len(t.spaces) && len(v.cleared) > 0; j++ {
				if space := t.spaces[j]; v.hides(&r, space) {
					hidden.weight += t.sections[j].weight
					needed[space], r.hidesSome = v.cleared[space], true
				}
			}
			if hidden.weight < t.weight {
				r.add(t)
				r.cleared, r.weight = r.cleared+t.sizeOf(&hidden), r.weight-hidden.weight
			}
		}
		v.runs[i] = r
	}
	v.runs, v.cleared = slices.DeleteFunc(v.runs, func(r run) bool { return len(r.tables) == 0 }), needed
}

// hold returns the current version, whose files stay until it is released.
func (c *Tables) hold() *version {
	for {
		v := c.current.Load()
		if users := v.users.Load(); users > 0 && v.users.CompareAndSwap(users, users+1) {
			return v
		}
	}
}

// release does not wait for the disk.
func (c *Tables) release(v *version) {
	if v.users.Add(-1) > 0 {
		return
	}
	var unused []*table
	for t := range v.tables {
		if t.versions.Add(-1) == 0 {
			unused = append(unused, t)
		}
	}
	if len(unused) > 0 {
		c.workers.Go(func() {
			for _, t := range unused {
				_ = c.check(c.discard(t))
			}
		})
	}
}

func (c *Tables) discard(t *table) error {
	defer c.onDisk.Add(-t.size)
	return errors.Join(t.close(), t.remove())
}

// install makes a version the current one.
func (c *Tables) install(v *version) {
	for t := range v.tables {
		t.versions.Add(1)
	}
	v.users.Store(1)
	if old := c.current.Swap(v); old != nil {
		c.release(old)
	}
	c.lagging.Store(v.lags())
	select {
	case c.changed <- struct{}{}:
	default:
	}
}
