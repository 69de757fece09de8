package cluster

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"rove.example/rove/internal/model/rulebook"
)

// MaxCursorBytes bounds all cursors together.
const MaxCursorBytes = 4 << 20

// Cursor is how far a connector has read one partition into this cluster. See journal/cursors-in-the-cluster.md.
type Cursor struct {
	Connector string `json:"connector" proto:"160"`
	Partition uint32 `json:"partition" proto:"161"`
	// Reader is drawn for each spell of reading. Version grows with each attempt to store, and After is the last one known to be stored.
	Reader  uint32 `json:"reader" proto:"162"`
	Version uint64 `json:"version" proto:"163"`
	After   uint64 `json:"after" proto:"164"`
	// Text means nothing to the nodes. Only a change that removes the cursor has none.
	Text string `json:"text" proto:"165"`
	// Gate is set while a break may have cost any key of the partition an event. It is the source of the silent event that the keys without that doubt have.
	Gate string `json:"gate,omitempty" proto:"611"`
}

func compareCursors(a, b Cursor) int {
	return cmp.Or(strings.Compare(a.Connector, b.Connector), cmp.Compare(a.Partition, b.Partition))
}

// Follows reports whether c may take the place of a stored cursor: no other reader has written since, and the cluster has not gone back.
func (c Cursor) Follows(stored Cursor) bool {
	return stored.Version == c.After || stored.Reader == c.Reader && stored.Version > c.After
}

func (c Cursor) size() int {
	const overhead = 32
	return len(c.Connector) + len(c.Text) + len(c.Gate) + overhead
}

// CursorsFit reports whether there is room for some more cursors, or newer ones.
func (v *View) CursorsFit(more []Cursor) bool {
	return sizeOfCursors(WithCursors(v.Cursors, more)) <= MaxCursorBytes
}

func sizeOfCursors(all []Cursor) (size int) {
	for _, c := range all {
		size += c.size()
	}
	return size
}

// unread and a topic name the cursors of a connector that was removed. The monitors still have its events, so the topic's next connector takes them over.
const unread = "unread:"

func (v *View) handCursors(from, to string) {
	var changes []Cursor
	for _, c := range v.Cursors {
		if c.Connector == from {
			c.Connector = to
			changes = append(changes, c, Cursor{Connector: from, Partition: c.Partition})
		}
	}
	v.Cursors = WithCursors(v.Cursors, changes)
}

// Forgotten is the text of the one cursor that is left of a topic's others. It has a partition that no topic has.
const Forgotten = "forgotten"

// makeRoomForCursors forgets those of removed connectors once room is scarce, but not that there were some.
func (v *View) makeRoomForCursors() {
	if sizeOfCursors(v.Cursors) <= MaxCursorBytes/2 {
		return
	}
	var changes []Cursor
	for _, c := range v.Cursors {
		if v.Connector(c.Connector).Name == "" && c.Text != Forgotten {
			changes = append(changes, Cursor{Connector: c.Connector, Partition: c.Partition},
				Cursor{Connector: c.Connector, Partition: math.MaxUint32, Version: 1, Text: Forgotten})
		}
	}
	v.Cursors = WithCursors(v.Cursors, changes)
}

// StoreCursors puts in a draft those that follow the stored ones, and whose connectors it knows.
func (v *View) StoreCursors(wanted []Cursor) {
	wanted = slices.DeleteFunc(slices.Clone(wanted), func(c Cursor) bool {
		stored := FindCursor(v.Cursors, c)
		return !c.Follows(stored) || c.Version <= stored.Version || c.Text == "" || v.Connector(c.Connector).Name == ""
	})
	if v.CursorsFit(wanted) {
		v.Cursors = WithCursors(v.Cursors, wanted)
	}
}

// Proofs has a list for each log that may have lost some of an entity's events. A key is whole if it has a source or a process from it:
// a Gate, or another partition of a log that keeps each key in one.
func (v *View) Proofs(entity string) (all [][]string) {
	for _, c := range v.Connectors {
		if !c.MayLog(entity) {
			continue
		}
		if proofs, broken := v.ProofsOf(c); broken {
			all = append(all, proofs)
		}
	}
	return all
}

// ProofsOf returns a connector's list, and whether its log may have lost events.
func (v *View) ProofsOf(c rulebook.Connector) (proofs []string, broken bool) {
	ofConnector := func(cursor Cursor) bool { return cursor.Connector == c.Name }
	if len(c.Unnamed) == 0 || !slices.ContainsFunc(v.Cursors, func(cursor Cursor) bool { return cursor.Gate != "" && ofConnector(cursor) }) {
		return nil, false
	}
	for _, cursor := range v.Cursors {
		if c.Ordered && ofConnector(cursor) {
			proofs = append(proofs, cmp.Or(cursor.Gate, fmt.Sprintf("%s%d#", c.Log, cursor.Partition)))
		}
	}
	return proofs, true
}

// FindCursor returns what a sorted list has for another cursor's connector and partition, or the zero value.
func FindCursor(all []Cursor, like Cursor) Cursor {
	if i, found := slices.BinarySearchFunc(all, like, compareCursors); found {
		return all[i]
	}
	return Cursor{}
}

// WithCursors returns a sorted list after some changes, and leaves it as it is.
func WithCursors(all, changes []Cursor) []Cursor {
	if len(changes) == 0 {
		return all
	}
	all = slices.Concat(changes, all)
	slices.SortStableFunc(all, compareCursors)
	all = slices.CompactFunc(all, func(a, b Cursor) bool { return compareCursors(a, b) == 0 })
	return append([]Cursor(nil), slices.DeleteFunc(all, func(c Cursor) bool { return c.Text == "" })...)
}

// ChangedCursors is the reverse of WithCursors.
func ChangedCursors(old, next []Cursor) (changes []Cursor) {
	for _, c := range next {
		if FindCursor(old, c) != c {
			changes = append(changes, c)
		}
	}
	for _, c := range old {
		if FindCursor(next, c).Text == "" {
			changes = append(changes, Cursor{Connector: c.Connector, Partition: c.Partition})
		}
	}
	return changes
}
