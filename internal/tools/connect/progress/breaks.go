package progress

import (
	"maps"
	"math/rand/v2"
	"strconv"
	"time"

	"rove.example/rove/internal/model/event"
)

// Breaks has what is known of the places where any key may have had records that gave no event.
type Breaks struct {
	// BrokeAt is the Unix time at which one was last found. For as long as keys live, only those that start after it have a sure past.
	BrokeAt int64 `json:"broke_at,omitempty"`
	// Era is drawn for each, and BrokeBefore is the furthest offset that had one before it.
	Era         uint64 `json:"era,omitempty"`
	BrokeBefore int64  `json:"broke_before,omitempty"`
	// HealedAt is the end of the log at a time when all keys from before the last had ended, once that is known.
	HealedAt *int64 `json:"healed_at,omitempty"`
	// Patchy is the end of the log when a reader last began that may send what an earlier one left out.
	// The events that the cluster has by then never come to follow those, so no start before it makes a key whole.
	Patchy int64 `json:"patchy,omitempty"`
}

// BreaksOf returns those that concern an entity.
func (c *Cursor) BreaksOf(entity string) Breaks {
	if later, found := c.Later[entity]; found {
		later.Patchy = c.Patchy
		return later
	}
	return c.Breaks
}

// Break notes one before an offset. It concerns the entities that are behind the front, or all if none is named. It changes no map.
func (c *Cursor) Break(offset int64, now time.Time, behind ...string) {
	later := map[string]Breaks{}
	maps.Copy(later, c.Later)
	for _, entity := range behind {
		b := c.BreaksOf(entity)
		b.note(offset, now)
		later[entity] = b
	}
	if c.Later = later; len(behind) == 0 {
		for _, b := range later {
			offset = max(offset, b.BrokeBefore)
		}
		c.note(offset, now)
		c.Later = nil
	}
}

// Heal takes note that all records from an offset on were written after a time. It changes no map.
func (c *Cursor) Heal(end int64, at time.Time, keyLife time.Duration) {
	c.heal(end, at, keyLife)
	for entity, b := range c.Later {
		if b.heal(end, at, keyLife) {
			c.Later = maps.Clone(c.Later)
			c.Later[entity] = b
		}
	}
}

func (b *Breaks) note(offset int64, now time.Time) {
	b.BrokeAt, b.Era, b.BrokeBefore, b.HealedAt = now.Unix(), rand.Uint64(), max(b.BrokeBefore, offset), nil
}

func (b *Breaks) outlived(at time.Time, keyLife time.Duration) bool {
	return at.Sub(time.Unix(b.BrokeAt+1, 0)) >= keyLife
}

func (b *Breaks) heal(end int64, at time.Time, keyLife time.Duration) bool {
	heals := b.BrokeAt != 0 && b.HealedAt == nil && b.outlived(at, keyLife)
	if heals {
		b.HealedAt = new(end)
	}
	return heals
}

// InDoubt reports whether a record's key may be from before a break. That depends on when it was written, and not on when it is read.
func (b *Breaks) InDoubt(offset int64, now time.Time, keyLife time.Duration) bool {
	return b.BrokeAt != 0 && (b.HealedAt == nil || offset < *b.HealedAt || !b.outlived(now, keyLife))
}

// IsWholeFrom reports whether a key that starts at an offset lacks none of its records.
func (b *Breaks) IsWholeFrom(offset int64) bool { return offset >= max(b.BrokeBefore, b.Patchy) }

// gate returns the silent event that goes before a key's first record since the last break, and that all later ones of a process follow.
// It is sure only before the key's start. The first that arrives stands, so the key's monitor remembers this for any later reader.
func (b *Breaks) gate(process string, before *event.Event, whole bool) *event.Event {
	return &event.Event{Entity: before.Entity, Key: before.Key, Type: event.JoinType, ID: event.ID{Source: b.gateSource(process), Seq: 1}, Unsure: !whole}
}

// OpenGate returns the source of that event for as long as keys from before the break live, and then nothing. See cluster.Cursor.
func (b *Breaks) OpenGate(process string, now time.Time, keyLife time.Duration) string {
	if b.BrokeAt == 0 || b.outlived(now, keyLife) {
		return ""
	}
	return b.gateSource(process)
}

func (b *Breaks) gateSource(process string) string {
	return process + event.BreakGate + strconv.FormatInt(b.BrokeAt, 10) + "." + strconv.FormatUint(b.Era, 36)
}

// PatchGate returns one that goes before a record which names no past, since it lies before Patchy. It keeps that doubt from settling.
func (b *Breaks) PatchGate(process string, before *event.Event) *event.Event {
	gate := b.gate(process, before, false)
	gate.Source = process + event.Unnumbered + "patchy@" + strconv.FormatInt(b.Patchy, 10)
	return gate
}

// SplitGate returns one that goes before a key's first record in a part of a log, if other parts may have some of its records since a Unix time.
// That doubt settles by default, once all parts have been read and none had such a record.
func SplitGate(process string, before *event.Event, since int64, cause string) *event.Event {
	id := event.ID{Source: process + event.Unnumbered + "split@" + strconv.FormatInt(since, 10), Seq: 1}
	return &event.Event{Entity: before.Entity, Key: before.Key, Type: event.JoinType, ID: id, After: []event.ID{event.CauseOf(cause)}}
}
