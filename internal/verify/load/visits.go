package load

import (
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// Visits is the Workload of new keys that end at their second event, and so expire. One in 16 leaves without having entered.
func (d *Drill) Visits(b *Body, events int) {
	for range events / 2 {
		visit, first, outcome := d.visits.Add(1), "entered", verdict.Satisfied
		if visit%16 == 0 {
			first, outcome = "knocked", verdict.Violated
		}
		key, source := d.sleepers.name(d.sleepers.start+visit), d.run+"door"
		b.add(&event.Event{Entity: visitor, Key: key, Type: first, ID: event.ID{Source: source, Seq: 1}})
		b.expect(&event.Event{Entity: visitor, Key: key, Type: "left", ID: event.ID{Source: source, Seq: 2}}, "admitted", outcome, 0)
	}
}

// WakesAndVisits is the Workload that gives each of those half of the events.
func (d *Drill) WakesAndVisits(b *Body, events int) {
	before := b.events
	d.Visits(b, events/2)
	d.Wakes(b, events-(b.events-before))
}
