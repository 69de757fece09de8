package oracle

import "slices"

// truth is a value of three-valued logic. "And" is min, "or" is max.
type truth int

const (
	no truth = iota
	unknown
	yes
)

func (t truth) not() truth { return yes - t }

func sure(b bool) truth {
	if b {
		return yes
	}
	return no
}

// matches says whether an event has one of the term's types and passes its guard.
func (t *term) matches(n *node) truth {
	if !slices.Contains(t.types, n.Type) {
		return no
	}
	if t.guard == nil {
		return yes
	}
	return t.guard.eval(map[string]any{"attrs": n.attrs()})
}

// search says whether the rule's pattern has a match, by trying every way to
// give its terms different events. A never rule has no trigger.
func (r *rule) search(h *history, trigger *node) truth {
	var inScope []*node
	for _, n := range h.nodes {
		if n.ready && (r.kind == never || r.kind == expect && before(trigger, n) || r.kind != expect && before(n, trigger)) {
			inScope = append(inScope, n)
		}
	}
	var try func(given []*node) truth
	try = func(given []*node) truth {
		if len(given) == len(r.pattern.terms) {
			return r.holds(inScope, given, trigger)
		}
		best := no
		for _, n := range inScope {
			if fits := r.pattern.terms[len(given)].matches(n); fits != no && !slices.Contains(given, n) {
				if best = max(best, min(fits, try(append(given, n)))); best == yes {
					break
				}
			}
		}
		return best
	}
	return try(nil)
}

// holds says whether events, one for each term, meet the pattern's order, its not terms and where.
func (r *rule) holds(inScope, given []*node, trigger *node) truth {
	if r.pattern.concurrent && (before(given[0], given[1]) || before(given[1], given[0])) {
		return no
	}
	result := yes
	for _, a := range r.pattern.arrows {
		from, to := given[a.from], trigger
		if a.to != toTrigger {
			to = given[a.to]
		}
		if !before(from, to) {
			return no
		}
		if a.not == nil {
			continue
		}
		for _, x := range inScope {
			if before(from, x) && before(x, to) {
				result = min(result, a.not.matches(x).not())
			}
		}
	}
	if r.where == nil {
		return result
	}
	names := map[string]any{}
	if trigger != nil && r.when.name != "" {
		names[r.when.name] = trigger.attrs()
	}
	for i, t := range r.pattern.terms {
		if t.name != "" {
			names[t.name] = given[i].attrs()
		}
	}
	return min(result, r.where.eval(names))
}
