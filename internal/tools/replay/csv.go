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
	// Lists says that columns with one name make a list. They could also be unrelated, as those of a join are.
	Lists bool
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
	// meridiemName matches the names of columns that say AM or PM.
	meridiemName = regexp.MustCompile(`ampm|amorpm|meridi[ae][mn]|^(day)?period$`)
	// hasClock finds a time of day, and isoClock one whose T shows that it counts to 24.
	hasClock = regexp.MustCompile(`(^|[^+-]\b|T|\dt)\d\d?:\d`)
	isoClock = regexp.MustCompile(`\dT\d`)
	// roundedID is what a spreadsheet makes of a long number.
	roundedID = regexp.MustCompile(`^\d[.,]\d+E\+\d\d$`)
)

func checkNotRounded(line int, id string) error {
	if strings.Contains(id, "E+") && roundedID.MatchString(id) {
		return fmt.Errorf("line %d: a spreadsheet has rounded the id %q, which merges it with others: export the column as text", line, id)
	}
	return nil
}

// checkKey refuses a cell that would make one case of several.
func (c CSV) checkKey(h header, r row, column int) error {
	if key := r.cell(column); key != "" && len(key) <= len("null") && noValue.MatchString(key) && !slices.Contains(c.Text, h.names[column]) {
		return fmt.Errorf("line %d has no value for %q, only %s: remove such rows, or pass --text with the column's name if that is a case's name", r.line, h.names[column], key)
	}
	return checkNotRounded(r.line, r.cell(column))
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
	for _, column := range columns {
		column.times = log.times
	}
	rivals := clock.rivalsAmong(columns)
	var buffer attrs
	err = t.each([]int{key, activity}, func(r row) (err error) {
		s := step{line: r.line, key: r.cell(key), activity: r.cell(activity)}
		if err := c.checkKey(t.header, r, key); err != nil {
			return err
		}
		s.zoneColumn = clock.zones.beside(r)
		s.time, err = clock.read(r)
		if err == nil && len(c.Time) == 0 && !c.Times.None {
			err = rivals.add(r, s)
		}
		if err != nil {
			return err
		}
		if log.steps == 0 { // other columns of times go by its format and zone
			err = log.readTime(&s)
		}
		if err == nil {
			buffer, err = columns.add(buffer[:0], r)
		}
		if err != nil {
			return err
		}
		s.attrs = buffer
		return log.add(s)
	})
	if err := cmp.Or(err, rivals.finish(log.days.timed), log.times.checkOffsets(clock.zones)); err != nil {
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
	// joined and whole say that some time has needed that date, and that some has had its own. borrowed is a line that has had only that date, or 0.
	joined, whole bool
	borrowed      int
	// zone is joined behind the time, unless it is -1. The columns in zones may hold one, but were not named.
	zone  int
	zones zoneColumns
	// meridiems are the columns that may say AM or PM, but were not named.
	meridiems []int
}

// timeSample is how many rows are searched for a time that has no usual name, or for a time of day.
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
		return t, err
	}
	t.name = h.names[t.column]
	for i, name := range h.names {
		if meridiemName.MatchString(columnKey(name)) && i != t.column && !slices.Contains(t.front, i) {
			t.meridiems = append(t.meridiems, i)
		}
	}
	return t, nil
}

func (t *timeColumns) read(r row) (string, error) {
	if t.column >= r.width {
		return "", fmt.Errorf("line %d ends before the column %q: it has lost a value, or was cut short", r.line, t.name)
	}
	text, err := t.weighDate(r, t.join(r))
	if err != nil {
		return "", err
	}
	for _, i := range t.meridiems {
		if changesHour(columnKey(r.cell(i)), text) {
			return "", fmt.Errorf("line %d has %s in a column of its own: %s", r.line, r.cell(i), joinColumns)
		}
	}
	return text, nil
}

// weighDate lets the column of dates stand in for a missing time only if it is a part of the other times.
func (t *timeColumns) weighDate(r row, text string) (string, error) {
	if len(t.front) > 0 || t.date < 0 || t.joined {
		return text, nil
	}
	switch own := r.cell(t.column); {
	case timeOfDay.MatchString(own):
		t.joined = true
	case !noValue.MatchString(own):
		t.whole = true
	case t.whole:
		return "", nil
	case text != "":
		t.borrowed = r.line
	}
	if t.whole && t.borrowed > 0 {
		return "", askForTime(t.borrowed, "has no time, but a date in another column")
	}
	return text, nil
}

// join puts the time together from its columns. If a part after the first is missing, and no other has the time of day, only a date can be left.
func (t *timeColumns) join(r row) string {
	text := r.cell(t.column)
	if len(t.front) > 0 && t.lacksClock(r) {
		return dateIn(r, t.front)
	}
	if len(t.front) == 0 && t.date >= 0 && noValue.MatchString(text) {
		return dateIn(r, []int{t.date})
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

// dateIn returns the bare date that the first of some columns make up, or "".
func dateIn(r row, columns []int) (date string) {
	for _, i := range columns {
		if date = strings.TrimSpace(date + " " + r.cell(i)); noValue.MatchString(r.cell(i)) {
			break
		} else if isBareDate(date) {
			return date
		}
	}
	return ""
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
		if same := h.named(name); name != "" && !slices.Contains(taken, i) {
			if len(same) > 1 && !c.Lists {
				return nil, fmt.Errorf("several columns are named %q: rename them, or pass --lists to make one list of their values", name)
			}
			all = append(all, &column{
				index: i, name: name, decimal: c.Decimal, isText: slices.Contains(c.Text, name), mayGroupWithPoints: h.separator != ',',
				listed: len(same) > 1, first: same[0],
			})
		}
	}
	slices.SortStableFunc(all, func(a, b *column) int { return a.first - b.first })
	for _, name := range c.Text {
		if !slices.Contains(h.names, name) {
			return nil, fmt.Errorf("--text: there is no column %q in %q", name, h.names)
		}
	}
	return all, nil
}
