package explain

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
)

// pickMatch picks an event for every step, if the trigger's past has them in the right order.
func (q *inquiry) pickMatch(chains []rules.Chain) bool {
	for _, chain := range chains { // one that fails by itself would be tried with every choice for the others
		last := chain[len(chain)-1]
		if q.latest(q.eventsOf(last.Term).possible, in(q.clearBefore(q.trigger, last.Not)), q.prefix(chain)) == nil {
			return false
		}
	}
	return q.assign(chains, len(chains[0]), q.trigger)
}

// assign picks events in the right order for the first chain's first few steps, which lead to target, and for all
// the other chains, whatever "where" says. It tries other picks where terms compete for an event. If it fails, it leaves none.
func (q *inquiry) assign(chains []rules.Chain, steps int, target *vertex) bool {
	if steps == 0 {
		return len(chains) == 1 || q.assign(chains[1:], len(chains[1]), q.trigger)
	}
	step := chains[0][steps-1]
	fits := []func(*vertex) bool{in(q.clearBefore(target, step.Not)), q.prefix(chains[0][:steps])}
	for _, v := range slices.Backward(q.eventsOf(step.Term).possible) {
		if !q.passes(v, fits) {
			continue
		}
		q.picks = append(q.picks, pick{step.Term, v})
		if q.assign(chains, steps-1, v) {
			return true
		}
		q.picks = q.picks[:len(q.picks)-1]
		// Another pick can only help if this one is in some other term's way.
		if q.spent() || !q.isContested(step.Term) && !q.isAnyContested(chains[0][:steps-1]) {
			break
		}
	}
	return false
}

// rivals returns the other terms that accept one of a term's events.
func (q *inquiry) rivals(term *rules.Term) (others []*rules.Term) {
	for _, chain := range q.rule.Pattern.Chains {
		for _, step := range chain {
			if step.Term != term && (term.Any || slices.ContainsFunc(term.Types, step.Term.HasType)) {
				others = append(others, step.Term)
			}
		}
	}
	return others
}

func (q *inquiry) isContested(term *rules.Term) bool { return len(q.rivals(term)) > 0 }

func (q *inquiry) isAnyContested(steps rules.Chain) bool {
	return slices.ContainsFunc(steps, func(s rules.Step) bool { return q.isContested(s.Term) })
}

// spareFor returns a term's events, without those that narrower terms need. Else one of those would seem never to have happened.
func (q *inquiry) spareFor(term *rules.Term) []*vertex {
	own := q.eventsOf(term).possible
	var waiting []*rules.Term
	for _, rival := range q.rivals(term) {
		picked := slices.ContainsFunc(q.picks, func(p pick) bool { return p.term == rival })
		if !picked && !slices.Equal(q.eventsOf(rival).possible, own) {
			waiting = append(waiting, rival)
		}
	}
	if len(waiting) == 0 {
		return own
	}
	served := q.serve(waiting, nil)
	return slices.DeleteFunc(slices.Clone(own), func(v *vertex) bool { return served[v] != nil && len(q.serve(waiting, v)) < len(served) })
}

// serve gives as many terms as it can an event each, in any order, out of those that are not picked or left out.
func (q *inquiry) serve(terms []*rules.Term, leftOut *vertex) map[*vertex]*rules.Term {
	owners := map[*vertex]*rules.Term{}
	var seat func(term *rules.Term, tried map[*vertex]bool) bool
	seat = func(term *rules.Term, tried map[*vertex]bool) bool {
		for _, v := range q.eventsOf(term).possible {
			if v == leftOut || v == q.trigger || tried[v] || !q.passes(v, nil) {
				continue
			}
			tried[v] = true
			if owners[v] == nil || seat(owners[v], tried) {
				owners[v] = term
				return true
			}
		}
		return false
	}
	for _, term := range terms {
		seat(term, map[*vertex]bool{})
	}
	return owners
}
