package explain

import (
	"cmp"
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
		truth := q.evaluator.Guard(term.Guard, rules.AttrsOf(v.event))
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

func in(set bitSet) func(*vertex) bool {
	return func(v *vertex) bool { return set.has(v.index) }
}

// clearBefore returns the events in the past of target that no event of a "not" term separates from it.
// A term that reads other events is left to seekBarrier.
func (q *inquiry) clearBefore(target *vertex, not *rules.Term) bitSet {
	past := target.past()
	if not == nil || not.Tied() {
		return past
	}
	shadow := make(bitSet, len(past))
	for _, x := range slices.Backward(q.eventsOf(not).sure) {
		q.evaluator.Work++
		if past.has(x.index) && !shadow.has(x.index) {
			x.addPastTo(shadow)
		}
	}
	for i, word := range past {
		shadow[i] = word &^ shadow[i]
	}
	q.evaluator.Work += int64(len(past))
	return shadow
}

// prefix returns a test for the events at which a match of the chain ends, whatever "where" says.
func (q *inquiry) prefix(chain rules.Chain) func(*vertex) bool {
	last := len(chain) - 1
	term := chain[last].Term
	if q.prefixes[term] == nil {
		q.prefixes[term] = in(q.setOf(q.eventsOf(term).possible))
		if matches := q.prefixes[term]; last > 0 {
			follows := q.follows(chain[:last])
			q.prefixes[term] = func(v *vertex) bool { return matches(v) && follows(v) }
		}
	}
	return q.prefixes[term]
}

// follows returns a test for the events that could take the step after a chain. One pass finds those with a path from
// its end that has no "not" event. Another path may still have one, which is looked for only on demand.
func (q *inquiry) follows(chain rules.Chain) func(*vertex) bool {
	step, ends := chain[len(chain)-1], q.prefix(chain)
	candidates := q.eventsOf(step.Term).possible
	led, exact := q.pathsFrom(chain)
	if exact {
		return in(led)
	}
	known := map[*vertex]bool{}
	return func(v *vertex) bool {
		if _, ok := known[v]; !ok && led.has(v.index) && !q.spent() {
			open := q.clearBefore(v, step.Not)
			known[v] = false
			for _, u := range slices.Backward(candidates) {
				if q.evaluator.Work++; open.has(u.index) && ends(u) {
					known[v] = true
					break
				}
			}
		}
		return known[v]
	}
}

// pathsFrom makes that pass for each step. The result is exact if there is no "not" event.
func (q *inquiry) pathsFrom(chain rules.Chain) (led bitSet, exact bool) {
	exact = true
	for k, step := range chain {
		var bars bitSet
		if step.Not != nil && !step.Not.Tied() && len(q.eventsOf(step.Not).sure) > 0 {
			bars, exact = q.setOf(q.eventsOf(step.Not).sure), false
		}
		members, next := q.setOf(q.eventsOf(step.Term).possible), newBitSet(len(q.order))
		leads := func(u *vertex) bool {
			return members.has(u.index) && (k == 0 || led.has(u.index)) || next.has(u.index) && !bars.has(u.index)
		}
		for _, v := range q.order {
			if q.evaluator.Work += int64(1 + len(v.direct)); slices.ContainsFunc(v.direct, leads) {
				next.add(v.index)
			}
		}
		led = next
	}
	return led, exact
}

func (q *inquiry) setOf(list []*vertex) bitSet {
	s := newBitSet(len(q.order))
	for _, v := range list {
		s.add(v.index)
	}
	return s
}

// guardWithTies evaluates all of a term's guard for an event, given the attributes of the bound names.
func (q *inquiry) guardWithTies(term *rules.Term, v *vertex, bound map[string][]byte) rules.Truth {
	return min(q.evaluator.Guard(term.Guard, rules.AttrsOf(v.event)), q.evaluator.Ties(term.Guard, rules.AttrsOf(v.event), bound))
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
		q.evaluator.Args = append(q.evaluator.Args, new(rules.ParseValue(p.term.Paths[arg.Path].Extract(rules.AttrsOf(p.event)))))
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
