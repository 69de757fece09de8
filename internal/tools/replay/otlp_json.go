package replay

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// namesSpan matches what any format has for a span, and isEmptyExport what an export with none begins with.
var (
	namesSpan     = regexp.MustCompile(`(?i)"(trace|span)id"\s*:`)
	isEmptyExport = regexp.MustCompile(`(?i)^\s*\{\s*(\}|"resourcespans")`)
)

// unmarshalJSON reads an export over HTTP. Unknown fields are ignored, so it refuses a body that has nothing else.
func (e *otlpExport) unmarshalJSON(body []byte) error {
	body = joinNames(escapeBadBytes(body))
	if err := json.Unmarshal(body, e); err != nil {
		return describeJSON(err)
	}
	for range e.each {
		return nil
	}
	if namesSpan.Match(body) || !isEmptyExport.Match(body) {
		return errors.New(`it has nothing under "resourceSpans", "scopeSpans" and "spans"`)
	}
	return nil
}

// joinNames takes the underscores out of all members' names. Case is ignored, so span_id then reads as spanId.
// OTLP has an attribute's name as a value, which stays as it is.
func joinNames(text []byte) []byte {
	joined := make([]byte, 0, len(text))
	for {
		start := bytes.IndexByte(text, '"')
		end := start + 1
		for ; end < len(text) && text[end] != '"'; end++ {
			if text[end] == '\\' {
				end++
			}
		}
		if end >= len(text) {
			return append(joined, text...)
		}
		quoted, rest := text[start:end+1], text[end+1:]
		if bytes.IndexByte(quoted, '_') >= 0 && bytes.HasPrefix(bytes.TrimLeft(rest, " \t\r\n"), []byte(":")) {
			quoted = bytes.ReplaceAll(quoted, []byte("_"), nil)
		}
		joined, text = append(append(joined, text[:start]...), quoted...), rest
	}
}

// apart is a part of an export that is read by itself, so that its mistakes cost no other.
type apart[T any] struct {
	value T
	text  json.RawMessage // which aliases the input
	err   error
}

func (a *apart[T]) UnmarshalJSON(text []byte) error {
	a.text, a.err = text, describeJSON(json.Unmarshal(text, &a.value))
	return nil
}

// describeJSON leaves Go's types out of an error.
func describeJSON(err error) error {
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("%q can't be a JSON %s in a trace", wrong.Field[strings.LastIndexByte(wrong.Field, '.')+1:], wrong.Value)
	}
	return err
}

// member is a field's JSON. In protobuf's JSON, null is the same as no field.
type member []byte

func (m *member) UnmarshalJSON(text []byte) error {
	if string(text) != "null" {
		*m = bytes.Clone(text)
	}
	return nil
}
