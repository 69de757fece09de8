package replay

import (
	"encoding/xml"
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

// standardTags lists the tags that encoding/xml finds, with an empty element as two.
func standardTags(text string) (tags []tag, err error) {
	decoder := xml.NewDecoder(strings.NewReader(text))
	decoder.CharsetReader = func(_ string, in io.Reader) (io.Reader, error) { return in, nil }
	for err == nil {
		var token xml.Token
		switch token, err = decoder.Token(); element := token.(type) {
		case xml.StartElement:
			attrs := map[string]string{}
			for _, a := range element.Attr {
				attrs[a.Name.Local] = a.Value
			}
			tags = append(tags, tag{name: element.Name.Local, key: attrs["key"], value: attrs["value"], opens: true})
		case xml.EndElement:
			tags = append(tags, tag{name: element.Name.Local, closes: true})
		}
	}
	return tags, err
}

func FuzzTagsEqualTheStandardLibrarys(f *testing.F) {
	for _, text := range []string{
		xesLog, `<!DOCTYPE a [<!-- > -->]><a><![CDATA[<b>]]><!-- <c> --><x:d key='/' /><e value="/"></e ></a>`,
		"<a key=\"é>\" value=\"\r\n\"/>", "<a key=\"\xe9\"/>", `<a><b></a></b>`, `<a value="1" key="2" />`, `<a key="<"/>`, "<a key=\"\uffff\"/>",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		want, wantErr := standardTags(text)
		for _, in := range []io.Reader{strings.NewReader(text), iotest.OneByteReader(strings.NewReader(text))} {
			var got []tag
			r := newTagReader(in)
			next, err := r.next()
			for ; err == nil; next, err = r.next() {
				if next.opens {
					got = append(got, tag{name: next.name, key: next.key, value: next.value, opens: true})
				}
				if next.closes {
					got = append(got, tag{name: next.name, closes: true})
				}
			}
			// Only the standard decoder checks the text between tags, and the prefixes of names.
			if !errors.Is(wantErr, io.EOF) {
				got = got[:min(len(got), len(want))]
			} else if !errors.Is(err, io.EOF) || r.line != 1+strings.Count(text, "\n") {
				t.Fatalf("line %d: %v", r.line, err)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
		}
	})
}

func TestBrokenXMLIsRefusedWithItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"<log>\n<a>\n</b>":               "line 3: element <a> closed by </b>",
		"<log/>\n</log>":                 "line 2: unexpected end element",
		"<log>\n<a\nkey=\"<\"/>":         "line 3: unescaped <",
		"<log>\n<a key=\"&nbsp;\"/>":     "line 2: invalid character entity",
		"<log>\n\n<a value=\"\xe9\"/>":   "line 3 is not UTF-8",
		"<log>\n<a key=\"x\" value=\"12": "line 2: unexpected EOF",
	} {
		if _, err := read(XES{}, text, ""); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
