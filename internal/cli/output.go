package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

// progressInterval is the least time between two progress lines.
const progressInterval = 100 * time.Millisecond

// Output is where a command reads and writes. Results go to Stdout: tables if
// Terminal is set, else JSON lines. Notes and progress go to Stderr.
type Output struct {
	Stdin          io.Reader
	Stdout, Stderr io.Writer
	// Terminal means that a person reads Stdout.
	Terminal bool

	running       context.Context // the command's, which a signal ends
	showsProgress bool
	mu            sync.Mutex
	progressAt    time.Time // zero while no progress line is showing
}

// NewOutput finds out which of the streams are terminals.
func NewOutput(stdin io.Reader, stdout, stderr io.Writer) *Output {
	return &Output{
		Stdin: stdin, Stdout: stdout, Stderr: stderr, running: context.Background(),
		Terminal: isTerminal(stdout), showsProgress: isTerminal(stderr),
	}
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// Open opens a file, or standard input for "-".
func (o *Output) Open(path string) (io.ReadCloser, error) {
	if path != "-" {
		return os.Open(path)
	}
	if file, ok := o.Stdin.(*os.File); ok {
		return io.NopCloser(interruptible{o.running, file}), nil
	}
	return io.NopCloser(o.Stdin), nil
}

// JSON writes v as one line.
func (o *Output) JSON(v any) error {
	o.EndProgress()
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(v); err != nil {
		return err
	}
	safe, rest := make([]byte, 0, line.Len()), line.Bytes()
	for at := bytes.IndexFunc(rest, steersInJSON); at >= 0; at = bytes.IndexFunc(rest, steersInJSON) {
		r, size := utf8.DecodeRune(rest[at:])
		safe, rest = fmt.Appendf(append(safe, rest[:at]...), `\u%04x`, r), rest[at+size:]
	}
	_, err := o.Stdout.Write(append(safe, rest...))
	return err
}

// steers reports whether a terminal would obey a character, and not show it.
func steers(r rune) bool { return unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r) }

// steersInJSON leaves out the characters that JSON escapes by itself.
func steersInJSON(r rune) bool { return r > '~' && steers(r) }

// Printf writes text for a person to Stdout. Control characters other than newlines and tabs are escaped.
func (o *Output) Printf(format string, args ...any) {
	o.EndProgress()
	fmt.Fprint(o.Stdout, escape(fmt.Sprintf(format, args...), "\n\t"))
}

// Notef writes a line to Stderr, escaped as by Printf.
func (o *Output) Notef(format string, args ...any) {
	o.EndProgress()
	fmt.Fprintln(o.Stderr, escape(fmt.Sprintf(format, args...), "\n\t"))
}

// Progress shows a line that the next one replaces, if Stderr is a terminal.
// It skips calls that come too fast, and is safe for concurrent use.
func (o *Output) Progress(format string, args ...any) {
	if !o.showsProgress {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if time.Since(o.progressAt) >= progressInterval {
		o.progressAt = time.Now()
		fmt.Fprintf(o.Stderr, "\r\x1b[K%s", Text(fmt.Sprintf(format, args...)))
	}
}

// EndProgress removes the progress line.
func (o *Output) EndProgress() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.progressAt.IsZero() {
		o.progressAt = time.Time{}
		fmt.Fprint(o.Stderr, "\r\x1b[K")
	}
}

// Table lines up columns. Nothing shows before Flush.
type Table struct{ writer *tabwriter.Writer }

// Table starts a table on Stdout, under the headings if there are any.
func (o *Output) Table(headings ...any) *Table {
	o.EndProgress()
	t := &Table{tabwriter.NewWriter(o.Stdout, 0, 0, 2, ' ', 0)}
	if len(headings) > 0 {
		t.Row(headings...)
	}
	return t
}

// Row adds a row. Each cell is formatted as by fmt.Sprint, then by Text.
func (t *Table) Row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = Text(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.writer, strings.Join(texts, "\t"))
}

// Flush writes the table.
func (t *Table) Flush() error { return t.writer.Flush() }

// Text makes a user's text safe to show on one line of a terminal.
func Text(s string) string { return escape(s, "") }

// escape spells out every character that could steer a terminal, except those in keep.
func escape(s, keep string) string {
	var b strings.Builder
	for _, r := range s {
		if steers(r) && !strings.ContainsRune(keep, r) {
			b.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
		} else {
			b.WriteRune(r)
		}
	}
	return b.String()
}
