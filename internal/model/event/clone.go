package event

import (
	"slices"
	"strings"
)

// Clone returns a copy that shares no memory with e.
func (e *Event) Clone() Event {
	c := *e
	c.Entity, c.Key, c.Type, c.Source = strings.Clone(e.Entity), strings.Clone(e.Key), strings.Clone(e.Type), strings.Clone(e.Source)
	c.After, c.Attrs, c.Time = slices.Clone(e.After), slices.Clone(e.Attrs), slices.Clone(e.Time)
	for i := range c.After {
		c.After[i].Source = strings.Clone(c.After[i].Source)
	}
	return c
}

// Size is about the memory that a Clone points to.
func (e *Event) Size() int {
	const edgeOverhead = 24
	n := len(e.Entity) + len(e.Key) + len(e.Type) + len(e.Source) + len(e.Attrs) + len(e.Time)
	for _, id := range e.After {
		n += edgeOverhead + len(id.Source)
	}
	return n
}

// Name returns a Clone of only what names the event, and its age.
func (e *Event) Name() Event {
	name := Event{Entity: e.Entity, Key: e.Key, Type: e.Type, ID: e.ID, Age: e.Age, Earlier: e.Earlier}
	return name.Clone()
}
