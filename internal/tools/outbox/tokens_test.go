package outbox_test

import (
	"strings"
	"testing"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/pgtest"
)

func TestTheNextTokenKeepsTheOtherKeysAndStaysBounded(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "")
	bill := func(after string) (text string, token causal.Token) {
		err := db.DB.QueryRow(`SELECT rove.emit('order', 'O1', 'billed', after => to_json($1::text))`, after).Scan(&text)
		if err == nil {
			token, err = causal.Parse(text)
		}
		if err != nil {
			t.Fatal(err)
		}
		return text, token
	}
	paid := event.ID{Source: "bank", Seq: 3}
	first, _ := bill(causal.Token{}.With("parcel", "P1", paid, 0).String())
	if text, next := bill(first); len(text) != len(first) || next.Lossy || !next.Has("parcel", "P1") || next.Clock("order", "O1").Latest[0].Seq != 2 {
		t.Errorf("after %s comes %s, which is %+v", first, text, next.Clocks)
	}
	if text, next := bill(causal.Token{}.With("parcel", strings.Repeat("P", 100_000), paid, 0).String()); len(text) > 200 || !next.Lossy || !next.Has("order", "O1") {
		t.Errorf("after a huge token comes %.200s", text)
	}
}

// A relay would otherwise take the tickets that the restore has lost for those of transactions with no events.
func TestARestoreInPlaceRenamesTheDatabase(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "")
	_, restore := losses["restore"](t, db)
	var before string
	if err := db.DB.QueryRow("SELECT rove.database()").Scan(&before); err != nil {
		t.Fatal(err)
	}
	if restore().Count("unnest(rove.names()) name WHERE name = '"+before+"'") > 0 {
		t.Error("it has kept its name")
	}
}
