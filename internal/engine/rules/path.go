package rules

import (
	"slices"

	"rove.example/rove/internal/model/event"
)

// Path names an attribute, or a part of one. With no keys it names all of an event's attributes.
type Path struct {
	Keys []string
	// Presence makes the path stand for whether the last key exists, not for its value.
	Presence bool
}

var jsonTrue, jsonFalse, jsonEmpty = []byte("true"), []byte("false"), []byte("{}")

// Extract returns the JSON text that the path names in attrs, or nil. The caller must not change it.
func (p Path) Extract(attrs []byte) []byte {
	if len(attrs) == 0 {
		attrs = jsonEmpty
	}
	for i, key := range p.Keys {
		if attrs == nil || attrs[0] == '[' {
			return nil
		}
		if attrs[0] == '{' {
			attrs = event.Attr(attrs, key)
		} else {
			attrs = nil
		}
		if p.Presence && i == len(p.Keys)-1 {
			if attrs == nil {
				return jsonFalse
			}
			return jsonTrue
		}
	}
	return attrs
}

// looksIntoText reports whether the path asks if a string has a member. It may, as JSON that was encoded twice.
func (p Path) looksIntoText(attrs []byte) bool {
	if !p.Presence || len(p.Keys) == 0 {
		return false
	}
	parent := Path{Keys: p.Keys[:len(p.Keys)-1]}.Extract(attrs)
	return len(parent) > 0 && parent[0] == '"'
}

// Equal reports whether two paths name the same thing.
func (p Path) Equal(q Path) bool { return p.Presence == q.Presence && slices.Equal(p.Keys, q.Keys) }

// addPath returns the place of path in paths, where it adds it if need be.
func addPath(paths *[]Path, path Path) int {
	if i := slices.IndexFunc(*paths, path.Equal); i >= 0 {
		return i
	}
	*paths = append(*paths, path)
	return len(*paths) - 1
}
