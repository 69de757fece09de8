package postgres

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// encoder appends as JSON a value that the server has written as text. It reports false if JSON can't hold it.
type encoder func(b, text []byte) (_ []byte, ok bool)

var builtinEncoders = map[uint32]encoder{
	pgtype.BoolOID: appendBool, pgtype.ByteaOID: appendBytes, pgtype.JSONOID: appendJSON, pgtype.JSONBOID: appendJSON,
	pgtype.Int2OID: appendNumber, pgtype.Int4OID: appendNumber, pgtype.Int8OID: appendNumber, pgtype.OIDOID: appendNumber,
	pgtype.NumericOID: appendNumber, pgtype.Float4OID: appendNumber, pgtype.Float8OID: appendNumber,
	pgtype.TimestamptzOID: appendTimestamp, pgtype.TimestampOID: appendTimestamp, pgtype.BPCharOID: appendPadded,
}

// formerEncoders take their place for a slot that release 13add524 has read, whose mapping, rules and live keys expect that release's texts.
var formerEncoders = map[uint32]encoder{pgtype.TimestampOID: appendZoneless, pgtype.BPCharOID: appendText}

// encoderOf sees through domains. A type that JSON has no form for gives its text.
func (r *reader) encoderOf(ctx context.Context, oid uint32) (encoder, error) {
	if former := formerEncoders[oid]; former != nil && !r.SQLTexts { // which no spell changes once it reads
		return former, nil
	} else if builtin := builtinEncoders[oid]; builtin != nil {
		return builtin, nil
	}
	var base, element uint32
	var delimiter string
	err := r.db.ask(ctx, `SELECT typbasetype, CASE WHEN typoutput = 'array_out'::regproc THEN typelem ELSE 0 END, typdelim::text FROM pg_type WHERE oid = $1`,
		[]any{oid}, &base, &element, &delimiter)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return appendUnknown, nil
	case err != nil:
		return nil, err
	case base != 0:
		return r.encoderOf(ctx, base)
	case element != 0 && len(delimiter) == 1:
		each, err := r.encoderOf(ctx, element)
		return func(b, text []byte) ([]byte, bool) { return appendArray(b, text, delimiter[0], each) }, err
	}
	return appendText, nil
}

// encoderOfNamed takes the stream's message for a type, which names its base as of the rows that follow. The catalog may have lost the type since.
func (r *reader) encoderOfNamed(ctx context.Context, m *pglogrepl.TypeMessage) (encoder, error) {
	if m.Namespace != "" && !strings.HasPrefix(m.Name, "_") { // which is neither built in nor an array
		return appendText, nil
	}
	oid := m.DataType
	if m.Namespace == "" {
		if err := r.db.ask(ctx, `SELECT coalesce((SELECT oid FROM pg_type WHERE typname = $1 AND typnamespace = 'pg_catalog'::regnamespace), $2)`, []any{m.Name, oid}, &oid); err != nil {
			return nil, err
		}
	}
	return r.encoderOf(ctx, oid)
}

func appendUnknown(b, _ []byte) ([]byte, bool) { return b, false }

// appendPadded drops the padding of a char(n), which means nothing in SQL.
func appendPadded(b, text []byte) ([]byte, bool) { return appendText(b, bytes.TrimRight(text, " ")) }

func appendText(b, text []byte) ([]byte, bool) {
	return event.AppendString(b, codec.View(text)), utf8.Valid(text)
}

func appendBool(b, text []byte) ([]byte, bool) {
	if string(text) == "t" {
		return append(b, "true"...), true
	}
	return append(b, "false"...), true
}

// appendNumber keeps every digit. NaN and the infinities are strings.
func appendNumber(b, text []byte) ([]byte, bool) {
	if event.CheckJSON(text) == nil {
		return appendText(b, text)
	}
	return append(b, text...), true
}

func appendJSON(b, text []byte) ([]byte, bool) {
	checked := event.CheckJSON(text)
	return append(b, checked...), checked != nil && utf8.Valid(checked)
}

// appendTimestamp gives RFC 3339, and takes a type with no zone for UTC. The infinities and years before Christ keep their text.
func appendTimestamp(b, text []byte) ([]byte, bool) {
	day, clock, found := bytes.Cut(text, []byte(" "))
	if !found || bytes.HasSuffix(clock, []byte("BC")) {
		return appendText(b, text)
	}
	b = append(append(append(b, '"'), day...), 'T')
	return append(append(b, bytes.TrimSuffix(clock, []byte("+00"))...), `Z"`...), true
}

func appendZoneless(b, text []byte) ([]byte, bool) {
	b, ok := appendTimestamp(b, text)
	if zoneless, zoned := bytes.CutSuffix(b, []byte(`Z"`)); zoned {
		return append(zoneless, '"'), ok
	}
	return b, ok
}

func appendBytes(b, text []byte) ([]byte, bool) {
	raw, err := hex.AppendDecode(nil, bytes.TrimPrefix(text, []byte(`\x`)))
	return append(base64.StdEncoding.AppendEncode(append(b, '"'), raw), '"'), err == nil
}

// appendArray gives nested lists, without the bounds that an array may begin with.
func appendArray(b, text []byte, delimiter byte, each encoder) ([]byte, bool) {
	var item []byte
	for i, ok := max(bytes.IndexByte(text, '{'), 0), true; i < len(text); i++ {
		switch item = item[:0]; text[i] {
		case '{':
			b = append(b, '[')
		case '}':
			b = append(b, ']')
		case delimiter:
			b = append(b, ',')
		case '"':
			for i++; i < len(text)-1 && text[i] != '"'; i++ {
				if text[i] == '\\' {
					i++
				}
				item = append(item, text[i])
			}
			b, ok = each(b, item)
		default:
			for item = append(item, text[i]); i+1 < len(text) && text[i+1] != delimiter && text[i+1] != '}'; i++ {
				item = append(item, text[i+1])
			}
			if string(item) == "NULL" {
				b = append(b, null...)
			} else {
				b, ok = each(b, item)
			}
		}
		if !ok {
			return b, false
		}
	}
	return b, true
}
