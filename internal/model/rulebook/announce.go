package rulebook

import (
	"slices"
	"time"
)

const (
	// AnnounceInterval is how often a running connector repeats its announcement.
	AnnounceInterval = time.Second
	// spareSeconds is how long a type stays after one process has left it out, so that any other can claim it.
	spareSeconds = 30
)

// without returns the kinds that another list lacks.
func without(kinds, others []Unnamed) []Unnamed {
	return append([]Unnamed(nil), slices.DeleteFunc(slices.Clone(kinds), func(u Unnamed) bool { return slices.Contains(others, u) })...)
}

// Hearing returns a stored connector once one of its processes has announced itself, at a Unix time, for the first time or again.
// Processes with different files may run side by side, so a type goes only when none has claimed it for a while.
// A first announcement does end at once what the operator has taken back: all types, the wildcard, or the outbox.
func (c Connector) Hearing(said Connector, again bool, now uint64) Connector {
	if c.Says(Connector{}) || !again {
		c.Name, c.Log, c.Ordered, c.Tracked = said.Name, said.Log, said.Ordered, said.Tracked
		c.Unnamed = slices.DeleteFunc(slices.Clone(c.Unnamed), func(u Unnamed) bool {
			return len(said.Unnamed) == 0 || u.Type == AnyType && !slices.Contains(said.Unnamed, u)
		})
	}
	c.Outbox = said.Outbox || again && c.Outbox
	c.Unnamed = slices.Concat(c.Unnamed, without(said.Unnamed, c.Unnamed))
	unsaid := without(c.Unnamed, said.Unnamed)
	switch c.Spare = without(c.Spare, without(c.Spare, unsaid)); {
	case len(c.Spare) == 0:
		c.Spare, c.SpareSince = unsaid, now
	case now > c.SpareSince+spareSeconds:
		c.Unnamed, c.Spare = without(c.Unnamed, c.Spare), nil
	}
	if len(c.Spare) == 0 {
		c.SpareSince = 0
	}
	return c
}

// NotesLike reports whether two connectors are the same in what the rules do not depend on.
func (c Connector) NotesLike(other Connector) bool {
	return c.SpareSince == other.SpareSince && slices.Equal(c.Spare, other.Spare) && c.Outbox == other.Outbox
}

// Covers reports whether c has all of another's types.
func (c Connector) Covers(other Connector) bool { return len(without(other.Unnamed, c.Unnamed)) == 0 }

// Races reports whether two connectors of one log send one entity's events with no regard to each other, though the log is to order them.
func (c Connector) Races(other Connector) bool {
	return (c.Ordered || other.Ordered) && slices.ContainsFunc(c.Unnamed, func(u Unnamed) bool {
		return slices.ContainsFunc(other.Unnamed, func(o Unnamed) bool { return o.Entity == u.Entity })
	})
}
