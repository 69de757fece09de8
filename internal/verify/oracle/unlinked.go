package oracle

import (
	"math/big"
	"slices"
)

// lacksOnlyLinks reports whether the events that don't follow a trigger may match once the pattern's links are added to their order.
func (r *rule) lacksOnlyLinks(h *history, trigger *node) bool {
	inScope := h.readyWhere(func(n *node) bool { return n != trigger && !before(trigger, n) })
	all := append(slices.Clone(inScope), trigger)
	recorded := make([]big.Int, len(all))
	for i, n := range all {
		recorded[i].Set(&n.past)
	}
	link := func(from, to *node) {
		gained := new(big.Int).SetBit(&from.past, from.index, 1)
		for _, n := range all {
			if n == to || before(to, n) {
				n.past.Or(&n.past, gained)
			}
		}
	}
	return no != r.tryAll(inScope, func(given []*node) truth {
		defer func() {
			for i, n := range all {
				n.past.Set(&recorded[i])
			}
		}()
		for _, a := range r.pattern.arrows {
			if a.to != toTrigger {
				link(given[a.from], given[a.to])
			}
		}
		for _, n := range given {
			if link(n, trigger); before(n, n) {
				return no
			}
		}
		return r.holds(inScope, given, trigger)
	})
}
