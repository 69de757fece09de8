package rules

import (
	"slices"

	"rove.example/rove/internal/model/event"
)

// Trim appends to b the part of an event's attributes that the rules read, as JSON that gives every guard and
// "where" the same result as the whole, but for withdrawn ones. It appends nothing if they read none. t may be nil.
func (e *Entity) Trim(b []byte, t *Type, attrs []byte) []byte {
	if t == nil || !t.ReadsAttrs || len(attrs) == 0 {
		return b
	}
	var paths, guarded []Path
	for _, role := range t.Roles {
		if !e.Withdrawn(role.Rule) {
			paths, guarded = append(paths, role.Term.Paths...), append(guarded, role.Term.Guard.Paths()...)
			paths = append(paths, role.RecordedPaths()...)
		}
	}
	if len(paths)+len(guarded) == 0 {
		return b
	}
	return trim(b, attrs, append(paths, guarded...))
}

// trim appends what paths, which start at value, can see of it.
func trim(b, value []byte, paths []Path) []byte {
	switch {
	case slices.ContainsFunc(paths, func(p Path) bool { return len(p.Keys) == 0 && !p.Presence }):
		return append(b, value...)
	case value[0] == '[':
		return append(b, "[]"...)
	case value[0] != '{':
		return append(b, "null"...)
	}
	var keys []string
	below, members := map[string][]Path{}, map[string][]byte{}
	for _, p := range paths {
		if len(p.Keys) == 0 {
			continue
		}
		if below[p.Keys[0]] == nil {
			keys = append(keys, p.Keys[0])
		}
		below[p.Keys[0]] = append(below[p.Keys[0]], Path{Keys: p.Keys[1:], Presence: p.Presence})
	}
	for name, member := range event.Members(value) {
		if below[name] != nil {
			members[name] = member
		}
	}
	b = append(b, '{')
	first := len(b)
	for _, key := range keys {
		if member := members[key]; member != nil {
			if len(b) > first {
				b = append(b, ',')
			}
			b = trim(append(event.AppendString(b, key), ':'), member, below[key])
		}
	}
	return append(b, '}')
}
