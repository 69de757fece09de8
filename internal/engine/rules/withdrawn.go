package rules

// Withdraw returns the set with just the chosen rules withdrawn. They keep their places, so the two sets read each other's monitor states.
func (s *Set) Withdraw(chosen func(entity, rule string) bool) *Set {
	if s == nil {
		return nil
	}
	next := s.copyEntities()
	for _, e := range next.entities {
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
		e.copies = nil
		if e.withdrawn != nil {
			for _, t := range e.Types {
				e.copies = append(e.copies, copiesFor(t.Kept.Roles, e.Withdrawn))
			}
		}
	}
	return next
}

func (s *Set) copyEntities() *Set {
	next := &Set{Lapses: s.Lapses, putAs: s.putAs, byName: make(map[string]*Entity, len(s.entities))}
	for _, old := range s.entities {
		e := *old
		next.entities, next.byName[e.Name] = append(next.entities, &e), &e
	}
	return next
}

// Withdrawn reports whether one of the entity's rules gives no more verdicts.
func (e *Entity) Withdrawn(r *Rule) bool { return e.withdrawn != nil && e.withdrawn[r.Index] }

// AnyWithdrawn reports whether some rule of the entity is withdrawn.
func (e *Entity) AnyWithdrawn() bool { return e.withdrawn != nil }

// WithdrawnRules lists the Index of each withdrawn rule.
func (e *Entity) WithdrawnRules() (indexes []int) {
	for i, withdrawn := range e.withdrawn {
		if withdrawn {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// Copies says how many events of a run of equal ones can matter, or is 0 if all can:
// any match that uses a later one is also a match with the first Copies alone.
func (e *Entity) Copies(t *Type) int {
	if e.copies != nil {
		return e.copies[t.Index]
	}
	return t.copies
}

// CopiesOf is Copies for some of a type's kept roles.
func (e *Entity) CopiesOf(roles []*Role) int { return copiesFor(roles, e.Withdrawn) }
