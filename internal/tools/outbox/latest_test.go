package outbox_test

import (
	"math/rand/v2"
	"testing"

	"rove.example/rove/internal/verify/pgtest"
)

func TestNoStatementOfATransactionChangesTheLatestCommittedEvents(t *testing.T) {
	t.Parallel()
	db, random := pgtest.Start(t, ""), rand.New(rand.NewPCG(1, 0))
	statements := []string{
		"SELECT rove.emit('parcel', 'P1', 'paid')", "SELECT rove.emit('parcel', 'P2', 'paid')", "RESET ALL",
		"SAVEPOINT s", "ROLLBACK TO s", "RELEASE s; SAVEPOINT s",
	}
	check := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for range 200 {
		db.Exec([]string{"SELECT", "UPDATE rove.keys SET server = 'restarted'", "DELETE FROM rove.keys WHERE key = 'P2'"}[random.IntN(3)])
		tx, err := db.DB.BeginTx(t.Context(), nil)
		check(nil, err)
		latest := func() (events string) {
			check(nil, tx.QueryRow(`SELECT rove.latest('[{"entity": "parcel", "key": "P1"}, {"entity": "parcel", "key": "P2"}]')`).Scan(&events))
			return events
		}
		want, ran := latest(), []string{"SAVEPOINT s"}
		for range 8 {
			check(tx.Exec(ran[len(ran)-1]))
			if got := latest(); got != want {
				t.Fatalf("after %q:\ngot  %s\nwant %s", ran, got, want)
			}
			ran = append(ran, statements[random.IntN(len(statements))])
		}
		check(nil, tx.Commit())
	}
}
