package client

import (
	"context"
	"database/sql"
	"reflect"
	"strings"
	"time"
)

// askTimeout bounds a question whose transaction has outlived the context that began it.
const askTimeout = 10 * time.Second

// outlast returns a context that ends askTimeout after ctx, for the queries before a commit.
// The commit may have a context of its own, and pgx closes the connection of a query that is cut short.
func outlast(ctx context.Context) (context.Context, context.CancelFunc) {
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		select {
		case <-time.After(askTimeout):
			cancel()
		case <-longer.Done():
		}
	})
	return longer, func() { stop(); cancel() }
}

// innerTx is what a Query from [SQL] or [QueryOf] shows of its transaction, by way of the context.
type innerTx struct {
	tx *sql.Tx
	// ping runs an empty query. While the program has rows open, any other query can break the connection. Only pgx is
	// known to refuse this one with no harm, so it is nil for other drivers.
	ping func(context.Context) error
}

type innerKey struct{}

func (i *innerTx) look(time.Duration) txState {
	if i.tx != nil && isDone(i.tx) {
		return txOver
	}
	return txHidden
}

// ask finds out whether the database has lost a ticket, to a commit, a rollback or a reset, and if so whether queries still run.
// Both are false if it can't be asked.
func (i *innerTx) ask(ctx context.Context, inside Query, k *ticket) (lost, goesOn bool) {
	if i.ping == nil || k == nil || k.gate == nil {
		return false, false
	}
	ctx, cancel := outlast(ctx)
	defer cancel()
	defer func() { lost = recover() != nil || lost }() // a connection of pgx's pool panics once it is released
	if err := i.ping(ctx); !isNoRows(err) {
		return err != nil && strings.HasSuffix(err.Error(), "tx is closed"), false
	}
	held, _ := inside(ctx, `SELECT (strpos(coalesce(current_setting('rove.flow', true), ''), $1) > 0)::text`, k.sources[len(k.sources)-1]) // the last is not a savepoint's
	return held == "false", held == "false"
}

func pingOf[Row interface{ Scan(...any) error }](queryRow func(context.Context, string, ...any) Row) func(context.Context) error {
	return func(ctx context.Context) error { return queryRow(ctx, "").Scan() }
}

func isNoRows(err error) bool {
	return err != nil && strings.HasSuffix(err.Error(), "no rows in result set")
}

func isOfPgx(t reflect.Type) bool {
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return strings.HasPrefix(t.PkgPath(), "github.com/jackc/pgx/v5")
}

// runsOnPgx reads two fields that never change, since no method leads from a transaction to its driver.
func runsOnPgx(tx *sql.Tx) bool {
	defer func() { _ = recover() }() // a release of Go may have other fields
	return isOfPgx(reflect.ValueOf(tx).Elem().FieldByName("db").Elem().FieldByName("connector").Elem().Type())
}
