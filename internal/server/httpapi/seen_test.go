package httpapi

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
)

// Every post that meets new rules may do this work, before any home can hear of its events.
func TestTheFirstEventsUnderNewRulesDoNoWorkForEachType(t *testing.T) {
	const types = 2000
	var names []string
	for i := range types {
		names = append(names, fmt.Sprint("t", i))
	}
	set, err := rules.Parse([]byte("entity: wide\nrules:\n  - {name: r, when: a, require: (" + strings.Join(names, "|") + ")}\n" +
		"---\nentity: parcel\nends: [gone]\nrules:\n  - {name: r, when: '*', forbid: seized}\n"))
	if err != nil {
		t.Fatal(err)
	}
	standing := &Standing{View: &cluster.View{}, Rules: set}
	var events []event.Event
	for _, entity := range []string{"parcel", "wide", "unknown"} {
		for _, eventType := range []string{"a", "t7", "t7", "gone", "seized", "other"} {
			events = append(events, event.Event{Entity: entity, Type: eventType})
		}
	}
	var seen *seenTypes
	allocations := testing.AllocsPerRun(10, func() {
		seen = newSeenTypes()
		seen.known[seenName("wide", "a")] = true
		seen.notice(standing, events)
	})
	if allocations > types/10 {
		t.Errorf("%v allocations under rules with %d types", allocations, types)
	}
	if want := []string{seenName("parcel", "seized"), seenName("wide", "t7")}; !slices.Equal(seen.unposted, want) {
		t.Errorf("noticed %q, not %q", seen.unposted, want)
	}
}
