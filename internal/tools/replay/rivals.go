package replay

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// checkRivals refuses a row whose time was not named, if another column may have a better one.
// A midnight may be a true time, so its rivals count only if the log turns out to have no other times.
func (t *timeColumns) checkRivals(r row, own string, others columns) error {
	if t.unsure == 0 && t.rival == nil || t.column >= 0 && t.column != t.date && noValue.MatchString(own) {
		return nil
	}
	bare := isBareDate(own) || noValue.MatchString(own)
	if !bare && !t.mayBeDate(own) {
		t.timed, t.rival = true, nil
	}
	if t.timed && !bare && t.column != t.date {
		t.unsure = 0
	}
	if t.unsure == 0 {
		return nil
	}
	if bare || !slices.ContainsFunc(others, func(c *column) bool { return isHourZero(c.name, r.cell(c.index)) }) {
		t.unsure-- // or else only a later hour can show whether the times have it
	}
	var sure, perhaps []string
	for _, other := range others {
		cell := r.cell(other.index)
		finer, part := t.isFiner(other.name, cell), isPartOf(own, other.name, cell)
		switch {
		case finer && (bare || t.column == t.date), part && bare:
			sure = append(sure, other.name)
		case !t.timed && (part || finer && !isMidnight(cell)):
			perhaps = append(perhaps, other.name)
		}
	}
	t.rival = cmp.Or(t.rival, rivalError(r, perhaps))
	return rivalError(r, sure)
}

func rivalError(r row, names []string) error {
	if len(names) == 0 {
		return nil
	}
	return fmt.Errorf("line %d may have its time in %q, and the order of the rows and every deadline hang on it: "+
		"name the events' time with --time, once for each column that it takes, or pass --no-time if they have none", r.line, names)
}

// isFiner reports whether another column's cell may be the event's time. Beside a date, other dates are common, and don't count.
func (t *timeColumns) isFiner(name, cell string) bool {
	isUnix := plainNumber.MatchString(cell) && isTime(cell) && (t.column == t.date || timeName.MatchString(name))
	written, _ := splitTime(cell)
	finer := hasClock.MatchString(cell) || written.hour != "" && !plainNumber.MatchString(cell) || isUnix || bareClock.MatchString(cell) && strings.Contains(columnKey(name), "time")
	return mayBeTime(name, cell) && (t.column < 0 || finer)
}

// isPartOf reports whether a cell may hold the time of day that a date lacks: as an hour, or under any name as a Unix time on that date.
func isPartOf(date, name, cell string) bool {
	if clockName.MatchString(columnKey(name)) && looseClock.MatchString(cell) {
		return !slices.ContainsFunc(readingsOf(date), func(own reading) bool {
			return !isBareDate(date) && (own.at.Hour() == 0 && isHourZero(name, cell) || strconv.Itoa(own.at.Hour()) == strings.TrimPrefix(cell, "0"))
		})
	}
	if _, isWritten := splitTime(cell); isWritten || !plainNumber.MatchString(cell) { // an order's number may begin with its date
		return false
	}
	const widestZone = 14 * time.Hour
	return slices.ContainsFunc(readingsOf(cell), func(unix reading) bool {
		return slices.ContainsFunc(readingsOf(date), func(day reading) bool {
			since := unix.at.Sub(day.at)
			return since != 0 && since >= -widestZone && since < 24*time.Hour+widestZone
		})
	})
}

func isHourZero(name, cell string) bool {
	return (cell == "0" || cell == "00") && clockName.MatchString(columnKey(name))
}

// mayBeDate reports whether a time may stand for a whole day. In the column date, so may a count of days, or the midnight of another zone.
func (t *timeColumns) mayBeDate(own string) bool {
	offTheHour := func(r reading) bool { return r.at.Minute() > 0 || r.at.Second() > 0 }
	return isMidnight(own) || t.column == t.date && !slices.ContainsFunc(readingsOf(own), offTheHour)
}

func isBareDate(text string) bool {
	f, ok := splitTime(text)
	return ok && f.hour == ""
}

// isMidnight reports whether a written time is 0:00 on its own clock.
func isMidnight(text string) bool {
	f, ok := splitTime(text)
	hour := digits(f.hour)
	return ok && (hour == 0 && f.half != "pm" || hour == 12 && f.half == "am") && strings.Trim(f.minute+f.second+f.fraction, "0.,") == ""
}
