package otlp

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
)

// aliases has the names under which a connector with no peers answers for each kind of event. A name is part of its events' digests,
// so it must not depend on the host, or on the file's other items. Yet connectors of other events, on other hosts, need other names.
type aliases map[rulebook.Unnamed]string

// newAliases has kinds share a name, by entity or all together, if a stream could not claim one for each.
func newAliases(listen string, kinds []rulebook.Unnamed) aliases {
	for parts := 3; ; parts-- {
		all := aliases{}
		for _, kind := range kinds {
			all[kind] = writerOf(fmt.Sprintf("%q", []string{listen, kind.Entity, kind.Type}[:parts]))
		}
		if len(all.names()) <= clientproto.MaxWriters {
			return all
		}
	}
}

func (all aliases) names() []string { return slices.Compact(slices.Sorted(maps.Values(all))) }

// of returns "" for a connector that has peers.
func (all aliases) of(e *event.Event) string {
	return cmp.Or(all[rulebook.Unnamed{Entity: e.Entity, Type: e.Type}], all[rulebook.Unnamed{Entity: e.Entity, Type: rulebook.AnyType}])
}
