package client

import (
	"context"
	"database/sql"
	"errors"
	"reflect"
	"strings"
	"sync"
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
	// ping runs an empty query. Only pgx is known to refuse it with no harm while rows are open, so it is nil for other drivers.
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
	if k == nil || k.gate == nil {
		return false, false
	}
	ctx, cancel := outlast(ctx)
	defer cancel()
	defer func() { lost = recover() != nil || lost }() // a connection of pgx's pool panics once it is released
	if err := i.checkIdle(ctx); err != nil {
		return strings.HasSuffix(err.Error(), "tx is closed"), false
	}
	held, _ := inside(ctx, `SELECT (strpos(coalesce(current_setting('rove.flow', true), ''), $1) > 0)::text`, k.sources[len(k.sources)-1]) // the last is not a savepoint's
	return held == "false", held == "false"
}

// hasOnlyRead finds out whether a ticket's transaction is open and has no id, and so no deferred trigger either.
// The query of a cursor WITH HOLD would run at the commit.
func (i *innerTx) hasOnlyRead(ctx context.Context, inside Query, k *ticket) bool {
	if k.wrote || k.gate == nil || i.checkIdle(ctx) != nil {
		return false
	}
	answer, _ := inside(ctx, `SELECT (pg_current_xact_id_if_assigned() IS NULL AND NOT EXISTS (SELECT FROM pg_cursors WHERE is_holdable)
		AND strpos(coalesce(current_setting('rove.flow', true), ''), $1) > 0)::text`, k.sources[0])
	return answer == "true"
}

var (
	errOpenRows = errors.New("the transaction has open rows")
	errOpaque   = errors.New("nothing shows whether the transaction has open rows")
)

// checkIdle precedes a query that the program does not expect. While it has rows open, that could break the connection.
func (i *innerTx) checkIdle(ctx context.Context) error {
	if lock := lockOf(i.tx); lock != nil {
		if !lock.TryLock() {
			return errOpenRows
		}
		lock.Unlock()
		return nil
	}
	if i.ping == nil {
		return errOpaque
	}
	if err := i.ping(ctx); !isNoRows(err) {
		return err
	}
	return nil
}

// lockOf returns the lock that a transaction's queries and open rows share with any driver, or nil if this release of Go has none.
func lockOf(tx *sql.Tx) *sync.RWMutex {
	if tx == nil {
		return nil
	}
	field := reflect.ValueOf(tx).Elem().FieldByName("closemu")
	if !field.IsValid() || field.Type() != reflect.TypeFor[sync.RWMutex]() {
		return nil
	}
	return (*sync.RWMutex)(field.Addr().UnsafePointer())
}

// txOf returns the transaction that db is or embeds, or nil.
func txOf(db any) *sql.Tx {
	for range 8 { // wrappers of wrappers
		if tx, ok := db.(*sql.Tx); ok {
			return tx
		}
		wrapper := reflect.Indirect(reflect.ValueOf(db))
		if wrapper.Kind() != reflect.Struct {
			return nil
		}
		field, ok := wrapper.Type().FieldByName("Tx")
		inner, err := wrapper.FieldByIndexErr(field.Index)
		if !ok || err != nil || !inner.CanInterface() {
			return nil
		}
		db = inner.Interface()
	}
	return nil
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
