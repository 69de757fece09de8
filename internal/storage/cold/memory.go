package cold

import (
	"slices"
	"unsafe"

	"rove.example/rove/internal/base/disk"
)

// The pages of indexes get what the filters leave of the memory. They are much smaller than those,
// so they also get what lookups by name may want, between one part in leastPageShare and one in mostPageShare.
const leastPageShare, mostPageShare = 8, 2

// keepToMemory runs until the tables are closed.
func (c *Tables) keepToMemory() {
	for {
		select {
		case <-c.changed:
			c.balance()
		case <-c.closed.Done():
			return
		}
	}
}

// balance loads the filters that fit the memory, and lets go of the others. Those of each
// run spare an absent key one read, whatever their size. So the smallest come first.
func (c *Tables) balance() {
	c.balancing.Lock()
	defer c.balancing.Unlock()
	v := c.hold()
	defer c.release(v)
	runs := slices.Clone(v.runs)
	forPages, room := 0, c.options.Memory
	for _, r := range runs {
		for _, t := range r.tables {
			f := t.file
			if r.family != disk.Ordered {
				forPages += int(f.filter.start - f.top.extent(0).start)
			}
			room -= len(f.top) + 8*len(f.pages) + len(t.spaces)*int(4+unsafe.Sizeof(section{}))
		}
	}
	room = max(room, c.options.Memory/2) // the summaries stay in any case
	slices.SortStableFunc(runs, func(a, b run) int { return a.filterBytes - b.filterBytes })
	var files []*file
	forPages = min(max(forPages, room/leastPageShare), room/mostPageShare)
	for _, r := range runs {
		for _, t := range r.tables {
			f := t.file
			if files = append(files, f); f.filter.len() == 0 || room-f.filter.len() < forPages {
				t.filter.Store(nil)
			} else if room -= f.filter.len(); c.closed.Err() != nil || c.check(f.loadFilter(t)) != nil {
				return
			}
		}
	}
	c.limitPages(files, int64(room))
}

func (f *file) loadFilter(t *table) error {
	if t.filter.Load() != nil {
		return nil
	}
	stored, err := f.readSealed(new([]byte), f.filter, false)
	if err == nil {
		t.filter.Store(new(filter(stored)))
	}
	return err
}

// limitPages leaves the pages to the first files. Lookups are at random, so no page is worth pushing another out for.
func (c *Tables) limitPages(files []*file, room int64) {
	for _, f := range files {
		if size := f.pageBytes.Load(); size <= room {
			room -= size
			continue
		}
		for i := range f.pages {
			if page := f.pages[i].Swap(nil); page != nil {
				f.pageBytes.Add(-int64(len(*page)))
			}
		}
	}
	c.pageRoom.Store(room)
}
