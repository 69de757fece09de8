package replay

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

// rivalCases is how many cases are searched for dates in another column.
const rivalCases = 10_000

// clockName matches the names of columns that can only be a time of day, as columnKey spells them, and looseClock what those may hold.
var (
	looseClock = regexp.MustCompile(`^([01]?\d|2[0-4])([0-5]\d){0,2}(\D|$)`)
	clockName  = regexp.MustCompile(`^((event|start|local)?(hour|hr)(ofday)?|hh(mm(ss)?)?|timeofday|(start|local|clock)time)$`)
)

// rivals asks which column has the time, if none was named and another may change what the usual one says.
// An hour that it misses lets no late answer pass, since a date stands for its whole day.
type rivals struct {
	*timeColumns
	others columns
	rows   int

	// clock is set if another column looks like a time of day. It counts unless some time has one of its own.
	clock error

	// dates is set if another column's date changes within a case. It counts unless the time's own does too, in some case.
	dates      error
	ownChanges bool
	firstRows  map[string][]string // by case: the time, and then the other cells

	// halves is set if AM or PM in another column would change a time. It counts unless some time shows a clock of 24 hours.
	halves     error
	twentyFour bool
}

func (t *timeColumns) rivalsAmong(others columns) *rivals {
	return &rivals{timeColumns: t, others: others, firstRows: map[string][]string{}}
}

// add looks at the row of a step.
func (v *rivals) add(r row, s step) error {
	if v.rows++; v.rows <= timeSample {
		if err := v.seekClock(r); err != nil {
			return err
		}
	}
	seeksDates := !v.ownChanges && (len(v.firstRows) < rivalCases || v.firstRows[s.key] != nil)
	if !seeksDates && v.twentyFour {
		return nil
	}
	own, ok := splitTime(s.time)
	if !ok {
		return nil
	}
	if seeksDates {
		v.compareDates(r, s, own)
	}
	if hour := digits(own.hour); own.hour != "" && (hour == 0 || hour > 12) {
		v.twentyFour = true
	}
	for _, c := range v.others {
		if cell := r.cell(c.index); v.halves == nil && len(cell) <= len("p.m.") && len(cell) > 1 && changesHour(columnKey(cell), s.time) {
			v.halves = askForTime(r.line, fmt.Sprintf("has %s in the column %q, beside times that may be of a clock of 12 hours", cell, c.name))
		}
	}
	return nil
}

// seekClock asks at once if a row has no time or only a date, and another column looks like a time. Beside a date, other dates are common, and don't count.
func (v *rivals) seekClock(r row) error {
	own := r.cell(v.column)
	if v.column >= 0 && noValue.MatchString(own) && v.column != v.date {
		return nil
	}
	var times, hours []string
	for _, c := range v.others {
		switch cell := r.cell(c.index); {
		case mayBeTime(c.name, cell) && (v.column < 0 || showsClock(c.name, cell)):
			times = append(times, c.name)
		case clockName.MatchString(columnKey(c.name)) && looseClock.MatchString(cell):
			hours = append(hours, c.name)
		}
	}
	if len(times)+len(hours) == 0 {
		return nil
	}
	err := askForTime(r.line, fmt.Sprintf("may have its time in %q", append(times, hours...)))
	if v.column < 0 || len(times) > 0 && v.column == v.date || isBareDate(own) {
		return err
	}
	v.clock = cmp.Or(v.clock, err)
	return nil
}

func showsClock(name, cell string) bool {
	if plainNumber.MatchString(cell) {
		return isTime(cell) && timeName.MatchString(name)
	}
	written, _ := splitTime(cell)
	return written.hour != "" && strings.Trim(written.hour+written.minute+written.second, "0") != "" || written.hour == "" && hasClock.MatchString(cell)
}

// compareDates finds the real dates beside a time whose own is a placeholder, or that of an export.
// A date that stays the same through each case can't change how long anything in it took.
func (v *rivals) compareDates(r row, s step, own writtenFields) {
	first := v.firstRows[s.key]
	if first == nil {
		first = append(first, strings.Clone(s.time))
		for _, c := range v.others {
			first = append(first, strings.Clone(r.cell(c.index)))
		}
		v.firstRows[strings.Clone(s.key)] = first
		if v.dates == nil && isAncient(s.time) && slices.ContainsFunc(first[1:], func(cell string) bool { return areOtherDays(cell, s.time) }) {
			v.dates = askForTime(r.line, fmt.Sprintf("has the time %.40q, whose date may only stand in for that of another column", s.time))
		}
		return
	}
	if earlier, _ := splitTime(first[0]); earlier.date != own.date {
		v.ownChanges, v.firstRows = true, nil
		return
	}
	for i, c := range v.others {
		if cell := r.cell(c.index); v.dates == nil && cell != first[i+1] && areOtherDays(cell, first[i+1]) {
			v.dates = askForTime(r.line, fmt.Sprintf("has another date in %q than its case began with, while the date of %q never changes within a case", c.name, v.name))
		}
	}
}

// isAncient reports whether a time is on one of the dates that tools give to a time of day which has none.
func isAncient(text string) bool {
	return slices.ContainsFunc(readingsOf(text), func(r reading) bool { return r.at.Before(time.Unix(24*60*60, 0)) })
}

func areOtherDays(a, b string) bool {
	x, isDate := splitTime(a)
	y, alsoDate := splitTime(b)
	return isDate && alsoDate && x.date != y.date
}

// finish asks what only the whole log can show.
func (v *rivals) finish(timed bool) error {
	if timed {
		v.clock = nil
	}
	if v.ownChanges {
		v.dates = nil
	}
	if v.twentyFour {
		v.halves = nil
	}
	return cmp.Or(v.clock, v.dates, v.halves)
}

func askForTime(line int, doubt string) error {
	return fmt.Errorf("line %d %s, and the order of the rows and every deadline hang on it: "+
		"name the events' time with --time, once for each column that it takes, or pass --no-time if they have none", line, doubt)
}

func isBareDate(text string) bool {
	f, ok := splitTime(text)
	return ok && f.hour == ""
}
