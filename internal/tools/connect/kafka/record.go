package kafka

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

const (
	tokenHeader = "Rove-Context"
	// schemaPrefix is the length of what a schema registry's serializer puts before JSON: a zero byte and the schema's id.
	// Confluent's ids have four bytes, and Apicurio's may have eight.
	schemaPrefix, longSchemaPrefix = 5, 9
)

// inputNames are what CEL can read of a record.
var inputNames = []string{"value", "key", "headers", "record"}

// inputs shows a record to CEL. Each part is worked out when it is first read.
type inputs struct {
	*kgo.Record
	value, key, headers, record []byte
	notJSON                     bool
}

func (in *inputs) reset(r *kgo.Record) {
	*in = inputs{Record: r, key: in.key[:0], headers: in.headers[:0], record: in.record[:0]}
}

func (in *inputs) get(name string) []byte {
	switch name {
	case "value":
		if in.value == nil && !in.notJSON {
			in.value = checkJSON(in.Value)
			in.notJSON = in.value == nil
		}
		return in.value
	case "key":
		if len(in.key) == 0 {
			in.key = appendText(in.key, in.Key)
		}
		return in.key
	case "headers":
		if len(in.headers) == 0 {
			in.headers = append(in.headers, '{')
			for _, h := range in.Headers {
				in.headers = append(appendText(append(event.AppendString(in.headers, strings.ToValidUTF8(h.Key, "\uFFFD")), ':'), h.Value), ',')
			}
			in.headers = append(bytes.TrimSuffix(in.headers, []byte(",")), '}')
		}
		return in.headers
	}
	if len(in.record) == 0 {
		in.record = fmt.Appendf(in.record, `{"topic":%q,"partition":%d,"offset":%d,"time":%q}`, in.Topic, in.Partition, in.Offset, in.Timestamp.UTC().Format(time.RFC3339Nano))
	}
	return in.record
}

// checkJSON returns a value as JSON, or nil if it is none. A tombstone is null.
func checkJSON(value []byte) []byte {
	if value == nil {
		return []byte("null")
	}
	if len(value) <= schemaPrefix || value[0] != 0 {
		return event.CheckJSON(value)
	} else if checked := event.CheckJSON(value[schemaPrefix:]); checked != nil {
		return checked
	}
	return event.CheckJSON(value[min(longSchemaPrefix, len(value)):])
}

// appendText appends a JSON string, or null for bytes that are absent or not text.
func appendText(b, text []byte) []byte {
	if text == nil || !utf8.Valid(text) {
		return append(b, "null"...)
	}
	return event.AppendString(b, codec.View(text))
}

// explain puts the likely cause before a failure to map the record.
func (in *inputs) explain(failure error) error {
	if failure != nil && in.notJSON {
		return errors.New("the value is not JSON")
	}
	return failure
}

// tokensOf returns the tokens in a record's headers, with commas between, and whether they are all of its past. A null one is lost.
func tokensOf(r *kgo.Record) (text string, found bool) {
	lost := false
	for _, h := range r.Headers {
		if strings.EqualFold(h.Key, tokenHeader) {
			text, found, lost = strings.Trim(text+","+string(h.Value), ","), true, lost || h.Value == nil
		}
	}
	return text, found && !lost
}

func nameOf(r *kgo.Record) string { return fmt.Sprintf("%s/%d@%d", r.Topic, r.Partition, r.Offset) }

// contentOf is all of a record, for the file of rejects.
func contentOf(r *kgo.Record) any {
	whole := func(b []byte) any {
		switch {
		case b == nil:
			return nil
		case utf8.Valid(b):
			return string(b)
		}
		return map[string][]byte{"base64": b}
	}
	headers := [][2]any{}
	for _, h := range r.Headers {
		headers = append(headers, [2]any{h.Key, whole(h.Value)})
	}
	return map[string]any{"key": whole(r.Key), "value": whole(r.Value), "headers": headers}
}
