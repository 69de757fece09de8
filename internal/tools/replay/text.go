package replay

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"rove.example/rove/internal/base/codec"
)

// Text is a log whose lines end in LF. Unless it is decoded, its bytes are left for the formats to check.
type Text struct {
	io.Reader
	// decoded says that the encoding was known, which overrules what the log declares.
	decoded bool
}

// Decode returns in as UTF-8. A byte-order mark decides the encoding, or else the name does.
func Decode(in io.Reader, name string) (Text, error) {
	from := encoding.Nop
	if name != "" {
		var err error
		from, err = findEncoding(name)
		if err != nil {
			return Text{}, err
		}
	}
	buffered := bufio.NewReader(in)
	start, err := buffered.Peek(2)
	if err != nil && err != io.EOF {
		return Text{}, err
	}
	marked := string(start) == "\xef\xbb" || string(start) == "\xff\xfe" || string(start) == "\xfe\xff"
	text := transform.NewReader(buffered, unicode.BOMOverride(from.NewDecoder()))
	return Text{Reader: &lineEnds{from: text}, decoded: marked || name != ""}, nil
}

func findEncoding(name string) (encoding.Encoding, error) {
	found, err := htmlindex.Get(name)
	if err != nil {
		return nil, fmt.Errorf("unknown encoding %q: pass --encoding with a name such as windows-1252 or shift_jis", name)
	}
	if found == unicode.UTF8 { // its decoder would replace the bytes that the formats refuse
		return encoding.Nop, nil
	}
	return found, nil
}

// lineEnds turns CRLF, and CR alone, into LF.
type lineEnds struct {
	from    io.Reader
	afterCR bool
}

func (l *lineEnds) Read(b []byte) (int, error) {
	n, err := l.from.Read(b)
	if !l.afterCR && bytes.IndexByte(b[:n], '\r') < 0 {
		return n, err
	}
	kept := b[:0]
	for _, c := range b[:n] {
		switch {
		case c == '\r':
			kept = append(kept, '\n')
		case c != '\n' || !l.afterCR:
			kept = append(kept, c)
		}
		l.afterCR = c == '\r'
	}
	if len(kept) == 0 && n > 0 && err == nil { // some readers take an empty read for the end
		return l.Read(b)
	}
	return len(kept), err
}

// all reads the whole text, and checks that it is UTF-8.
func (t Text) all() ([]byte, error) {
	data, err := io.ReadAll(t)
	if err != nil {
		return nil, err
	}
	number := 0
	for line := range bytes.Lines(data) {
		number++
		if err := checkText(number, codec.View(line)); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// escapeBadBytes writes U+FFFD and two hexadecimal digits for each byte that is not UTF-8. With U+FFFD alone, two keys could become one.
func escapeBadBytes(text []byte) (escaped []byte) {
	if utf8.Valid(text) {
		return text
	}
	for len(text) > 0 {
		r, size := utf8.DecodeRune(text)
		if r == utf8.RuneError && size == 1 {
			escaped = fmt.Appendf(escaped, "%c%02X", r, text[0])
		} else {
			escaped = append(escaped, text[:size]...)
		}
		text = text[size:]
	}
	return escaped
}

// checkText refuses what is not UTF-8. Much text in UTF-16 is also valid UTF-8, but for its NULs.
func checkText(line int, text string) error {
	if strings.Contains(text, "\x00") {
		return fmt.Errorf("line %d has NUL bytes: if the file is in UTF-16, pass --encoding utf-16le or utf-16be", line)
	}
	if !utf8.ValidString(text) {
		return notUTF8(line)
	}
	return nil
}

var errNotUTF8 = errors.New("not UTF-8: name the file's encoding, as in --encoding windows-1252")

func notUTF8(line int) error { return fmt.Errorf("line %d is %w", line, errNotUTF8) }
