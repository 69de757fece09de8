package replay

import (
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

// timeFormat is one way to read a time that does not speak for itself, such as 01/02/26 or 1770000000.
type timeFormat struct {
	name string
	// A date has the places of its year, month and day.
	year, month, day int
	// A number counts units from an epoch. If it is local, it counts on a wall clock, which has no zone.
	unit  time.Duration
	epoch int64 // in Unix seconds
	local bool
}

// timeFormats are the values of Times.Format. The last is never assumed, since any small number fits it.
var timeFormats = []timeFormat{
	{name: "dmy", year: 2, month: 1, day: 0},
	{name: "mdy", year: 2, month: 0, day: 1},
	{name: "ymd", year: 0, month: 1, day: 2},
	{name: "unix", unit: time.Second},
	{name: "unix-ms", unit: time.Millisecond},
	{name: "unix-us", unit: time.Microsecond},
	{name: "unix-ns", unit: time.Nanosecond},
	{name: "excel", unit: 24 * time.Hour, epoch: -2209161600, local: true},
}

// reading is a time as written. If it has no zone, at shows its wall clock in UTC.
type reading struct {
	at      time.Time
	hasZone bool
}

var (
	plainNumber = regexp.MustCompile(`^\d{1,19}([.,]\d+)?$`)
	compactDate = regexp.MustCompile(`^((?:19|20)\d\d)(\d\d)(\d\d)(?:[T ]?(\d\d):?(\d\d)(?::?(\d\d))?([.,]\d+)?(Z|[-+][\d:]+)?)?$`)
	writtenTime = regexp.MustCompile(`^(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*\.?,? )?` +
		`(\d{1,4}|[a-z]{3,9})(?:st|nd|rd|th)?[-/., ]+(\d{1,2}|[a-z]{3,9})(?:st|nd|rd|th)?[-/., ]+(\d{1,4})\.?` +
		`(?:(?:[t:_]|,? | at | ?@ ?| - )(\d{1,2})[:.](\d\d)(?:[:.](\d\d)([.,]\d+)?)? ?(am|pm)?)?` +
		` ?(?:(z|utc|gmt)?([-+]\d\d?(?::?\d\d)?)?)(?: utc)?$`)
	zoneSuffix = regexp.MustCompile(`\[([\w/+-]+)\]$| ((?:[A-Z][a-z]+|US)/[\w/+-]+)$`)
	// packedDate matches what begins with YYYYMMDDhh, YYMMDDhhmm or YYYYDDDhhmmss, where that would be a Unix time from 2033 on.
	packedDate = regexp.MustCompile(`^((199|20\d)\d(0[1-9]|1[0-2])[0-3]\d[0-2]\d|[23]\d(0[1-9]|1[0-2])[0-3]\d[0-2]\d[0-5]\d|20\d\d[0-3]\d\d[0-2]\d[0-5]\d[0-5]\d)`)
	timeOfDay  = regexp.MustCompile(`^\d{1,2}:\d\d`)
)

// writtenFields are the groups of writtenTime.
type writtenFields struct {
	date                                 [3]string
	hour, minute, second, fraction, half string
	zone, offset                         string
	location                             string // an IANA name
}

// splitTime takes a date apart, with its time of day and zone if it has them.
func splitTime(text string) (f writtenFields, ok bool) {
	if m := compactDate.FindStringSubmatch(text); m != nil {
		f = writtenFields{date: [3]string(m[1:4]), hour: m[4], minute: m[5], second: m[6], fraction: m[7], zone: m[8]}
		f.offset = strings.TrimPrefix(f.zone, "Z")
		return f, true
	}
	location := ""
	if m := zoneSuffix.FindStringSubmatch(text); m != nil {
		text, location = strings.TrimSuffix(text, m[0]), m[1]+m[2]
	}
	m := writtenTime.FindStringSubmatch(strings.ToLower(strings.Join(strings.Fields(text), " ")))
	if m == nil || m[4] == "" && m[10] != "" {
		return f, false
	}
	return writtenFields{[3]string(m[1:4]), m[4], m[5], m[6], m[7], m[8], m[9], m[10], location}, true
}

// readDate reads the fields in this format. A year of four digits in front, or a month's name beside one, fits every format.
func (t timeFormat) readDate(f writtenFields) (r reading, ok bool) {
	named := func(i int) bool { return f.date[i][0] >= 'a' }
	switch {
	case len(f.date[0]) == 4 && !named(0):
		t = timeFormat{year: 0, month: 1, day: 2}
	case named(0):
		t = timeFormat{year: 2, month: 0, day: 1}
	case named(1) && len(f.date[2]) == 4:
		t = timeFormat{year: 2, month: 1, day: 0}
	case t.unit != 0:
		return r, false
	}
	year, month, day := f.date[t.year], f.date[t.month], f.date[t.day]
	yearLayout, monthLayout := "2006", "1"
	if len(year) == 2 {
		yearLayout = "06"
	}
	if month == "sept" {
		month = "sep"
	}
	if named(t.month) {
		monthLayout = "January"
		if len(month) == 3 {
			monthLayout = "Jan"
		}
	}
	date, err := time.Parse(yearLayout+" "+monthLayout+" 2", year+" "+month+" "+day)
	hour, minute, second := digits(f.hour), digits(f.minute), digits(f.second)
	if err != nil || hour > 23 || minute > 59 || second > 60 || f.half != "" && hour > 12 {
		return r, false
	}
	switch f.half {
	case "am":
		hour %= 12
	case "pm":
		hour = hour%12 + 12
	}
	nanos := digits((strings.TrimLeft(f.fraction, ".,") + "000000000")[:9])
	zone := time.UTC
	if f.offset != "" {
		east := digits(strings.ReplaceAll(f.offset[1:], ":", ""))
		if len(f.offset) <= len("+00") {
			east *= 100
		}
		// Three digits may be minutes, as -300 is for New York.
		if east/100 > 23 || east%100 > 59 || len(f.offset) == len("-300") {
			return r, false
		}
		seconds := east/100*3600 + east%100*60
		if f.offset[0] == '-' {
			seconds = -seconds
		}
		zone = time.FixedZone("", seconds)
	}
	r = reading{time.Date(date.Year(), date.Month(), date.Day(), hour, minute, second, nanos, zone), f.zone+f.offset != ""}
	if r.hasZone || f.location == "" {
		return r, true
	}
	if zone, err = loadZone(f.location); err != nil {
		return r, false
	}
	earlier, later, _ := inZone(r.at, zone)
	return reading{earlier, true}, earlier.Equal(later)
}

// zones has the result of loadZone for each name, since a log may name one on every line.
var zones sync.Map

func loadZone(name string) (*time.Location, error) {
	known, _ := zones.Load(name)
	if zone, ok := known.(*time.Location); ok {
		return zone, nil
	}
	zone, err := time.LoadLocation(name)
	if err == nil {
		zones.Store(name, zone)
	}
	return zone, err
}

// digits is the value of a group of digits, or 0 if it is empty.
func digits(text string) int {
	n, _ := strconv.Atoi(text)
	return n
}

// readNumber reads a plainNumber in this format.
func (t timeFormat) readNumber(text string) (r reading, ok bool) {
	count, ok := new(big.Rat).SetString(strings.Replace(text, ",", ".", 1))
	if !ok || t.unit == 0 {
		return r, false
	}
	count.Mul(count, big.NewRat(int64(t.unit), 1))
	nanos := new(big.Int).Quo(count.Num(), count.Denom())
	if !nanos.IsInt64() {
		return r, false
	}
	at := time.Unix(t.epoch, nanos.Int64()).UTC()
	if t.local { // a fraction of a day is seldom exact
		at = at.Round(time.Millisecond)
	}
	return reading{at, !t.local}, true
}

// isRecent says whether a number may be taken for this time with no format named.
// The span is short enough that a number fits it in one unit at most.
// As nanoseconds, the ticks of .NET would fit its start, and run a hundred times too slowly.
func (t timeFormat) isRecent(at time.Time) bool {
	return at.Year() >= 1990 && at.Year() < 2100 && (t.unit != time.Nanosecond || at.Year() > 1990)
}
