package rules

import "slices"

// These stand where a Plan otherwise names one of its levels.
const (
	None    = -1
	Trigger = -1
	// Own is the event that a Barrier or a Total is looking at.
	Own = -2
	// Totalled makes an Arg the result of a Total. Its Path is a place in Assertion.Totals.
	Totalled = -3
)

// Plan is an order in which a search gives events to terms. Each chain goes from its last term
// to its first, because a monitor knows each event's past but not its future. Level 0 gets the
// newest event of the match.
type Plan struct {
	Levels []Level
	// Concurrent says that level 1's event must not be in the past of level 0's.
	Concurrent bool
	// ReadsTrigger says that a match may hold for one trigger and not for another that follows all its events, apart from "not" terms.
	ReadsTrigger bool
	// Scope is the rule, if the plan has its trigger and the rule is Scoped.
	Scope *Rule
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
	Barriers    []Barrier
}

// Barrier is a "not" term under a Window, or whose guard reads other events, none of which has a later level. The Step of a Level
// has no such term. No event between those of From and To may match it and pass the checks.
type Barrier struct {
	Term     *Term
	From, To int // To may be Trigger
	Checks   []Check
	// Levels has a bit for From, To, and each level that the checks read.
	Levels uint64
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
	// Projection, if set, is applied to that attribute. Evaluator.Test does so itself.
	Projection *Projection
}

// plan fills in the plans of the rule and its terms, and the terms' paths.
func (r *Rule) plan() {
	if r.Assertion != nil {
		r.Assertion.plan(r)
	}
	if r.Stated != nil {
		r.Stated.plan(r.When)
	}
	r.Pattern.noteOrder()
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

// interchangeable reports whether two chains are the same single term, which no condition reads.
func (r *Rule) interchangeable(a, b Chain) bool {
	plain := func(c Chain) bool { return len(c) == 1 && c[0].Not == nil && !r.reads(c[0].Term) }
	return plain(a) && plain(b) && a[0].Term.Label == b[0].Term.Label
}

func (r *Rule) conditions() []*Condition {
	if r == nil || r.Where == nil {
		return nil
	}
	return r.Where.conditions
}

func (r *Rule) reads(t *Term) bool {
	return len(r.inputsFrom(t)) > 0
}

// inputsFrom lists what the rule reads of a term's event after that has arrived.
func (r *Rule) inputsFrom(t *Term) []input {
	if t.inputs == nil {
		t.inputs = r.findInputs(t)
	}
	return t.inputs
}

func (r *Rule) findInputs(t *Term) []input {
	inputs := []input{}
	collect := func(conditions []*Condition, own *Term) {
		for _, c := range conditions {
			for _, in := range c.inputs {
				if in.isOwn(own) && t == own || !in.isOwn(own) && in.total == nil && in.name == t.Name {
					inputs = append(inputs, in)
				}
			}
		}
	}
	collect(r.conditions(), nil)
	collect(r.Given.conditions(), nil)
	if r.Stated != nil {
		collect([]*Condition{r.Stated.Condition}, r.When)
	}
	if slices.Contains(r.windowed(), t) {
		collect([]*Condition{r.Window.by}, t)
	}
	for _, term := range r.Terms() {
		collect(term.Guard.tied(), term)
	}
	if a := r.Assertion; a != nil {
		collect(a.conditions, nil)
		for _, total := range a.Totals {
			if total.element != nil {
				collect([]*Condition{total.element}, total.Term)
			}
		}
	}
	return inputs
}

// isOwn reports whether the input is an attribute of own's event. own is nil for "where", which has no such event.
func (in *input) isOwn(own *Term) bool { return own != nil && in.name == ownName }

// newPlan plans a search for chains. With no trigger it leaves out all that depends on one.
func (r *Rule) newPlan(chains []Chain, trigger *Term) *Plan {
	p := &Plan{Concurrent: r.Pattern.Concurrent && len(chains) == 2}
	if trigger != nil && r.Scoped() {
		p.Scope, p.ReadsTrigger = r, true
	}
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
		if check, last, ok := p.check(c, trigger, nil); ok {
			p.Levels[last].Checks = append(p.Levels[last].Checks, check)
		}
	}
	for i := range p.Levels {
		switch level := &p.Levels[i]; {
		case r.Window != nil && trigger == nil: // it depends on the trigger which events count
			level.Not = nil
		case r.Window != nil && level.Not != nil, level.Not.Tied():
			p.addBarrier(i, trigger)
		}
	}
	return p
}

// addBarrier moves a level's "not" term to the first level where all that it reads is known, if the plan has one.
func (p *Plan) addBarrier(from int, trigger *Term) {
	level := &p.Levels[from]
	b := Barrier{Term: level.Not, From: from, To: level.Next, Levels: 1 << from}
	level.Not = nil
	checks, last, ok := p.checks(b.Term.Guard.tied(), trigger, b.Term)
	if !ok {
		return
	}
	b.Checks = checks
	for _, check := range checks {
		b.Levels |= check.Levels
	}
	if b.To != Trigger {
		b.Levels |= 1 << b.To
	}
	level = &p.Levels[max(last, from)]
	level.Barriers = append(level.Barriers, b)
}

// checks is check for several conditions.
func (p *Plan) checks(conditions []*Condition, trigger, own *Term) (checks []Check, last int, ok bool) {
	for _, c := range conditions {
		check, level, ok := p.check(c, trigger, own)
		if !ok {
			return nil, 0, false
		}
		checks, last = append(checks, check), max(last, level)
	}
	return checks, last, true
}

// check finds the arguments of c, and the first level where all are known. It reports false if the plan lacks one.
func (p *Plan) check(c *Condition, trigger, own *Term) (check Check, last int, ok bool) {
	check.Condition = c
	for _, in := range c.inputs {
		level, term := slices.IndexFunc(p.Levels, func(l Level) bool { return l.Term.Name == in.name }), trigger
		switch {
		case in.isOwn(own):
			level, term = Own, own
		case level >= 0:
			term, last = p.Levels[level].Term, max(last, level)
			check.Levels |= 1 << level
		case trigger != nil && trigger.Name == in.name:
			level, p.ReadsTrigger = Trigger, true
		default:
			return Check{}, 0, false
		}
		check.Args = append(check.Args, Arg{level, Operand{addPath(&term.Paths, in.path), in.projection}})
	}
	return check, last, true
}
