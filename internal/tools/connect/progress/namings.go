package progress

import (
	"maps"
	"slices"
)

// Namings says what gives each entity's events their identities. A naming is a mapping's word for that, and is empty for a record's offset.
//
// The cluster may have events from beyond the cursor, and one that came again under another identity would count twice.
// So a record keeps the naming of the first reader that may have seen it.
type Namings struct {
	// Current has those of the cursor's reader. It is nil in a cursor of release 5a0151f3, which knew only offsets.
	Current map[string]string `json:"namings,omitempty"`
	// Former has those that were replaced, oldest first.
	Former []Former `json:"former,omitempty"`
}

// Former is an entity's naming for the records before an offset.
type Former struct {
	Entity string `json:"entity"`
	Naming string `json:"naming,omitempty"`
	Before int64  `json:"before"`
}

// Rename is due when a reader takes over from another, in a log that has the records from start on and before end.
func (c *Cursor) Rename(namings map[string]string, start, end int64) {
	earlier := c.Current
	if earlier == nil {
		earlier = map[string]string{}
		for entity := range namings {
			earlier[entity] = ""
		}
	}
	c.Former = slices.DeleteFunc(slices.Clone(c.Former), func(f Former) bool { return f.Before <= start })
	for _, entity := range slices.Sorted(maps.Keys(earlier)) {
		if naming, stays := namings[entity]; start < end && (!stays || naming != earlier[entity]) {
			c.Former, c.Patchy = append(c.Former, Former{entity, earlier[entity], end}), max(c.Patchy, end)
		}
	}
	c.Current = namings
}

// FormerAt returns the naming that a record has for an entity, if that is not the current one.
func (n *Namings) FormerAt(entity string, offset int64) (naming string, found bool) {
	for _, f := range n.Former {
		if f.Entity == entity && offset < f.Before {
			return f.Naming, f.Naming != n.Current[entity]
		}
	}
	return "", false
}

// HasNamed reports whether any of an entity's events may have an identity other than its offset.
func (n *Namings) HasNamed(entity string) bool {
	return n.Current[entity] != "" || slices.ContainsFunc(n.Former, func(f Former) bool { return f.Entity == entity && f.Naming != "" })
}
