package host

import (
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
)

// adoption is the rules that a monitor is to take before its next event, if entity is set.
type adoption struct {
	edition   uint64
	entity    *rules.Entity
	compiling bool
}

// adoptionOf finds them, for as long as the home may be of a release that leaves that to hosts.
// Other hosts' events have only the attributes that the old rules read, so those put it off.
func (h *Host) adoptionOf(s *resident) adoption {
	if h.env.View.Format >= cluster.FifthFormat || s.version == 0 {
		return adoption{}
	}
	name, _ := cluster.SplitKey(s.key())
	edition := h.env.View.DueEdition(name, s.rules)
	if edition == s.rules || slices.ContainsFunc(s.events, func(w waiting) bool { return w.batch.delegation != 0 }) {
		return adoption{}
	}
	return adoption{edition, h.env.Rules(edition).Entity(name), h.env.Compiling(edition)}
}
