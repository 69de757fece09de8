package outbox

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"rove.example/rove/internal/model/event"
)

const (
	// A batch ends at batchRows, or with the event that takes it past batchBytes.
	batchRows  = 2000
	batchBytes = 1 << 20
	// queryTimeout ends the wait for a database that has sent nothing for so long.
	queryTimeout = 20 * time.Second
)

// row is an event that waits in the outbox.
type row struct {
	ID                  int64
	Entity, Key, Source string
	Seq                 uint64
	Line                []byte
	Transaction         string
	tie
	Flaw      string   `db:"-"` // why Line is no event; a drop notice is sent in its place
	Probe     bool     `db:"-"` // its key is stalled, or its entity has no rules
	Forgotten event.ID `db:"-"` // its key's previous event, if the cluster may have forgotten that
	stoodIn   uint64   // the stand-ins for those that the cluster has taken
	pace      uint64   // as in stall
	look      look
	committed span
	sentAt    time.Time

	// These stand for Line, which is not kept once it is sent. After a failover or a restore, ID alone may name another event.
	size   int
	digest [sha256.Size]byte
}

// table is the outbox of one database. Each call is sent whole, so that a pooler may give each to another session.
// A statement that takes a lock is committed before any large request or result, so that a relay that freezes holds none.
type table struct {
	config *pgx.ConnConfig
	conn   *pgx.Conn // nil until the first call, and after a failed one
	// worked holds the statements that have succeeded.
	worked map[string]bool
	// sentAt is when the last call had its connection, and latest is the last query for rows.
	sentAt   time.Time
	latest   look
	patience patience
}

func openTable(url string) (*table, error) {
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	// A cached plan would be one for an empty table, just when there is a backlog.
	config.DefaultQueryExecMode = pgx.QueryExecModeExec
	config.RuntimeParams["client_encoding"] = "UTF8" // the default is the database's own
	if config.ValidateConnect == nil {               // a standby may lag by any time, and can delete no row
		config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	}
	// This is for each host, or else a silent one would leave the next no time.
	if config.ConnectTimeout == 0 {
		config.ConnectTimeout = queryTimeout / time.Duration(max(len(config.Fallbacks)+1, 2))
	}
	t := &table{config: config, worked: map[string]bool{}}
	config.DialFunc = t.patience.watch(config.DialFunc)
	return t, nil
}

// oldest returns the next batch, without the given rows, sources and entities. A key's rows come in
// the order of their numbers, since each got its id under the key's lock.
func (t *table) oldest(ctx context.Context, ids []int64, sources, entities []string) ([]row, error) {
	return t.query(ctx, `
		SELECT `+rowColumns+` FROM (
			SELECT *, sum(octet_length(event)) OVER (ORDER BY id) - octet_length(event) AS before
			FROM rove.outbox
			WHERE refused IS NULL AND id NOT IN (SELECT unnest($1::bigint[]))
				AND source NOT IN (SELECT unnest($2::text[])) AND entity NOT IN (SELECT unnest($3::text[]))
			ORDER BY id LIMIT $4
		) o WHERE before < $5 ORDER BY o.id`, ids, sources, entities, batchRows, batchBytes)
}

// firstOfEach returns a batch with the oldest row for each of a column's values, in their order.
func (t *table) firstOfEach(ctx context.Context, by column, values []string) ([]row, error) {
	return t.query(ctx, fmt.Sprintf(`
		SELECT `+rowColumns+` FROM (
			SELECT o.*, place, sum(octet_length(event)) OVER (ORDER BY place) - octet_length(event) AS before
			FROM (
				SELECT min(id) AS id, array_position($1::text[], %[1]s) AS place FROM rove.outbox
				WHERE refused IS NULL AND %[1]s IN (SELECT unnest($1::text[])) GROUP BY %[1]s
			) first JOIN rove.outbox o USING (id)
		) o WHERE before < $2 ORDER BY place`, by), values, batchBytes)
}

// remove deletes rows, but for those that another relay is deleting. Their transactions' notes are made first, and their seals go last.
func (t *table) remove(ctx context.Context, rows []row) error {
	ids, digests, transactions := make([]int64, len(rows)), make([][]byte, len(rows)), make([]string, len(rows))
	for i := range rows {
		ids[i], digests[i], transactions[i] = rows[i].ID, rows[i].digest[:], rows[i].Transaction
	}
	noteSeals := execute(`SELECT rove.note_seals($1::text[])`, slices.Compact(transactions))
	return t.run(ctx, noteSeals, unlock, execute(`
		DELETE FROM rove.outbox WHERE id = ANY(ARRAY(
			SELECT id FROM rove.outbox
			WHERE id = ANY($1::bigint[]) AND sha256(convert_to(event, 'UTF8')) = ANY($2::bytea[]) FOR UPDATE SKIP LOCKED))`, ids, digests), noteSeals)
}

// setAside keeps a row from being sent again.
func (t *table) setAside(ctx context.Context, r row, cause string) error {
	cause = strings.Map(func(c rune) rune { // every encoding can hold the rest
		if c == 0 || c > unicode.MaxASCII {
			return '?'
		}
		return c
	}, cause)
	return t.run(ctx, execute(`UPDATE rove.outbox SET refused = $3 WHERE id = $1 AND sha256(convert_to(event, 'UTF8')) = $2`, r.ID, r.digest[:], cause))
}

// earliest returns when the oldest row that waits was written.
func (t *table) earliest(ctx context.Context) (time.Time, error) {
	var found []struct{ Written time.Time }
	err := t.run(ctx, into(&found, `SELECT coalesce(min(written), now()) FROM rove.outbox WHERE refused IS NULL`))
	if err != nil {
		return time.Time{}, err
	}
	return found[0].Written, nil
}

