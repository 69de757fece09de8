package replay

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
)

// XES reads a process log in the XML format of IEEE 1849, one trace at a time.
type XES struct {
	// Case, Activity and Time are attribute keys. If empty, the standard ones are used.
	Case, Activity, Time string
}

// xesTrace is the trace being read. Its own attributes may come after its events.
type xesTrace struct {
	line  int
	name  string
	attrs []xesAttribute
	steps []step
}

type xesAttribute struct{ kind, key, value string }

// Read implements Format.
func (x XES) Read(in io.Reader, to *Sink) error {
	x = XES{cmp.Or(x.Case, "concept:name"), cmp.Or(x.Activity, "concept:name"), cmp.Or(x.Time, "time:timestamp")}
	tags, log := newTagReader(in), newCases(to, true) // the standard orders a trace's events
	var trace xesTrace
	for isLog := false; ; {
		t, err := tags.next()
		switch {
		case errors.Is(err, io.EOF) && isLog:
			log.finish()
			return nil
		case errors.Is(err, io.EOF):
			return errors.New("this is not an XES file: it has no <log> element")
		case err != nil:
			return err
		}
		path := tags.open
		if isLog = isLog || path[0] == "log"; isLog && t.opens && len(path) > 1 {
			err = x.open(&trace, path[1:], tags.line, xesAttribute{t.name, t.key, t.value})
		}
		if err == nil && isLog && t.closes && len(path) == 2 && t.name == "trace" {
			err = x.emit(&trace, log)
		}
		if err != nil {
			return err
		}
	}
}

// open takes in an element, given its path below the log. Nested attributes are left out.
func (x XES) open(trace *xesTrace, path []string, line int, a xesAttribute) error {
	switch {
	case path[0] == "event":
		return fmt.Errorf("line %d: an event outside a trace has no case", line)
	case path[0] != "trace" || a.kind == "list" || a.kind == "container":
	case len(path) == 1:
		*trace = xesTrace{line: line, attrs: trace.attrs[:0], steps: trace.steps[:0]}
	case len(path) == 2 && a.kind == "event":
		trace.steps = append(trace.steps, step{line: line})
	case len(path) == 2 && a.key == x.Case:
		trace.name = a.value
	case len(path) == 2:
		a.key = "case:" + a.key
		trace.attrs = append(trace.attrs, a)
	case len(path) == 3 && path[1] == "event":
		switch s := &trace.steps[len(trace.steps)-1]; a.key {
		case x.Activity:
			s.activity = a.value
		case x.Time:
			s.time = a.value
		default:
			s.attrs = a.appendTo(s.attrs)
		}
	}
	return nil
}

func (x XES) emit(trace *xesTrace, log *cases) error {
	if trace.name == "" {
		return fmt.Errorf("line %d: the trace has no %q: name its case attribute with --case", trace.line, x.Case)
	}
	if log.byName[trace.name] != nil {
		return fmt.Errorf("line %d: a second trace is named %.80q", trace.line, trace.name)
	}
	for _, s := range trace.steps {
		if s.activity == "" {
			return fmt.Errorf("line %d: the event has no %q: name its activity attribute with --activity", s.line, x.Activity)
		}
		for _, a := range trace.attrs {
			s.attrs = a.appendTo(s.attrs)
		}
		if err := log.add(trace.name, s); err != nil {
			return err
		}
	}
	return nil
}

// appendTo keeps the attribute's declared type. A value that JSON has no such form for, like NaN, stays text.
func (a xesAttribute) appendTo(to attrs) attrs {
	switch a.kind {
	case "int", "float":
		if number := tidyNumber(strings.TrimSpace(a.value)); number != "" {
			return to.raw(a.key, number)
		}
	case "boolean":
		if truth, err := strconv.ParseBool(a.value); err == nil {
			return to.raw(a.key, strconv.FormatBool(truth))
		}
	}
	return to.text(a.key, a.value)
}
