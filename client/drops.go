package client

import (
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
)

const (
	// unnamedFor is how long the client remembers keys with drops that no monitor was told of by ID.
	unnamedFor = 24 * time.Hour
	// unnamedEntities bounds the entities that have a filter of their own. The rest share one.
	unnamedEntities = 8
)

// dropCounts counts all drops, and those of them that went into filters.
type dropCounts struct{ dropped, filtered uint64 }

func (a dropCounts) cover(b dropCounts) bool {
	return a.dropped >= b.dropped && a.filtered >= b.filtered
}

func (c *Client) dropCounts() dropCounts {
	filtered := c.intake.filtered.Load() // first, so that it does not pass the other
	return dropCounts{c.intake.dropped.Load(), filtered}
}

// noticeSize is room enough for the notice of e.
func noticeSize(e *event.Event) int { return 24 + len(e.Entity) + len(e.Key) + len(e.Source) }

// newNotice returns the notice that e was dropped, or nil if there is no room for one.
func (c *Client) newNotice(e *event.Event, key keyHash) *item {
	if noticeSize(e) > event.MaxBytes {
		return nil
	}
	it := c.intake.notices.newItem(noticeSize(e))
	if it != nil {
		it.kind, it.key = itemNotice, key
		it.data = clientproto.AppendEvent(it.data, &event.Event{Entity: e.Entity, Key: e.Key, ID: e.ID, Dropped: true})
	}
	return it
}

// dropUnnamed counts a drop that has no notice, and puts its key in the filters.
func (c *Client) dropUnnamed(e *event.Event) {
	c.intake.dropped.Add(1)
	if len(e.Entity)+len(e.Key)+len(e.Source) > event.MaxBytes { // no monitor can have such a name
		return
	}
	mark := dropfilter.MarkOf(e.Entity, e.Key)
	c.unreported.add(mark)
	c.unnamed.add(e.Entity, mark, c.now())
	c.intake.filtered.Add(1)
}

// giveUp ends the sending of a queued event or notice that was refused, or is too old.
func (c *Client) giveUp(it *item, refused bool) {
	e, kind := it.event(), it.kind
	var notice *item
	if kind == itemNotice { // there is no monitor to mark, until the entity gets rules
		c.unnamed.add(e.Entity, dropfilter.MarkOf(e.Entity, e.Key), c.now())
	} else if notice = c.newNotice(&e, it.key); notice == nil {
		c.dropUnnamed(&e)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if notice == nil {
		c.finish(it)
	} else {
		notice.order = it.order
		c.intake.events.free(it)
		c.intake.dropped.Add(1)
		c.intake.push(notice)
	}
	if kind == itemEvent && refused {
		c.stats.Refused++
	}
	c.endFlushes()
}

// unreportedKeys holds the keys of drops without a notice, until the sender takes them.
type unreportedKeys struct {
	filter atomic.Pointer[dropfilter.Shared]
}

func (u *unreportedKeys) add(mark dropfilter.Mark) {
	for {
		filter := u.filter.Load()
		if filter == nil {
			u.filter.CompareAndSwap(nil, new(dropfilter.Shared))
		} else if filter.Add(mark); u.filter.Load() == filter { // else the sender may have taken a part of the mark
			return
		}
	}
}

// take returns the keys of all calls of add that have ended since the last take.
func (u *unreportedKeys) take() dropfilter.Filter {
	if filter := u.filter.Swap(nil); filter != nil {
		return filter.Copy()
	}
	return dropfilter.New() // the last one had them, before they were counted
}

// unnamedKeys holds the keys with a drop whose ID no monitor was told. A monitor would let a later generation skip such an event.
// They are kept by entity, so that a flood of events for a misspelled entity harms no other.
type unnamedKeys struct{ record atomic.Pointer[unnamedRecord] }

// unnamedRecord is replaced when it changes, but for the filters' bits.
type unnamedRecord struct {
	entities []string
	filters  []*dropfilter.Shared // one for each entity, and then one for all others
	until    time.Duration
}

// filterOf returns nil if the entity has no unnamed drop.
func (r *unnamedRecord) filterOf(entity string) *dropfilter.Shared {
	i := slices.Index(r.entities, entity)
	if i < 0 {
		i = len(r.entities)
	}
	if i == len(r.filters) {
		return nil
	}
	return r.filters[i]
}

func (u *unnamedKeys) add(entity string, mark dropfilter.Mark, now time.Duration) {
	for {
		old, next := u.record.Load(), unnamedRecord{}
		if old != nil {
			next = *old
		}
		filter := next.filterOf(entity)
		if filter != nil && next.until >= now+unnamedFor {
			filter.Add(mark)
			return
		}
		if next.until = now + unnamedFor + time.Minute; filter == nil {
			next.filters = append(slices.Clip(next.filters), new(dropfilter.Shared))
			if len(next.entities) < unnamedEntities {
				next.entities = append(slices.Clip(next.entities), strings.Clone(entity))
			}
		}
		u.record.CompareAndSwap(old, new(next))
	}
}

// hasUnnamedDrop reports whether the key may have a drop that its monitor cannot name.
func (c *Client) hasUnnamedDrop(entity, key string) bool {
	record := c.unnamed.record.Load()
	if record == nil || c.now() > record.until && c.unnamed.record.CompareAndSwap(record, nil) {
		return false
	}
	filter := record.filterOf(entity)
	return filter != nil && filter.Has(dropfilter.MarkOf(entity, key))
}
