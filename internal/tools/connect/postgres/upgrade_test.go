package postgres

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
)

func TestASlotKeepsTheTextsThatItBeganWith(t *testing.T) {
	t.Parallel()
	const (
		former   = `{"offset":200,"database":"d","timeline":1,"sent":150,"publication":"p","published":"summary"}`
		asBefore = `"A1 ""2026-02-03T04:05:06""2026-02-03T04:05:06Z"`
	)
	now := &census{coverage: coverage{"summary", roster{Newest: 1}}}
	for _, c := range []struct {
		stored, want string
		slotIsLost   bool
	}{{former, asBefore, false}, {former, asBefore, true}, {"", `"A1""2026-02-03T04:05:06Z""2026-02-03T04:05:06Z"`, false}} {
		f := found{lineage: lineage{"d", 1, nil}, sighting: sighting{census: now, at: time.Now(), confirmed: 200, end: 300}, publication: "p", blank: true, made: c.slotIsLost}
		for range 2 {
			next, cause, err := resume(parseCursor(c.stored), f)
			if err != nil || (cause != "") != c.slotIsLost || !now.continues(next.coverage) {
				t.Fatalf("%s, %q, %v", &next, cause, err)
			}
			r := &reader{spell: &spell{cursor: next}}
			var got []byte
			for _, value := range []struct {
				oid  uint32
				text string
			}{{pgtype.BPCharOID, "A1 "}, {pgtype.TimestampOID, "2026-02-03 04:05:06"}, {pgtype.TimestamptzOID, "2026-02-03 04:05:06+00"}} {
				encode, err := r.encoderOf(t.Context(), value.oid)
				if err != nil {
					t.Fatal(err)
				}
				got, _ = encode(got, []byte(value.text))
			}
			if string(got) != c.want {
				t.Errorf("the cursor %s gives %s, want %s", c.stored, got, c.want)
			}
			c.stored = next.String()
		}
	}
}
