package mapping

import (
	"encoding/json"
	"slices"

	"rove.example/rove/internal/engine/rules"
)

// Namings returns for each entity a text that has only what decides its events' identities, and that Parse reads.
// It is empty if none of the entity's items has an id or a seq.
func (m *Mapping) Namings() map[string]string {
	namings := map[string]string{}
	for _, entity := range m.Entities() {
		own := m.entriesOf(entity)
		mixed := slices.ContainsFunc(own, func(e *Entry) bool { return e.naming() != own[0].naming() })
		fields := []string{"id", "seq", "match", "key"}
		if namings[entity] = ""; !mixed && own[0].id == nil && own[0].seq == nil {
			continue
		} else if !mixed {
			own, fields = own[:1], fields[:2]
		}
		var items []map[string]string
		for _, e := range own {
			item := map[string]string{"entity": entity, "key": `"any"`, "type": `"any"`}
			for _, name := range fields {
				if e.Fields[name].Given() {
					item[name] = e.Fields[name].Text()
				}
			}
			items = append(items, item)
		}
		text, _ := json.Marshal(map[string]any{"log": m.ByLog, "events": items}) // strings can't fail
		namings[entity] = string(text)
	}
	return namings
}

func (m *Mapping) entriesOf(entity string) []*Entry {
	return slices.DeleteFunc(slices.Clone(m.Entries), func(e *Entry) bool { return e.Entity != entity })
}

func (e *Entry) naming() (texts [2]string) {
	if e.id != nil {
		texts[0] = e.Fields["id"].Text()
	} else if e.seq != nil {
		texts[1] = e.Fields["seq"].Text()
	}
	return texts
}

// Named returns the id or seq that a parsed naming gives the event of a key, after so many others of that key in one record.
// It returns neither if the naming gives no such event, or fails.
func (m *Mapper) Named(naming *Mapping, key string, earlier int, inputs rules.Inputs) Own {
	for _, entry := range naming.Entries {
		if len(naming.Entries) > 1 {
			if entry.match != nil {
				if matches, err := m.evaluator.Holds(entry.match, inputs); err == nil && !matches {
					continue
				}
			}
			if found, err := m.Key(entry, inputs); err != nil || found != key {
				continue
			}
			if earlier--; earlier >= 0 {
				continue
			}
		}
		own, _ := m.Own(entry, inputs) // its reader sent a drop notice under the offset
		return own
	}
	return Own{}
}
