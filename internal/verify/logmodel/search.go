package logmodel

import (
	"reflect"
	"slices"

	"rove.example/rove/internal/verify/search"
)

// The ignored fields are spare memory, counts, and a second index of the peers.
var hasher = &search.Hasher{Ignores: func(f reflect.StructField) bool {
	return slices.Contains([]string{"scratch", "rewritten", "encoded", "spare", "Stats", "byID"}, f.Name)
}}

// New returns a world before its first command.
func New() search.World { return new(World) }

// Step implements search.World.
func (w *World) Step(among search.Set) bool { return w.step(among, true) }
