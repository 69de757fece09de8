package replay

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"
)

// tag is what XES needs of an XML tag.
type tag struct {
	name, key, value string
	opens, closes    bool // an empty element's tag does both
}

// tagReader reads the tags of an XML file, and checks that they nest. It reads plain tags itself,
// many times as fast as encoding/xml, to which it leaves everything else.
type tagReader struct {
	in   *bufio.Reader
	line int
	// open has the names of the elements that the latest tag is in, or starts.
	open []string
	// leaving says that the latest tag closes the last of those.
	leaving bool
	// names holds one copy of each of the first names and keys.
	names map[string]string
}

func newTagReader(in io.Reader) *tagReader {
	return &tagReader{in: bufio.NewReaderSize(in, 64<<10), line: 1, names: map[string]string{}}
}

// next returns the next tag, or io.EOF at the end of a whole file.
func (r *tagReader) next() (t tag, err error) {
	if r.leaving {
		r.open = r.open[:len(r.open)-1]
	}
	for !t.opens && !t.closes && err == nil {
		if err = r.skipText(); err == nil && !r.readPlain(&t) {
			t, err = r.readAny()
		}
	}
	switch r.leaving = t.closes; {
	case errors.Is(err, io.EOF) && len(r.open) > 0:
		err = r.syntaxError("unexpected EOF")
	case err != nil:
	case t.opens:
		r.open = append(r.open, t.name)
	case len(r.open) == 0:
		err = r.syntaxError("unexpected end element </" + t.name + ">")
	case r.open[len(r.open)-1] != t.name:
		err = r.syntaxError(fmt.Sprintf("element <%s> closed by </%s>", r.open[len(r.open)-1], t.name))
	}
	return t, err
}

func (r *tagReader) syntaxError(message string) error {
	return &xml.SyntaxError{Msg: message, Line: r.line}
}

// skipText goes to the next "<". XES gives no meaning to the text between tags.
func (r *tagReader) skipText() error {
	for {
		text, err := r.in.ReadSlice('<')
		if r.line += bytes.Count(text, []byte{'\n'}); err == nil {
			return r.in.UnreadByte()
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
	}
}

// readAny reads a tag, or passes a comment or the like.
func (r *tagReader) readAny() (t tag, err error) {
	in := &latestBytes{Reader: r.in}
	decoder := xml.NewDecoder(in)
	decoder.CharsetReader = func(_ string, decoded io.Reader) (io.Reader, error) { return decoded, nil }
	token, err := decoder.RawToken()
	lines, _ := decoder.InputPos()
	r.line += lines - 1
	if bad := (*xml.SyntaxError)(nil); errors.As(err, &bad) && strings.HasSuffix(bad.Msg, "invalid UTF-8") {
		return t, notUTF8(r.line)
	} else if bad != nil {
		return t, r.syntaxError(bad.Msg)
	}
	switch element := token.(type) {
	case xml.StartElement:
		t.name, t.opens = element.Name.Local, true
		for _, attr := range element.Attr {
			switch attr.Name.Local {
			case "key":
				t.key = attr.Value
			case "value":
				t.value = attr.Value
			}
		}
		t.closes = in.beforeLast == '/'
	case xml.EndElement:
		t.name, t.closes = element.Name.Local, true
	}
	return t, err
}

// latestBytes remembers how a tag ended. A decoder reads through ReadByte, and never past a tag.
type latestBytes struct {
	*bufio.Reader
	beforeLast, last byte
}

func (l *latestBytes) ReadByte() (b byte, err error) {
	b, err = l.Reader.ReadByte()
	l.beforeLast, l.last = l.last, b
	return b, err
}

// readPlain reads a tag of the form <name>, </name> or <name key="..." value="..."/>, whose
// strings stand for themselves. If the next one is not such, it reads nothing and returns false.
func (r *tagReader) readPlain(t *tag) bool {
	text, _ := r.in.Peek(r.in.Buffered())
	rest, closes := bytes.CutPrefix(text[1:], []byte("/"))
	n := 0
	for n < len(rest) && rest[n]-'a' < 26 {
		n++
	}
	name, rest := rest[:n], rest[n:]
	var key, value []byte
	empty := false
	if !closes {
		key, rest = cutPlain(rest, ` key="`)
		value, rest = cutPlain(rest, ` value="`)
		rest, empty = bytes.CutPrefix(bytes.TrimPrefix(rest, []byte(" ")), []byte("/"))
	}
	if n == 0 || len(rest) == 0 || rest[0] != '>' {
		return false
	}
	*t = tag{name: r.intern(name), key: r.intern(key), value: string(value), opens: !closes, closes: closes || empty}
	_, _ = r.in.Discard(len(text) - len(rest) + 1) // it was peeked
	return true
}

// cutPlain returns an attribute's value and what follows it, or else nil and all of text.
func cutPlain(text []byte, start string) (value, rest []byte) {
	if len(text) < len(start) || string(text[:len(start)]) != start {
		return nil, text
	}
	rest = text[len(start):]
	for i, c := range rest {
		if c == '"' && utf8.Valid(rest[:i]) {
			return rest[:i], rest[i+1:]
		}
		// 0xef starts U+FFFE and U+FFFF, which XML forbids.
		if c < ' ' || c == '"' || c == '&' || c == '<' || c == 0xef {
			break
		}
	}
	return nil, text
}

func (r *tagReader) intern(text []byte) string {
	const maxNames = 1024
	name, ok := r.names[string(text)]
	if !ok {
		if name = string(text); len(r.names) < maxNames {
			r.names[name] = name
		}
	}
	return name
}
