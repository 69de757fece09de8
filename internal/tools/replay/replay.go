// Package replay turns logs that people already have into events: CSV and XES process logs,
// logs with vector clocks in ShiViz's convention, and traces.
package replay

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"rove.example/rove/internal/model/event"
)

// Format reads one kind of log. Any line may be a reason to refuse the log, so the events count only once Read returns nil.
type Format interface {
	Read(in Text, to *Sink) error
}

// Sink is where a log's events go.
type Sink struct {
	Entity string
	// Event gets each event, sealed and in the order of the log. It is valid only during the call.
	Event func(*event.Event) error
	// Note gets remarks on things in the log that may surprise the user.
	Note func(format string, args ...any)
}

// emit completes an event that was read from the given line, and hands it on. Its time is zero if it has none.
// Rules read the time as the attribute "time", unless the log has one of that name.
func (s *Sink) emit(line int, e *event.Event, at time.Time) error {
	e.Entity, e.Replayed = s.Entity, !e.Dropped
	// A no-break space looks like the space in a rule, but would never match it.
	e.Type = strings.ReplaceAll(e.Type, "\u00a0", " ")
	if !at.IsZero() {
		text := event.AppendString(nil, timeText(at))
		if e.Time == nil {
			e.Time = text
		}
		if !hasAttr(e.Attrs, "time") {
			e.Attrs = attrs(bytes.TrimSuffix(e.Attrs, []byte("}"))).raw("time", string(text)).close()
		}
	}
	if err := e.Seal(); err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	}
	return s.Event(e)
}

func hasAttr(object []byte, name string) bool {
	if !bytes.Contains(object, []byte(`"`+name+`":`)) {
		return false
	}
	var all values // the name may be that of a nested member
	return json.Unmarshal(object, &all) == nil && all[name] != nil
}

// attrs builds a JSON object.
type attrs []byte

// name starts a member, whose value the caller appends.
func (a attrs) name(name string) attrs {
	separator := byte(',')
	if len(a) == 0 {
		separator = '{'
	}
	return append(event.AppendString(append(a, separator), name), ':')
}

func (a attrs) text(name, value string) attrs { return event.AppendString(a.name(name), value) }

func (a attrs) raw(name, value string) attrs { return append(a.name(name), value...) }

func (a attrs) close() []byte {
	if len(a) == 0 {
		return nil
	}
	return append(a, '}')
}
