package ruletest

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// survey is what a sample of events holds, by entity and type.
type survey map[string]map[string]*sighting

// sighting lists the attributes that rules read from a type, and that none of its events has had yet.
type sighting struct{ absent []use }

type use struct {
	rule *rules.Rule
	path rules.Path
}

// Survey compares the rules with a sample of real events, given as JSON lines.
// It calls progress now and then, and stops if that fails.
func Survey(set *rules.Set, in io.Reader, progress func(lines int) error) ([]Warning, error) {
	seen := survey{}
	err := check.Scan(in, func(line int, e *event.Event) error {
		seen.add(set, e)
		if line%4096 == 0 {
			return progress(line)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return seen.warnings(set), nil
}

func (s survey) add(set *rules.Set, e *event.Event) {
	if e.Dropped {
		return
	}
	types := s[e.Entity]
	if types == nil {
		types = map[string]*sighting{}
		s[strings.Clone(e.Entity)] = types
	}
	seen := types[e.Type]
	if seen == nil {
		seen = &sighting{absent: usesOf(set.Entity(e.Entity), e.Type)}
		types[strings.Clone(e.Type)] = seen
	}
	seen.absent = slices.DeleteFunc(seen.absent, func(u use) bool { return u.path.Extract(e.Attrs) != nil })
}

// usesOf lists the attributes that rules read from events of a type.
func usesOf(entity *rules.Entity, name string) (uses []use) {
	if entity == nil || entity.Type(name) == nil {
		return nil
	}
	for _, role := range entity.Type(name).Roles {
		for _, path := range slices.Concat(role.Term.Paths, role.Term.Guard.Paths(), role.RecordedPaths()) {
			uses = append(uses, use{role.Rule, path})
		}
	}
	return uses
}

func (s survey) warnings(set *rules.Set) warnings {
	var ws warnings
	for _, entity := range set.Entities() {
		types := s[entity.Name]
		if types == nil {
			ws.add(entity, nil, "no event is for it%s", didYouMean(entity.Name, s))
			continue
		}
		for _, t := range entity.NamedTypes() {
			if seen := types[t.Name]; seen != nil {
				for _, u := range seen.absent {
					ws.add(entity, u.rule, "no %s event has the attribute %q", t.Label, strings.Join(u.path.Keys, "."))
				}
			} else {
				ws.unseen(entity, t, didYouMean(t.Name, types))
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s)) {
		if set.Entity(name) == nil {
			ws = append(ws, Warning{Entity: name, Message: "it has events but no rules, so a cluster would refuse them"})
		}
	}
	return ws
}

// unseen warns about a type that no event has. For one that should not happen,
// that is no surprise, unless the events have a type like it.
func (ws *warnings) unseen(entity *rules.Entity, t *rules.Type, hint string) {
	if t.Starts || t.Ends {
		ws.add(entity, nil, "no event has the type %s of %q%s", t.Label, listOf(t), hint)
	}
	for _, role := range t.Roles {
		if role.Term.Any {
			continue
		}
		wanted := role.Use == rules.AsAwaited || role.Use == rules.AsTotal || role.Use == rules.AsStep && role.Rule.Kind == rules.Require
		if role.Use == rules.AsTrigger {
			ws.add(entity, role.Rule, "its trigger %s is never seen%s", t.Label, hint)
		} else if wanted || hint != "" {
			ws.add(entity, role.Rule, "no event has the type %s%s", t.Label, hint)
		}
	}
}

func didYouMean[T any](name string, seen map[string]T) string {
	for _, other := range slices.Sorted(maps.Keys(seen)) {
		if rules.OneSlipApart(name, other) {
			return fmt.Sprintf("; the events have %q", other)
		}
	}
	return ""
}
