package host

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
)

// adoption is the rules that a monitor is to take before its next event, if entity is set.
type adoption struct {
	edition   uint64
	entity    *rules.Entity
	compiling bool
}

// adoptionOf finds them. Other hosts' events have only the attributes that the old rules read, so those put it off.
func (h *Host) adoptionOf(s *resident) adoption {
	if len(h.env.View.Amendments) == 0 || s.version == 0 {
		return adoption{}
	}
	name, _ := cluster.SplitKey(s.key())
	latest := h.env.View.AmendedIn(name)
	if latest <= rulebook.Latest(s.rules) || slices.ContainsFunc(s.events, func(w waiting) bool { return w.batch.delegation != 0 }) {
		return adoption{}
	}
	edition := rulebook.Edition(rulebook.Base(s.rules), latest)
	amended, plain := h.env.Rules(edition).Entity(name), h.env.Rules(latest).Entity(name)
	if amended != nil && amended.SameAs(plain) { // so the base may be freed
		return adoption{edition: latest, entity: plain}
	}
	return adoption{edition, amended, h.env.Compiling(edition) || h.env.Compiling(latest)}
}
