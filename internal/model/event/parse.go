package event

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"unicode/utf8"

	"rove.example/rove/internal/base/codec"
)

// byteOrderMark starts files that some editors save.
const byteOrderMark = "\xef\xbb\xbf"

// Lines yields the lines of body that are not blank, with their numbers from 1.
// It drops a line's byte-order mark and carriage return.
func Lines(body []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for n, rest := 1, body; len(rest) > 0; n++ {
			line := rest
			if i := bytes.IndexByte(rest, '\n'); i >= 0 {
				line, rest = rest[:i], rest[i+1:]
			} else {
				rest = nil
			}
			if at(line, 0) == byteOrderMark[0] {
				line = bytes.TrimPrefix(line, []byte(byteOrderMark))
			}
			// bytes.TrimSuffix would wait for all of the caller's writes to reach the cache.
			if at(line, len(line)-1) == '\r' {
				line = line[:len(line)-1]
			}
			if skipSpace(line, 0) < len(line) && !yield(n, line) {
				return
			}
		}
	}
}

// Parser reads events from JSON. The zero value is ready to use. Once its
// arena has grown to fit a batch, it does not allocate.
type Parser struct {
	// Extra, if set, gets each field but those that most events have. Such lines may be of any length.
	Extra func(field string, value []byte)

	ids  []ID   // every event's After
	text []byte // names that had escapes
}

// Reset reuses the arena. Events parsed earlier must no longer be used.
func (p *Parser) Reset() {
	clear(p.ids)
	p.ids, p.text = p.ids[:0], p.text[:0]
}

// Parse reads and validates one event. The event aliases line and the parser's arena.
func (p *Parser) Parse(line []byte, e *Event) error {
	*e = Event{}
	if len(line) > MaxBytes && p.Extra == nil {
		return tooLarge(len(line))
	}
	i := skipSpace(line, 0)
	if at(line, i) != '{' {
		return notAnObject(line, i)
	}
	attrs := emptyObject
	i = skipSpace(line, i+1)
	for more := at(line, i) != '}'; more; {
		var field string
		var err error
		if field, i, err = p.member(line, i); err != nil {
			return err
		}
		switch start := i; field {
		case "entity":
			e.Entity, i, err = p.name(line, i, `"entity"`)
		case "key":
			e.Key, i, err = p.name(line, i, `"key"`)
		case "type":
			e.Type, i, err = p.name(line, i, `"type"`)
		case "source":
			e.Source, i, err = p.name(line, i, `"source"`)
		case "seq":
			e.Seq, i, err = parseSeq(line, i, `"seq"`)
		case "after":
			e.After, i, err = p.after(line, i)
		case "attrs":
			attrs, i, err = e.parseAttrs(line, i)
		default:
			_, i = scanValue(line, i)
			if i < 0 {
				return syntaxError(line, ^i)
			}
			if err = e.setOptional(field, line[start:i:i]); p.Extra != nil {
				p.Extra(field, line[start:i:i])
			}
		}
		if err != nil {
			return err
		}
		if i, more, err = nextMember(line, i); err != nil {
			return err
		}
	}
	i = skipSpace(line, i+1)
	if i < len(line) {
		return fmt.Errorf("text follows the event at byte %d: put one JSON object on each line", i+1)
	}
	return e.finish(attrs)
}

// member reads `"name":` and returns the offset of the value.
func (p *Parser) member(b []byte, i int) (name string, next int, err error) {
	if at(b, i) != '"' {
		return "", 0, syntaxError(b, i)
	}
	if i+9 < len(b) { // most names are short and plain, with no space around the colon
		w := binary.LittleEndian.Uint64(b[i+1 : i+9])
		end := i + 1 + bits.TrailingZeros64(stops(w)|w&highBits)>>3
		if b[end] == '"' && at(b, end+1) == ':' {
			return codec.View(b[i+1 : end]), skipSpace(b, end+2), nil
		}
	}
	if name, i, err = p.name(b, i, "a name"); err != nil {
		return "", 0, err
	}
	i = skipSpace(b, i)
	if at(b, i) != ':' {
		return "", 0, syntaxError(b, i)
	}
	return name, skipSpace(b, i+1), nil
}

// nextMember moves from the end of a value to the next member, or to the closing brace.
func nextMember(b []byte, i int) (next int, more bool, err error) {
	i = skipSpace(b, i)
	switch at(b, i) {
	case ',':
		return skipSpace(b, i+1), true, nil
	case '}':
		return i, false, nil
	}
	return 0, false, syntaxError(b, i)
}

// name reads a string. A null is an empty one.
func (p *Parser) name(b []byte, i int, field string) (s string, next int, err error) {
	if at(b, i) != '"' {
		next, err = onlyNull(b, i, field, "a string")
		return "", next, err
	}
	if end := i + 1 + plainPrefix(b[i+1:]); at(b, end) == '"' {
		return codec.View(b[i+1 : end]), end + 1, nil
	}
	_, next, _ = scanString(b, i)
	if next < 0 {
		return "", 0, syntaxError(b, ^next)
	}
	start, exact := len(p.text), false
	p.text, exact = unescape(p.text, b[i+1:next-1])
	if !exact {
		// UTF-8 has no spelling for it.
		return "", 0, fmt.Errorf("%s holds half of a UTF-16 surrogate pair", field)
	}
	return codec.View(p.text[start:]), next, nil
}

