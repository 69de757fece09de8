package client

import (
	"strings"
	"time"

	"rove.example/rove/internal/dropfilter"
	"rove.example/rove/internal/event"
	"rove.example/rove/internal/stream"
)

const (
	// unnamedFor is how long the client remembers keys with drops that no monitor was told of by ID.
	unnamedFor = 24 * time.Hour
	// unnamedEntities bounds the entities that have a filter of their own. The rest share one.
	unnamedEntities = 8
)

// dropRecord is what the client knows of its drops, beside the queued notices.
type dropRecord struct {
	noticeBytes int
	filter      dropfilter.Filter // keys that the sender has yet to report, or nil
	reported    dropCounts        // what nodes have acknowledged

	// A monitor that was not told a dropped event's ID would let a later
	// generation skip it. These filters hold the keys where that can happen, by
	// entity, so that a flood of events for a misspelled entity harms no other.
	unnamedKeys  map[string]dropfilter.Filter
	unnamedUntil time.Duration
}

// dropCounts counts all drops, and those of them that went into filters.
type dropCounts struct{ dropped, filtered uint64 }

func (a dropCounts) cover(b dropCounts) bool {
	return a.dropped >= b.dropped && a.filtered >= b.filtered
}

func (c *Client) dropCounts() dropCounts { return dropCounts{c.stats.Dropped, c.stats.Filtered} }

// drop replaces the event e, held in it, with a notice, or failing that with an
// entry in the filter. The caller holds mu.
func (c *Client) drop(it *item, e *event.Event) {
	c.stats.Dropped++
	size := 12 + len(e.Entity) + len(e.Key) + len(e.Source)
	switch {
	case size > event.MaxBytes: // no monitor can have such a name
		c.finish(it)
	case c.drops.noticeBytes+itemOverhead+size > c.options.DropBytes:
		c.stats.Filtered++
		if c.drops.filter == nil {
			c.drops.filter = dropfilter.New()
		}
		c.drops.filter.Add(e.Entity, e.Key)
		c.drops.addUnnamed(e.Entity, e.Key, c.now())
		c.finish(it)
	default:
		notice := newItem(size)
		notice.kind, notice.key, notice.order = itemNotice, it.key, it.order
		notice.data = stream.AppendEvent(notice.data, &event.Event{Entity: e.Entity, Key: e.Key, ID: e.ID, Dropped: true})
		c.drops.noticeBytes += notice.cost()
		c.queue.push(notice)
		it.recycle()
	}
}

// unbuffer gives back the room of an event or notice that was queued. The caller holds mu.
func (c *Client) unbuffer(it *item) {
	if it.kind == itemNotice {
		c.drops.noticeBytes -= it.cost()
	} else {
		c.stats.BufferedBytes -= uint64(it.cost())
	}
}

// giveUp ends the sending of a queued event or notice that was refused, or is too old.
func (c *Client) giveUp(it *item, refused bool) {
	e := it.event()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.unbuffer(it)
	if it.kind == itemNotice { // there is no monitor to mark, until the entity gets rules
		c.drops.addUnnamed(e.Entity, e.Key, c.now())
		c.finish(it)
	} else {
		if refused {
			c.stats.Refused++
		}
		c.drop(it, &e)
	}
	c.endFlushes()
}

func (d *dropRecord) addUnnamed(entity, key string, now time.Duration) {
	if d.unnamedKeys == nil {
		d.unnamedKeys = map[string]dropfilter.Filter{}
	}
	owner := entity
	if d.unnamedKeys[owner] == nil && len(d.unnamedKeys) >= unnamedEntities {
		owner = ""
	}
	if d.unnamedKeys[owner] == nil {
		d.unnamedKeys[strings.Clone(owner)] = dropfilter.New()
	}
	d.unnamedKeys[owner].Add(entity, key)
	d.unnamedUntil = now + unnamedFor
}

// unnamed reports whether the key may have a drop that its monitor cannot name.
func (d *dropRecord) unnamed(entity, key string, now func() time.Duration) bool {
	if d.unnamedKeys != nil && now() > d.unnamedUntil {
		d.unnamedKeys = nil
	}
	filter := d.unnamedKeys[entity]
	if filter == nil {
		filter = d.unnamedKeys[""]
	}
	return filter != nil && filter.Has(entity, key)
}
