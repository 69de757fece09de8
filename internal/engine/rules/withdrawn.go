package rules

// Withdraw returns the set with just the chosen rules withdrawn. They keep their places, so the two sets read each other's monitor states.
func (s *Set) Withdraw(chosen func(entity, rule string) bool) *Set {
	if s == nil {
		return nil
	}
	next := &Set{byName: make(map[string]*Entity, len(s.entities))}
	for _, old := range s.entities {
		e := *old
		e.withdrawn = nil
		for _, rule := range e.Rules {
			if !chosen(e.Name, rule.Name) {
				continue
			}
			if e.withdrawn == nil {
				e.withdrawn = make([]bool, len(e.Rules))
			}
			e.withdrawn[rule.Index] = true
		}
		next.entities, next.byName[e.Name] = append(next.entities, &e), &e
	}
	return next
}

// Withdrawn reports whether one of the entity's rules gives no more verdicts.
func (e *Entity) Withdrawn(r *Rule) bool { return e.withdrawn != nil && e.withdrawn[r.Index] }

// AnyWithdrawn reports whether some rule of the entity is withdrawn.
func (e *Entity) AnyWithdrawn() bool { return e.withdrawn != nil }
