package oracle

import (
	"math/big"
	"slices"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// total is a call of count, sum, min, max or distinct, which its expression reads as a variable.
type total struct {
	variable, function string
	of                 *term
	argument           *expression // or nil
}

var totalFunctions = []string{"count", "sum", "min", "max", "distinct"}

var noValue = types.NewErr("unknown")

// assert evaluates the rule's assertion for a ready trigger.
func (r *rule) assert(h *history, trigger *node) truth {
	names := map[string]any{r.when.name: trigger.attrs()}
	for _, t := range r.assertion.totals {
		var elements []ref.Val
		for _, n := range h.nodes {
			if n != trigger && !before(n, trigger) || !t.of.hasType(n) {
				continue
			}
			element := r.element(t, trigger, n)
			switch seen := r.scope.sees(h.nodes, n, trigger); {
			case seen == yes:
				elements = append(elements, element)
			case seen == unknown && (t.function != "count" || element != types.False):
				elements = append(elements, noValue)
			}
		}
		names[t.variable] = limited(t.over(elements))
	}
	return r.asserted(trigger, names)
}

// element is what an event adds to a total.
func (r *rule) element(t *total, trigger, n *node) ref.Val {
	if t.argument == nil {
		return types.True
	}
	return limited(t.argument.value(map[string]any{r.when.name: trigger.attrs(), "attrs": n.attrs()}))
}

// asserted evaluates the assertion, given its totals, and where.
func (r *rule) asserted(trigger *node, names map[string]any) truth {
	if r.where != nil {
		return min(r.assertion.eval(names), r.where.eval(map[string]any{r.when.name: trigger.attrs()}))
	}
	return r.assertion.eval(names)
}

func (t *total) over(elements []ref.Val) ref.Val {
	switch t.function {
	case "min":
		return extreme(elements, 1)
	case "max":
		return extreme(elements, -1)
	case "distinct":
		return different(elements)
	}
	sum := new(big.Rat)
	for _, element := range elements {
		passes, isBool := element.(types.Bool)
		switch {
		case t.function == "sum" && exact(element) != nil:
			sum.Add(sum, exact(element))
		case t.function == "sum" || !isBool:
			return noValue
		case bool(passes):
			sum.Add(sum, big.NewRat(1, 1))
		}
	}
	return spell(sum)
}

// different counts the elements that equal no earlier one.
func different(elements []ref.Val) ref.Val {
	var kinds []ref.Val
	for _, element := range elements {
		if types.IsError(element) {
			return noValue
		}
		if !slices.ContainsFunc(kinds, func(kind ref.Val) bool { return kind.Equal(element) == types.True }) {
			kinds = append(kinds, element)
		}
	}
	return types.Int(len(kinds))
}

// extreme returns the element that no other has the given order to.
func extreme(elements []ref.Val, worse types.Int) ref.Val {
	if len(elements) == 0 {
		return noValue
	}
	best := elements[0]
	for _, element := range elements {
		switch order, ok := compare(best, element).(types.Int); {
		case !ok:
			return noValue
		case order == worse:
			best = element
		}
	}
	return best
}

// racesWithTotalled reports whether a ready trigger is concurrent with a ready event of a type that the rule totals.
func (r *rule) racesWithTotalled(h *history, trigger *node) bool {
	for _, t := range r.assertion.totals {
		for _, n := range h.nodes {
			if n.ready && t.of.hasType(n) && concurrent(n, trigger) {
				return true
			}
		}
	}
	return false
}
