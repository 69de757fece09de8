package replay

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/model/event"
)

// ShiViz reads a log in which every event has a host, a vector clock and a text.
type ShiViz struct {
	// Pattern matches one event, with the named groups host, clock and event.
	// Other named groups become attributes. If empty, the log's first line may give it, or else the log is in pairs of lines.
	Pattern string
	// Key finds an event's keys in its text: the first group, or else the whole,
	// of each match. If empty, the whole run is one key.
	Key string
	// Types, each NAME=REGEXP, are tried on the text in order. NAME may use $1.
	// If there are none, the text is the type.
	Types []string
	// Runs matches the lines between runs, whose clocks start afresh.
	Runs string
	// Time names the pattern's group that has the time. If empty, the usual names are looked for.
	Time  string
	Times Times
	// Partial accepts a log that lacks events which its clocks count.
	Partial bool
}

// otherType is for events that no type's pattern matches.
const otherType = "other"

// logReader is a compiled ShiViz.
type logReader struct {
	pattern, key, runs *regexp.Regexp
	types              []typeRule
	timeGroup          string
	times              *timeReader
	partial            bool
	to                 *Sink
	found, keyless     int
}

type typeRule struct {
	name    string
	pattern *regexp.Regexp
	used    bool
}

// logged is one event of the log.
type logged struct {
	stamped
	text   string
	groups []group // the pattern's other ones
	keys   []string
	at     time.Time
}

// Read implements Format. It holds the whole log in memory, because an event may stand before its causes.
func (s ShiViz) Read(in Text, to *Sink) error {
	data, err := in.all()
	if err != nil {
		return err
	}
	if len(bytes.TrimSpace(data)) == 0 {
		return errors.New("the log is empty")
	}
	pattern, between, body := cutPreamble(string(data))
	s.Pattern, s.Runs = cmp.Or(s.Pattern, pattern), cmp.Or(s.Runs, between)
	r, err := s.compile(to)
	if err != nil {
		return err
	}
	runs, err := r.match(body.split(r.runs))
	if err != nil {
		return err
	}
	if err := r.readTimes(slices.Concat(runs...)); err != nil {
		return err
	}
	for i, events := range slices.DeleteFunc(runs, func(events []*logged) bool { return len(events) == 0 }) {
		if err := r.emit(events, "run-"+strconv.Itoa(i+1)); err != nil {
			return err
		}
	}
	return r.finish()
}

func (s ShiViz) compile(to *Sink) (r *logReader, err error) {
	r = &logReader{to: to, partial: s.Partial}
	r.times, err = s.Times.reader()
	compile := func(flag, source string) *regexp.Regexp {
		if source == "" {
			return nil
		}
		re, bad := regexp.Compile(multiLine + source)
		if bad != nil && err == nil {
			err = fmt.Errorf("%s: %w", flag, bad)
		}
		return re
	}
	r.pattern, r.key, r.runs = compile("--pattern", s.Pattern), compile("--key", s.Key), compile("--runs", s.Runs)
	var groups []string
	if r.pattern != nil {
		groups = r.pattern.SubexpNames()
		for _, group := range []string{"host", "clock", "event"} {
			if !slices.Contains(groups, group) {
				return nil, fmt.Errorf("--pattern has no group (?<%s>...)", group)
			}
		}
	}
	for _, rule := range s.Types {
		name, source, _ := strings.Cut(rule, "=")
		if name == "" || source == "" {
			return nil, fmt.Errorf("--type %q is not of the form NAME=REGEXP", rule)
		}
		r.types = append(r.types, typeRule{name: name, pattern: compile("--type "+name, source)})
	}
	if err == nil && !s.Times.None {
		var i int
		i, err = header{names: groups}.find(timeRole, s.Time)
		if i >= 0 {
			r.timeGroup = groups[i]
		} else if s.Time != "" {
			err = fmt.Errorf("--time: --pattern has no group (?<%s>...)", s.Time)
		}
	}
	return r, err
}

