package explain

import (
	"cmp"
	"math/big"
	"slices"
	"strings"

	"rove.example/rove/internal/engine/rules"
)

// termEvents sorts the events of a term's types by what its guard says. Each list is in the graph's order.
type termEvents struct {
	sure, unknown, refused []*vertex
	// possible is sure and unknown together. A violation has no match even among these.
	possible []*vertex
}

func (q *inquiry) eventsOf(term *rules.Term) *termEvents {
	if known := q.terms[term]; known != nil {
		return known
	}
	t := &termEvents{}
	for _, v := range q.order {
		if v.event == nil || !term.HasType(v.Type) {
			continue
		}
		truth := q.evaluator.Guard(term.Guard, v.event.Attrs)
		if q.cut && term.Guard != nil {
			break
		}
		switch truth {
		case rules.True:
			t.sure, t.possible = append(t.sure, v), append(t.possible, v)
		case rules.Unknown:
			t.unknown, t.possible = append(t.unknown, v), append(t.possible, v)
		case rules.False:
			t.refused = append(t.refused, v)
		}
	}
	q.terms[term] = t
	return t
}

// latest returns the last event of a list that passes all tests and has not been picked, or nil.
func (q *inquiry) latest(list []*vertex, tests ...func(*vertex) bool) *vertex {
	for _, v := range slices.Backward(list) {
		if q.passes(v, tests) {
			return v
		}
	}
	return nil
}

// earliest is latest from the other end.
func (q *inquiry) earliest(list []*vertex, tests ...func(*vertex) bool) *vertex {
	for _, v := range list {
		if q.passes(v, tests) {
			return v
		}
	}
	return nil
}

func (q *inquiry) passes(v *vertex, tests []func(*vertex) bool) bool {
	q.evaluator.Work += 4
	return !slices.ContainsFunc(tests, func(test func(*vertex) bool) bool { return !test(v) }) &&
		!slices.ContainsFunc(q.picks, func(p pick) bool { return p.vertex == v })
}

func (q *inquiry) inTriggersPast(v *vertex) bool { return v.before(q.trigger) }

func (q *inquiry) notTrigger(v *vertex) bool { return v != q.trigger }

func in(set *big.Int) func(*vertex) bool {
	return func(v *vertex) bool { return set.Bit(v.index) == 1 }
}

// clearBefore returns the events in the past of target that no event of a "not" term separates from it.
// A term that reads other events is left to seekBarrier.
func (q *inquiry) clearBefore(target *vertex, not *rules.Term) *big.Int {
	if not == nil || not.Tied() {
		return target.past
	}
	shadow := new(big.Int)
	for _, x := range slices.Backward(q.eventsOf(not).sure) {
		q.evaluator.Work++
		if x.before(target) && shadow.Bit(x.index) == 0 {
			shadow.Or(shadow, x.past)
			q.evaluator.Work += int64(x.index / 64)
		}
	}
	return shadow.AndNot(target.past, shadow)
}

// prefix returns the events at which a match of the chain ends, whatever "where" says.
func (q *inquiry) prefix(chain rules.Chain) *big.Int {
	last := len(chain) - 1
	term := chain[last].Term
	if q.prefixes[term] == nil {
		ends, common := new(big.Int), new(big.Int)
		for _, v := range q.eventsOf(term).possible {
			if last == 0 || !q.spent() && common.And(q.clearBefore(v, chain[last-1].Not), q.prefix(chain[:last])).Sign() != 0 {
				ends.SetBit(ends, v.index, 1)
			}
		}
		q.prefixes[term] = ends
	}
	return q.prefixes[term]
}

// guardWithTies evaluates all of a term's guard for an event, given the attributes of the bound names.
func (q *inquiry) guardWithTies(term *rules.Term, v *vertex, bound map[string][]byte) rules.Truth {
	return min(q.evaluator.Guard(term.Guard, v.event.Attrs), q.evaluator.Ties(term.Guard, v.event.Attrs, bound))
}

// loadArgs gives the evaluator the arguments of a check that reads only the trigger, totals and one other event.
func (q *inquiry) loadArgs(check *rules.Check, other pick) {
	q.evaluator.Args = nil
	for _, arg := range check.Args {
		if arg.Level == rules.Totalled {
			q.evaluator.Args = append(q.evaluator.Args, &q.totals[arg.Path])
			continue
		}
		p := other
		if arg.Level == rules.Trigger {
			p = pick{q.rule.When, q.trigger}
		}
		q.evaluator.Args = append(q.evaluator.Args, new(rules.ParseValue(p.term.Paths[arg.Path].Extract(p.event.Attrs))))
	}
}

func guardValues(term *rules.Term, v *vertex) string {
	return cmp.Or(strings.Join(values("attrs", term.Guard.Paths(), v), ", "), "it reads no attribute")
}

// values spells out the attributes of an event that a condition reads under a name.
func values(name string, paths []rules.Path, v *vertex) (list []string) {
	for _, path := range paths {
		label, value := strings.Join(append([]string{name}, path.Keys...), "."), path.Extract(v.event.Attrs)
		if path.Presence {
			label = "has(" + label + ")"
		}
		list = append(list, label+" is "+cmp.Or(clip(string(value), maxName), "missing"))
	}
	return list
}
