// Package progress keeps a connector's place in one part of a log, whatever the kind of log. Its types have no locks.
//
// It keeps three invariants. See journal/cursors-in-the-cluster.md and journal/mappings-and-offsets.md.
//   - A record is read without doubt only if this cluster has been sent every earlier one under this mapping, or the keys that may lack one have ended.
//   - Each entity reads a record once, and gives its events one identity.
//   - A record that a program was told about is read under the mapping that told of it.
package progress

import (
	"maps"
	"math"
	"slices"
)

// Cursor is what a part's next reader must know. The cluster keeps it.
type Cursor struct {
	// Offset is the one before which the cluster has acknowledged every event.
	Offset int64 `json:"offset"`
	// Ahead has a later such offset for each entity whose events have passed another's, which may wait for rules for any length of time.
	Ahead map[string]int64 `json:"ahead,omitempty"`
	// Mapping is the digest of the one that its reader has.
	Mapping uint64 `json:"mapping,omitempty"`
	Breaks
	// Later replaces those for each entity that has since found a break behind the front, where the others may lack nothing.
	Later map[string]Breaks `json:"later,omitempty"`
	Namings
}

// Passed reports whether the cluster has some entities' events from before an offset.
func (c *Cursor) Passed(offset int64, entities []string) bool {
	return !slices.ContainsFunc(entities, func(entity string) bool { return max(c.Offset, c.Ahead[entity]) < offset })
}

// Reader is how far one spell of reading has come with each entity.
type Reader struct {
	// Next is the offset that should come next at the front. An entity that is behind reads the log by itself.
	Next   int64
	trails map[string]*trail
}

// Begin has each entity go on where a cursor left it.
func (r *Reader) Begin(c *Cursor, entities []string) {
	r.Next, r.trails = c.Offset, map[string]*trail{}
	for _, entity := range entities {
		offset := max(c.Offset, c.Ahead[entity])
		r.Next, r.trails[entity] = max(r.Next, offset), &trail{next: offset, acked: offset}
	}
}

// At lists the entities that should read an offset next, but for those that wait.
func (r *Reader) At(offset int64, waits func(entity string) bool) (entities []string) {
	for entity, t := range r.trails {
		if t.next == offset && !waits(entity) {
			entities = append(entities, entity)
		}
	}
	return entities
}

// Above returns the lowest offset above another that an entity should read next, or else the highest of all.
func (r *Reader) Above(offset int64) int64 {
	lowest := int64(math.MaxInt64)
	for _, t := range r.trails {
		if t.next > offset {
			lowest = min(lowest, t.next)
		}
	}
	return lowest
}

// Behind returns the lowest offset that an entity should read to catch up. It leaves out those that wait, or have much unacknowledged.
func (r *Reader) Behind(waits func(entity string) bool) (offset int64, found bool) {
	const maxOpenBatches = 8
	offset = r.Next
	for entity, t := range r.trails {
		if t.advance(); t.next < offset && len(t.marks) < maxOpenBatches && !waits(entity) {
			offset = t.next
		}
	}
	return offset, offset < r.Next
}

// Lags reports whether an entity that does not wait has yet to catch up.
func (r *Reader) Lags(waits func(entity string) bool) bool {
	for entity, t := range r.trails {
		if t.next < r.Next && !waits(entity) {
			return true
		}
	}
	return false
}

// Sent notes that some entities have read up to an offset. Their events are acknowledged once a channel is closed, or if it is nil.
func (r *Reader) Sent(entities []string, end int64, doneOf func(entity string) <-chan struct{}) {
	r.Next = max(r.Next, end)
	for _, entity := range entities {
		t := r.trails[entity]
		t.next, t.marks = end, append(t.marks, mark{doneOf(entity), end})
	}
}

// Advance moves a cursor past all that is acknowledged. It gives the cursor a new map.
func (r *Reader) Advance(c *Cursor) {
	ahead, offsets := map[string]int64{}, []int64{r.Next}
	maps.Copy(ahead, c.Ahead) // an entity that the mapping has lost may return
	for entity, t := range r.trails {
		t.advance()
		offsets, ahead[entity] = append(offsets, t.acked), t.acked
	}
	c.Offset = slices.Min(offsets)
	maps.DeleteFunc(ahead, func(_ string, offset int64) bool { return offset <= c.Offset })
	c.Ahead = ahead
}
