package replay

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// XES reads a process log in the XML format of IEEE 1849, one trace at a time.
type XES struct {
	// Case, Activity and Time are attribute keys. If empty, the standard ones are used.
	Case, Activity, Time string
	Order                Order
	Times                Times
}

const (
	xesName = "concept:name"
	xesTime = "time:timestamp"
	// usualAttrBytes is room for most events' attributes, which would otherwise grow many times.
	usualAttrBytes = 384
)

// xesReader is the state of one XES file.
type xesReader struct {
	XES
	log   *cases
	trace xesTrace
	// traces counts those so far, and names has the line of each that has events.
	traces          int
	names           map[string]int
	nameless, empty tally
	hasTimes        bool
	otherDate       string                 // the key of some event's date that is not its time
	zones           map[string]*zoneColumn // asZoneColumn of each key so far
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
func (x XES) Read(in Text, to *Sink) error {
	log, err := newCases(to, x.Order, x.Times, cmp.Or(x.Time, xesTime))
	if err != nil {
		return err
	}
	r := &xesReader{XES: x, log: log, names: map[string]int{}, zones: map[string]*zoneColumn{}}
	tags, err := newXMLTags(in)
	if err != nil {
		return err
	}
	var path []string
	for isLog := false; ; {
		tag, err := tags.next()
		switch {
		case errors.Is(err, io.EOF) && isLog:
			return r.finish(to)
		case errors.Is(err, io.EOF):
			return errors.New("this is not an XES file: it has no <log> element")
		case err != nil:
		case tag.isEnd:
			if path[0] == "log" && len(path) == 2 && path[1] == "trace" {
				err = r.closeTrace()
			}
			path = path[:len(path)-1]
		default:
			path = append(path, tag.name)
			isLog = isLog || path[0] == "log"
			if path[0] == "log" && len(path) > 1 {
				err = r.open(path[1:], tags.line, xesAttribute{tag.name, tag.key, tag.value})
			}
		}
		if err != nil {
			return err
		}
	}
}

// open takes in an element, given its path below the log. Nested attributes are left out.
func (r *xesReader) open(path []string, line int, a xesAttribute) error {
	switch trace := &r.trace; {
	case path[0] == "event":
		return fmt.Errorf("line %d: an event outside a trace has no case", line)
	case path[0] != "trace" || a.kind == "list" || a.kind == "container":
	case len(path) == 1:
		*trace = xesTrace{line: line, attrs: trace.attrs[:0], steps: trace.steps[:0]}
	case len(path) == 2 && a.kind == "event":
		trace.steps = append(trace.steps, step{line: line, attrs: make(attrs, 0, usualAttrBytes)})
	case a.kind == "event" || a.kind == "trace":
		return fmt.Errorf("line %d: <%s> can't stand inside <%s>", line, a.kind, path[len(path)-2])
	case len(path) == 2 && a.key == cmp.Or(r.Case, xesName):
		trace.name = strings.TrimSpace(a.value)
	case len(path) == 2:
		a.key = "case:" + a.key
		trace.attrs = append(trace.attrs, a)
	case len(path) == 3 && path[1] == "event":
		r.describe(&trace.steps[len(trace.steps)-1], a)
	}
	return nil
}

// describe gives an event one of its attributes.
func (r *xesReader) describe(s *step, a xesAttribute) {
	switch {
	case a.key == cmp.Or(r.Activity, xesName):
		s.activity = strings.TrimSpace(a.value)
	case a.key == r.log.timeName && !r.Times.None:
		s.time, r.hasTimes = strings.TrimSpace(a.value), true
	default:
		r.addAttribute(s, a)
		if r.otherDate == "" && !r.hasTimes && (a.kind == "date" || a.kind == "string" && mayBeTime(a.key, a.value)) {
			r.otherDate = a.key
		}
	}
}

func (r *xesReader) closeTrace() error {
	trace := &r.trace
	r.traces++
	switch {
	case len(trace.steps) == 0:
		r.empty.add(trace.line)
		return nil
	case trace.name == "" && r.Case != "":
		return fmt.Errorf("line %d: the trace has no %q: name its case attribute with --case", trace.line, r.Case)
	case trace.name == "":
		trace.name = "trace-" + strconv.Itoa(r.traces)
		r.nameless.add(trace.line)
	}
	if first, ok := r.names[trace.name]; ok {
		return fmt.Errorf("the traces on lines %d and %d are both named %.80q: name an attribute that tells them apart with --case", first, trace.line, trace.name)
	}
	r.names[trace.name] = trace.line
	for _, s := range trace.steps {
		if s.activity == "" {
			return fmt.Errorf("line %d: the event has no %q: name its activity attribute with --activity", s.line, cmp.Or(r.Activity, xesName))
		}
		s.key = trace.name
		for _, a := range trace.attrs {
			r.addAttribute(&s, a)
		}
		if err := r.log.add(s); err != nil {
			return err
		}
	}
	return nil
}

func (r *xesReader) finish(to *Sink) error {
	switch {
	case r.hasTimes || r.Times.None:
	case r.Time != "":
		return fmt.Errorf("--time: no event has %q", r.Time)
	case r.otherDate != "":
		return fmt.Errorf("no event has %q, but %q may be the time: name the time with --time, or pass --no-time", xesTime, r.otherDate)
	}
	if r.nameless.count > 0 {
		to.Note("%d traces have no name, first on line %d; the Nth trace of the file has the key trace-N", r.nameless.count, r.nameless.line)
	}
	if r.empty.count > 0 {
		to.Note("%d traces have no events, first on line %d; they were left out", r.empty.count, r.empty.line)
	}
	if err := r.log.times.checkOffsets(slices.Collect(maps.Values(r.zones))); err != nil {
		return err
	}
	return r.log.finish()
}

func (r *xesReader) addAttribute(s *step, a xesAttribute) {
	s.attrs = r.appendAttribute(s.attrs, a)
	z, known := r.zones[a.key]
	if !known {
		z = asZoneColumn(-1, strings.Clone(a.key))
		r.zones[strings.Clone(a.key)] = z
	}
	if z != nil && z.namesZone(strings.TrimSpace(a.value)) {
		s.zoneColumn = z.name
	}
}

// leadingZeros matches those of a number, after its sign.
var leadingZeros = regexp.MustCompile(`^([-+]?)0+(\d)`)

// appendAttribute keeps the attribute's declared type, and writes a date as the event's time is written.
// A value that JSON has no such form for, like NaN, stays text.
func (r *xesReader) appendAttribute(to attrs, a xesAttribute) attrs {
	switch value := strings.TrimSpace(a.value); a.kind {
	case "int", "float":
		number := tidyNumber(value)
		if number == "" {
			number = tidyNumber(leadingZeros.ReplaceAllString(value, "$1$2"))
		}
		if number != "" && !isLongCode(number) {
			return to.raw(a.key, number)
		}
	case "date":
		if at := r.log.times.readAlone(value); !at.IsZero() {
			return to.text(a.key, timeText(at))
		}
	case "boolean":
		if truth, err := strconv.ParseBool(a.value); err == nil {
			return to.raw(a.key, strconv.FormatBool(truth))
		}
	}
	return to.text(a.key, a.value)
}
