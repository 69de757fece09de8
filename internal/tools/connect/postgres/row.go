package postgres

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// inputNames are what CEL can read of a row.
var inputNames = []string{"table", "schema", "op", "new", "old", "commit"}

var null = []byte("null")

// table is one as it was at the rows that follow its description.
type table struct {
	id                   uint32
	name                 string
	nameJSON, schemaJSON []byte
	columns              []column
	// narrow has its partitions whose replica identity lacks a column, since ALTER TABLE does not pass FULL on to them.
	narrow map[uint32]*table
}

type column struct {
	name string
	// member is the name as JSON, with its colon.
	member []byte
	// identifies says that it is a part of the replica identity, which is all that the log has of an old row.
	// partly says that it is none in some partition, whose old rows have null for it.
	identifies, partly bool
	encode             encoder
}

func (r *reader) describe(ctx context.Context, m *pglogrepl.RelationMessage) (err error) {
	text := func(name string) []byte { return event.AppendString(nil, strings.ToValidUTF8(name, "\uFFFD")) }
	t := &table{id: m.RelationID, name: m.RelationName, nameJSON: text(m.RelationName), schemaJSON: text(m.Namespace), narrow: map[uint32]*table{}}
	if former := r.tables[t.id]; former != nil {
		t.narrow = former.narrow
	}
	for _, c := range m.Columns {
		t.columns = append(t.columns, column{name: c.Name, member: append(text(c.Name), ':'), identifies: c.Flags&1 != 0, encode: r.encoders[c.DataType]})
		if last := &t.columns[len(t.columns)-1]; last.encode == nil {
			if last.encode, err = r.encoderOf(ctx, c.DataType); err != nil {
				return err
			}
			r.encoders[c.DataType] = last.encode
		}
	}
	withheld, err := r.db.withheldColumns(ctx, r.publication, t.id)
	if err != nil {
		return err
	}
	for _, name := range withheld { // these lie past the end of each tuple
		if !slices.ContainsFunc(t.columns, func(c column) bool { return c.name == name }) {
			t.columns = append(t.columns, column{name: name, member: append(text(name), ':')})
		}
	}
	r.tables[t.id], r.described = t, append(r.described, t)
	return nil
}

// withheldColumns lists those of a table that the log may leave out of every row: the generated ones, and those that the publication does not list.
func (db *server) withheldColumns(ctx context.Context, publication string, table uint32) (names []string, err error) {
	err = db.ask(ctx, `SELECT ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = $2 AND attnum > 0 AND NOT attisdropped AND (attgenerated <> '' OR EXISTS (
		SELECT FROM pg_publication_rel JOIN pg_publication p ON prpubid = p.oid WHERE pubname = $1 AND prrelid = $2 AND attnum <> ALL (`+db.listedColumns()+`))) ORDER BY attnum)`,
		[]any{publication, table}, &names)
	return names, err
}

func (t *table) notePartition(partition *table) {
	if delete(t.narrow, partition.id); slices.ContainsFunc(partition.columns, func(c column) bool { return !c.identifies && c.encode != nil }) {
		t.narrow[partition.id] = partition
	}
	for i := range t.columns {
		c := &t.columns[i]
		for _, p := range t.narrow {
			if c.partly = slices.ContainsFunc(p.columns, func(own column) bool { return own.name == c.name && !own.identifies }); c.partly {
				break
			}
		}
	}
}

// change is what the log has of a row. An update has an old one only if its identity is full, large or changed.
type change struct {
	op       string
	new, old *pglogrepl.TupleData
}

// row shows a change to CEL. Each part is worked out when it is first read. NULL is null, and a value that the log lacks or JSON can't hold is unknown.
type row struct {
	*table
	change
	begin                                *pglogrepl.BeginMessage
	opJSON, newJSON, oldJSON, commitJSON []byte
}

func (r *row) reset(t *table, begin *pglogrepl.BeginMessage, c change) {
	*r = row{t, c, begin, event.AppendString(r.opJSON[:0], c.op), r.newJSON[:0], r.oldJSON[:0], r.commitJSON[:0]}
}

