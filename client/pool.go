package client

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"
)

// begun is a transaction, with the name of the database that its own connection leads to. A pool's other connections may lead elsewhere.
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
		if b.database, err = databaseOf(ctx, conn); err == nil {
			b.tx, err = conn.BeginTx(ctx, options)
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

// databases has the names that drivers' connections have given in the last second. Behind a pooler, a name changes at a failover.
var databases struct {
	sync.Mutex
	since time.Time
	names map[any]string
}

func databaseOf(ctx context.Context, conn *sql.Conn) (string, error) {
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
	if err := conn.QueryRowContext(ctx, "SELECT rove.database()").Scan(&name); err != nil {
		return "", fmt.Errorf("calling rove.database, which `rove outbox schema` makes: %w", err)
	}
	databases.Lock()
	defer databases.Unlock()
	names[identity] = name
	return name, nil
}
