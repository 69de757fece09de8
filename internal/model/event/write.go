package event

import (
	"bytes"
	"strconv"
)

// AppendJSON appends e as one JSON object, with no line break in it or after it.
func AppendJSON(b []byte, e *Event) []byte {
	b = AppendString(append(b, `{"entity":`...), e.Entity)
	b = AppendString(append(b, `,"key":`...), e.Key)
	if e.Type != "" {
		b = AppendString(append(b, `,"type":`...), e.Type)
	}
	b = AppendString(append(b, `,"source":`...), e.Source)
	b = strconv.AppendUint(append(b, `,"seq":`...), e.Seq, 10)
	if len(e.After) > 0 {
		b = append(b, `,"after":{`...)
		for _, id := range e.After {
			b = append(AppendString(b, id.Source), ':')
			b = append(strconv.AppendUint(b, id.Seq, 10), ',')
		}
		b[len(b)-1] = '}'
	}
	if e.Dropped {
		b = append(b, `,"dropped":true`...)
	}
	if e.Resumes {
		b = append(b, `,"resumes":true`...)
	}
	if e.Replayed {
		b = append(b, `,"replayed":true`...)
	}
	if e.Unsure {
		b = append(b, `,"unsure":true`...)
	}
	if e.Hint != 0 {
		b = strconv.AppendUint(append(b, `,"hint":`...), uint64(e.Hint), 10)
	}
	if len(e.Time) > 0 {
		b = appendOnOneLine(append(b, `,"time":`...), e.Time)
	}
	if len(e.Attrs) > 0 {
		b = appendOnOneLine(append(b, `,"attrs":`...), e.Attrs)
	}
	return append(b, '}')
}

// appendOnOneLine appends valid JSON, in which a line break can only be white space.
func appendOnOneLine(b, value []byte) []byte {
	for more := true; more; {
		var line []byte
		line, value, more = bytes.Cut(value, []byte{'\n'})
		b = append(b, bytes.TrimSuffix(line, []byte{'\r'})...)
	}
	return b
}
