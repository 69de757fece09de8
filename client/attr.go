package client

import (
	"bytes"
	"encoding/json"
	"math"
	"math/bits"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// Attr is one attribute of an event. The zero Attr is left out.
type Attr struct {
	name, text string
	number     uint64
	kind       attrKind
}

type attrKind uint8

const (
	kindNone attrKind = iota
	kindString
	kindInt
	kindUint
	kindFloat
	kindJSON
	kindObject
)

// String returns a text attribute. Bytes that are not UTF-8 become U+FFFD.
func String(name, value string) Attr { return Attr{name: name, text: value, kind: kindString} }

// Int returns an integer attribute.
func Int[T ~int | ~int8 | ~int16 | ~int32 | ~int64](name string, value T) Attr {
	return Attr{name: name, number: uint64(value), kind: kindInt}
}

// Uint returns an unsigned integer attribute.
func Uint[T ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64](name string, value T) Attr {
	return Attr{name: name, number: uint64(value), kind: kindUint}
}

// Float returns a number attribute. NaN and the infinities, which JSON lacks, become null.
func Float(name string, value float64) Attr {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return Attr{name: name, text: "null", kind: kindJSON}
	}
	return Attr{name: name, number: math.Float64bits(value), kind: kindFloat}
}

// Bool returns a truth-valued attribute.
func Bool(name string, value bool) Attr {
	return Attr{name: name, text: strconv.FormatBool(value), kind: kindJSON}
}

// Time returns a text attribute that holds a time, in UTC and in RFC 3339's form.
func Time(name string, value time.Time) Attr {
	return String(name, value.UTC().Format(time.RFC3339Nano))
}

// JSON returns an attribute whose value is already JSON. The node checks it, and refuses the event if it is not.
func JSON(name string, value []byte) Attr {
	if bytes.IndexByte(value, ',') >= 0 && !json.Valid(value) {
		value = []byte("?") // the node might take what follows a comma for further attributes
	}
	return Attr{name: name, text: codec.View(value), kind: kindJSON}
}

// Object stands for all the members of a JSON object, and null for none. The node refuses the event if it is anything else.
func Object(object []byte) Attr { return Attr{text: codec.View(object), kind: kindObject} }

const jsonSpace = " \t\r\n"

// attrsSize is about the most that appendAttrs appends, if nothing needs an escape.
func attrsSize(attrs []Attr) int {
	size := 0
	for i := range attrs {
		a := &attrs[i]
		digits := bits.Len64(a.number) / 3 // a float's bits, or a negative number's, give 20 or so
		size += len(`,"":""`) + len(a.name) + len(a.text) + digits
	}
	return size
}

// appendAttrs appends a JSON object, or nothing if it would be empty.
func appendAttrs(b []byte, attrs []Attr) []byte {
	start, separator := len(b), byte('{')
	for i := range attrs {
		switch a := &attrs[i]; a.kind {
		case kindNone:
			continue
		case kindObject:
			text := strings.Trim(a.text, jsonSpace)
			if text == "" || text == "null" {
				continue
			}
			if text[0] != '{' || text[len(text)-1] != '}' {
				return append(b[:start], text...) // for the node to refuse, with its own words
			}
			text = strings.Trim(text[1:len(text)-1], jsonSpace)
			if text == "" {
				continue
			}
			b = append(append(b, separator), text...)
		default:
			b = a.appendValue(append(event.AppendString(append(b, separator), a.name), ':'))
		}
		separator = ','
	}
	if separator == ',' {
		b = append(b, '}')
	}
	return b
}

func (a *Attr) appendValue(b []byte) []byte {
	switch a.kind {
	case kindString:
		return event.AppendString(b, a.text)
	case kindInt:
		return strconv.AppendInt(b, int64(a.number), 10)
	case kindUint:
		return strconv.AppendUint(b, a.number, 10)
	case kindFloat:
		return strconv.AppendFloat(b, math.Float64frombits(a.number), 'g', -1, 64)
	default:
		return append(b, a.text...)
	}
}
