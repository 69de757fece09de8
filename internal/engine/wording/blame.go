package wording

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// none stands for no fact.
const none = -1

// maxBlamed is how many events of a step are looked at to name its service.
const maxBlamed = 16

func (d *Draft) serviceOf(f int) string { return verdict.ServiceOf(d.events.ID(f).Source) }

// BlameMatch names the services of a match that a never rule forbids: those of its first and last events.
func (d *Draft) BlameMatch(rule *rules.Rule) {
	f, chains := &d.finding, rule.Pattern.Chains
	f.From = d.serviceOf(d.search.PickOf(chains[0][0].Term))
	last := chains[len(chains)-1]
	switch f.To = d.serviceOf(d.search.PickOf(last[len(last)-1].Term)); {
	case len(d.search.Plan().Levels) == 1:
		f.From = ""
	case len(chains) > 1: // their events have no order
		f.From, f.To = min(f.From, f.To), max(f.From, f.To)
	}
}

// BlameUnlinked notes that nothing links an event to another. Each is a fact, or the event being judged.
func (d *Draft) BlameUnlinked(from, to int) {
	d.Blame(verdict.Unlinked, arrow(d.events.Label(from), d.events.Label(to)))
	d.finding.From, d.finding.To = d.serviceOf(from), d.serviceOf(to)
}

func arrow(from, to string) string { return Clip(from) + " -> " + Clip(to) }

// BlameMissingLink finds the earliest arrow that a linkable match lacks.
func (d *Draft) BlameMissingLink() {
	s := d.search
	for i, level := range slices.Backward(s.Plan().Levels) {
		if from, to := s.Picked(i), s.Picked(level.Next); !d.g.Before(from, to) {
			d.BlameUnlinked(from, to)
			return
		}
	}
}

// blameArrow notes that a trigger's past has events of two terms, and none of second follows one of first.
// Of several pairs it names the services that sort first, so the order of arrival does not choose.
func (d *Draft) blameArrow(trigger int, cause verdict.Cause, first, second *rules.Term) {
	d.Blame(cause, arrow(first.Label, second.Label))
	f := &d.finding
	var firsts, seconds [maxBlamed]int
	for _, a := range d.newestBefore(firsts[:0], first, trigger) {
		anchor := trigger
		if cause == verdict.Reversed {
			anchor = a
		}
		for _, b := range d.newestBefore(seconds[:0], second, anchor) {
			if from, to := d.serviceOf(a), d.serviceOf(b); f.To == "" || from < f.From || from == f.From && to < f.To {
				f.From, f.To = from, to
			}
		}
	}
}

// newestBefore fills facts with the events of a term in an anchor's past.
func (d *Draft) newestBefore(facts []int, term *rules.Term, anchor int) []int {
	c := &d.iterator
	c.Open(d.g, d.search.Possible(term), anchor, anchor, nil)
	for f := c.Next(); f != none && len(facts) < cap(facts); f = c.Next() {
		facts = append(facts, f)
	}
	return facts
}