func (p *Parser) after(b []byte, i int) (ids []ID, next int, err error) {
	if at(b, i) != '{' {
		next, err = onlyNull(b, i, `"after"`, `an object such as {"pay-3":1}`)
		return nil, next, err
	}
	first := len(p.ids)
	i = skipSpace(b, i+1)
	for more := at(b, i) != '}'; more; {
		var id ID
		if id.Source, i, err = p.member(b, i); err != nil {
			return nil, 0, err
		}
		if id.Seq, i, err = parseSeq(b, i, `each value in "after"`); err != nil {
			return nil, 0, err
		}
		if i, more, err = nextMember(b, i); err != nil {
			return nil, 0, err
		}
		p.ids = append(p.ids, id)
		ids = p.ids[first:len(p.ids):len(p.ids)]
	}
	return ids, i + 1, nil
}

func parseSeq(b []byte, i int, field string) (seq uint64, next int, err error) {
	n, next := scanNumber(b, i)
	if next < 0 || n.kind != seedNumber || !validSeq(n.bits) {
		return 0, 0, wrongValue(b, i, field, seqRange)
	}
	return n.bits, next, nil
}

// parseAttrs reads an object into Attrs, and returns its hash. Null and {} give no attributes.
func (e *Event) parseAttrs(b []byte, i int) (hash uint64, next int, err error) {
	if e.Attrs, e.Irregular = nil, false; at(b, i) != '{' {
		next, err = onlyNull(b, i, `"attrs"`, "an object")
		return emptyObject, next, err
	}
	var s scanner
	hash, next = s.object(b, i, 0)
	if next < 0 {
		return 0, 0, syntaxError(b, ^next)
	}
	if b[skipSpace(b, i+1)] != '}' {
		e.Attrs, e.Irregular = b[i:next:next], s.irregular
	}
	return hash, next, nil
}

// setOptional takes a field that most events lack, and ignores unknown ones.
// Senders may have their own "resumes", "replayed", "unsure" and "hint", so other values are ignored too.
func (e *Event) setOptional(field string, value []byte) error {
	switch field {
	case "time":
		e.Time = value
		if value[0] == 'n' {
			e.Time = nil
		}
	case "dropped":
		e.Dropped = value[0] == 't'
		if !e.Dropped && value[0] != 'f' && value[0] != 'n' {
			return wrongValue(value, 0, `"dropped"`, "true or false")
		}
	case "resumes":
		e.Resumes = value[0] == 't'
	case "replayed":
		e.Replayed = value[0] == 't'
	case "unsure":
		e.Unsure = value[0] == 't'
	case "hint":
		if n, _ := scanNumber(value, 0); n.kind == seedNumber && n.bits <= math.MaxUint32 {
			e.Hint = uint32(n.bits)
		}
	}
	return nil
}

// onlyNull accepts a null where a value of another kind was wanted.
func onlyNull(b []byte, i int, field, want string) (next int, err error) {
	next = scanWord(b, i, "null")
	if next < 0 {
		return 0, wrongValue(b, i, field, want)
	}
	return next, nil
}

func wrongValue(b []byte, i int, field, want string) error {
	_, next := scanValue(b, i)
	switch {
	case next < 0:
		return syntaxError(b, ^next)
	case b[i] == '"':
		return fmt.Errorf("%s must be %s, not a string", field, want)
	case b[i] == '[':
		return fmt.Errorf("%s must be %s, not an array", field, want)
	case b[i] == '{':
		return fmt.Errorf("%s must be %s, not an object", field, want)
	}
	return fmt.Errorf("%s must be %s, not %.40s", field, want, b[i:next])
}

func notAnObject(b []byte, i int) error {
	if at(b, i) == '[' {
		return errors.New("found a JSON array: put one JSON object on each line, with no brackets or commas around them")
	}
	return fmt.Errorf("an event must be a JSON object in UTF-8, but this starts with %.20q", b[i:])
}

// syntaxError says what is wrong at b[i].
func syntaxError(b []byte, i int) error {
	r, size := utf8.DecodeRune(b[i:])
	switch {
	case size == 0:
		return errors.New("invalid JSON: the text ends in the middle of the object (each event must be on one line)")
	case r == utf8.RuneError && size == 1:
		return fmt.Errorf("byte %d (0x%02x) is not UTF-8", i+1, b[i])
	case r == '\\':
		return fmt.Errorf("invalid JSON at byte %d: bad escape %.2q", i+1, b[i:])
	case (r == '{' || r == '[') && bytes.Count(b[:i], []byte("{"))+bytes.Count(b[:i], []byte("[")) >= MaxDepth:
		return fmt.Errorf("invalid JSON at byte %d: %q is misplaced or nested more than %d deep", i+1, r, MaxDepth)
	}
	return fmt.Errorf("invalid JSON at byte %d: unexpected %q", i+1, r)
}
