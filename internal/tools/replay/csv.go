package replay

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// CSV reads a table that has a header and one row for each event, or for each span.
type CSV struct {
	// Case and Activity name columns. If empty, the usual names are looked for.
	Case, Activity string
	// Time likewise names the time's column, or several whose cells are joined with spaces.
	Time []string
	// Text lists columns whose values are never numbers or booleans.
	Text []string
	// Decimal is the decimal mark, "point" or "comma". If empty, a number that could have either is an error.
	Decimal string
	Order   Order
	Times   Times
	// Spans applies to a table of spans.
	Spans Spans
}

var (
	caseRole     = role{"--case", [][]string{{"caseconceptname"}, {"caseid", "case"}, {"traceid"}}}
	activityRole = role{"--activity", [][]string{{"conceptname"}, {"activity", "activityname"}, {"event"}}}
	timeRole     = role{"--time", [][]string{
		{"timetimestamp"}, {"timestamp", "eventtimestamp", "eventtime", "datetime"}, {"completetimestamp"}, {"time"}, {"date"},
	}}
	dateRole = role{"--time", [][]string{{"date"}}}

	// timeName matches names such as start_time, createdAt and ts, and dateShape most dates that can't be read.
	timeName  = regexp.MustCompile(`(?i:time|(^|[^a-z])(date|ts|at|when|start|end|epoch)$)|[a-z]At$`)
	dateShape = regexp.MustCompile(`\d:\d\d(:\d\d|$| )|\d{4}\D{1,2}\d\d?\D{1,2}\d\d?(\D|$).*\d:\d\d|^\d\d?\.? \pL+\.? \d{4}$|^\d{4}年`)
	// bareClock matches a time of day with no colons, and meridiemName the names of columns that say AM or PM.
	bareClock    = regexp.MustCompile(`^(([01]\d|2[0-3])[0-5]\d|([01]?\d|2[0-3])[0-5]\d[0-5]\d)$`)
	meridiemName = regexp.MustCompile(`ampm|amorpm|meridi[ae][mn]|^(day)?period$`)
	// clockName matches the names of columns that can only be a time of day, as columnKey spells them, and looseClock what those may hold.
	clockName  = regexp.MustCompile(`^((event|start|local)?(hour|hr)(ofday)?|hh(mm(ss)?)?|timeofday|(start|local|clock)time)$`)
	looseClock = regexp.MustCompile(`^([01]?\d|2[0-4])([0-5]\d){0,2}(\D|$)`)
	// hasClock finds a time of day, and isoClock one whose T shows that it counts to 24.
	hasClock = regexp.MustCompile(`(^|[^+-]\b|T|\dt)\d\d?:\d`)
	isoClock = regexp.MustCompile(`\dT\d`)
	// placeholderDate matches a time of day behind the date that a tool gives one which has none, and dateName the names of columns of dates.
	placeholderDate = regexp.MustCompile(`(?i)^(1899\D12\D3[01]|((12|dec)\D3[01]|3[01]\D(12|dec))\D+1899|` +
		newYears + `\D0?1\D0?1|(0?1|jan)\W+(0?1|jan)\D+` + newYears + `)[T ]+\d\d?:\d\d`)
	dateName = regexp.MustCompile(`date|day$`)
	// roundedID is what a spreadsheet makes of a long number.
	roundedID = regexp.MustCompile(`^\d[.,]\d+E\+\d\d$`)
)

// newYears are the years on whose first day tools put such a time.
const newYears = `(0001|1900|1904|1970|2000)`

func checkNotRounded(line int, id string) error {
	if strings.Contains(id, "E+") && roundedID.MatchString(id) {
		return fmt.Errorf("line %d: a spreadsheet has rounded the id %q, which merges it with others: export the column as text", line, id)
	}
	return nil
}

