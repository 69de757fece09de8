//go:build !linux

package agent

import (
	"context"

	"rove.example/rove/internal/spool/ring"
)

// Watch fails, since only Linux has rings in files.
func (*Agent) Watch([]Place, Route) (wait func(), _ error) { return nil, ring.CheckDirectory("") }

// Adopt finds nothing.
func (*Agent) Adopt([]string, string, Route, <-chan struct{}) {}

// AwaitDeadRings finds none.
func AwaitDeadRings(context.Context, []Place, Route) error { return nil }

// Provide fails as Watch does.
func Provide(string) error { return ring.CheckDirectory("") }

// Occupy fails as Watch does.
func Occupy(string) error { return ring.CheckDirectory("") }

// Vacate has nothing to do.
func Vacate(string) {}

// RemoveUnused finds nothing.
func RemoveUnused() {}
