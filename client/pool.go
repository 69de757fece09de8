package client

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"reflect"
	"strings"
	"sync"
	"time"
)

// enterFunc gives a new transaction its ticket for a database. The statements in proof, if any, go first and fail in any other.
type enterFunc func(tx *sql.Tx, database, proof string) error

// beginNamed is [sql.DB.BeginTx], which also tries other connections while they turn out to be stale.
func beginNamed(ctx context.Context, db *sql.DB, options *sql.TxOptions, enter enterFunc) (_ *endWatch, err error) {
	for tries := db.Stats().Idle + 3; tries > 0; tries-- {
		var conn *sql.Conn
		if conn, err = db.Conn(ctx); err != nil {
			break
		}
		watch := newEndWatch(conn)
		var tx *sql.Tx
		if tx, err = beginOn(ctx, conn, options, enter); err == nil {
			watch.start(tx)
			return watch, nil
		}
		if _ = conn.Close(); !errors.Is(err, driver.ErrBadConn) {
			break
		}
	}
	return nil, err
}

// A query in a transaction would take its snapshot, and SHOW takes none. So nameSQL marks its session with a setting that is named
// after the database. No rollback or reset makes a setting unknown again. If the mark is new, it also gives the session's age in seconds.
const nameSQL = `
	SELECT name, CASE WHEN current_setting(mark, true) IS NOT NULL THEN 0 WHEN set_config(mark, '', true) = '' THEN
		coalesce((SELECT extract(epoch FROM clock_timestamp() - backend_start) FROM pg_stat_get_activity(pg_backend_pid())), 0) END::float8
	FROM rove.database() name, replace(name, 'db.', 'rove.db_') mark`

// proofOf returns a statement that fails unless its session has the database's mark.
func proofOf(database string) string {
	return "SHOW " + strings.Replace(database, "db.", "rove.db_", 1) + "; "
}

// maxVainTries bounds the tries of one Begin that use up none of the unmarked sessions which a pooler had at its start.
const maxVainTries = 8

// beginOn begins a transaction in a session that has the mark. Behind a pooler, each try may get another.
func beginOn(ctx context.Context, conn *sql.Conn, options *sql.TxOptions, enter enterFunc) (tx *sql.Tx, _ error) {
	start := time.Now()
	name, err := likelyName(ctx, conn)
	for vain := 0; err == nil; {
		if tx, err = conn.BeginTx(ctx, options); err != nil {
			break
		}
		if vain == maxVainTries { // the name is checked once the program has had its chance to set the transaction up
			err = enter(tx, name, "")
		} else {
			err = enter(tx, name, proofOf(name))
		}
		if err == nil {
			break
		}
		// The chain keeps a pooler's session. It loses what a driver has set in its BeginTx, so the program does not get it.
		if _, failed := tx.ExecContext(ctx, "ROLLBACK AND CHAIN"); failed == nil && vain < maxVainTries {
			var age float64
			if name, age, err = markSession(ctx, tx); age < time.Since(start).Seconds() {
				vain++
			}
		}
		_ = tx.Rollback()
	}
	return tx, err
}

func markSession(ctx context.Context, session Querier) (name string, age float64, err error) {
	if err := session.QueryRowContext(ctx, nameSQL).Scan(&name, &age); err != nil {
		return "", 0, fmt.Errorf("calling rove.database, which `rove outbox schema` makes: %w", err)
	}
	return name, age, nil
}

// readsOnStandby reports whether a transaction can have no events. The name alone does not tell, since a promotion may have followed it.
func readsOnStandby(ctx context.Context, tx *sql.Tx, database string) bool {
	var readOnly string
	return strings.HasSuffix(database, "_standby") && tx.QueryRowContext(ctx, "SHOW transaction_read_only").Scan(&readOnly) == nil && readOnly == "on"
}

// mayHaveMoved reports whether a transaction that the program began is open, and is not known to run in that database.
func mayHaveMoved(ctx context.Context, tx *sql.Tx, database string) bool {
	if _, err := tx.ExecContext(ctx, "SAVEPOINT rove"); err != nil {
		return false // none is open, or it can't commit
	}
	_, err := tx.ExecContext(ctx, proofOf(database)+"RELEASE rove")
	if err != nil {
		_, _ = tx.ExecContext(ctx, "ROLLBACK TO rove")
		_, _ = tx.ExecContext(ctx, "RELEASE rove")
	}
	return err != nil
}

// databases has the names that drivers' connections have given in the last second. A name changes when a standby is promoted.
var databases struct {
	sync.Mutex
	since time.Time
	names map[any]string
}

func likelyName(ctx context.Context, conn *sql.Conn) (string, error) {
	var identity any // which is only compared
	if err := conn.Raw(func(own any) error { identity = own; return nil }); err != nil {
		return "", err
	}
	if !reflect.ValueOf(identity).Comparable() {
		identity = conn
	}
	databases.Lock()
	if time.Since(databases.since) > time.Second {
		databases.since, databases.names = time.Now(), map[any]string{}
	}
	names := databases.names
	name := names[identity]
	databases.Unlock()
	if name != "" {
		return name, nil
	}
	name, _, err := markSession(ctx, conn)
	databases.Lock()
	defer databases.Unlock()
	names[identity] = name
	return name, err
}
