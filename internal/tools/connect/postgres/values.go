package postgres

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgtype"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// encoder appends as JSON a value that the server has written as text. It reports false if JSON can't hold it.
type encoder func(b, text []byte) (_ []byte, ok bool)

// encoderOf sees through domains. A type that JSON has no form for gives its text, and so does one that has been dropped.
func (db *server) encoderOf(ctx context.Context, oid uint32) (encoder, error) {
	switch oid {
	case pgtype.BoolOID:
		return appendBool, nil
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.OIDOID, pgtype.NumericOID, pgtype.Float4OID, pgtype.Float8OID:
		return appendNumber, nil
	case pgtype.JSONOID, pgtype.JSONBOID:
		return appendJSON, nil
	case pgtype.TimestampOID, pgtype.TimestamptzOID:
		return appendTimestamp, nil
	case pgtype.ByteaOID:
		return appendBytes, nil
	}
	var base, element uint32
	var delimiter string
	err := db.ask(ctx, `SELECT typbasetype, CASE WHEN typoutput = 'array_out'::regproc THEN typelem ELSE 0 END, typdelim::text FROM pg_type WHERE oid = $1`,
		[]any{oid}, &base, &element, &delimiter)
	switch {
	case err != nil && !errors.Is(err, pgx.ErrNoRows):
		return nil, err
	case base != 0:
		return db.encoderOf(ctx, base)
	case element != 0 && len(delimiter) == 1:
		each, err := db.encoderOf(ctx, element)
		return func(b, text []byte) ([]byte, bool) { return appendArray(b, text, delimiter[0], each) }, err
	}
	return appendText, nil
}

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

// appendTimestamp gives RFC 3339, with no zone for a type that has none. The infinities and years before Christ keep their text.
func appendTimestamp(b, text []byte) ([]byte, bool) {
	day, clock, found := bytes.Cut(text, []byte(" "))
	if !found || bytes.HasSuffix(clock, []byte("BC")) {
		return appendText(b, text)
	}
	clock, zoned := bytes.CutSuffix(clock, []byte("+00"))
	if b = append(append(append(append(b, '"'), day...), 'T'), clock...); zoned {
		b = append(b, 'Z')
	}
	return append(b, '"'), true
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
