package httpapi

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
)

// maxClashes is how many a refusal names.
const maxClashes = 1000

// reach lists the entities whose keys are to take a put for existing keys, and the other sets that they must take with it.
// It refuses a put that would take another set's rule from them.
func (p *put) reach(ctx context.Context, view *cluster.View, book rulebook.Book) (reached, others []string, err error) {
	reached = p.entities(p.before)
	if !p.existingKeys || len(view.Rules) < 2 {
		return reached, nil, nil
	}
	onKeys, err := p.server.rulesOnKeys(ctx, view)
	if err != nil {
		return nil, nil, err
	}
	for _, theirs := range onKeys {
		var mistakes rules.Errors
		for _, clash := range p.file.ClashesOnKeys(p.name, theirs, p.before) {
			mistakes = append(mistakes, clash.Mistake)
		}
		if len(mistakes) > 0 {
			if others, err = p.swapsWith(book, onKeys); others == nil {
				return nil, nil, cmp.Or(err, badRules(mistakes[:min(len(mistakes), maxClashes)]))
			}
			break
		}
	}
	isTaken := func(set string) bool { return set == p.name || slices.Contains(others, set) }
	for _, e := range slices.Concat(onKeys, p.before.Entities()) {
		if slices.ContainsFunc(e.Sets, isTaken) {
			reached = append(reached, e.Name)
		}
	}
	slices.Sort(reached)
	return slices.Compact(reached), others, nil
}

// swapsWith lists the sets that the put waits for, if one of them waits for it in turn, and they bring the keys nothing but moves.
func (p *put) swapsWith(book rulebook.Book, onKeys []*rules.Entity) ([]string, error) {
	swap := rules.Swap{Name: p.name, File: p.file, InForce: p.before, Moved: map[rules.Part]bool{}}
	sets, file, circular := []string{p.name}, p.file, false
	for i := 0; i < len(sets); i++ {
		if i > 0 {
			var err error
			if file, err = p.server.compileSet(sets[i], book.Set(sets[i]).Text); err != nil {
				return nil, err
			}
		}
		for _, theirs := range onKeys {
			for _, clash := range file.ClashesOnKeys(sets[i], theirs, p.before) {
				if clash.Set == "" {
					return nil, nil
				}
				if !slices.Contains(sets, clash.Set) {
					sets = append(sets, clash.Set)
				}
				swap.Moved[rules.Part{Entity: theirs.Name, Rule: clash.Mistake.Rule}] = true
				circular = circular || clash.Set == p.name
			}
		}
	}
	if swap.Others = sets[1:]; !circular || slices.ContainsFunc(onKeys, func(e *rules.Entity) bool { return !swap.OnlyMoves(e) }) {
		return nil, nil
	}
	return swap.Others, nil
}

// rulesOnKeys has each entity in each edition that some key has, or gets with its next event. That goes for ended keys too.
func (s *Server) rulesOnKeys(ctx context.Context, view *cluster.View) (onKeys []*rules.Entity, err error) {
	usage, err := s.backend.RulesUsage(ctx)
	if err != nil {
		return nil, err
	}
	if usage.Missing > 0 {
		return nil, refusal(schema.Unavailable, "a put for existing keys must know their rules, and %d shards are not answering", usage.Missing)
	}
	editions := map[uint64][]string{}
	for used := range usage.Monitors {
		names := []string{used.Entity}
		if used.Entity == "" {
			theirs, err := s.rulesOfVersion(ctx, used.Version)
			if err != nil {
				return nil, err
			}
			for _, e := range theirs.Entities() {
				names = append(names, e.Name)
			}
		}
		for _, name := range names {
			edition := view.DueEdition(name, used.Version)
			editions[edition] = append(editions[edition], name)
		}
	}
	for _, edition := range slices.Sorted(maps.Keys(editions)) {
		theirs, err := s.rulesOfVersion(ctx, edition)
		if err != nil {
			return nil, err
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(editions[edition]))) {
			if e := theirs.Entity(name); e != nil {
				onKeys = append(onKeys, e)
			}
		}
	}
	return onKeys, nil
}

func (s *Server) compileSet(name string, text []byte) (*rules.Set, error) {
	return s.compile(rulebook.Book{{Name: name, Text: text}}.Encode())
}

// storedRules yields each version, the newest first, and each put for existing keys whose own version has been freed.
func (s *Server) storedRules(ctx context.Context, view *cluster.View) iter.Seq2[*rules.Set, error] {
	return func(yield func(*rules.Set, error) bool) {
		type amendment struct {
			set     string
			version uint64
		}
		yielded := map[amendment]bool{}
		for version := uint64(len(view.Rules)); version > 0 && yield(s.rulesOfVersion(ctx, version)); version-- {
			book, _ := view.RuleBook(version) // whose error has just been yielded
			for _, set := range book {
				if a := (amendment{set.Name, set.Amendment.Version}); view.RulesFreed(a.version) && !yielded[a] {
					if yielded[a] = true; !yield(s.compileSet(set.Name, set.Amendment.Text)) {
						return
					}
				}
			}
		}
	}
}
