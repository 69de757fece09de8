package replay

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
)

// headerWindow is how far into the file the header may be.
const headerWindow = 256 << 10

// table reads the rows below a header.
type table struct {
	header
	rows rowReader
	// Rows may have empty cells past the header's only if all do, since otherwise a value was split in two.
	wide, other rowWidth
}

// header is the row that names the columns.
type header struct {
	line      int
	separator rune
	names     []string
	width     int // with the empty cells at its end
}

type rowWidth struct{ line, cells int }

// row is a line of a table, with no space around its cells and no empty cells at its end.
type row struct {
	line  int
	cells []string
	width int // as written
}

// cell returns "" for a column that is absent, or -1.
func (r row) cell(i int) string {
	if i < 0 || i >= len(r.cells) {
		return ""
	}
	return r.cells[i]
}

// openTable looks for the first line that, with some separator, is a header. Lines above it, such as a title, are no part of the table.
func openTable(in io.Reader, isHeader func(header) bool) (*table, error) {
	buffered := bufio.NewReaderSize(in, headerWindow)
	start, err := buffered.Peek(headerWindow)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	var h header
	offset := 0
	for line := range strings.Lines(string(start)) {
		h.line++
		offset += len(line)
		for _, h.separator = range ",;\t|" {
			cells, _, _ := newRowReader(strings.NewReader(line), h.separator, 0)()
			h.names, h.width = trimRow(cells), len(cells)
			if !isHeader(h) {
				continue
			}
			_, _ = buffered.Discard(offset) // it was peeked
			// Blank lines stand in for those so far, so that line numbers are the file's.
			rest := io.MultiReader(strings.NewReader(strings.Repeat("\n", h.line)), buffered)
			return &table{header: h, rows: newRowReader(rest, h.separator, h.width)}, h.check()
		}
	}
	first, _, _ := strings.Cut(strings.TrimSpace(string(start)), "\n")
	return nil, fmt.Errorf("found no header with a case column and an activity column: "+
		"name them with --case and --activity (the file starts with %.200q)", first)
}

func (h header) check() error {
	for _, name := range h.names {
		if err := checkText(h.line, name); err != nil {
			return err
		}
	}
	return nil
}

// trimRow removes space around each cell, and empty cells from the end.
func trimRow(cells []string) []string {
	for i := range cells {
		// Files that were joined keep their byte-order marks, pasted text may hold spaces of no width, and some exports pad with NULs.
		cells[i] = strings.TrimFunc(cells[i], func(r rune) bool { return unicode.IsSpace(r) || r == '\ufeff' || r == '\u200b' || r == 0 })
	}
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// each calls take with every row but blank ones and repeats of the header. The row must have values in the required columns.
func (t *table) each(required []int, take func(row) error) error {
	for {
		cells, line, err := t.rows()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		r := row{line: line, cells: trimRow(cells), width: len(cells)}
		if len(r.cells) == 0 || slices.Equal(r.cells, t.names) {
			continue
		}
		if err := t.checkRow(r, required); err != nil {
			return err
		}
		if err := take(r); err != nil {
			return err
		}
	}
}

func (t *table) checkRow(r row, required []int) error {
	if r.width > t.width && r.width > t.wide.cells {
		if t.wide.line > 0 {
			t.other = t.wide
		}
		t.wide = rowWidth{r.line, r.width}
	} else if r.width != t.wide.cells {
		t.other = rowWidth{r.line, r.width}
	}
	const tooWide = "line %d has %d values, but the header has %d: put quotes around a value that holds %q"
	switch {
	case len(r.cells) > len(t.names):
		return fmt.Errorf(tooWide, r.line, len(r.cells), len(t.names), t.separator)
	case t.wide.line > 0 && t.other.line > 0:
		return fmt.Errorf(tooWide, t.wide.line, t.wide.cells, t.width, t.separator)
	}
	for _, cell := range r.cells {
		if err := checkText(r.line, cell); err != nil {
			return err
		}
	}
	for _, i := range required {
		if r.cell(i) == "" {
			return fmt.Errorf("line %d has no value for %q", r.line, t.names[i])
		}
	}
	if !slices.ContainsFunc(required, func(i int) bool { return !slices.Contains(t.names, r.cell(i)) }) {
		return fmt.Errorf("line %d is a header with other columns than line %d: give all parts of the file the same columns", r.line, t.line)
	}
	return nil
}

// role is what a column may be used for.
type role struct {
	flag string
	// usual has groups of names, as columnKey spells them, with the surest group first.
	usual [][]string
}

// candidates returns the wanted column, or else those of the first group of usual names that has any.
func (h header) candidates(r role, wanted string) (found []int) {
	if named := h.named(wanted); wanted != "" && named != nil {
		return named
	}
	groups := r.usual
	if wanted != "" {
		groups = [][]string{{columnKey(wanted)}}
	}
	for _, group := range groups {
		for i, name := range h.names {
			if key := columnKey(name); key != "" && slices.Contains(group, key) {
				found = append(found, i)
			}
		}
		if len(found) > 0 {
			break
		}
	}
	return found
}

// named returns all columns with a name.
func (h header) named(wanted string) (found []int) {
	for i, name := range h.names {
		if name == wanted {
			found = append(found, i)
		}
	}
	return found
}

func (h header) has(r role, wanted string) bool { return len(h.candidates(r, wanted)) > 0 }

// find returns the column for a role, or -1 if there is none and none was wanted.
func (h header) find(r role, wanted string) (int, error) {
	switch found := h.candidates(r, wanted); {
	case len(found) == 1:
		return found[0], nil
	case len(found) > 1 && h.names[found[0]] == h.names[found[1]]:
		return -1, fmt.Errorf("line %d: two columns are named %q: rename one", h.line, h.names[found[0]])
	case len(found) > 1 && r.flag == "":
		return -1, fmt.Errorf("the columns %q and %q mean the same: rename one", h.names[found[0]], h.names[found[1]])
	case len(found) > 1:
		return -1, fmt.Errorf("both %q and %q may be meant: choose one with %s", h.names[found[0]], h.names[found[1]], r.flag)
	case wanted != "":
		return -1, fmt.Errorf("%s: there is no column %q in %q", r.flag, wanted, h.names)
	}
	return -1, nil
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
