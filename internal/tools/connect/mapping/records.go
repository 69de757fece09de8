package mapping

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// Mapping says which events the records of a log give.
type Mapping struct {
	Entries []*Entry
	// ByLog says that an event follows its key's earlier ones in the log.
	ByLog bool
	// Digest covers all that decides which events there are, and what they follow.
	Digest uint64

	unclearStarts, unknownStarts []string
}

// ReadRecords is Read for a log, whose items may name a record's own id, seq and time.
func ReadRecords(list rules.Field, names []string, byLog bool) *Mapping {
	m := &Mapping{Entries: Read(list, names, "id", "seq", "time"), ByLog: byLog}
	first := map[string]*Entry{}
	for _, e := range m.Entries {
		e.id, e.seq, e.time = e.Fields["id"].Expression(names...), e.Fields["seq"].Expression(names...), e.Fields["time"].Expression(names...)
		if first[e.Entity] == nil {
			first[e.Entity] = e
		}
		if e.Fields["seq"].Given() {
			e.Fields["id"].Report("an item with seq needs no id", "delete id, since a record that comes again has the same seq")
		}
		if e.Fields["seq"].Given() != first[e.Entity].Fields["seq"].Given() {
			e.Fields["entity"].Report("only some items of this entity have seq, so the others' events would be in no order with theirs", "give seq to all of them, or to none")
		}
	}
	m.Digest = xxhash.Sum64String(fmt.Sprint(byLog, Selection(m.Entries)))
	return m
}

// IsGated reports whether some of the events get gates after a break.
func (m *Mapping) IsGated() bool {
	return m.ByLog && slices.ContainsFunc(m.Entries, func(e *Entry) bool { return e.seq == nil })
}

// Entities lists those of the entries, each once.
func (m *Mapping) Entities() (all []string) {
	for _, e := range m.Entries {
		all = append(all, e.Entity)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// RenameEntities returns a copy of a cursor's offsets by entity. Release 5a0151f3 named each entity there by a digest of its items.
func (m *Mapping) RenameEntities(offsets map[string]int64) map[string]int64 {
	offsets = maps.Clone(offsets)
	for _, entity := range m.Entities() {
		own := m.entriesOf(entity)
		for i, e := range own { // it knew of no id or seq
			own[i] = &Entry{Entity: entity, Fields: e.Fields, match: e.match, key: e.key, typ: e.typ}
		}
		if digest := strconv.FormatUint(xxhash.Sum64String(Selection(own)), 36); offsets[digest] > 0 {
			offsets[entity] = max(offsets[entity], offsets[digest])
			delete(offsets, digest)
		}
	}
	return offsets
}

// Text is what Parse reads.
func (m *Mapping) Text() string {
	var items []map[string]any
	for _, e := range m.Entries {
		item, members := map[string]any{}, map[string]string{}
		for _, member := range e.members {
			members[member.name] = member.text
		}
		for name, field := range e.Fields {
			switch {
			case name == "types":
				item[name] = e.types
			case name == "attrs" && e.attrs == nil:
				item[name] = members
			default:
				item[name] = field.Text()
			}
		}
		items = append(items, item)
	}
	text, _ := json.Marshal(map[string]any{"log": m.ByLog, "events": items}) // strings can't fail
	return string(text)
}

// Parse compiles a mapping that another connector has stored.
func Parse(text string, names []string) (m *Mapping, err error) {
	err = rules.ReadFile([]byte(text), "", func(document rules.Field) {
		f := document.Mapping("", []string{"log", "events"})
		m = ReadRecords(f["events"], names, f["log"].Choice("true", "false") == "true")
	})
	return m, err
}

// Each gives add a record's events for some entities, each with its own time, if it has one. place gives an event its identity and that time.
// With an error, it says whether some key may lack an event without a drop notice.
func (m *Mapper) Each(entries []*Entry, entities []string, inputs rules.Inputs, add func(*event.Event, time.Time),
	place func(*Entry, *event.Event) (time.Time, error)) (unmarked bool, failure error) {
	for _, entry := range entries {
		if !slices.Contains(entities, entry.Entity) {
			continue
		}
		found, err := m.Apply(entry, inputs, &m.event)
		if found {
			at, unknown := place(entry, &m.event)
			valid, invalid := Seal(&m.event)
			if err, unmarked = cmp.Or(err, unknown, invalid), unmarked || !valid; valid {
				add(&m.event, at)
			}
		} else if err != nil && (!m.NullIsNoKey || !entry.HasNullKey(inputs)) {
			unmarked = true
		}
		failure = cmp.Or(failure, err)
	}
	return unmarked, failure
}

// HasNullKey reports whether an entry's key reads a null, and nothing that is absent or unknown.
func (e *Entry) HasNullKey(inputs rules.Inputs) bool { return e.key.ReadsNull(inputs) }

// Own is what a record says of its event, as far as an item names that.
type Own struct {
	// ID can be a part of a source.
	ID   string
	Seq  uint64
	Time time.Time
}

var plainID = regexp.MustCompile(`^[\w.:-]+$`)

// Own evaluates an entry's id, seq and time. After an error it has those before the one that failed.
func (m *Mapper) Own(entry *Entry, inputs rules.Inputs) (own Own, err error) {
	if entry.id != nil {
		if own.ID, err = m.id(entry.id, inputs); err != nil {
			return own, in("id", err)
		}
	}
	if entry.seq != nil {
		if own.Seq, err = m.seq(entry.seq, inputs); err != nil {
			return own, in("seq", err)
		}
	}
	own.Time, err = m.Time(entry, inputs)
	return own, err
}

// Time evaluates an entry's time, if it has one.
func (m *Mapper) Time(entry *Entry, inputs rules.Inputs) (at time.Time, err error) {
	if entry.time != nil {
		at, err = m.time(entry.time, inputs)
	}
	return at, in("time", err)
}

func (m *Mapper) id(x *rules.Expression, inputs rules.Inputs) (string, error) {
	const maxPlain, hashBytes = 64, 16
	value, err := m.evaluator.AppendJSON(nil, x, inputs)
	if err != nil {
		return "", err
	} else if text := string(value); text == "null" || text == `""` {
		return "", errors.New("the result is " + text)
	} else if text = strings.Trim(text, `"`); len(text) <= maxPlain && plainID.MatchString(text) {
		return text, nil
	}
	sum := sha256.Sum256(value)
	return "=" + hex.EncodeToString(sum[:hashBytes]), nil
}

func (m *Mapper) seq(x *rules.Expression, inputs rules.Inputs) (uint64, error) {
	text, err := m.evaluator.Name(x, inputs)
	if err != nil {
		return 0, err
	}
	seq, err := strconv.ParseInt(text, 10, 64)
	if err != nil || seq < 1 {
		return 0, fmt.Errorf("%.40q is not a whole number from 1 on", text)
	}
	return uint64(seq), nil
}

func (m *Mapper) time(x *rules.Expression, inputs rules.Inputs) (time.Time, error) {
	value, err := m.evaluator.AppendJSON(nil, x, inputs)
	if err != nil {
		return time.Time{}, err
	}
	dated := event.Event{Time: value}
	if _, wholeDay := dated.Day(); wholeDay || dated.Instant().IsZero() {
		return time.Time{}, fmt.Errorf("%.40s is neither a date with a time of day nor a Unix time", value)
	}
	return dated.Instant(), nil
}
