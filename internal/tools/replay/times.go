package replay

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // for machines that have no zone files
)

// Times says how to read a log's times.
type Times struct {
	// Format names one of timeFormats. If empty, the log's own values must rule out all but one.
	Format string
	// Zone is an IANA name, for times that have no zone. If empty, they are UTC, and can't stand beside times that have one.
	Zone string
	// RepeatedHour is "first" or "second", for a time that the zone's clocks showed twice. If empty, such a time is unclear.
	RepeatedHour string
	// None leaves the events without times.
	None bool
}

// noValue matches what programs write for a missing time.
var noValue = regexp.MustCompile(`^(?i:|-|na|n/a|nat|nan|null|none|\\N)$`)

// timeReader reads one log's times, and finds their format by ruling the others out.
type timeReader struct {
	formats []timeFormat // those that fit every value so far
	named   bool
	zone    *time.Location
	// repeatedHour is that of Times.
	repeatedHour string
	// doubt is set while the formats disagree about some value. Until it is cleared, what read returns does not count.
	doubt error
	// These are lines: the latest that ruled a format out, and the first of each kind.
	narrowed, zoned, unzoned int
	timeless                 tally
}

func (t Times) reader() (*timeReader, error) {
	r := &timeReader{formats: timeFormats[:len(timeFormats)-1], named: t.Format != "", repeatedHour: t.RepeatedHour}
	if r.named {
		i := slices.IndexFunc(timeFormats, func(f timeFormat) bool { return f.name == t.Format })
		if i < 0 {
			return nil, fmt.Errorf("--time-format must be %s", formatNames(timeFormats))
		}
		r.formats = timeFormats[i : i+1]
	}
	if t.Zone != "" {
		zone, err := time.LoadLocation(t.Zone)
		if err != nil {
			return nil, fmt.Errorf("--time-zone: %q is not a name such as UTC or Europe/Amsterdam", t.Zone)
		}
		r.zone = zone
	}
	return r, nil
}

func formatNames(formats []timeFormat) string {
	var names []string
	for _, f := range formats {
		names = append(names, f.name)
	}
	return strings.Join(names[:len(names)-1], ", ") + " or " + names[len(names)-1]
}

// read returns the time of the event on a line, or the zero time if it has none.
func (r *timeReader) read(line int, text string) (time.Time, error) {
	if len(text) <= len("null") && noValue.MatchString(text) {
		return time.Time{}, nil
	}
	found, err := r.narrow(line, text)
	if err != nil {
		return time.Time{}, err
	}
	if found.hasZone {
		r.zoned = cmp.Or(r.zoned, line)
	} else {
		r.unzoned = cmp.Or(r.unzoned, line)
	}
	switch {
	case r.zone == nil && r.zoned > 0 && r.unzoned > 0:
		return time.Time{}, fmt.Errorf("the time on line %d has a zone, and the one on line %d has none: name its zone with --time-zone", r.zoned, r.unzoned)
	case found.hasZone || r.zone == nil || r.doubt != nil:
		return found.at, nil
	}
	first, second, shown := inZone(found.at, r.zone)
	switch {
	case first.Equal(second), shown && r.repeatedHour == "first":
		return first, nil
	case shown && r.repeatedHour == "second":
		return second, nil
	case shown:
		return first, unclearTime{second, fmt.Errorf("line %d: the clocks of %s showed %q twice: pass --repeated-hour first or second, or write its offset after it, as in +01:00", line, r.zone, text)}
	}
	return first, unclearTime{second, fmt.Errorf("line %d: the clocks of %s skipped %q: write its offset after it, as in +01:00, or pass another --time-zone", line, r.zone, text)}
}

// unclearTime comes with the earlier of two instants that a time may stand for, and has the later.
type unclearTime struct {
	latest time.Time
	error
}

// readAlone reads a time that says nothing of the log's format. It returns the zero time unless there is just one reading.
func (r *timeReader) readAlone(text string) time.Time {
	alone := timeReader{formats: timeFormats[:len(timeFormats)-1], zone: r.zone, repeatedHour: r.repeatedHour}
	if at, err := alone.read(0, text); err == nil && alone.doubt == nil {
		return at
	}
	return time.Time{}
}

// readBeside reads a date with a time of day from another column. It returns the zero time unless the log leaves it just one reading.
func (r *timeReader) readBeside(text string) time.Time {
	for _, formats := range [...][]timeFormat{timeFormats[:len(timeFormats)-1], r.formats} {
		beside := timeReader{formats: formats, zone: r.zone, repeatedHour: r.repeatedHour, zoned: r.zoned, unzoned: r.unzoned}
		if at, err := beside.read(1, text); err == nil && beside.doubt == nil {
			return at
		}
	}
	return time.Time{}
}

// writtenStamp is a time as a log has it, and where to put it.
type writtenStamp struct {
	line int
	text string
	to   *time.Time
}

