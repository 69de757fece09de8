package otlp

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
)

// aliases has the names under which a connector with no peers answers for each kind of event. A name is part of its events' digests,
// so it must not depend on the host, or on the file's other items. Yet connectors of other events, on other hosts, need other names.
type aliases map[rulebook.Unnamed]string

func newAliases(listen string, kinds []rulebook.Unnamed) aliases {
	all := aliases{}
	for _, kind := range kinds {
		all[kind] = writerOf(fmt.Sprintf("%q", []string{listen, kind.Entity, kind.Type}))
	}
	return all
}

func (all aliases) names() []string { return slices.Compact(slices.Sorted(maps.Values(all))) }

// of returns "" for a connector that has peers.
func (all aliases) of(e *event.Event) string {
	return cmp.Or(all[rulebook.Unnamed{Entity: e.Entity, Type: e.Type}], all[rulebook.Unnamed{Entity: e.Entity, Type: rulebook.AnyType}])
}
