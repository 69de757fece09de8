package oracle

import (
	"maps"
	"slices"
	"sync"

	"rove.example/rove/internal/model/event"
)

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

func (t *term) hasType(n *node) bool {
	return slices.Contains(t.types, n.Type) || t.any && !event.IsSilent(n.Type)
}

// matches says whether an event has one of the term's types and passes its guard, which may read the bound names.
func (t *term) matches(n *node, bound map[string]any) truth {
	if !t.hasType(n) {
		return no
	}
	if t.guard == nil {
		return yes
	}
	names := map[string]any{}
	maps.Copy(names, bound)
	names["attrs"] = n.attrs()
	return t.guard.eval(names)
}

// search says whether the rule's pattern has a match for a trigger. A never rule has none.
func (r *rule) search(h *history, trigger *node) truth {
	inScope := h.readyWhere(func(n *node) bool {
		switch r.kind {
		case never:
			return true
		case expect:
			return r.mayAnswer(trigger, n)
		default:
			return before(n, trigger)
		}
	})
	return r.tryAll(inScope, func(given []*node) truth { return r.holds(inScope, given, trigger) })
}

// racesWithMatch reports whether a ready trigger has a sure match in which no event follows it, and some is concurrent with it.
func (r *rule) racesWithMatch(h *history, trigger *node) bool {
	inScope := h.readyWhere(func(n *node) bool { return n != trigger && !before(trigger, n) })
	return yes == r.tryAll(inScope, func(given []*node) truth {
		if !slices.ContainsFunc(given, func(n *node) bool { return concurrent(n, trigger) }) {
			return no
		}
		return r.holds(inScope, given, trigger)
	})
}

func (h *history) readyWhere(wanted func(*node) bool) (nodes []*node) {
	for _, n := range h.nodes {
		if n.ready && wanted(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// tryAll tries every way to give the pattern's terms different events.
func (r *rule) tryAll(inScope []*node, holds func(given []*node) truth) truth {
	var try func(given []*node) truth
	try = func(given []*node) truth {
		if len(given) == len(r.pattern.terms) {
			return holds(given)
		}
		best := no
		for _, n := range inScope {
			if fits := r.pattern.terms[len(given)].matches(n, nil); fits != no && !slices.Contains(given, n) {
				best = max(best, min(fits, try(append(given, n))))
			}
			if best == yes {
				break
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
	result, names := yes, sync.OnceValue(func() map[string]any { return r.bind(given, trigger) })
	if r.pattern.concurrent && (given[0].unsure || given[1].unsure) {
		result = unknown
	}
	for _, a := range r.pattern.arrows {
		from, to := given[a.from], trigger
		if a.to != toTrigger {
			to = given[a.to]
		}
		if a.to != toTrigger && !before(from, to) {
			return no
		}
		if a.not == nil {
			continue
		}
		if a.to != toTrigger && to.unsure {
			result = min(result, unknown)
		}
		for _, x := range inScope {
			if before(from, x) && before(x, to) {
				result = min(result, min(a.not.matches(x, names()), r.scope.inWindow(x, trigger)).not())
			}
		}
	}
	for _, n := range given {
		result = min(result, r.scope.sees(inScope, n, trigger))
	}
	if r.where == nil {
		return result
	}
	return min(result, r.where.eval(names()))
}

// bind gives each name the attributes of its event.
func (r *rule) bind(given []*node, trigger *node) map[string]any {
	names := map[string]any{}
	if trigger != nil && r.when.name != "" {
		names[r.when.name] = trigger.attrs()
	}
	for i, t := range r.pattern.terms {
		if t.name != "" {
			names[t.name] = given[i].attrs()
		}
	}
	return names
}
