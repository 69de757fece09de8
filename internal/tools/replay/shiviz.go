package replay

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"rove.example/rove/internal/model/event"
)

// ShiViz reads a log in which every event has a host, a vector clock and a text.
type ShiViz struct {
	// Pattern matches one event, with the named groups host, clock and event.
	// Other named groups become attributes. If empty, the two-line layouts are tried.
	Pattern string
	// Key finds an event's keys in its text: the first group, or else the whole,
	// of each match. If empty, the whole run is one key.
	Key string
	// Types, each NAME=REGEXP, are tried on the text in order. NAME may use $1.
	// If there are none, the text is the type.
	Types []string
	// Runs matches the lines between runs, whose clocks start afresh.
	Runs string
}

// otherType is for events that no type's pattern matches.
const otherType = "other"

// logReader is a compiled ShiViz.
type logReader struct {
	pattern, key, runs *regexp.Regexp
	types              []typeRule
	to                 *Sink
	found, keyless     int
}

type typeRule struct {
	name    string
	pattern *regexp.Regexp
	used    bool
}

// logged is one match of the pattern.
type logged struct {
	stamped
	groups []string
	keys   []string
}

// Read implements Format. It holds the whole log in memory, because an event may stand before its causes.
func (s ShiViz) Read(in io.Reader, to *Sink) error {
	data, err := io.ReadAll(in)
	if err != nil {
		return err
	}
	text := strings.ReplaceAll(string(data), "\r\n", "\n")
	if !utf8.ValidString(text) {
		return notUTF8(1 + slices.IndexFunc(strings.Split(text, "\n"), func(line string) bool { return !utf8.ValidString(line) }))
	}
	r, err := s.compile(text, to)
	if err != nil {
		return err
	}
	var between [][]int
	if r.runs != nil {
		between = r.runs.FindAllStringIndex(text, -1)
	}
	start, line, run := 0, 1, 1
	for _, next := range append(between, []int{len(text), len(text)}) {
		events, err := r.match(text[start:next[0]], line)
		if err == nil && len(events) > 0 {
			err = r.emit(events, "run-"+strconv.Itoa(run))
			run++
		}
		if err != nil {
			return err
		}
		start, line = next[1], line+strings.Count(text[start:next[1]], "\n")
	}
	return r.finish()
}

func (s ShiViz) compile(text string, to *Sink) (r *logReader, err error) {
	compile := func(flag, source string) (re *regexp.Regexp) {
		if source != "" && err == nil {
			if re, err = regexp.Compile(multiLine + source); err != nil {
				err = fmt.Errorf("%s: %w", flag, err)
			}
		}
		return re
	}
	r = &logReader{to: to, key: compile("--key", s.Key), runs: compile("--runs", s.Runs)}
	if r.pattern = compile("--pattern", cmp.Or(s.Pattern, layoutOf(text))); r.pattern == nil {
		return nil, cmp.Or(err, errors.New("the log is not in pairs of lines with `HOST {CLOCK}` as one of them: "+
			"describe an event with --pattern, or name another --format"))
	}
	for _, group := range []string{"host", "clock", "event"} {
		if r.pattern.SubexpIndex(group) < 0 {
			return nil, fmt.Errorf("--pattern has no group (?<%s>...)", group)
		}
	}
	for _, rule := range s.Types {
		name, source, _ := strings.Cut(rule, "=")
		if name == "" || source == "" {
			return nil, fmt.Errorf("--type %q is not of the form NAME=REGEXP", rule)
		}
		r.types = append(r.types, typeRule{name: name, pattern: compile("--type "+name, source)})
	}
	return r, err
}

// match finds the events of one run, whose text starts on the given line.
func (r *logReader) match(text string, line int) ([]*logged, error) {
	var events []*logged
	counted := 0
	for _, at := range findEvents(r.pattern, text) {
		line, counted = line+strings.Count(text[counted:at[0]], "\n"), at[0]
		e := &logged{stamped: stamped{line: line}, groups: make([]string, len(at)/2)}
		for i := range e.groups {
			if at[2*i] >= 0 {
				e.groups[i] = strings.TrimSpace(text[at[2*i]:at[2*i+1]])
			}
		}
		e.host = r.group(e, "host")
		clock := r.group(e, "clock")
		if strings.HasPrefix(clock, `{\"`) { // the clock was printed inside a string
			clock = strings.ReplaceAll(clock, `\"`, `"`)
		}
		if json.Unmarshal([]byte(clock), &e.clock) != nil {
			return nil, fmt.Errorf("line %d: the clock %.100q is not a JSON object from hosts to counts", line, clock)
		}
		if e.count = e.clock[e.host]; e.count == 0 {
			return nil, fmt.Errorf("line %d: the clock has no count for its own host %.100q", line, e.host)
		}
		events = append(events, e)
	}
	r.found += len(events)
	return events, nil
}

func (r *logReader) group(e *logged, name string) string {
	return e.groups[r.pattern.SubexpIndex(name)]
}

// emit gives each key of one run exactly the order that the clocks give its events.
func (r *logReader) emit(events []*logged, run string) error {
	all, byKey := timelines{}, map[string]timelines{}
	for _, e := range events {
		all.add(&e.stamped)
		if e.keys = r.keysOf(r.group(e, "event"), run); len(e.keys) == 0 {
			r.keyless++
		}
		for _, key := range e.keys {
			if byKey[key] == nil {
				byKey[key] = timelines{}
			}
			byKey[key].add(&e.stamped)
		}
	}
	all.sort()
	for _, e := range events {
		if err := all.verify(&e.stamped); err != nil {
			return err
		}
	}
	for _, t := range byKey {
		t.sort()
	}
	for _, e := range events {
		for _, key := range e.keys {
			out := event.Event{Key: key, Type: r.typeOf(r.group(e, "event")), Attrs: r.attrsOf(e)}
			out.ID, out.After = byKey[key].place(&e.stamped)
			if err := r.to.emit(e.line, &out); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *logReader) keysOf(text, run string) (keys []string) {
	if r.key == nil {
		return []string{run}
	}
	for _, match := range r.key.FindAllStringSubmatch(text, -1) {
		key := cmp.Or(match[min(1, len(match)-1):]...)
		if key != "" && r.runs != nil {
			key = run + "/" + key
		}
		if key != "" && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (r *logReader) typeOf(text string) string {
	if len(r.types) == 0 {
		return cmp.Or(text, otherType)
	}
	for i := range r.types {
		rule := &r.types[i]
		if at := rule.pattern.FindStringSubmatchIndex(text); at != nil {
			rule.used = true
			return cmp.Or(string(rule.pattern.ExpandString(nil, rule.name, text, at)), otherType)
		}
	}
	return otherType
}

func (r *logReader) attrsOf(e *logged) []byte {
	var a attrs
	for i, name := range r.pattern.SubexpNames() {
		switch value := e.groups[i]; {
		case name == "" || name == "clock" || value == "":
		case name != "host" && name != "event" && isJSONNumber(value) && !isLongCode(value):
			a = a.raw(name, value)
		default:
			a = a.text(name, value)
		}
	}
	return a.close()
}

func (r *logReader) finish() error {
	switch {
	case r.found == 0:
		return errors.New("--pattern matches nothing in the log")
	case r.keyless == r.found:
		return fmt.Errorf("--key matches none of the %d events", r.found)
	case r.keyless > 0:
		r.to.Note("%d of %d events have no key; they were left out, and the order through them was kept", r.keyless, r.found)
	}
	for _, rule := range r.types {
		if !rule.used {
			r.to.Note("--type %s was given to no event", rule.name)
		}
	}
	return nil
}
