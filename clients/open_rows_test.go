package clients_test

import (
	"database/sql"
	"errors"
	"fmt"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

const insertTwo = "INSERT INTO numbers VALUES (1), (2) RETURNING n"

// commitWithOpenRows runs each query in a transaction with an event, and commits without closing its rows, as database/sql allows.
func commitWithOpenRows(t *testing.T, queries map[string]func(*client.Tx) error) error {
	t.Helper()
	db := pgtest.Start(t, "")
	db.Exec("CREATE TABLE numbers (n int)")
	rove, err := client.New(client.Options{Nodes: []string{streamtest.Start(t, 1).URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer rove.Close(t.Context())
	var failed []error
	for name, query := range queries {
		db.Exec("DELETE FROM numbers")
		ctx, tx, err := rove.Begin(t.Context(), db.DB, nil)
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(tx.Emit(ctx, "order", name, "paid"), query(tx)); err != nil {
			t.Fatal(err)
		}
		var rows int
		if err = tx.Commit(); err == nil {
			err = db.DB.QueryRowContext(ctx, "SELECT count(*) FROM numbers").Scan(&rows)
		}
		if err != nil || rows != 2 || db.Count("rove.outbox WHERE key = '"+name+"'") != 1 {
			failed = append(failed, fmt.Errorf("%s: %d rows are committed, or no event: %w", name, rows, err))
		}
		if past := rove.Past(ctx).Latest("order", name); len(past) == 0 {
			failed = append(failed, fmt.Errorf("%s: the flow has neither a ticket nor a doubt", name))
		}
	}
	return errors.Join(failed...)
}

func errorOf[T any](_ T, err error) error { return err }

func TestACommitClosesTheRowsThatAreStillOpen(t *testing.T) {
	t.Parallel()
	if err := commitWithOpenRows(t, map[string]func(*client.Tx) error{
		"Query":           func(tx *client.Tx) error { return errorOf(tx.Query(insertTwo)) },
		"QueryContext":    func(tx *client.Tx) error { return errorOf(tx.QueryContext(t.Context(), insertTwo)) },
		"QueryRow":        func(tx *client.Tx) error { return tx.QueryRow(insertTwo).Err() },
		"QueryRowContext": func(tx *client.Tx) error { return tx.QueryRowContext(t.Context(), insertTwo).Err() },
		"scanned":         func(tx *client.Tx) error { return tx.QueryRowContext(t.Context(), insertTwo).Scan(new(int)) },
		"inner":           func(tx *client.Tx) error { return errorOf(tx.Tx.QueryContext(t.Context(), insertTwo)) },
		"prepared": func(tx *client.Tx) error {
			statement, err := tx.PrepareContext(t.Context(), insertTwo)
			if err != nil {
				return err
			}
			return errorOf(statement.QueryContext(t.Context()))
		},
	}); err != nil {
		t.Error(err)
	}
}

// database/sql watches rows from a goroutine. If that first runs after the commit, it may give the error by chance. So this makes many commits.
func TestRowsThatACommitCutsShortGiveAnError(t *testing.T) {
	t.Parallel()
	var opened []*sql.Rows
	queries := map[string]func(*client.Tx) error{}
	for n := range 40 {
		queries[fmt.Sprint("O", n)] = func(tx *client.Tx) error {
			rows, err := tx.Query(insertTwo)
			opened = append(opened, rows)
			return err
		}
	}
	if err := commitWithOpenRows(t, queries); err != nil {
		t.Fatal(err)
	}
	for _, rows := range opened {
		if !rows.Next() && rows.Err() == nil {
			t.Fatal("two unread rows look like none")
		}
	}
}
