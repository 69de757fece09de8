package client

import (
	"strings"
	"sync/atomic"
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
	filter   dropfilter.Filter // keys that the sender has yet to report, or nil
	reported dropCounts        // what nodes have acknowledged

	// A monitor that was not told a dropped event's ID would let a later
	// generation skip it. These filters hold the keys where that can happen, by
	// entity, so that a flood of events for a misspelled entity harms no other.
	unnamedKeys  map[string]dropfilter.Filter
	unnamedUntil time.Duration
	anyUnnamed   atomic.Bool // unnamedKeys is not nil; for reading without the lock
}

// dropCounts counts all drops, and those of them that went into filters.
type dropCounts struct{ dropped, filtered uint64 }

func (a dropCounts) cover(b dropCounts) bool {
	return a.dropped >= b.dropped && a.filtered >= b.filtered
}

func (c *Client) dropCounts() dropCounts {
	return dropCounts{c.intake.dropped.Load(), c.stats.Filtered}
}

// drop replaces the event e, held in it, with a notice, or failing that with an entry in the filter.
func (c *Client) drop(it *item, e *event.Event) {
	size := 12 + len(e.Entity) + len(e.Key) + len(e.Source)
	named := size <= event.MaxBytes // else no monitor can have such a name
	if named {
		notice := newItem(size)
		notice.kind, notice.key, notice.order = itemNotice, it.key, it.order
		notice.data = stream.AppendEvent(notice.data, &event.Event{Entity: e.Entity, Key: e.Key, ID: e.ID, Dropped: true})
		if c.intake.noticeBytes.reserve(notice, c.options.DropBytes) {
			c.intake.dropped.Add(1)
			c.intake.push(notice)
			it.recycle()
			return
		}
		notice.recycle()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.intake.dropped.Add(1)
	if named {
		c.stats.Filtered++
		if c.drops.filter == nil {
			c.drops.filter = dropfilter.New()
		}
		c.drops.filter.Add(e.Entity, e.Key)
		c.drops.addUnnamed(e.Entity, e.Key, c.now())
	}
	c.finish(it)
}

// giveUp ends the sending of a queued event or notice that was refused, or is too old.
func (c *Client) giveUp(it *item, refused bool) {
	e, kind := it.event(), it.kind
	if c.intake.unbuffer(it); kind == itemEvent {
		c.drop(it, &e)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if kind == itemNotice { // there is no monitor to mark, until the entity gets rules
		c.drops.addUnnamed(e.Entity, e.Key, c.now())
		c.finish(it)
	} else if refused {
		c.stats.Refused++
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
	d.anyUnnamed.Store(true)
}

// hasUnnamedDrop reports whether the key may have a drop that its monitor cannot name.
func (c *Client) hasUnnamedDrop(entity, key string) bool {
	d := &c.drops
	if !d.anyUnnamed.Load() {
		return false
	}
	now := c.now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if now > d.unnamedUntil {
		d.unnamedKeys = nil
		d.anyUnnamed.Store(false)
	}
	filter := d.unnamedKeys[entity]
	if filter == nil {
		filter = d.unnamedKeys[""]
	}
	return filter != nil && filter.Has(entity, key)
}
