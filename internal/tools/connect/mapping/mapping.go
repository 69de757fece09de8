// Package mapping turns records and spans into events, as a file of YAML and CEL says.
package mapping

import (
	"errors"
	"fmt"
	"slices"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
)

const entryHint = `write an item such as "- {entity: order, key: value.id, type: value.status}"`

// Entry is one item of a source's events.
type Entry struct {
	Entity string
	// Fields has the item's fields, among them those that only its kind of source knows.
	Fields map[string]rules.Field

	// types has all that typ may give, or is empty if that is not known.
	types           []string
	match, key, typ *rules.Expression
	// attrs gives all attributes at once. Otherwise there are members.
	attrs   *rules.Expression
	members []member
	// Only the item of a log may have these.
	id, seq, time *rules.Expression
}

type member struct {
	name, text string
	value      *rules.Expression
}

// Read compiles a list of entries, whose CEL may read the given names, and which may have some more fields.
func Read(list rules.Field, names []string, more ...string) (entries []*Entry) {
	for _, item := range list.List("the event", entryHint) {
		f := item.Mapping(entryHint, []string{"entity", "key", "type"}, append([]string{"match", "attrs", "types"}, more...)...)
		e := &Entry{
			Entity: f["entity"].Text(), Fields: f,
			match: f["match"].Expression(names...), key: f["key"].Expression(names...), typ: f["type"].Expression(names...),
		}
		e.types = f["types"].Texts("write types: [placed, paid]")
		if e.typ != nil && len(e.types) == 0 {
			e.types = textsOf(f["type"].Text())
		}
		members, isMapping := f["attrs"].Entries()
		for _, m := range members {
			e.members = append(e.members, member{m.Name(), "", m.Expression(names...)})
			if last := &e.members[len(e.members)-1]; last.value != nil { // otherwise its mistake is reported already
				last.text = m.Text()
			}
		}
		if !isMapping {
			e.attrs = f["attrs"].Expression(names...)
		}
		entries = append(entries, e)
	}
	return entries
}

// Kinds lists the entities and types of the events that some entries can give.
func Kinds(entries []*Entry) (all []rulebook.Unnamed) {
	for _, e := range entries {
		if len(e.types) == 0 {
			all = append(all, rulebook.Unnamed{Entity: e.Entity, Type: rulebook.AnyType})
		}
		for _, eventType := range e.types {
			all = append(all, rulebook.Unnamed{Entity: e.Entity, Type: eventType})
		}
	}
	return all
}

// Selection returns a text that differs for any two lists of entries that may give a record other keys, types or identities.
func Selection(entries []*Entry) string {
	var items []string
	for _, e := range entries {
		if e.key == nil || e.typ == nil || e.match == nil && e.Fields["match"].Given() { // a mistake that is reported already
			continue
		}
		parts := []string{e.Entity, e.Fields["match"].Text(), e.Fields["key"].Text(), e.Fields["type"].Text()}
		if e.id != nil {
			parts = append(parts, "id", e.Fields["id"].Text())
		} else if e.seq != nil {
			parts = append(parts, "seq", e.Fields["seq"].Text())
		}
		items = append(items, fmt.Sprintf("%q", parts))
	}
	slices.Sort(items)
	return fmt.Sprint(items)
}

// Mapper applies entries. It holds scratch memory, so it serves one goroutine.
type Mapper struct {
	// NullIsNoKey says that a record whose key is null belongs to no key, so that none lacks its event.
	NullIsNoKey bool

	event     event.Event
	evaluator rules.Evaluator
	attrs     []byte
}

// Apply sets e to what an entry makes of some inputs, with no identity yet, and reports whether there is such an event.
// It is valid until the next call. After an error, the event is a drop notice if its key is known.
func (m *Mapper) Apply(entry *Entry, inputs rules.Inputs, e *event.Event) (found bool, err error) {
	if entry.match != nil {
		matches, failure := m.evaluator.Holds(entry.match, inputs)
		if err = in("match", failure); err == nil && !matches {
			return false, nil
		}
	}
	key, failure := m.Key(entry, inputs)
	if failure != nil {
		return false, in("key", failure)
	}
	*e = event.Event{Entity: entry.Entity, Key: key}
	if err == nil {
		err = m.fill(entry, inputs, e)
	}
	if err != nil {
		*e = NoticeOf(e)
	}
	return true, err
}

// Key returns the key that an entry finds in some inputs, whether or not they match.
func (m *Mapper) Key(entry *Entry, inputs rules.Inputs) (string, error) {
	return m.evaluator.Name(entry.key, inputs)
}

func (m *Mapper) fill(entry *Entry, inputs rules.Inputs, e *event.Event) (err error) {
	if e.Type, err = m.evaluator.Name(entry.typ, inputs); err != nil {
		return in("type", err)
	}
	if len(entry.types) > 0 && !slices.Contains(entry.types, e.Type) {
		return fmt.Errorf("type: %.80q is not among the item's types", e.Type)
	}
	b := m.attrs[:0]
	if entry.attrs != nil {
		if b, err = m.evaluator.AppendJSON(b, entry.attrs, inputs); err != nil {
			return in("attrs", err)
		} else if b[0] != '{' {
			return errors.New("attrs: the result must be a map")
		}
	}
	for _, member := range entry.members {
		b = append(event.AppendString(append(b, ','), member.name), ':')
		if b, err = m.evaluator.AppendJSON(b, member.value, inputs); err != nil {
			return in("attrs."+member.name, err)
		}
	}
	if len(entry.members) > 0 {
		b[0] = '{'
		b = append(b, '}')
	}
	m.attrs, e.Attrs = b, b
	return nil
}

// Seal checks an event that has been given its identity. One that no node would take becomes a drop notice, if that is valid.
func Seal(e *event.Event) (found bool, err error) {
	if err = e.Seal(); err == nil {
		return true, nil
	}
	*e = NoticeOf(e)
	return e.Seal() == nil, err
}

// NoticeOf returns the notice that an event was dropped.
func NoticeOf(e *event.Event) event.Event {
	return event.Event{Entity: e.Entity, Key: e.Key, ID: e.ID, Dropped: true}
}

func in(field string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", field, err)
}
