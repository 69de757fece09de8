package rulebook

import "slices"

// AnyType stands for all of an entity's types in Unnamed.
const AnyType = "*"

// Connector is what the cluster knows of one source of `rove connect`. See journal/edges-from-connectors.md.
type Connector struct {
	Name string `json:"name" proto:"1"`
	// Unnamed lists those of its events that another event may follow without naming them.
	Unnamed []Unnamed `json:"unnamed,omitempty" proto:"2"`
	// Log begins the sources of its events, and differs for a topic that was made anew.
	Log string `json:"log,omitempty" proto:"3"`
	// Ordered says that the events of the Log do name each other.
	Ordered bool `json:"ordered,omitempty" proto:"4"`
	// RemadeAt is the Unix time at which Log last changed, or 0.
	RemadeAt uint64 `json:"remade_at,omitempty" proto:"5"`
}

// Unnamed is a kind of event.
type Unnamed struct {
	Entity string `json:"entity" proto:"1"`
	Type   string `json:"type" proto:"2"`
}

// Says reports whether two connectors are the same, but for RemadeAt.
func (c Connector) Says(other Connector) bool {
	return c.Log == other.Log && c.Ordered == other.Ordered && slices.Equal(c.Unnamed, other.Unnamed)
}

// Size is about that of its encoding.
func (c Connector) Size() int {
	const overhead = 8
	size := len(c.Name) + len(c.Log) + overhead
	for _, u := range c.Unnamed {
		size += len(u.Entity) + len(u.Type) + overhead
	}
	return size
}
