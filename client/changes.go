package client

import (
	"maps"
	"net/http"
	"slices"
	"strings"
)

// changes are what a handler has done to its header.
type changes struct {
	set     http.Header
	deleted []string
}

// takeChanges returns how the chosen fields of a header differ from an earlier copy, and brings that copy up to date.
func takeChanges(header, earlier http.Header, chosen func(name string) bool) *changes {
	c := &changes{set: http.Header{}}
	for name, values := range header {
		if before, had := earlier[name]; chosen(name) && (!had || !slices.Equal(before, values)) {
			c.set[name], earlier[name] = slices.Clone(values), slices.Clone(values)
		}
	}
	for name := range earlier {
		if _, kept := header[name]; !kept && chosen(name) {
			c.deleted = append(c.deleted, name)
			delete(earlier, name)
		}
	}
	return c
}

func (c *changes) apply(to http.Header) {
	for _, name := range c.deleted {
		delete(to, name)
	}
	maps.Copy(to, c.set)
}

func (c *changes) has(name string) bool {
	_, set := c.set[name]
	return set || slices.Contains(c.deleted, name)
}

func anyField(string) bool { return true }

func isRoves(name string) bool { return name == lengthHeader || strings.HasPrefix(name, "Rove-") }

// isPlainField leaves out rove's fields, which are fixed with the status, and the trailer's.
func isPlainField(name string) bool {
	return !isRoves(name) && !strings.HasPrefix(name, http.TrailerPrefix)
}
