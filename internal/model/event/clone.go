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