// match finds the events of each run.
func (r *logReader) match(runs []run) (events [][]*logged, err error) {
	if r.pattern == nil {
		return matchPairs(runs)
	}
	var skipped tally
	for _, one := range runs {
		m, err := one.match(r.pattern)
		if err != nil {
			return nil, err
		}
		if err := m.checkStrays(); err != nil && !r.partial {
			return nil, err
		}
		events = append(events, m.events)
		skipped = tally{skipped.count + m.skipped.count, cmp.Or(skipped.line, m.skipped.line)}
	}
	if skipped.count > 0 {
		r.to.Note("the pattern skipped %d lines, first line %d", skipped.count, skipped.line)
	}
	return events, nil
}

// checkStrays finds the skipped events that no gap in the clocks would show: those that come last on their hosts.
func (m matched) checkStrays() error {
	last := map[string]uint64{}
	for _, e := range m.events {
		last[e.host] = max(last[e.host], e.count)
	}
	for _, s := range m.strays {
		var known, newer bool
		for host, count := range s.clock {
			known, newer = known || last[host] > 0, newer || count > last[host]
		}
		if known && newer {
			return fmt.Errorf("line %d has the clock of an event that the pattern skips: widen --pattern, %s", s.line, orPartial)
		}
	}
	return nil
}

func (r *logReader) readTimes(events []*logged) error {
	var stamps []writtenStamp
	for _, e := range events {
		text := e.group(r.timeGroup)
		if isTicks := !r.times.named && plainNumber.MatchString(text) && !isTime(text); !isTicks {
			stamps = append(stamps, writtenStamp{e.line, text, &e.at})
		}
	}
	return cmp.Or(r.times.readAll(stamps), r.checkZones(events))
}

// checkZones refuses times with no zone if another group of the pattern may hold it.
func (r *logReader) checkZones(events []*logged) error {
	if r.timeGroup == "" {
		return nil
	}
	zones := zoneColumnsOf(header{names: r.pattern.SubexpNames()})
	for _, z := range zones {
		i := slices.IndexFunc(events, func(e *logged) bool { return z.namesZone(e.group(z.name)) })
		if i >= 0 && z.name != r.timeGroup {
			return r.times.checkZone(events[i].line, z.name, widenGroup)
		}
	}
	return r.times.checkOffsets(zones)
}

// emit gives each key of one run exactly the order that the clocks give its events.
func (r *logReader) emit(events []*logged, run string) error {
	all, byKey := timelines{}, keyTimelines{}
	stamps := make([]*stamped, len(events))
	for i, e := range events {
		stamps[i] = &e.stamped
		all.add(&e.stamped)
		e.keys = r.keysOf(e.text, run)
		if len(e.keys) == 0 {
			r.keyless++
		}
		for _, key := range e.keys {
			byKey.add(key, &e.stamped)
		}
	}
	r.found += len(events)
	all.sort()
	checks := []func(*stamped) error{all.verifyUnique, all.verifyOrder}
	if !r.partial {
		checks = append(checks, all.verifyPast)
	}
	for _, check := range checks {
		for _, s := range stamps {
			if err := check(s); err != nil {
				return err
			}
		}
	}
	byKey.sort()
	for _, e := range events {
		r.times.count(e.line, e.at)
		for _, key := range e.keys {
			out := event.Event{Key: key, Type: r.typeOf(e.text), Attrs: r.attrsOf(e)}
			out.ID, out.After = byKey[key].place(&e.stamped)
			if err := r.to.emit(e.line, &out, e.at); err != nil {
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
	if e.text != "" {
		a = a.text("event", e.text)
	}
	a = a.text("host", e.host)
	for _, g := range e.groups {
		switch {
		case g.value == "":
		case g.name == r.timeGroup && !e.at.IsZero():
			a = a.text(g.name, timeText(e.at))
		case isJSONNumber(g.value) && !isLongCode(g.value):
			a = a.raw(g.name, g.value)
		default:
			a = a.text(g.name, g.value)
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
	r.times.finish(r.to)
	return nil
}