// mayBeTime reports whether a named value could be an event's time. A number could only if its name says so, or it is a recent Unix time.
func mayBeTime(name, value string) bool {
	if !strings.ContainsAny(value, "0123456789") {
		return false
	}
	return timeName.MatchString(name) || !strings.HasSuffix(columnKey(name), "id") && (isTime(value) || dateShape.MatchString(value))
}

// Read implements Format.
func (c CSV) Read(in Text, to *Sink) error {
	t, err := openTable(in, func(h header) bool {
		return c.isSpanTable(h) || h.has(caseRole, c.Case) && h.has(activityRole, c.Activity)
	})
	if err != nil {
		return err
	}
	if c.isSpanTable(t.header) {
		return c.readSpans(t, to)
	}
	if c.Spans != (Spans{}) {
		return fmt.Errorf("--partial, --calls and --awaited are for spans, but there are no columns for a span's id and parent in %q", t.names)
	}
	return c.readCases(t, to)
}

func (c CSV) readCases(t *table, to *Sink) error {
	key, keyErr := t.find(caseRole, c.Case)
	activity, activityErr := t.find(activityRole, c.Activity)
	clock, timeErr := c.timeColumns(t.header)
	if err := cmp.Or(keyErr, activityErr, timeErr); err != nil {
		return err
	}
	columns, err := c.columns(t.header, key, activity, clock.column)
	if err != nil {
		return err
	}
	log, err := newCases(to, c.Order, c.Times, clock.name)
	if err != nil {
		return err
	}
	log.zoneAdvice = joinColumns
	parts := new(unnamedParts)
	if len(c.Time) == 0 {
		parts = newUnnamedParts(columns)
	}
	var buffer attrs
	err = t.each([]int{key, activity}, func(r row) (err error) {
		s := step{line: r.line, key: r.cell(key), activity: r.cell(activity)}
		if err := checkNotRounded(r.line, s.key); err != nil {
			return err
		}
		s.zoneColumn = clock.zones.beside(r)
		s.time, err = clock.read(r, columns)
		if err != nil {
			return err
		}
		parts.add(r, s)
		buffer, err = columns.add(buffer[:0], r)
		if err != nil {
			return err
		}
		s.attrs = buffer
		return log.add(s)
	})
	if err := cmp.Or(err, clock.rival, parts.check(), log.times.checkOffsets(clock.zones)); err != nil {
		return err
	}
	return cmp.Or(log.finish(), columns.finish(to))
}

// timeColumns finds the time in a row.
type timeColumns struct {
	// column is the time's own, or -1, and name is its name. The columns in front are joined to it.
	column int
	name   string
	front  []int
	// date is joined to a time of day that has no date, unless it is -1.
	date int
	// zone is joined behind the time, unless it is -1. The columns in zones may hold one, but were not named.
	zone  int
	zones zoneColumns
	// meridiems are the columns that may say AM or PM, but were not named.
	meridiems []int
	// otherDates are the columns that may have the date, if the time's own is only a placeholder.
	otherDates []int
	// unsure counts down the rows in which to look for a time that has no usual name.
	unsure int
	// timed says that some time has a true time of day. Until then, rival is the error for the first finer time beside one.
	timed bool
	rival error
}

// timeSample is how many rows are searched for such a time.
const timeSample = 1000

func (c CSV) timeColumns(h header) (t *timeColumns, err error) {
	t = &timeColumns{column: -1, date: -1, zone: -1}
	if c.Times.None {
		return t, nil
	}
	for _, name := range c.Time {
		if t.column >= 0 {
			t.front = append(t.front, t.column)
		}
		t.column, err = h.find(timeRole, name)
		if err != nil {
			return nil, err
		}
	}
	for _, z := range zoneColumnsOf(h) {
		if z.index == t.column && len(t.front) > 0 && t.zone < 0 {
			t.zone, t.column, t.front = z.index, t.front[len(t.front)-1], t.front[:len(t.front)-1]
		} else {
			t.zones = append(t.zones, z)
		}
	}
	if len(c.Time) == 0 {
		t.column, err = h.find(timeRole, "")
		t.date, _ = h.find(dateRole, "") // with two, a time of day is refused
	}
	if t.column < 0 {
		t.unsure = timeSample
		return t, err
	}
	t.name = h.names[t.column]
	for i, name := range h.names {
		if meridiemName.MatchString(columnKey(name)) && i != t.column && !slices.Contains(t.front, i) {
			t.meridiems = append(t.meridiems, i)
		}
	}
	if len(c.Time) == 0 {
		t.unsure = timeSample
		for i, name := range h.names {
			if i != t.column && dateName.MatchString(columnKey(name)) {
				t.otherDates = append(t.otherDates, i)
			}
		}
	}
	return t, nil
}

