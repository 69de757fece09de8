package outbox

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

// The cluster keeps the first copy of each piece, whichever relay sent it.
func TestANoteIsCutTheSameWayInAnyOrderOfItsRows(t *testing.T) {
	rows := make([]noted, 3000)
	for i := range rows {
		rows[i] = noted{Ticket: "?db.1/till?7", Entity: "parcel", Key: fmt.Sprintf("%036d", i/3), Source: fmt.Sprint("db.", i/3), Seq: uint64(i%3 + 1), Mark: markCommitted}
	}
	first := ship(rows, false)[0]
	if first.items < 3 {
		t.Fatalf("the note has only %d items", first.items)
	}
	for range 10 {
		rand.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
		if !bytes.Equal(ship(rows, false)[0].frames, first.frames) {
			t.Fatal("two relays would give one name to different pieces")
		}
	}
}
