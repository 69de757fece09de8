package outbox

import (
	"context"
	"database/sql"
	"errors"
	"path/filepath"
	"testing"

	_ "modernc.org/sqlite"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
)

const rules = `
entity: parcel
rules:
  - {name: there, when: paid, require: cleared}
  - {name: back, when: released, require: cleared -> paid}
  - {name: joined, when: released, require: weighed}
  - {name: last, when: delivered, require: paid}
`

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOrderCrossesTheDatabase(t *testing.T) {
	db, err := sql.Open("sqlite", filepath.Join(t.TempDir(), "parcels.db"))
	check(t, err)
	defer db.Close()
	_, err = db.Exec(Schema)
	check(t, err)
	fleet := localtest.NewFleet(t, rules, "--pending-timeout", "5s")
	customs, payments, scanner, depot := fleet.Client(), fleet.Client(), fleet.Client(), fleet.Client()

	check(t, Clear(t.Context(), customs, db, "P1", 12))
	check(t, Note(scanner.Emit(t.Context(), "parcel", "P1", "weighed"), scanner, db, "P1"))
	outage := errors.New("payments is down")
	if err := Relay(t.Context(), payments, db, func(context.Context, string) error { return outage }); !errors.Is(err, outage) {
		t.Fatal(err)
	}
	check(t, Relay(t.Context(), payments, db, func(ctx context.Context, parcel string) error {
		return Note(payments.Emit(ctx, "parcel", parcel, "paid"), payments, db, parcel)
	}))
	ctx := client.Fork(t.Context())
	_, err = Load(ctx, depot, db, "P1")
	check(t, err)
	depot.Emit(ctx, "parcel", "P1", "released")
	fleet.Want("P1", verdict.Satisfied, "there", "back", "joined")

	// A column that is too short cuts the token, which must not look like an empty past.
	_, err = db.Exec(`UPDATE parcels SET rove = substr(rove, 1, 20)`)
	check(t, err)
	ctx = client.Fork(t.Context())
	_, err = Load(ctx, depot, db, "P1")
	check(t, err)
	fleet.Client().Emit(ctx, "parcel", "P1", "delivered")
	fleet.Want("P1", verdict.Inconclusive, "last")
}
