package replay

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
)

// rowReader returns the cells of each row, which are valid until the next call, and the line on which it starts.
type rowReader func() (cells []string, line int, err error)

// newRowReader takes the header's width, or 0 for the header itself.
func newRowReader(in io.Reader, separator rune, width int) rowReader {
	if separator == '\t' || separator == '|' {
		return (&looseRows{in: bufio.NewReader(in), separator: separator, width: width}).read
	}
	rows := quotedRows(in, separator)
	return func() (cells []string, line int, err error) {
		if cells, err = rows.Read(); err == nil {
			line, _ = rows.FieldPos(0)
		}
		return cells, line, err
	}
}

func quotedRows(in io.Reader, separator rune) *csv.Reader {
	rows := csv.NewReader(in)
	rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord = separator, -1, true
	rows.TrimLeadingSpace = separator != '\t'
	return rows
}

// looseRows reads values between tabs or bars. Spreadsheets quote them as in CSV, and other programs take a quote for a letter like any other.
type looseRows struct {
	in          *bufio.Reader
	separator   rune
	width, line int
	ahead       string // a line that was read and not used
}

var quotedCell = regexp.MustCompile(`^"([^"]|"")*"$`)

func (t *looseRows) nextLine() (line string, err error) {
	if t.ahead != "" {
		line, t.ahead = t.ahead, ""
		return line, nil
	}
	t.line++
	line, err = t.in.ReadString('\n')
	if line != "" && errors.Is(err, io.EOF) {
		err = nil
	}
	return line, err
}

func (t *looseRows) read() (cells []string, line int, err error) {
	text, err := t.nextLine()
	if err != nil {
		return nil, 0, err
	}
	line, cells = t.line, strings.Split(strings.TrimSuffix(text, "\n"), string(t.separator))
	if !strings.Contains(text, `"`) {
		return cells, line, nil
	}
	quoted, bad := quotedRows(strings.NewReader(text), t.separator).Read()
	if bad == nil && (len(cells) != t.width || len(quoted) == t.width) {
		return quoted, line, nil
	}
	if errors.Is(bad, csv.ErrQuote) && strings.Count(text, `"`)%2 == 1 {
		if t.ahead, err = t.nextLine(); err != nil && !errors.Is(err, io.EOF) {
			return nil, 0, err
		}
		// Where this line and the next are whole rows, the quote opens nothing.
		if t.ahead != "" && min(len(cells), strings.Count(t.ahead, string(t.separator))+1) < t.width {
			cells, err = t.readQuoted(text, line)
			return cells, line, err
		}
	}
	for i, cell := range cells {
		if cell = strings.TrimSpace(cell); quotedCell.MatchString(cell) {
			cells[i] = strings.ReplaceAll(cell[1:len(cell)-1], `""`, `"`)
		}
	}
	return cells, line, nil
}

// readQuoted reads a row with a quoted value that goes on past its first line.
func (t *looseRows) readQuoted(first string, line int) ([]string, error) {
	unclear := fmt.Errorf("line %d: a value starts with a quote, and the lines below it may be rows or more of that value: "+
		"put the value in quotes, and double the quotes in it", line)
	var text strings.Builder
	text.WriteString(first)
	for quotes := 1; quotes%2 == 1; {
		more, err := t.nextLine()
		if errors.Is(err, io.EOF) {
			return nil, unclear
		} else if err != nil {
			return nil, err
		}
		quotes += strings.Count(more, `"`)
		text.WriteString(more)
	}
	cells, err := quotedRows(strings.NewReader(text.String()), t.separator).Read()
	if err != nil {
		return nil, unclear
	}
	for _, cell := range cells {
		if _, below, _ := strings.Cut(cell, "\n"); strings.ContainsRune(below, t.separator) {
			return nil, unclear
		}
	}
	return cells, nil
}
