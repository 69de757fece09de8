package httpapi

import (
	"context"
	"maps"
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
)

// reach lists the entities whose keys are to take a put for existing keys, and refuses one that would take another set's
// rule from them. Live keys may have sets and rules that the newest version no longer has, so it goes by their editions.
func (p *put) reach(ctx context.Context, view *cluster.View) ([]string, error) {
	reached := p.entities(p.before)
	if !p.existingKeys || len(view.Rules) < 2 {
		return reached, nil
	}
	census, err := p.server.backend.Census(ctx)
	if err != nil {
		return nil, err
	}
	if census.Missing > 0 {
		return nil, refusal(schema.Unavailable, "a put for existing keys must know their rules, and %d shards are not answering", census.Missing)
	}
	editions := map[uint64][]string{}
	for used := range census.Monitors {
		edition := view.DueEdition(used.Entity, used.Version)
		editions[edition] = append(editions[edition], used.Entity)
	}
	for _, edition := range slices.Sorted(maps.Keys(editions)) {
		theirs, err := p.server.rulesOfVersion(ctx, edition)
		if err != nil {
			return nil, err
		}
		for _, name := range editions[edition] {
			e := theirs.Entity(name)
			if clashes := p.file.Entity(name).ClashesOnKeys(p.name, e); len(clashes) > 0 {
				return nil, badRules(clashes)
			}
			if e != nil && slices.Contains(e.Sets, p.name) {
				reached = append(reached, name)
			}
		}
	}
	slices.Sort(reached)
	return slices.Compact(reached), nil
}
