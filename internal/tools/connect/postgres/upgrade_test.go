package postgres

import (
	"testing"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgtype"

	"rove.example/rove/internal/tools/connect/mapping"
)

func TestAnEarlierReleasesCursorBreaksOnlyAtAKeyWhoseTextChanges(t *testing.T) {
	t.Parallel()
	now := &census{coverage: coverage{"summary", roster{Newest: 1}}}
	stored := parseCursor(`{"offset":200,"database":"d","timeline":1,"sent":150,"publication":"p","published":"summary"}`)
	c, cause, err := resume(stored, found{lineage: lineage{"d", 1, nil}, sighting: sighting{census: now, at: time.Now(), confirmed: 200, end: 300}, publication: "p"})
	if err != nil || cause != "" || !now.continues(c.coverage) || c.Upgraded == 0 {
		t.Errorf("%s, %q, %v", &c, cause, err)
	}
	m, err := mapping.Parse(`{log: true, events: [{entity: e, key: new.number, type: op}]}`, inputNames)
	if err != nil {
		t.Fatal(err)
	}
	padded := builtinForms[pgtype.BPCharOID]
	r := row{table: &table{columns: []column{{name: "number", form: padded}, {name: "currency", form: padded}}}}
	for want, number := range map[bool]string{false: "A12", true: "A1 "} {
		r.new = &pglogrepl.TupleData{Columns: []*pglogrepl.TupleDataColumn{{Data: []byte(number)}, {Data: []byte("kr ")}}}
		if got := r.wasSpelledOtherwise(m.Entries); got != want {
			t.Errorf("%q gives %v", number, got)
		}
	}
}
