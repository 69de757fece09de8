// Package outbox holds the tables and functions with which services write events
// inside PostgreSQL transactions, and the relay that takes those events to a cluster.
package outbox

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// Schema is the SQL that makes the outbox.
//
//go:embed schema.sql
var Schema string

const (
	// A batch ends at batchRows, or with the event that takes it past batchBytes.
	batchRows  = 2000
	batchBytes = 1 << 20
	// queryTimeout ends the wait for a database that has vanished.
	queryTimeout = 20 * time.Second
)

// row is an event that waits in the outbox.
type row struct {
	ID                  int64
	Entity, Key, Source string
	Seq                 uint64
	Line                []byte
	Flaw                string `db:"-"` // why Line is no event; a drop notice is sent in its place
}

// table is the outbox of one database. Each call is a single statement, so that a relay
// that freezes holds no lock, and a pooler may give each to another session.
type table struct {
	config *pgx.ConnConfig
	conn   *pgx.Conn // nil until the first call, and after a failed one
}

func openTable(url string) (*table, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	// A cached plan would be one for an empty table, just when there is a backlog.
	config.DefaultQueryExecMode = pgx.QueryExecModeExec
	config.RuntimeParams["client_encoding"] = "UTF8" // the default is the database's own
	return &table{config: config}, nil
}

// oldest returns the next batch, without the given rows and entities. A key's rows come in
// the order of their numbers, since each got its id under the key's lock.
func (t *table) oldest(ctx context.Context, ids []int64, entities []string) ([]row, error) {
	return t.query(ctx, `
		SELECT id, entity, key, source, seq, event FROM (
			SELECT *, sum(octet_length(event)) OVER (ORDER BY id) - octet_length(event) AS before
			FROM rove.outbox
			WHERE refused IS NULL AND id NOT IN (SELECT unnest($1::bigint[])) AND entity NOT IN (SELECT unnest($2::text[]))
			ORDER BY id LIMIT $3
		) batch WHERE before < $4 ORDER BY id`, ids, entities, batchRows, batchBytes)
}

// remove deletes rows, but for those that another relay is deleting.
func (t *table) remove(ctx context.Context, ids []int64) error {
	_, err := t.query(ctx, `
		DELETE FROM rove.outbox WHERE id = ANY(ARRAY(
			SELECT id FROM rove.outbox WHERE id = ANY($1::bigint[]) FOR UPDATE SKIP LOCKED))`, ids)
	return err
}

// setAside keeps a row from being sent again.
func (t *table) setAside(ctx context.Context, r row, cause string) error {
	_, err := t.query(ctx, `UPDATE rove.outbox SET refused = $2 WHERE id = $1`, r.ID, cause)
	return err
}

func (t *table) query(ctx context.Context, sql string, args ...any) ([]row, error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if t.conn == nil {
		conn, err := pgx.ConnectConfig(ctx, t.config)
		if err != nil {
			return nil, databaseError{err}
		}
		t.conn = conn
	}
	result, _ := t.conn.Query(ctx, sql, args...) // CollectRows returns the error
	rows, err := pgx.CollectRows(result, pgx.RowToStructByPos[row])
	if err != nil {
		t.close(ctx) // after a failover, the name may lead to another server
		return nil, databaseError{err}
	}
	return rows, nil
}

func (t *table) close(ctx context.Context) {
	if t.conn != nil {
		_ = t.conn.Close(ctx)
		t.conn = nil
	}
}

// databaseError is a failure of the database, as opposed to the cluster.
type databaseError struct{ error }

func (e databaseError) Unwrap() error { return e.error }

func (e databaseError) Error() string {
	const undefinedTable = "42P01"
	if e.state() == undefinedTable {
		return "the database has no outbox: run the SQL that `rove outbox schema` prints"
	}
	return fmt.Sprintf("the database: %v", e.error)
}

// temporary is false for a wrong password or database, a missing table and a missing privilege.
func (e databaseError) temporary() bool {
	state := e.state()
	class := state[:min(len(state), 2)]
	return class != "28" && class != "3D" && class != "42"
}

// state is the SQLSTATE, or empty if the server did not answer.
func (e databaseError) state() string {
	if refusal, ok := errors.AsType[*pgconn.PgError](e.error); ok {
		return refusal.Code
	}
	return ""
}