// lowest returns the lowest number that waits, for those of some sources that have any.
func (t *table) lowest(ctx context.Context, sources []string) (map[string]uint64, error) {
	var found []struct{ Lowest map[string]uint64 }
	err := t.run(ctx, into(&found, `
		SELECT json_object_agg(source, seq) FROM (
			SELECT source, min(seq) AS seq FROM rove.outbox WHERE refused IS NULL AND source IN (SELECT unnest($1::text[])) GROUP BY source
		) first`, sources))
	if err != nil {
		return nil, err
	}
	return found[0].Lowest, nil
}

func (t *table) query(ctx context.Context, sql string, args ...any) (rows []row, err error) {
	var primary []struct{ Name string }
	if err := t.run(ctx, into(&primary, primaryName), into(&rows, sql, args...)); err != nil {
		return nil, err
	}
	t.latest = look{t.sentAt, primary[0].Name}
	for i := range rows {
		rows[i].look = t.latest
		rows[i].size, rows[i].digest = len(rows[i].Line), sha256.Sum256(rows[i].Line)
	}
	return rows, nil
}

type statement struct {
	sql  string
	args []any
	read func(pgx.Rows) error
}

// into returns the statement that sets rows to its result.
func into[T any](rows *[]T, sql string, args ...any) statement {
	return statement{sql, args, func(result pgx.Rows) (err error) {
		*rows, err = pgx.CollectRows(result, pgx.RowToStructByPos[T])
		return err
	}}
}

// execute returns a statement whose result is not read.
func execute(sql string, args ...any) statement {
	return statement{sql, args, func(pgx.Rows) error { return nil }}
}

// unlock commits the statements before it, and so frees their locks. The later ones still run in the same session.
var unlock = execute("COMMIT AND CHAIN")

// run sends one transaction, or several that unlock parts. Each of its statements sees what was committed before that statement.
func (t *table) run(ctx context.Context, statements ...statement) error {
	ctx, cancel := t.patience.begin(ctx, queryTimeout)
	defer cancel()
	var name string
	for _, s := range statements {
		name += s.sql
	}
	if t.conn == nil {
		conn, err := pgx.ConnectConfig(ctx, t.config)
		if err != nil {
			return t.failure(name, explain(ctx, err))
		}
		t.conn = conn
	}
	// Where serializable is the default, a read of the whole outbox would abort the services' transactions.
	var batch pgx.Batch
	batch.Queue("BEGIN ISOLATION LEVEL READ COMMITTED")
	const noJIT = "SET LOCAL jit = off" // which would take longer than any of these queries
	batch.Queue(noJIT)
	for _, s := range statements {
		batch.Queue(s.sql, s.args...).Query(s.read)
		if s.sql == unlock.sql {
			batch.Queue(noJIT)
		}
	}
	batch.Queue("COMMIT")
	t.sentAt = time.Now()
	if err := t.conn.SendBatch(ctx, &batch).Close(); err != nil {
		defer t.close(ctx) // after a failover, the name may lead to another server
		return t.failure(name, explain(ctx, err))
	}
	t.worked[name] = true
	return nil
}

func (t *table) close(ctx context.Context) {
	if t.conn != nil {
		_ = t.conn.Close(ctx)
		t.conn = nil
	}
}

// databaseError is a failure of the database, as opposed to the cluster.
type databaseError struct {
	error
	lasting bool // waiting won't mend it
}

func (e databaseError) Unwrap() error { return e.error }

func (e databaseError) Error() string {
	switch e.state() {
	case undefinedTable:
		return "the database has no outbox, or an earlier release's: run the SQL that `rove outbox schema` prints"
	case undefinedFunction, undefinedColumn:
		return "the outbox is an earlier release's: run the SQL that `rove outbox schema` prints"
	}
	return fmt.Sprintf("the database: %v", e.error)
}

const (
	wrongPassword     = "28P01"
	missingPrivilege  = "42501"
	undefinedTable    = "42P01"
	undefinedFunction = "42883"
	undefinedColumn   = "42703"
	unknownDatabase   = "3D000"
	unknownRole       = "28000"
	// poolerRefusal is what PgBouncer gives for all of its own refusals, also those that pass.
	poolerRefusal = "08P01"
)

// failure judges a statement's error. A missing role, database, table or privilege is a mistake in the setup only
// if it was never there. A restore takes them all away for a while.
func (t *table) failure(sql string, err error) databaseError {
	e := databaseError{error: err}
	switch state := e.state(); {
	case state == wrongPassword:
		e.lasting = true
	case state == missingPrivilege && t.conn != nil:
		e.lasting = !t.worked[sql]
	case strings.HasPrefix(state, "28"), strings.HasPrefix(state, "3D"), strings.HasPrefix(state, "42"):
		e.lasting = len(t.worked) == 0
	}
	return e
}

// state is the SQLSTATE that PostgreSQL itself would give, or empty if the server did not answer.
func (e databaseError) state() string {
	switch refusal, ok := errors.AsType[*pgconn.PgError](e.error); {
	case !ok:
		return ""
	case refusal.Code != poolerRefusal:
		return refusal.Code
	case strings.HasPrefix(refusal.Message, "no such database"):
		return unknownDatabase
	case strings.HasPrefix(refusal.Message, "no such user"), strings.HasSuffix(refusal.Message, "authentication failed"):
		return unknownRole // a pooler says the same of a wrong password and of a role that a restore has taken away
	}
	return poolerRefusal
}
