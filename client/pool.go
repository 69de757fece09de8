package client

import (
	"cmp"
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"
)

// begun is a transaction, with the name that its own session gives the database. Behind a pooler, the connection's next one may run elsewhere.
type begun struct {
	tx       *sql.Tx
	database string
	released chan struct{} // closed once the pool has the connection back
}

// beginNamed is [sql.DB.BeginTx]. Like that, it passes over connections that have gone bad in the pool.
func beginNamed(ctx context.Context, db *sql.DB, options *sql.TxOptions) (_ begun, err error) {
	for tries := db.Stats().Idle + 3; tries > 0; tries-- {
		var conn *sql.Conn
		if conn, err = db.Conn(ctx); err != nil {
			break
		}
		b := begun{released: make(chan struct{})}
		if err = renewName(ctx, conn); err == nil {
			b.tx, b.database, err = beginOn(ctx, conn, options)
		}
		if err == nil {
			go func() {
				_ = conn.Close() // which waits for the transaction's end, whoever brings that about
				close(b.released)
			}()
			return b, nil
		}
		if _ = conn.Close(); !errors.Is(err, driver.ErrBadConn) {
			break
		}
	}
	return begun{}, err
}

// A query in a transaction would take its snapshot, and SHOW takes none. So each session keeps its database's name in a setting.
const (
	nameSQL = "SELECT set_config('rove.database', rove.database(), false)"
	showSQL = "SHOW rove.database"
	// defineSQL leaves the setting as it is, but keeps SHOW from failing in a session that has none.
	defineSQL = "SAVEPOINT rove; SET LOCAL rove.database = ''; ROLLBACK TO rove; RELEASE rove"
)

// maxNamings is how many of a pooler's sessions one Begin names. It keeps the last transaction, though that has its snapshot.
const maxNamings = 16

// beginOn begins a transaction in a session that has the name. One that lacks it gets it in a transaction of its own.
func beginOn(ctx context.Context, conn *sql.Conn, options *sql.TxOptions) (tx *sql.Tx, name string, err error) {
	for namings := 1; ; namings++ {
		if tx, err = conn.BeginTx(ctx, options); err != nil {
			return nil, "", err
		}
		if err = tx.QueryRowContext(ctx, showSQL).Scan(&name); err == nil && name != "" {
			return tx, name, nil
		}
		if failed := tx.Rollback(); failed != nil {
			return nil, "", cmp.Or(err, failed)
		}
		if tx, err = conn.BeginTx(ctx, options); err != nil {
			return nil, "", err
		}
		if name, err = nameSession(ctx, tx); err != nil {
			_ = tx.Rollback()
			return nil, "", err
		}
		if namings == maxNamings {
			return tx, name, nil
		}
		if err = tx.Commit(); err != nil {
			return nil, "", err
		}
	}
}

func nameSession(ctx context.Context, session Querier) (name string, err error) {
	if err := session.QueryRowContext(ctx, nameSQL).Scan(&name); err != nil {
		return "", fmt.Errorf("calling rove.database, which `rove outbox schema` makes: %w", err)
	}
	return name, nil
}

// mayHaveMoved reports whether a transaction that the program began is open, and is not known to run in that database.
func mayHaveMoved(ctx context.Context, tx *sql.Tx, database string) bool {
	if _, err := tx.ExecContext(ctx, defineSQL); err != nil {
		return false // none is open, or it can't commit
	}
	var name string
	return tx.QueryRowContext(ctx, showSQL).Scan(&name) != nil || name != database
}

// named has the drivers' connections that have named a session in the last second. A name changes when a standby is promoted.
var named struct {
	sync.Mutex
	since time.Time
	conns map[any]bool
}

func renewName(ctx context.Context, conn *sql.Conn) error {
	var identity any // which is only compared
	if err := conn.Raw(func(own any) error { identity = own; return nil }); err != nil {
		return err
	}
	if !reflect.ValueOf(identity).Comparable() {
		identity = conn
	}
	named.Lock()
	if time.Since(named.since) > time.Second {
		named.since, named.conns = time.Now(), map[any]bool{}
	}
	fresh := named.conns[identity]
	named.conns[identity] = true
	named.Unlock()
	if fresh {
		return nil
	}
	_, err := nameSession(ctx, conn)
	return err
}
