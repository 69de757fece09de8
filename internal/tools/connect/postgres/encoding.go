package postgres

import (
	"strings"
	"unicode/utf8"

	"github.com/jackc/pglogrepl"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/japanese"
)

// rawEncodings can store bytes that are no character. The server would end the stream at such a row for good, so the connector converts them.
// It lacks those that x/text reads otherwise than the server.
var rawEncodings = map[string]encoding.Encoding{
	"SQL_ASCII": encoding.Nop, "EUC_JP": japanese.EUCJP, "WIN874": charmap.Windows874,
	"WIN1250": charmap.Windows1250, "WIN1251": charmap.Windows1251, "WIN1252": charmap.Windows1252, "WIN1253": charmap.Windows1253, "WIN1254": charmap.Windows1254,
	"WIN1255": charmap.Windows1255, "WIN1256": charmap.Windows1256, "WIN1257": charmap.Windows1257, "WIN1258": charmap.Windows1258,
}

// convert turns a message's texts into UTF-8. A value with a byte that is no character stays invalid, and so is unknown.
func convert(message pglogrepl.Message, from encoding.Encoding) {
	if from == encoding.Nop {
		return
	}
	decoder := from.NewDecoder()
	decode := func(text *string) { *text, _ = decoder.String(*text) } // these decoders replace what they can't read
	values := func(tuple *pglogrepl.TupleData) {
		for i := 0; tuple != nil && i < len(tuple.Columns); i++ {
			text := string(tuple.Columns[i].Data)
			decode(&text)
			tuple.Columns[i].Data = []byte(strings.ReplaceAll(text, string(utf8.RuneError), "\xff"))
		}
	}
	switch m := message.(type) {
	case *pglogrepl.RelationMessage:
		decode(&m.Namespace)
		decode(&m.RelationName)
		for _, c := range m.Columns {
			decode(&c.Name)
		}
	case *pglogrepl.InsertMessage:
		values(m.Tuple)
	case *pglogrepl.UpdateMessage:
		values(m.OldTuple)
		values(m.NewTuple)
	case *pglogrepl.DeleteMessage:
		values(m.OldTuple)
	}
}
