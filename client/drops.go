package client

import (
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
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
func (c *Client) newNotice(e *event.Event, key *keyState) *item {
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

// filter puts the key of a dropped event in the filters, unless no monitor can have such a name.
func (c *Client) filter(e *event.Event) {
	if e.Entity != "" && e.Key != "" && len(e.Entity)+len(e.Key)+len(e.Source) <= event.MaxBytes {
		c.unnamed.add(e.Entity, e.Key)
		c.intake.filtered.Add(1)
	}
}

// giveUp ends the sending of a queued event or notice that was refused, or is too old, and has the sender tell of the drop.
func (c *Client) giveUp(it *item, refused bool) {
	e, kind := it.event(), it.kind
	var notice *item
	if kind == itemEvent {
		c.intake.dropped.Add(1)
		notice = c.newNotice(&e, it.key)
	}
	if notice == nil { // a refused notice's entity has no rules now, but the key may have a monitor or get one
		c.filter(&e)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if notice == nil {
		c.finish(it)
	} else {
		notice.order = it.order
		c.intake.events.free(it)
		c.intake.push(notice)
	}
	if kind == itemEvent && refused {
		c.stats.Refused++
	}
	c.endFlushes()
	c.wake()
}
