package monitor

import (
	"slices"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
)

// A state says only that some start or end has come, and not which. If new rules drop a type from those, the facts must show it anew.

func isAmong(some, all []string) bool {
	return !slices.ContainsFunc(some, func(name string) bool { return !slices.Contains(all, name) })
}

// isOneOf reports whether a fact has one of some types. One that matches no term may have got any in an earlier adoption.
func (a *adoption) isOneOf(names []string, f int) bool {
	typ := a.typeOf(f)
	return slices.Contains(names, typ.Name) &&
		slices.ContainsFunc(a.format.keptOf(typ).Roles, func(r *rules.Role) bool { return a.markOf(f, r.Index) != 0 })
}

// keepsStarts reports whether each event that counts as started would do so under the new rules.
func (a *adoption) keepsStarts() bool {
	return len(a.New.Starts) == 0 || len(a.Old.Starts) > 0 && isAmong(a.Old.Starts, a.New.Starts)
}

// findStarts otherwise has just those count as started that follow a start among the facts.
func (a *adoption) findStarts() {
	if a.keepsStarts() {
		return
	}
	h := &a.history
	if a.cut.retired {
		a.flags |= restarted
		a.old.ChangeLineup()
	}
	a.flags &^= started
	for i := range h.sources {
		h.sources[i].unstartedTo = h.sources[i].ready
	}
	var steps, facts bitset.Set
	for i := 1; i < len(h.steps); i++ {
		s, l := &h.steps[i], h.LinksOf(int32(i))
		follows := slices.ContainsFunc(l.Steps, func(parent int32) bool { return steps.Has(int(parent)) })
		for block, word := range l.Spelled {
			follows = follows || word&facts.Word(block) != 0
		}
		if f := h.FactAt(int32(i)); f != none && a.isOneOf(a.New.Starts, f) {
			facts.Add(f)
		} else if !follows {
			continue
		}
		steps.Add(i)
		if a.flags |= started; !s.detached {
			from := &h.sources[s.source]
			from.unstartedTo = min(from.unstartedTo, s.seq-1)
		}
	}
}

// findEnd makes the key live again if what has ended it may no longer be an end.
func (a *adoption) findEnd() {
	if isAmong(a.Old.Ends, a.New.Ends) {
		return
	}
	for f := range a.history.facts {
		if a.isOneOf(a.New.Ends, f) {
			return
		}
	}
	a.flags &^= ended
}
