package replay

import (
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
)

const oddXML = "<?xml version='1.0'?>\r\n<!DOCTYPE log [<!ELEMENT log ANY>]>\r\n<!-- <trace> -->\n" + `<x:log xmlns:x="u">
<trace><![CDATA[</trace>]]><string
 key = 'a"b' value="&lt;é&#10;&#x41;/>" /><?skip <a>?>
<event><int key="n" value="1"></int ></event>
</trace></x:log>
`

// knownDifference matches what gosax ends too early: a directive that quotes a >, and a comment that begins with ->.
var knownDifference = regexp.MustCompile(`<![^-[]|<!--->`)

// linedTag is a tag and the line on which it ends.
type linedTag struct {
	xmlTag
	line int
}

func withoutFirstLine(text string) string {
	_, rest, _ := strings.Cut(text, "\n")
	return rest
}

func readTags(from io.Reader) (all []linedTag, err error) {
	tags, err := newXMLTags(Text{Reader: &lineEnds{from: from}, decoded: true})
	for err == nil {
		var tag xmlTag
		tag, err = tags.next()
		all = append(all, linedTag{tag, tags.line})
	}
	if errors.Is(err, io.EOF) {
		return all[:len(all)-1], nil
	}
	return nil, err
}

func standardTags(text string) (all []linedTag, err error) {
	decoder := xml.NewDecoder(&lineEnds{from: strings.NewReader(text)})
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return all, nil
		} else if err != nil {
			return nil, err
		}
		line, _ := decoder.InputPos()
		switch element := token.(type) {
		case xml.EndElement:
			all = append(all, linedTag{xmlTag{isEnd: true}, line})
		case xml.StartElement:
			values := map[string]string{}
			for _, a := range element.Attr {
				values[localName(a.Name.Local)] = a.Value
			}
			all = append(all, linedTag{xmlTag{name: localName(element.Name.Local), key: values["key"], value: values["value"]}, line})
		}
	}
}

func TestTagsDoNotDependOnHowTheFileArrives(t *testing.T) {
	text := strings.Repeat("\n", 5000) + strings.Replace(oddXML, " [<!ELEMENT log ANY>]", "", 1)
	want, _ := standardTags(text)
	got, err := readTags(iotest.OneByteReader(strings.NewReader(text)))
	if err != nil || len(want) == 0 || !slices.Equal(got, want) {
		t.Errorf("got %v, %v; want %v", got, err, want)
	}
}

// A file that is cut short or lacks a stretch either gives what the standard library reads or is refused.
func TestDamagedXMLIsRefused(t *testing.T) {
	log := withoutFirstLine(xesLog)
	for from := range len(log) {
		for _, lost := range []int{1, 2, 3, 5, 8, 13, 40, len(log)} {
			text := log[:from] + log[min(from+lost, len(log)):]
			want, wantErr := standardTags(text)
			got, err := readTags(strings.NewReader(text))
			if (err == nil) != (wantErr == nil) || !slices.Equal(got, want) {
				t.Fatalf("%s\ngives %v, %v; want %v, %v", text, got, err, want, wantErr)
			}
		}
	}
}

func TestXMLTroubleIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		`<a value="R&D"/>`:               "line 2: <a>: invalid escape sequence: write a plain & as &amp;",
		`<a value=1/>`:                   `line 2: <a>: expected name="value" at "value=1"`,
		"<a value=\"1/>\n<a value=1\"/>": "line 2: a tag has a < in it",
		`<avalue="1"/>`:                  "is damaged",
		"\x00\x00":                       "zero bytes",
		"</log></log>":                   "line 2: unexpected end tag",
	} {
		if _, err := readTags(strings.NewReader("<log>\n" + text + "</log>")); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v, want %q", text, err, want)
		}
	}
}

func FuzzTagsAgreeWithTheStandardLibrary(f *testing.F) {
	f.Add(oddXML)
	f.Add(withoutFirstLine(withoutFirstLine(oddXML)))
	f.Add(withoutFirstLine(xesLog))
	f.Fuzz(func(t *testing.T, text string) {
		got, err := readTags(strings.NewReader(text))
		want, wantErr := standardTags(text)
		if text != oddXML && knownDifference.MatchString(text) {
			return
		}
		if wantErr == nil && (err != nil || !slices.Equal(got, want)) {
			t.Errorf("got %v, %v; want %v", got, err, want)
		}
	})
}
