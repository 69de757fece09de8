package cold

import (
	"bytes"
	"slices"

	"rove.example/rove/internal/base/disk"
)

// join adds a bulk batch's tables to an earlier one's run, if none of them overlaps that. So the copies of many shards make one run,
// and no merge has to rewrite them unless a dictionary pays. The run keeps its age, since later batches may have changed its rows. None of those may have a row of the new spaces, not even a deletion.
func (v *version) join(r run, busy func(*run) bool) bool {
	at := slices.IndexFunc(v.runs, func(other run) bool {
		return other.bulk && other.family == r.family && len(other.from) == 0 && !busy(&other) && !v.hidesAny(&other) && !other.overlaps(r.tables)
	})
	if at < 0 || slices.ContainsFunc(v.runs[:at], func(newer run) bool { return v.share(&r, &newer) }) {
		return false
	}
	tables := slices.Concat(v.runs[at].tables, r.tables)
	slices.SortFunc(tables, func(a, b *table) int { return bytes.Compare(a.smallest, b.smallest) })
	joined := run{family: r.family, batch: r.batch, id: r.id, bulk: true}
	joined.add(tables...)
	v.runs = slices.Delete(v.runs, at, at+1)
	_, first := v.runsOf(r.family)
	v.insert(joined, at-first)
	return true
}

// copiesToCompress returns a bulk run that is large enough for a dictionary, if a family has one. Without one, a copy can take
// over twice the room of its original. It needs the lock editing.
func (c *Tables) copiesToCompress(runs []run) []run {
	for i := range runs {
		if r := &runs[i]; r.bulk && r.family != disk.Hashed && r.weight >= c.largeMerge(runs) && !c.busy(r) && !c.isBrief(r.family, r.weight) {
			return runs[i : i+1]
		}
	}
	return nil
}

func (v *version) hidesAny(r *run) bool {
	for _, t := range r.tables {
		for _, space := range t.spaces {
			if v.hides(r, space) {
				return true
			}
		}
	}
	return false
}

func (r *run) overlaps(tables []*table) bool {
	return slices.ContainsFunc(tables, func(t *table) bool {
		at := r.search(t.smallest)
		return at < len(r.tables) && bytes.Compare(r.tables[at].smallest, t.largest) <= 0
	})
}