// readAll reads all of a log's times. It goes through them twice, since the last may settle the format of the first.
func (r *timeReader) readAll(stamps []writtenStamp) (err error) {
	for range 2 {
		for _, s := range stamps {
			*s.to, err = r.read(s.line, s.text)
			if err != nil {
				return err
			}
		}
	}
	return r.doubt
}

// narrow reads a value, and rules out the formats that it does not fit.
func (r *timeReader) narrow(line int, text string) (reading, error) {
	if at, err := time.Parse(time.RFC3339, text); err == nil {
		return reading{at, true}, nil
	}
	fits, readings := r.readings(text)
	if len(fits) == 0 {
		return reading{}, r.unreadable(line, text)
	}
	if len(fits) < len(r.formats) {
		r.formats, r.narrowed = fits, line
	}
	agree := !slices.ContainsFunc(readings, func(other reading) bool { return !other.at.Equal(readings[0].at) })
	if len(fits) == 1 {
		r.doubt = nil
	} else if !agree && r.doubt == nil {
		r.doubt = fmt.Errorf("line %d: the date %q can be read in more than one way, and no other line settles it: pass --time-format %s",
			line, text, formatNames(fits))
	}
	return readings[0], nil
}

func (r *timeReader) readings(text string) (fits []timeFormat, readings []reading) {
	fields, isDate := splitTime(text)
	isNumber := plainNumber.MatchString(text)
	for _, format := range r.formats {
		var found reading
		ok := false
		if isNumber && format.unit != 0 {
			found, ok = format.readNumber(text)
			ok = ok && (r.named || format.isRecent(found.at) && !packedDate.MatchString(text))
		} else if isDate {
			found, ok = format.readDate(fields)
		}
		if ok {
			fits, readings = append(fits, format), append(readings, found)
		}
	}
	return fits, readings
}

func (r *timeReader) unreadable(line int, text string) error {
	const otherwise = "name another time with --time, or pass --no-time to take the log's order unchecked and measure no deadline"
	switch {
	case r.named:
		return fmt.Errorf("line %d: the time %.60q does not fit --time-format %s", line, text, r.formats[0].name)
	case isTime(text):
		return fmt.Errorf("line %d: the time %.60q is in another format than the one on line %d: write all in one format, %s", line, text, r.narrowed, otherwise)
	case plainNumber.MatchString(text):
		return fmt.Errorf("line %d: the time %.60q is a number of unknown units: pass --time-format unix (seconds), unix-ms, unix-us, unix-ns or excel (days), %s", line, text, otherwise)
	case timeOfDay.MatchString(text):
		return fmt.Errorf("line %d: the time %.60q has no date: join two columns with --time DATE --time TIME, %s", line, text, otherwise)
	}
	return fmt.Errorf("line %d: can't read the time %.60q: write it as in 2026-01-31 14:05:00+01:00, %s", line, text, otherwise)
}

// isTime reports whether a value fits any format that needs no naming.
func isTime(text string) bool { return len(readingsOf(text)) > 0 }

// readingsOf reads a value in each such format that it fits.
func readingsOf(text string) []reading {
	r, _ := Times{}.reader()
	_, readings := r.readings(text)
	return readings
}

// inZone finds the instants that a wall time, which is given in UTC, stands for. They differ if the zone's clocks showed it twice, or not at all.
func inZone(wall time.Time, zone *time.Location) (first, second time.Time, shown bool) {
	var candidates, shownAt []time.Time
	for _, near := range [...]time.Duration{-24 * time.Hour, 24 * time.Hour} {
		_, offset := wall.Add(near).In(zone).Zone()
		candidate := wall.Add(-time.Duration(offset) * time.Second).In(zone)
		if _, actual := candidate.Zone(); actual == offset {
			shownAt = append(shownAt, candidate)
		}
		candidates = append(candidates, candidate)
	}
	if shownAt != nil {
		candidates = shownAt
	}
	return slices.MinFunc(candidates, time.Time.Compare), slices.MaxFunc(candidates, time.Time.Compare), shownAt != nil
}

// count takes note of an event that is handed on with this time.
func (r *timeReader) count(line int, at time.Time) {
	if at.IsZero() {
		r.timeless.add(line)
	}
}

// finish says what the times leave open.
func (r *timeReader) finish(to *Sink) {
	switch {
	case r.timeless.count > 0 && r.zoned+r.unzoned == 0:
		to.Note("the events have no times, so `within` is not measured")
	case r.timeless.count > 0:
		to.Note("%d events have no time, first on line %d; `within` is not measured for them", r.timeless.count, r.timeless.line)
	}
	if r.unzoned > 0 && r.zone == nil {
		to.Note("the times have no zone and were read as UTC; pass --time-zone if the clocks changed for summer time")
	}
}

// timeText is a time as rules read it. All are in UTC, so that equal times are equal texts.
func timeText(at time.Time) string { return at.UTC().Format(time.RFC3339Nano) }
