package rules

import (
	"slices"

	"rove.example/rove/internal/model/event"
)

// Trim appends to b the part of an event's attributes that the rules read, as JSON that gives every
// guard and "where" the same result as the whole. It appends nothing if they read none. t may be nil.
func (t *Type) Trim(b, attrs []byte) []byte {
	if t == nil || !t.ReadsAttrs || len(attrs) == 0 {
		return b
	}
	paths := slices.Clone(t.Paths)
	for _, role := range t.Roles {
		paths = append(paths, role.Term.Guard.Paths()...)
	}
	return trim(b, attrs, paths)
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
	b = append(b, '{')
	var seen []string
	for _, p := range paths {
		if len(p.Keys) == 0 || slices.Contains(seen, p.Keys[0]) {
			continue
		}
		key := p.Keys[0]
		if member := event.Attr(value, key); member != nil {
			seen = append(seen, key)
			if len(seen) > 1 {
				b = append(b, ',')
			}
			b = trim(append(event.AppendString(b, key), ':'), member, below(paths, key))
		}
	}
	return append(b, '}')
}

// below returns the rest of each path that starts with key.
func below(paths []Path, key string) (rest []Path) {
	for _, p := range paths {
		if len(p.Keys) > 0 && p.Keys[0] == key {
			rest = append(rest, Path{Keys: p.Keys[1:], Presence: p.Presence})
		}
	}
	return rest
}
