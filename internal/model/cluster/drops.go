package cluster

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/dropfilter"
)

const (
	// maxDrops and maxDropBytes bound a view's filters. Past them, filters get coarser, and none is lost.
	maxDrops     = 512
	maxDropBytes = 12 << 20
	// A new filter takes in an earlier one that is under mergeFactor times its size, or under alwaysMergeBytes.
	// So few stay apart, and a small report seldom makes every node get a large filter again.
	mergeFactor      = 8
	alwaysMergeBytes = 4 << 10
	// dropSteps is how many different end times the filters of one retention have. Only filters
	// that end together are merged, so that later drops don't keep earlier ones alive.
	dropSteps = 4
)

// Suspects reports whether a client may have dropped an event of a monitor without saying which.
func (v *View) Suspects(name string) bool {
	for i := range v.Drops {
		entity, key := SplitKey(name)
		if d := &v.Drops[i]; (d.Entity == entity || d.Entity == "") && d.Filter.Has(entity, key) {
			return true
		}
	}
	return false
}

// dropRetention is how long a filter is kept after its Wait: as long as any monitor that a dropped event would have started.
func (v *View) dropRetention(entity string) time.Duration {
	t := v.TimeoutsOf(entity)
	if entity == "" {
		t = v.LongestTimeouts()
	}
	return max(t.Retain, t.RetainIdle)
}

// ExpireDrops takes the old filters out of a draft that every shard has cleared. Like monitors, they go by the retention that holds now.
func (v *View) ExpireDrops(now time.Duration, cleared func(id uint64) bool) {
	v.Drops = slices.DeleteFunc(v.Drops, func(d Drops) bool { return v.HasOutlived(d, now) && cleared(d.ID) })
}

// HasOutlived reports whether the time for which a filter is kept is over.
func (v *View) HasOutlived(d Drops, now time.Duration) bool {
	return now-d.Latest-v.waitOf(d) > v.dropRetention(d.Entity)
}

func (v *View) waitOf(d Drops) time.Duration { return cmp.Or(d.Wait, v.LongestWait()) }

// AddDrops adds a filter to a draft. Its ID is at least the one given.
func (v *View) AddDrops(d Drops, now time.Duration) {
	step := max(1, d.Wait/dropSteps+v.dropRetention(d.Entity)/dropSteps)
	d.Latest = now.Truncate(step) + step
	for _, old := range v.Drops {
		d.ID = max(d.ID, old.ID+1)
	}
	if len(v.Drops) >= maxDrops && len(d.Filter) > len(dropfilter.Everything) && !slices.ContainsFunc(v.Drops, d.joins) {
		d.Entity = "" // the filter's hashes still tell entities apart
	}
	v.absorb(&d, func(old Drops) bool {
		return old.Latest == d.Latest && old.Wait == d.Wait && len(old.Filter) < max(alwaysMergeBytes, mergeFactor*len(d.Filter))
	})
	if len(v.Drops) >= maxDrops || v.DropBytes()+len(d.Filter) > maxDropBytes {
		v.absorb(&d, func(Drops) bool { return true })
	}
	if d.Entity != "" && v.DropBytes()+len(d.Filter) > maxDropBytes {
		d.Filter = dropfilter.Everything
	}
	v.Drops = append(v.Drops, d)
}

func (d *Drops) joins(old Drops) bool {
	return old.Entity == d.Entity && dropfilter.Compatible(old.Filter, d.Filter)
}

// absorb moves into d the filters of its entity that are wanted, newest first.
func (v *View) absorb(d *Drops, wanted func(old Drops) bool) {
	for i := len(v.Drops) - 1; i >= 0; i-- {
		if old := v.Drops[i]; d.joins(old) && wanted(old) {
			d.Filter, d.Latest = dropfilter.Union(old.Filter, d.Filter), max(old.Latest, d.Latest)
			if old.Wait != d.Wait {
				d.Wait = max(v.waitOf(old), v.waitOf(*d))
			}
			v.Drops = slices.Delete(v.Drops, i, i+1)
		}
	}
}

// DropBytes is the size of the filters.
func (v *View) DropBytes() (n int) {
	for _, d := range v.Drops {
		n += len(d.Entity) + len(d.Filter)
	}
	return n
}
