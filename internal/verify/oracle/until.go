package oracle

import (
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// until evaluates the rule's assertion on all events that count for a ready trigger. Each total leaves out
// the events that would make it unknown by themselves, and min and max also strings and booleans.
func (r *rule) until(h *history, trigger *node) truth {
	names := map[string]any{r.when.name: trigger.attrs()}
	for _, t := range r.assertion.totals {
		var elements []ref.Val
		for _, n := range h.readyWhere(func(n *node) bool { return t.of.hasType(n) && r.mayAnswer(trigger, n) }) {
			element := r.element(t, trigger, n)
			unordered := (t.function == "min" || t.function == "max") && (element.Type() == types.StringType || element.Type() == types.BoolType)
			if !unordered && !types.IsError(t.over([]ref.Val{element})) {
				elements = append(elements, element)
			}
		}
		names[t.variable] = limited(t.over(elements))
	}
	return r.asserted(trigger, names)
}