func (t *timeColumns) read(r row, others columns) (string, error) {
	own := r.cell(t.column)
	if len(t.otherDates) > 0 && placeholderDate.MatchString(own) && slices.ContainsFunc(t.otherDates, func(i int) bool { return isOtherDay(r.cell(i), own) }) {
		return "", fmt.Errorf("line %d has the time %.40q, whose date may only stand in for that of another column: "+
			"export the time of day with no date, or name this column with --time if its date is right", r.line, own)
	}
	if err := t.checkRivals(r, own, others); err != nil {
		return "", err
	}
	if t.column >= r.width {
		return "", fmt.Errorf("line %d ends before the column %q: it has lost a value, or was cut short", r.line, t.name)
	}
	text := t.join(r)
	for _, i := range t.meridiems {
		if changesHour(columnKey(r.cell(i)), text) {
			return "", fmt.Errorf("line %d has %s in a column of its own: %s", r.line, r.cell(i), joinColumns)
		}
	}
	return text, nil
}

// isOtherDay reports whether a cell has a date that is not written as a time's own is.
func isOtherDay(cell, own string) bool {
	other, isDate := splitTime(cell)
	f, _ := splitTime(own)
	return isDate && other.date != f.date
}

// join puts the time together from its columns. If a part after the first is missing, and no other has the time of day, there is no time.
func (t *timeColumns) join(r row) string {
	text := r.cell(t.column)
	if len(t.front) > 0 && t.lacksClock(r) {
		return ""
	}
	if text != "" && t.zone >= 0 {
		text = strings.TrimSpace(text + " " + r.cell(t.zone))
	}
	if len(t.front) == 0 && t.date >= 0 && timeOfDay.MatchString(text) {
		return r.cell(t.date) + " " + text
	}
	for _, i := range slices.Backward(t.front) {
		text = strings.TrimSpace(r.cell(i) + " " + text)
	}
	return text
}

func (t *timeColumns) lacksClock(r row) bool {
	missing := false
	for n, i := range append(slices.Clip(t.front), t.column) {
		if hasClock.MatchString(r.cell(i)) {
			return false
		}
		missing = missing || n > 0 && noValue.MatchString(r.cell(i))
	}
	return missing
}

// changesHour reports whether AM or PM makes a time that does not say so itself another than it is on a clock of 24 hours.
func changesHour(half, text string) bool {
	if half == "p" {
		half = "pm"
	}
	if half != "am" && half != "pm" || isoClock.MatchString(text) {
		return false
	}
	f, _ := splitTime(text)
	hour := digits(f.hour)
	return f.half != half && (half == "am" && hour == 12 || half == "pm" && hour >= 1 && hour < 12)
}

// columns lists the columns that become attributes, which are all but the taken ones.
func (c CSV) columns(h header, taken ...int) (all columns, err error) {
	for i, name := range h.names {
		if name != "" && !slices.Contains(taken, i) {
			all = append(all, &column{
				index: i, name: name, decimal: c.Decimal, isText: slices.Contains(c.Text, name), mayGroupWithPoints: h.separator != ',',
			})
		}
	}
	for _, name := range c.Text {
		if !slices.Contains(h.names, name) {
			return nil, fmt.Errorf("--text: there is no column %q in %q", name, h.names)
		}
	}
	return all, nil
}
