package rules

import "slices"

// None and Trigger stand where a Plan otherwise names one of its levels.
const (
	None    = -1
	Trigger = -1
)

// Plan is an order in which a search gives events to terms. Each chain goes from its last term
// to its first, because a monitor knows each event's past but not its future. Level 0 gets the
// newest event of the match.
type Plan struct {
	Levels []Level
	// Concurrent says that level 1's event must not be in the past of level 0's.
	Concurrent bool
	// ReadsTrigger says that some check reads an attribute of the trigger.
	ReadsTrigger bool
}

// Level is one term of a Plan, with what can be tested once it has an event.
type Level struct {
	Step
	// Next is the level of the following step of the chain, or None.
	Next int
	// Twin is the nearest earlier level that could swap events with this one, or None.
	// Twins take their events in descending order. Twins counts the later ones.
	Twin, Twins int
	Checks      []Check
}

// Check is a part of "where" that reads no event of a later level.
type Check struct {
	Condition *Condition
	Args      []Arg
	// Levels has a bit for each level that Args name.
	Levels uint64
}

// Arg is an attribute of the event at one level, or of the trigger.
type Arg struct {
	Level int
	Operand
}

// Operand is what a condition sees of a term's event.
type Operand struct {
	// Path is a place in the term's Paths.
	Path int
	// View, if set, is applied to that attribute. Evaluator.Test does so itself.
	View *View
}

// plan fills in the plans of the rule and its terms, and the terms' paths.
func (r *Rule) plan() {
	chains := r.Pattern.Chains
	for i, chain := range chains {
		order := slices.Concat(chains[i:i+1], chains[:i], chains[i+1:])
		// Of several interchangeable chains, the first is the one that takes the newest event.
		leads := !slices.ContainsFunc(chains[:i], func(c Chain) bool { return r.interchangeable(c, chain) })
		if leads && r.When != nil {
			r.Plans = append(r.Plans, r.newPlan(order, r.When))
		}
		if r.Kind == Expect {
			return
		}
		for k, step := range chain {
			if p := r.newPlan([]Chain{chain[:k+1]}, nil); k > 0 || len(p.Levels[0].Checks) > 0 {
				step.Term.Prefix = p
			}
		}
		if leads && (len(chains) > 1 || r.Kind == Never) {
			chain[len(chain)-1].Term.Whole = r.newPlan(order, nil)
		}
	}
}

// interchangeable reports whether two chains are the same single term, which "where" does not read.
func (r *Rule) interchangeable(a, b Chain) bool {
	plain := func(c Chain) bool { return len(c) == 1 && c[0].Not == nil && !r.reads(c[0].Term) }
	return plain(a) && plain(b) && a[0].Term.Label == b[0].Term.Label
}

func (r *Rule) conditions() []*Condition {
	if r.Where == nil {
		return nil
	}
	return r.Where.conditions
}

func (r *Rule) reads(t *Term) bool {
	return slices.ContainsFunc(r.conditions(), func(c *Condition) bool {
		return slices.ContainsFunc(c.inputs, func(in input) bool { return in.name == t.Name })
	})
}

// newPlan plans a search for chains. With no trigger it leaves out all that depends on one.
func (r *Rule) newPlan(chains []Chain, trigger *Term) *Plan {
	p := &Plan{Concurrent: r.Pattern.Concurrent && len(chains) == 2}
	starts := make([]int, len(chains))
	for i, chain := range chains {
		starts[i] = len(p.Levels)
		for k, step := range slices.Backward(chain) {
			level := Level{Step: step, Next: len(p.Levels) - 1, Twin: None}
			if k == len(chain)-1 {
				level.Next = None
				if trigger == nil {
					level.Not = nil
				}
			}
			for j, other := range chains[:i] {
				if r.interchangeable(other, chain) {
					level.Twin = starts[j]
					p.Levels[starts[j]].Twins++
				}
			}
			p.Levels = append(p.Levels, level)
		}
	}
	for _, c := range r.conditions() {
		p.addCheck(c, trigger)
	}
	return p
}

// addCheck puts c at the first level where all its events are known, if the plan has them all.
func (p *Plan) addCheck(c *Condition, trigger *Term) {
	check, last := Check{Condition: c}, 0
	for _, in := range c.inputs {
		level, term := slices.IndexFunc(p.Levels, func(l Level) bool { return l.Term.Name == in.name }), trigger
		switch {
		case level >= 0:
			term, last = p.Levels[level].Term, max(last, level)
			check.Levels |= 1 << level
		case trigger != nil && trigger.Name == in.name:
			level, p.ReadsTrigger = Trigger, true
		default:
			return
		}
		check.Args = append(check.Args, Arg{level, Operand{addPath(&term.Paths, in.path), in.view}})
	}
	p.Levels[last].Checks = append(p.Levels[last].Checks, check)
}
