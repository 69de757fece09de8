package mapping

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/rulebook"
)

// ReadDoubtFor returns how long a key lives. See progress.Breaks.
func ReadDoubtFor(field rules.Field) time.Duration { return cmp.Or(field.Duration(), 30*24*time.Hour) }

// ReadStarts returns for each entity the types with which a key begins.
// It takes a plain list's type for the one entity that may have it, since what begins an order does not begin its customer.
func (m *Mapping) ReadStarts(field rules.Field) map[string][]string {
	const hint = "write starts: [placed], or starts: {order: [placed]}"
	starts, kinds := map[string][]string{}, Kinds(m.Entries)
	if entities, isMapping := field.Entries(); isMapping {
		for _, entity := range entities {
			if !slices.Contains(m.Entities(), entity.Name()) {
				entity.Report(fmt.Sprintf("no item gives events of the entity %.60q", entity.Name()), hint)
			}
			starts[entity.Name()] = entity.Texts(hint)
		}
		return starts
	}
	for _, start := range field.Texts(hint) {
		having := slices.DeleteFunc(slices.Clone(kinds), func(u rulebook.Unnamed) bool { return u.Type != start && u.Type != rulebook.AnyType })
		switch {
		case len(having) == 0:
			m.unknownStarts = append(m.unknownStarts, start)
		case slices.ContainsFunc(having, func(u rulebook.Unnamed) bool { return u.Entity != having[0].Entity }):
			m.unclearStarts = append(m.unclearStarts, start)
		default:
			starts[having[0].Entity] = append(starts[having[0].Entity], start)
		}
	}
	return starts
}

// WarnOfStarts names the types that ReadStarts could give to no entity.
func (m *Mapping) WarnOfStarts(log *slog.Logger) {
	if len(m.unclearStarts) > 0 {
		log.Warn("several entities have these types, so they start none: write starts: {ENTITY: [TYPE]}", "types", m.unclearStarts)
	}
	if len(m.unknownStarts) > 0 {
		log.Warn("no item gives these types, so they start no key: check starts", "types", m.unknownStarts)
	}
}
