package rules

import "slices"

// This file says what a rule needs of a key's old history.

// WholePlan returns a plan with every term and condition of a rule that has a pattern.
func (r *Rule) WholePlan() *Plan {
	if chain := r.Pattern.Chains[0]; r.When == nil {
		return chain[len(chain)-1].Term.Whole
	}
	return r.Plans[0]
}

// BarrierOf returns that of a "not" term, or nil.
func (p *Plan) BarrierOf(not *Term) *Barrier {
	for _, level := range p.Levels {
		if i := slices.IndexFunc(level.Barriers, func(b Barrier) bool { return b.Term == not }); i >= 0 {
			return &level.Barriers[i]
		}
	}
	return nil
}

// TiesAreLocal reports whether each "not" term reads no other event than the one before it. What it rules out then stays so.
func (p *Plan) TiesAreLocal() bool {
	for _, level := range p.Levels {
		for _, b := range level.Barriers {
			for _, check := range b.Checks {
				if slices.ContainsFunc(check.Args, func(a Arg) bool { return a.Level != Own && a.Level != b.From }) {
					return false
				}
			}
		}
	}
	return true
}

// NotAfter returns the "not" term that follows a step's, or nil.
func (p Pattern) NotAfter(term *Term) *Term {
	for _, chain := range p.Chains {
		if i := slices.IndexFunc(chain, func(s Step) bool { return s.Term == term }); i >= 0 {
			return chain[i].Not
		}
	}
	return nil
}

// Hoarded returns a term of which the rule needs every different value that a key has ever had, or nil. r may be nil.
func (r *Rule) Hoarded() *Term {
	if r == nil || r.Window != nil || r.Since != nil {
		return nil
	}
	if term := r.Given.Hoarded(); term != nil || r.Kind.looksAhead() {
		return term
	}
	if r.Assertion != nil {
		for _, total := range r.Assertion.Totals {
			if len(total.Term.Paths) > 0 && (total.ReadsTrigger || total.Distinct()) {
				return total.Term
			}
		}
		return nil
	}
	local := r.WholePlan().TiesAreLocal()
	for _, step := range slices.Concat(r.Pattern.Chains...) {
		if !local && step.Not.Tied() || step.Not == nil && len(step.Term.Paths) > 0 {
			return step.Term
		}
	}
	return nil
}
