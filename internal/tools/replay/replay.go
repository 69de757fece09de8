// Package replay turns logs that people already have into events: logs with
// vector clocks in ShiViz's convention, and CSV and XES process logs.
package replay

import (
	"fmt"
	"io"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"rove.example/rove/internal/model/event"
)

// Format reads one kind of log from UTF-8 text.
type Format interface {
	Read(in io.Reader, to *Sink) error
}

// Sink is where a log's events go.
type Sink struct {
	Entity string
	// Event gets each event, sealed and in the order of the log. It is valid only during the call.
	Event func(*event.Event) error
	// Note gets remarks on things in the log that may surprise the user.
	Note func(format string, args ...any)
}

// emit completes an event that was read from the given line, and hands it on.
func (s *Sink) emit(line int, e *event.Event) error {
	e.Entity = s.Entity
	if err := e.Seal(); err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	}
	return s.Event(e)
}

// Decode returns in as UTF-8. A byte-order mark decides the encoding, or else
// the name does. With neither, the bytes are left for the formats to check.
func Decode(in io.Reader, name string) (io.Reader, error) {
	from := encoding.Nop
	if name != "" {
		var err error
		if from, err = htmlindex.Get(name); err != nil {
			return nil, fmt.Errorf("unknown encoding %q: try a name such as windows-1252 or shift_jis", name)
		}
	}
	return transform.NewReader(in, unicode.BOMOverride(from.NewDecoder())), nil
}

func notUTF8(line int) error {
	return fmt.Errorf("line %d is not UTF-8: name the file's encoding, as in --encoding windows-1252", line)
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
