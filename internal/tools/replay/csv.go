package replay

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// CSV reads a process log that has a header and one row for each event.
type CSV struct {
	// Case, Activity and Time name columns. If empty, the usual names are looked for.
	Case, Activity, Time string
	// Text lists columns whose values are never numbers or booleans.
	Text []string
	// Decimal is the decimal mark, "point" or "comma". If empty, a number with a comma is an error.
	Decimal string
	// FileOrder takes a case's rows from top to bottom even if their times go backwards, which is otherwise an error.
	FileOrder bool
}

// The usual column names, best first, as columnKey spells them.
var (
	caseColumns     = []string{"caseconceptname", "caseid", "case", "traceid"}
	activityColumns = []string{"conceptname", "activity", "activityname", "event"}
	timeColumns     = []string{"timetimestamp", "timestamp", "completetimestamp", "time", "date"}
)

// headerWindow is how far into the file the header may be.
const headerWindow = 256 << 10

// header is the row that names the columns.
type header struct {
	line                 int
	separator            rune
	names                []string
	key, activity, stamp int // columns; stamp is -1 if there is none
}

// Read implements Format.
func (c CSV) Read(in io.Reader, to *Sink) error {
	buffered := bufio.NewReaderSize(in, headerWindow)
	start, err := buffered.Peek(headerWindow)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	h, offset, err := c.findHeader(string(start))
	if err != nil {
		return err
	}
	columns, err := c.columns(h)
	if err != nil {
		return err
	}
	_, _ = buffered.Discard(offset) // it was peeked
	// Blank lines stand in for those above the header, so that line numbers are the file's.
	rows := newRowReader(io.MultiReader(strings.NewReader(strings.Repeat("\n", h.line-1)), buffered), h.separator)
	log := newCases(to, c.FileOrder)
	var buffer attrs
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		}
		line, _ := rows.FieldPos(0)
		if row = trimRow(row); len(row) == 0 || slices.Equal(row, h.names) {
			continue
		}
		s, err := h.step(line, row, columns, buffer[:0])
		if err != nil {
			return err
		}
		if err := log.add(row[h.key], s); err != nil {
			return err
		}
		buffer = s.attrs
	}
	log.finish()
	for _, column := range columns {
		column.finish(to)
	}
	return nil
}

func newRowReader(in io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(in)
	rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord = separator, -1, true
	rows.TrimLeadingSpace = separator != '\t'
	return rows
}

// trimRow removes space around each cell, and empty cells from the end.
func trimRow(row []string) []string {
	for i := range row {
		row[i] = strings.TrimSpace(row[i])
	}
	for len(row) > 0 && row[len(row)-1] == "" {
		row = row[:len(row)-1]
	}
	return row
}

// findHeader looks for the first line that, with some separator, names the case
// and activity columns. Lines above it, such as a title, are no part of the table.
func (c CSV) findHeader(text string) (h header, offset int, err error) {
	for line := range strings.Lines(text) {
		h.line++
		for _, h.separator = range ",;\t|" {
			row, _ := newRowReader(strings.NewReader(line), h.separator).Read()
			h.names = trimRow(row)
			h.key, h.activity = findColumn(h.names, c.Case, caseColumns), findColumn(h.names, c.Activity, activityColumns)
			if h.key < 0 || h.activity < 0 {
				continue
			}
			if h.stamp = findColumn(h.names, c.Time, timeColumns); h.stamp < 0 && c.Time != "" {
				return h, 0, fmt.Errorf("--time: there is no column %q in %q", c.Time, h.names)
			}
			if strings.Contains(strings.TrimSpace(line), "\r") {
				return h, 0, errors.New("lines end in a carriage return alone: save the file with LF or CRLF line ends")
			}
			return h, offset, nil
		}
		offset += len(line)
	}
	first, _, _ := strings.Cut(strings.TrimSpace(text), "\n")
	return h, 0, fmt.Errorf("found no header with a case column and an activity column: "+
		"name them with --case and --activity (the file starts with %.200q)", first)
}

// findColumn returns the index of the wanted column, or of the best of the usual ones, or -1.
func findColumn(names []string, wanted string, usual []string) int {
	if wanted != "" {
		if i := slices.Index(names, wanted); i >= 0 {
			return i
		}
		usual = []string{columnKey(wanted)}
	}
	for _, key := range usual {
		if i := slices.IndexFunc(names, func(name string) bool { return key != "" && columnKey(name) == key }); i >= 0 {
			return i
		}
	}
	return -1
}

// columnKey makes "Case ID", "case_id" and "CaseID" the same.
func columnKey(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// columns lists the columns that become attributes.
func (c CSV) columns(h header) ([]*column, error) {
	var columns []*column
	for i, name := range h.names {
		if !utf8.ValidString(name) {
			return nil, notUTF8(h.line)
		}
		if name != "" && slices.Index(h.names, name) < i {
			return nil, fmt.Errorf("line %d: two columns are named %q", h.line, name)
		}
		if name != "" && i != h.key && i != h.activity && i != h.stamp {
			columns = append(columns, &column{index: i, name: name, decimal: c.Decimal, isText: slices.Contains(c.Text, name)})
		}
	}
	for _, name := range c.Text {
		if !slices.Contains(h.names, name) {
			return nil, fmt.Errorf("--text: there is no column %q in %q", name, h.names)
		}
	}
	return columns, nil
}

func (h header) step(line int, row []string, columns []*column, buffer attrs) (s step, err error) {
	if len(row) > len(h.names) {
		return s, fmt.Errorf("line %d has %d values, but the header has %d: put quotes around a value that holds %q",
			line, len(row), len(h.names), h.separator)
	}
	if slices.ContainsFunc(row, func(cell string) bool { return !utf8.ValidString(cell) }) {
		return s, notUTF8(line)
	}
	cell := func(i int) string {
		if i < 0 || i >= len(row) {
			return ""
		}
		return row[i]
	}
	for _, i := range [...]int{h.key, h.activity} {
		if cell(i) == "" {
			return s, fmt.Errorf("line %d has no value for %q", line, h.names[i])
		}
	}
	// A no-break space looks like the space in a rule, but would never match it.
	s = step{line: line, activity: strings.ReplaceAll(cell(h.activity), "\u00a0", " "), time: cell(h.stamp), attrs: buffer}
	for _, column := range columns {
		if s.attrs, err = column.add(s.attrs, line, cell(column.index)); err != nil {
			return s, err
		}
	}
	return s, nil
}
