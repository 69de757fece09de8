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

	"github.com/orisano/gosax"
)

// xmlTags gives the tags of an XML file. gosax cuts them several times as fast as encoding/xml,
// but leaves it to its caller to count lines and to notice damage. See journal/other-interfaces.md.
type xmlTags struct {
	in   *gosax.Reader
	line int      // where the last tag ends
	open []string // the names of the elements that have not ended
}

// xmlTag is the start or end of an element, with the two attributes that XES uses.
type xmlTag struct {
	isEnd            bool
	name, key, value string
}

func newXMLTags(in Text) (*xmlTags, error) {
	text, err := inDeclaredEncoding(in)
	if err != nil {
		return nil, err
	}
	tags := &xmlTags{in: gosax.NewReaderSize(text, 64<<10), line: 1}
	tags.in.EmitSelfClosingTag = true
	return tags, nil
}

// inDeclaredEncoding decodes a file as its XML declaration says, unless its encoding was known before.
func inDeclaredEncoding(in Text) (io.Reader, error) {
	buffered := bufio.NewReader(in)
	head, err := buffered.Peek(buffered.Size())
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	name := declaredEncoding(head)
	// A declaration of UTF-16 that could be read without decoding is untrue.
	if name == "" || in.decoded || strings.EqualFold(name, "utf-16") {
		return buffered, nil
	}
	declared, err := findEncoding(name)
	if err != nil {
		return nil, err
	}
	return declared.NewDecoder().Reader(buffered), nil
}

// declaredEncoding returns the encoding that the head of a file names, if that is not UTF-8.
func declaredEncoding(head []byte) (name string) {
	decoder := xml.NewDecoder(bytes.NewReader(head))
	decoder.CharsetReader = func(declared string, rest io.Reader) (io.Reader, error) {
		name = declared
		return rest, nil
	}
	for name == "" {
		if _, err := decoder.RawToken(); err != nil {
			break
		}
	}
	return name
}

// next returns io.EOF at the end of a whole file. An empty element gives a start and an end.
func (t *xmlTags) next() (xmlTag, error) {
	for {
		piece, err := t.in.Event()
		switch {
		case errors.Is(err, io.EOF) || piece.Type() == gosax.EventEOF && len(t.open) > 0:
			return xmlTag{}, fmt.Errorf("line %d: unexpected EOF: the file is cut short, or a quote is not closed", t.line)
		case err != nil:
			return xmlTag{}, fmt.Errorf("line %d: %w", t.line, err)
		case piece.Type() == gosax.EventEOF:
			return xmlTag{}, io.EOF
		case piece.Type() == gosax.EventStart:
			return t.start(piece.Bytes)
		case piece.Type() == gosax.EventEnd:
			return t.end(piece.Bytes)
		case piece.Type() == gosax.EventText && bytes.IndexByte(piece.Bytes, 0) >= 0:
			return xmlTag{}, fmt.Errorf("line %d is followed by zero bytes: the file is damaged, or needs --encoding utf-16", t.line)
		}
		t.passLines(piece.Bytes)
	}
}

func (t *xmlTags) passLines(text []byte) { t.line += bytes.Count(text, []byte("\n")) }

func (t *xmlTags) start(text []byte) (tag xmlTag, err error) {
	name, attributes := gosax.Name(text)
	switch {
	case !utf8.Valid(text):
		return tag, notUTF8(t.line)
	case bytes.IndexByte(text[1:], '<') >= 0:
		return tag, fmt.Errorf("line %d: a tag has a < in it: close its quotes and the tag, or write &lt;", t.line)
	case !isXMLName(name) || bytes.IndexByte(text, 0) >= 0:
		return tag, fmt.Errorf("line %d: the tag %.80q is damaged", t.line, text)
	}
	first := t.line
	t.passLines(text) // before the values are unescaped in place
	t.open = append(t.open, string(name))
	tag.name = localName(t.open[len(t.open)-1])
	if err := tag.readAttributes(attributes); err != nil {
		return tag, fmt.Errorf("line %d: <%.80s>: %w", first, name, err)
	}
	return tag, nil
}

func (tag *xmlTag) readAttributes(text []byte) error {
	for {
		a, rest, err := gosax.NextAttribute(text)
		if err == nil && a.Key == nil {
			return nil
		}
		if err != nil || !isXMLName(a.Key) || len(a.Value) < len(`""`) {
			return fmt.Errorf(`expected name="value" at %.80q`, bytes.TrimSpace(text))
		}
		value, err := gosax.Unescape(a.Value[1 : len(a.Value)-1])
		if err != nil {
			return fmt.Errorf("%w: write a plain & as &amp;", err)
		}
		switch localName(string(a.Key)) {
		case "key":
			tag.key = string(value)
		case "value":
			tag.value = string(value)
		}
		text = rest
	}
}

// end takes an end tag, or an empty element's only tag for the second time.
func (t *xmlTags) end(text []byte) (xmlTag, error) {
	last := len(t.open) - 1
	if name, ok := bytes.CutPrefix(text, []byte("</")); ok {
		switch name = bytes.TrimRight(name, "> \t\n"); {
		case last < 0:
			return xmlTag{}, fmt.Errorf("line %d: unexpected end tag %.80q", t.line, text)
		case string(name) != t.open[last]:
			return xmlTag{}, fmt.Errorf("line %d: element <%.80s> closed by </%.80s>", t.line, t.open[last], name)
		}
		t.passLines(text)
	}
	t.open = t.open[:last]
	return xmlTag{isEnd: true}, nil
}

// isXMLName reports whether a name has none of a tag's punctuation.
func isXMLName(name []byte) bool {
	for _, c := range name {
		if c == '"' || c == '\'' || c == '=' || c == '/' || c == '>' {
			return false
		}
	}
	return len(name) > 0
}

// localName drops a namespace's prefix.
func localName(name string) string { return name[strings.IndexByte(name, ':')+1:] }
