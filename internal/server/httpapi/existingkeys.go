package httpapi

import (
	"context"
	"iter"
	"maps"
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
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
			if e == nil {
				continue
			}
			if clashes := p.file.ClashesOnKeys(p.name, e, p.before); len(clashes) > 0 {
				return nil, badRules(clashes)
			}
			if slices.Contains(e.Sets, p.name) {
				reached = append(reached, name)
			}
		}
	}
	slices.Sort(reached)
	return slices.Compact(reached), nil
}

// storedRules yields each version, the newest first, and each put for existing keys whose own version has been freed.
func (s *Server) storedRules(ctx context.Context, view *cluster.View) iter.Seq2[*rules.Set, error] {
	return func(yield func(*rules.Set, error) bool) {
		yielded := map[uint64]bool{}
		for version := uint64(len(view.Rules)); version > 0 && yield(s.rulesOfVersion(ctx, version)); version-- {
			book, _ := view.RuleBook(version) // whose error has just been yielded
			for _, set := range book {
				if a := set.Amendment; view.RulesFreed(a.Version) && !yielded[a.Version] {
					if yielded[a.Version] = true; !yield(s.compile(rulebook.Book{{Name: set.Name, Text: a.Text}}.Encode())) {
						return
					}
				}
			}
		}
	}
}
