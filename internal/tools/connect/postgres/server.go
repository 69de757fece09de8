package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const (
	// queryTimeout is also how long a silent server is waited for.
	queryTimeout = 10 * time.Second

	applicationName = "rove connect"

	// These are values of server_version_num.
	oldestVersion, schemasVersion, failoverVersion, generatedVersion = 140000, 150000, 170000, 180000

	// These are codes of the server's errors.
	lacksRight, undefinedObject, duplicateObject, objectInUse = "42501", "42704", "42710", "55006"
)

// sessionSettings make a value's text the same in every session, and exact.
var sessionSettings = map[string]string{
	"client_encoding": "UTF8", "datestyle": "ISO", "timezone": "UTC", "intervalstyle": "iso_8601", "extra_float_digits": "3",
	"bytea_output": "hex", "search_path": "pg_catalog", "statement_timeout": "0", "lock_timeout": "0", "jit": "off", "application_name": applicationName,
	"wal_sender_timeout": "10s", // after which a frozen connector's slot is free for another
}

// server is the connection for queries. None reads a table of the user's.
type server struct {
	config *pgx.ConnConfig
	// version is its server_version_num.
	version int

	mu   sync.Mutex
	conn *pgx.Conn
}

func (s *Source) dial(ctx context.Context) (*server, error) {
	url := os.Getenv(s.urlEnv)
	if url == "" {
		return nil, fmt.Errorf("the variable %s is not set: give it the database's URL", s.urlEnv)
	}
	config, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, fmt.Errorf("the variable %s: %w", s.urlEnv, err)
	}
	maps.Copy(config.RuntimeParams, sessionSettings)
	delete(config.RuntimeParams, "replication")
	// A standby may lag by any time with no sign, so it could not vouch for what has been committed.
	config.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsPrimary
	if config.ConnectTimeout == 0 { // which is for each host
		config.ConnectTimeout = queryTimeout / 3
	}
	conn, err := pgx.ConnectConfig(ctx, config)
	return &server{config: config, conn: conn}, err
}

func (db *server) close() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	db.mu.Lock()
	defer db.mu.Unlock()
	_ = db.conn.Close(ctx) // the socket is closed in any case
}

// ask runs a query of one row.
func (db *server) ask(ctx context.Context, query string, args []any, into ...any) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	return db.conn.QueryRow(ctx, query, args...).Scan(into...)
}

// wait runs a statement that may take any time.
func (db *server) wait(ctx context.Context, statement string, args ...any) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	_, err := db.conn.Exec(ctx, statement, args...)
	return err
}

// liftTimeouts turns off those that only some versions have, also for the stream.
func (db *server) liftTimeouts(ctx context.Context) error {
	var lifted map[string]string
	err := db.ask(ctx, `SELECT json_object_agg(name, set_config(name, '0', false)) FROM pg_settings
		WHERE name IN ('transaction_timeout', 'idle_session_timeout', 'idle_in_transaction_session_timeout')`, nil, &lifted)
	maps.Copy(db.config.RuntimeParams, lifted)
	return err
}

var errTakenForStandby = errors.New("synchronous_standby_names has * or this connector's name, so commits would wait for it in place of a standby: list the standbys by name")

func takesForStandby(standbyNames string) bool {
	return strings.Contains(standbyNames, "*") || strings.Contains(strings.ToLower(standbyNames), `"`+applicationName+`"`)
}

// examine names all that the server lacks. At a start that includes a set-up which fails writes. Later that is a warning, since a stop would not mend it.
func (db *server) examine(ctx context.Context, publication string, starting bool, log *slog.Logger) error {
	var level, standbys string
	var exists bool
	var tables int
	if err := db.ask(ctx, "SELECT current_setting('server_version_num')::int", nil, &db.version); err != nil {
		return err
	}
	if err := db.liftTimeouts(ctx); err != nil {
		return err
	}
	if err := db.ask(ctx, db.published()+`SELECT current_setting('wal_level'),
		current_setting('synchronous_standby_names'), EXISTS (SELECT FROM publication), (SELECT count(*) FROM members)`,
		[]any{publication}, &level, &standbys, &exists, &tables); err != nil {
		return err
	}
	var lacks []error
	if db.version < oldestVersion {
		lacks = append(lacks, errors.New("the server is older than PostgreSQL 14"))
	}
	if level != "logical" {
		lacks = append(lacks, fmt.Errorf("wal_level is %s: run ALTER SYSTEM SET wal_level = logical, and restart the server", level))
	}
	if takesForStandby(standbys) {
		lacks = append(lacks, errTakenForStandby)
	}
	if !exists {
		lacks = append(lacks, fmt.Errorf("the database has no publication %q: run CREATE PUBLICATION %s FOR TABLE with your tables", publication, quote(publication)))
	} else if tables == 0 {
		log.Warn("the publication has no tables", "publication", publication)
	}
	return errors.Join(append(lacks, db.checkWrites(ctx, publication, starting, log))...)
}

// makeSlot makes one if there is none, or in place of one whose log is gone. It waits for the transactions that are under way.
func (db *server) makeSlot(ctx context.Context, name string, log *slog.Logger) (made bool, _ error) {
	var usable, lost bool
	err := db.ask(ctx, `SELECT coalesce(plugin = 'pgoutput' AND database = current_database() AND NOT two_phase, false), coalesce(wal_status = 'lost', false)
		FROM pg_replication_slots WHERE slot_name = $1`, []any{name}, &usable, &lost)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		err = nil
	case err == nil && !usable:
		return false, fmt.Errorf("the slot %s is not a plain one of pgoutput in this database: give the source a slot of its own", name)
	case err == nil && lost:
		err = db.ask(ctx, "SELECT pg_drop_replication_slot($1)", []any{name}, nil)
	default:
		return false, err
	}
	if err != nil {
		return false, err
	}
	log.Info("making a slot, once the transactions that are under way have ended", "slot", name)
	query := "SELECT pg_create_logical_replication_slot($1, 'pgoutput')"
	if db.version >= failoverVersion {
		query = "SELECT pg_create_logical_replication_slot($1, 'pgoutput', failover => true)"
	}
	return true, db.wait(ctx, query, name) // it may have been made in spite of an error
}

func quote(name string) string { return pgx.Identifier{name}.Sanitize() }

func hasCode(err error, code string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && failure.Code == code
}
