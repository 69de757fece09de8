package replay

import (
	"fmt"
	"math/bits"
	"regexp"
	"strings"
)

const (
	// partSample is how many rows are searched for a part of the time under an unknown name.
	partSample = 10_000
	// A column counts as hours after so many leaps within a day, and so many falls overnight. Amounts do neither in order by chance.
	hourLeaps, hourFalls = 12, 3
)

// unnamedParts finds, by their values alone, the columns that hold the hour that bare dates lack, or AM and PM.
type unnamedParts struct {
	rows       int
	candidates []*partColumn
}

type partColumn struct {
	*column
	hours  *hourColumn   // nil once it is ruled out
	halves *halvesColumn // likewise
}

func newUnnamedParts(others columns) *unnamedParts {
	p := new(unnamedParts)
	for _, c := range others {
		hours := &hourColumn{latest: map[string]datedHour{}, byActivity: map[string]uint32{}}
		p.candidates = append(p.candidates, &partColumn{column: c, hours: hours, halves: new(halvesColumn)})
	}
	return p
}

func (p *unnamedParts) add(r row, s step) {
	if p.rows++; p.rows > partSample || len(p.candidates) == 0 {
		return
	}
	written, ok := splitTime(s.time)
	if !ok {
		return
	}
	midnight := isMidnight(s.time)
	for _, c := range p.candidates {
		cell := r.cell(c.index)
		if c.hours == nil && c.halves == nil || noValue.MatchString(cell) {
			continue
		}
		if c.hours != nil && (!midnight || !c.hours.add(s, cell)) {
			c.hours = nil
		}
		if c.halves != nil && (written.half != "" || !c.halves.add(digits(written.hour), s.time, columnKey(cell))) {
			c.halves = nil
		}
	}
}

func (p *unnamedParts) check() error {
	for _, c := range p.candidates {
		if c.hours != nil && c.hours.runsLikeHours() {
			return fmt.Errorf("column %q runs like the hour of the day, and every deadline hangs on that: "+
				"write it as in 09:00 and name both columns with --time, or pass --time with only the date's column if it is no hour", c.name)
		}
		if c.halves != nil && c.halves.am && c.halves.pm && c.halves.matters {
			return fmt.Errorf("column %q has only AM and PM, beside times of a clock of 12 hours: "+
				"name the events' time with --time, once for each column that it takes", c.name)
		}
	}
	return nil
}

// hourColumn weighs whether numbers run as hours do. Within a case they never fall on one day, as amounts would.
// Unlike a counter they leap and fall overnight, unlike a fee they leap from other numbers than 0 or differ for most activities,
// and unlike a stage's number they differ for one activity.
type hourColumn struct {
	latest        map[string]datedHour
	byActivity    map[string]uint32 // a bit for each hour
	leaps, falls  int
	leapsFromZero int
}

// hourWithNoColon matches 9, 930, 093000, 9h30 and 9.30.
var hourWithNoColon = regexp.MustCompile(`^([01]?\d|2[0-4])(?:[.h]?[0-5]\d){0,2}$`)

type datedHour struct {
	date string
	hour int
}

// add reports whether the column may still hold hours.
func (h *hourColumn) add(s step, cell string) bool {
	written := hourWithNoColon.FindStringSubmatch(cell)
	if written == nil {
		return false
	}
	hour := digits(written[1])
	before, seen := h.latest[s.key]
	switch sameDay := before.date == s.time; {
	case sameDay && hour < before.hour:
		return false
	case sameDay && before.hour == 0 && hour > 1:
		h.leapsFromZero++
	case sameDay && hour > before.hour+1:
		h.leaps++
	case seen && hour < before.hour:
		h.falls++
	}
	h.latest[strings.Clone(s.key)] = datedHour{strings.Clone(s.time), hour}
	h.byActivity[strings.Clone(s.activity)] |= 1 << hour
	return true
}

func (h *hourColumn) runsLikeHours() bool {
	var all uint32
	varied, leaps := 0, h.leaps
	for _, hours := range h.byActivity {
		all |= hours
		if bits.OnesCount32(hours) > 1 {
			varied++
		}
	}
	if 4*varied >= 3*len(h.byActivity) {
		leaps += h.leapsFromZero
	}
	return bits.OnesCount32(all) >= 6 && varied > 0 && leaps >= hourLeaps && h.falls >= hourFalls
}

// halvesColumn weighs whether a column says AM or PM for times that don't.
type halvesColumn struct{ am, pm, matters bool }

// add reports whether the column may still do so.
func (h *halvesColumn) add(hour int, text, half string) bool {
	h.am, h.pm = h.am || half == "am", h.pm || half == "pm"
	h.matters = h.matters || changesHour(half, text)
	return (half == "am" || half == "pm") && hour >= 1 && hour <= 12
}