func (r *row) get(name string) []byte {
	switch {
	case name == "table":
		return r.nameJSON
	case name == "schema":
		return r.schemaJSON
	case name == "op":
		return r.opJSON
	case name == "new" && r.op == "delete", name == "old" && r.op == "insert":
		return null
	case name == "new":
		return r.object(&r.newJSON, r.newValue)
	case name == "old":
		return r.object(&r.oldJSON, r.oldValue)
	case len(r.commitJSON) == 0:
		r.commitJSON = fmt.Appendf(r.commitJSON, `{"lsn":"%s","xid":%d,"time":%q}`, r.begin.FinalLSN, r.begin.Xid, r.begin.CommitTime.UTC().Format(time.RFC3339Nano))
	}
	return r.commitJSON
}

// former is get for an update that left the row as it was.
func (r *row) former(name string) []byte {
	if name == "new" {
		name = "old"
	}
	return r.get(name)
}

// valueIn returns nil for a large value that an update has left as it was.
func valueIn(tuple *pglogrepl.TupleData, i int) *pglogrepl.TupleDataColumn {
	if tuple == nil || i >= len(tuple.Columns) || tuple.Columns[i].DataType == pglogrepl.TupleDataTypeToast {
		return nil
	}
	return tuple.Columns[i]
}

func (r *row) newValue(i int) *pglogrepl.TupleDataColumn {
	if value := valueIn(r.new, i); value != nil {
		return value
	}
	return r.oldValue(i)
}

func (r *row) oldValue(i int) *pglogrepl.TupleDataColumn {
	switch c, value := &r.columns[i], valueIn(r.old, i); {
	case !c.identifies, c.partly && (value == nil || value.DataType == pglogrepl.TupleDataTypeNull):
		return nil
	case r.old == nil:
		return valueIn(r.new, i)
	default:
		return value
	}
}

func (r *row) object(kept *[]byte, valueOf func(int) *pglogrepl.TupleDataColumn) []byte {
	if len(*kept) > 0 {
		return *kept
	}
	b := append(*kept, '{')
	for i := range r.columns {
		if i > 0 {
			b = append(b, ',')
		}
		b = r.columns[i].appendValue(append(b, r.columns[i].member...), valueOf(i))
	}
	b = append(b, '}')
	*kept = b
	return b
}

func (c *column) appendValue(b []byte, value *pglogrepl.TupleDataColumn) []byte {
	if value != nil && value.DataType == pglogrepl.TupleDataTypeNull {
		return append(b, null...)
	} else if value != nil {
		if longer, ok := c.encode(b, value.Data); ok {
			return longer
		}
	}
	return append(b, rules.UnknownJSON...)
}

// explain adds the remedy to a failure that names a column which the log lacks.
func (r *row) explain(failure error) error {
	for i, c := range r.columns {
		if c.encode == nil && strings.Contains(failure.Error(), "."+c.name) {
			return fmt.Errorf("%w: the publication leaves that column out, as it does generated ones by default", failure)
		}
		lacksNew := r.op == "update" && r.newValue(i) == nil && strings.Contains(failure.Error(), "new."+c.name)
		if lacksNew || r.op != "insert" && r.oldValue(i) == nil && strings.Contains(failure.Error(), "old."+c.name) {
			return fmt.Errorf("%w: the log has old values, and large ones that did not change, only if the table and each of its partitions has REPLICA IDENTITY FULL", failure)
		}
	}
	if r.op == "insert" && strings.Contains(failure.Error(), "old.") {
		return fmt.Errorf(`%w: an insert has no old row, so first test op == "insert"`, failure)
	}
	return failure
}

// content is all of the row, for the file of rejects.
func (r *row) content() any {
	parts := map[string]json.RawMessage{}
	for _, name := range inputNames {
		parts[name] = r.get(name)
	}
	return parts
}

func (r *row) fields() (names []string) {
	for _, c := range r.columns {
		names = append(names, r.name+"."+c.name)
	}
	return names
}
