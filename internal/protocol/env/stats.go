package env

import (
	"maps"
	"strings"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// CountVerdict adds a published verdict to the node's counts.
func (e *Env) CountVerdict(v *verdict.Verdict) {
	key := request.RuleReason{RuleOutcome: request.KindOf(v)}
	if v.Outcome == verdict.Inconclusive {
		key.Reason = v.Reason
	}
	count := e.verdicts[key]
	if count == nil {
		if e.verdicts == nil {
			e.verdicts = map[request.RuleReason]*uint64{}
		}
		count, key.Entity, key.Rule = new(uint64), strings.Clone(v.Entity), strings.Clone(v.Rule)
		e.verdicts[key] = count
	}
	*count++
}

// Snapshot returns a copy of the node's counts.
func (e *Env) Snapshot() request.Stats {
	stats := e.Stats
	stats.HopsFrom, stats.Verdicts = maps.Clone(stats.HopsFrom), map[request.RuleReason]uint64{}
	for key, count := range e.verdicts {
		stats.Verdicts[key] = *count
	}
	return stats
}
