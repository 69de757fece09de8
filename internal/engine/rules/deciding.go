package rules

import "slices"

// DecidingTypes lists, sorted, the event types that give a verdict when they arrive after all of their past.
// It has "*" if every type does. s may be nil.
func (s *Set) DecidingTypes() []string { return s.typesThatDecide(func(Kind) bool { return true }) }

// AnswerTypes lists those of the DecidingTypes that can meet a deadline.
func (s *Set) AnswerTypes() []string { return s.typesThatDecide(Kind.looksAhead) }

func (s *Set) typesThatDecide(counts func(Kind) bool) (types []string) {
	for _, entity := range s.Entities() {
		for _, rule := range entity.Rules {
			if !counts(rule.Kind) {
				continue
			}
			for _, term := range rule.decidingTerms() {
				types = append(types, term.Types...)
				if term.Any {
					types = append(types, anyType)
				}
			}
		}
	}
	slices.Sort(types)
	return slices.Compact(types)
}

func (r *Rule) decidingTerms() (terms []*Term) {
	switch {
	case r.AnyOrder || r.Kind == Until:
		return append(r.Demanded(), r.When)
	case r.Kind != Expect && r.Kind != Never:
		return []*Term{r.When}
	}
	for _, chain := range r.Pattern.Chains {
		terms = append(terms, chain[len(chain)-1].Term)
	}
	return terms
}
