package clients_test

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"rove.example/rove/client"
)

// An ORM commits when its closure returns, and runs its hooks afterwards.
func TestAFlowIsUnsureOfACommitThatItsAttachHasNotSeen(t *testing.T) {
	withEachTrigger(t, func(s shop, till string, _ bool) {
		commit := query("COMMIT")
		var want []string
		for key, steps := range map[string]func(pay, ship step) []step{
			"abandoned": func(pay, ship step) []step { return []step{plain(abandoned(pay)), ship} },
			"savepoint": func(pay, ship step) []step { return []step{plain(query("SAVEPOINT s"), abandoned(pay)), ship} },
			"own":       func(pay, ship step) []step { return []step{try(plain(attached([]step{fail}, pay, commit, ship)))} },
			"hook":      func(pay, ship step) []step { return []step{plain(attached([]step{commit, ship}, pay))} },
			"imported":  func(pay, ship step) []step { return []step{plain(abandoned(pay, commit, imported("", ship)))} },
			"long ago": func(pay, ship step) []step {
				all := []step{plain(abandoned(pay))}
				for range 40 {
					all = append(all, plain(abandoned()))
				}
				return append(all, ship)
			},
		} {
			s.do(till, append([]step{emit("placed", order(key))}, steps(payment(key), emit("shipped", order(key)))...)...)
			want = append(want, key+" placed-first "+map[bool]string{true: "satisfied", false: "inconclusive"}[key == "hook"], key+" paid-first inconclusive")
		}

		// Other keys are judged, and so are those of a rollback, and of a closure that ends with an empty commit.
		s.do(till, emit("placed", order("paid")), plain(abandoned(payment("paid"))), emit("shipped", order("other")))
		s.do(till, plain(abandoned(payment("undone"), query("ROLLBACK"))), emit("shipped", order("undone")))
		s.do(till, emit("placed", order("told")), plain(attached(nil, payment("told"))), emit("shipped", order("told")))

		// An event just before a commit that is seen comes first, whenever the cluster asks about it.
		for n := range 40 {
			key := fmt.Sprint("too soon ", n)
			s.do(till, plain(attached([]step{commit}, payment(key), emit("shipped", order(key)), query("SELECT pg_sleep(%d / 2000.0)", n))))
			want = append(want, key+" placed-first violated", key+" paid-first violated")
		}
		s.want(append(append(want, paidAndShipped("told")...), "paid placed-first inconclusive", "other paid-first violated", "undone paid-first violated")...)
	})
}

func TestAnEventDoesNotWaitForItsFlowsOpenTransaction(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	tx := s.begin()
	defer tx.Rollback() //nolint:errcheck // the test is over
	ctx, events := s.caller.Attach(t.Context(), client.SQL(tx), nil)
	s.must(nil, events.Emit(ctx, "order", "O1", "paid"))
	s.caller.Emit(ctx, "order", "O1", "shipped")
	s.want("O1 paid-first violated")
}

func TestAFlowThatPollsWithRollbacksStaysSmall(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	ctx := client.Fork(t.Context())
	var want []string
	for n := range 300 {
		tx := s.begin()
		s.caller.Attach(ctx, client.SQL(tx), nil)
		s.must(nil, tx.Rollback())
		s.caller.Emit(ctx, "order", fmt.Sprint("O", n), "shipped")
		want = append(want, fmt.Sprint("O", n, " paid-first violated"))
	}
	if held := s.caller.Past(ctx).Latest("order", "new"); len(held) > 20 {
		t.Errorf("the flow holds %d references", len(held))
	}
	s.want(want...)
}

// innerCommit places and pays for an order, and commits as a package that was given the *sql.Tx would. The functions end the wrapper, and ship the order.
func (s shop) innerCommit(key string) (rollBack, ship func()) {
	ctx, tx, err := s.caller.Begin(client.Fork(s.Context()), s.DB, nil)
	s.must(nil, err)
	s.must(nil, tx.Emit(ctx, "order", key, "placed"))
	s.must(nil, tx.Emit(ctx, "order", key, "paid"))
	s.must(nil, tx.Tx.Commit())
	return func() { _ = tx.Rollback() }, func() { s.caller.Emit(ctx, "order", key, "shipped") }
}

func TestADeferredRollbackNoticesACommitOnTheInnerTransaction(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	rollBack, ship := s.innerCommit("O1")
	rollBack()
	ship()
	s.want("O1 placed-first satisfied", "O1 paid-first inconclusive")
}

// Each event is asked about while its wrapper is open, or around its end.
func TestAnEventJustAfterACommitOnTheInnerTransactionIsNotMisjudged(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	var want []string
	for inner, outcome := range map[string]string{"committed": "inconclusive", "rolled back": "violated", "open": "violated"} {
		for name, end := range map[string]func(*client.Tx) error{"Commit": (*client.Tx).Commit, "Rollback": (*client.Tx).Rollback} {
			for _, waits := range []bool{true, false} {
				for _, exports := range []bool{true, false} {
					key := fmt.Sprint(inner, name, waits, exports)
					ctx, tx, err := s.caller.Begin(client.Fork(t.Context()), s.DB, nil)
					s.must(nil, err)
					s.must(nil, tx.Emit(ctx, "order", key, "placed"))
					s.must(nil, tx.Emit(ctx, "order", key, "paid"))
					switch inner {
					case "committed":
						s.must(nil, tx.Tx.Commit())
					case "rolled back":
						s.must(nil, tx.Tx.Rollback())
					}
					if exports {
						ctx = s.caller.Import(t.Context(), s.caller.Export(ctx))
					}
					s.caller.Emit(ctx, "order", key, "shipped")
					s.caller.Emit(ctx, "order", "not "+key, "shipped")
					if waits {
						s.must(nil, s.shipping(key, outcome))
					}
					_ = end(tx)
					want = append(want, key+" paid-first "+outcome, "not "+key+" paid-first violated")
					if inner == "committed" || inner == "open" && name == "Commit" {
						want = append(want, key+" placed-first satisfied")
					}
				}
			}
		}
	}
	s.want(want...)
}

func TestATokenThatLeavesAnOpenTransactionFollowsNothingOfIt(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	ctx, tx, err := s.caller.Begin(client.Fork(t.Context()), s.DB, nil)
	s.must(nil, err)
	s.must(nil, tx.Emit(ctx, "order", "O1", "paid"))
	token := s.caller.Export(ctx)
	s.must(nil, tx.Commit())
	for _, table := range []string{"rove.seals", "rove.notes"} {
		s.Await(table, 0)
	}
	s.caller.Emit(s.caller.Import(t.Context(), token), "order", "O1", "shipped")
	s.must(nil, s.shipping("O1", "violated"))
}

// The cluster asks about the events only once the second commit has passed, since no relay runs until then.
func TestAnEventBetweenAnUnseenCommitAndAnEmptyOneIsNotMisjudged(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		till, statements := s.till(s.URL), []string{"COMMIT", "COMMIT AND CHAIN"}
		for _, key := range statements {
			s.do(till, plain(attached(nil, write("paid", order(key)), query("%s", key), emit("shipped", order(key)))))
		}
		s.Relay(s.cluster.URLs()...)
		for _, key := range statements {
			s.must(nil, s.shipping(key, "inconclusive"))
		}
	})
}

func TestAnAttachedCommitNoticesThatItsTransactionHasEnded(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	conn, err := pgx.Connect(t.Context(), s.URL)
	s.must(nil, err)
	defer conn.Close(t.Context())
	tx, err := conn.Begin(t.Context())
	s.must(nil, err)
	ctx, events := s.caller.Attach(t.Context(), client.QueryOf(tx.QueryRow), nil)
	s.must(nil, events.Emit(ctx, "order", "committed", "paid"))
	s.must(nil, tx.Commit(ctx))
	s.caller.Emit(ctx, "order", "committed", "shipped")
	s.must(nil, events.Commit(func() error { return nil }))

	s.must(conn.Exec(ctx, "BEGIN"))
	ctx, events = s.caller.Attach(s.caller.Emit(t.Context(), "order", "retried", "paid"), client.QueryOf(conn.QueryRow), nil)
	s.must(conn.Exec(ctx, "ROLLBACK; BEGIN; SELECT rove.emit('order', 'retried', 'shipped'), rove.emit('order', 'followed', 'paid')"))
	s.must(nil, events.Commit(func() error { _, err := conn.Exec(ctx, "COMMIT"); return err }))
	s.caller.Emit(ctx, "order", "followed", "shipped")

	s.must(conn.Exec(ctx, "BEGIN"))
	ctx, events = s.caller.Attach(t.Context(), client.QueryOf(conn.QueryRow), nil)
	rows, _ := conn.Query(ctx, "SELECT generate_series(1, 10000)")
	s.must(nil, events.Commit(func() error { return nil }))
	if all, err := pgx.CollectRows(rows, pgx.RowTo[int]); len(all) != 10000 {
		t.Errorf("%d open rows are left: %v", len(all), err)
	}
	s.must(conn.Exec(ctx, "COMMIT"))

	other, err := s.openWith("postgres", "").BeginTx(ctx, nil)
	s.must(nil, err)
	ctx, events = s.caller.Attach(s.caller.Emit(t.Context(), "order", "pq", "paid"), client.SQL(other), nil)
	s.must(other.ExecContext(ctx, "ROLLBACK AND CHAIN; SELECT rove.emit('order', 'pq', 'shipped')"))
	s.must(nil, events.Commit(other.Commit))

	wrapped := struct{ *sql.Tx }{s.begin()}
	ctx, events = s.caller.Attach(s.caller.Emit(t.Context(), "order", "wrapped", "paid"), client.SQL(wrapped), nil)
	s.must(wrapped.ExecContext(ctx, "ROLLBACK AND CHAIN; SELECT rove.emit('order', 'wrapped', 'shipped')"))
	s.must(nil, events.Commit(wrapped.Commit))

	for _, key := range []string{"exported", "attached-anew"} {
		exporter := s.begin()
		ctx, events := s.caller.Attach(t.Context(), client.SQL(exporter), nil)
		s.must(exporter.ExecContext(ctx, "ROLLBACK AND CHAIN"))
		if key == "attached-anew" {
			_, events = s.caller.Attach(ctx, client.SQL(exporter), nil)
		}
		token, err := events.Export(ctx)
		s.must(nil, err)
		s.must(exporter.ExecContext(ctx, "SELECT rove.emit('order', $1::text, 'paid')", key))
		s.must(nil, events.Commit(exporter.Commit))
		s.caller.Emit(s.caller.Import(t.Context(), token), "order", key, "shipped")
	}

	ctx, begun, err := s.caller.Begin(s.caller.Emit(t.Context(), "order", "whole", "paid"), s.DB, nil)
	s.must(nil, err)
	s.must(begun.Tx.ExecContext(ctx, "COMMIT AND CHAIN; SELECT rove.emit('order', 'whole', 'shipped'); COMMIT AND CHAIN"))
	s.must(nil, begun.Commit())

	s.Relay(s.cluster.URLs()...)
	s.must(nil, s.shipping("committed", "inconclusive"))
	s.must(nil, s.shipping("retried", "satisfied"))
	s.must(nil, s.shipping("followed", "satisfied"))
	s.must(nil, s.shipping("attached-anew", "satisfied"))
	s.must(nil, s.shipping("exported", "satisfied"))
	s.must(nil, s.shipping("wrapped", "satisfied"))
	s.must(nil, s.shipping("pq", "satisfied"))
	s.must(nil, s.shipping("whole", "inconclusive"))
}

// tracedConnector hides its driver and that one's connections, as otelsql does.
type tracedConnector struct {
	base driver.Driver
	url  string
}

func (c tracedConnector) Driver() driver.Driver { return struct{ driver.Driver }{c.base} }

func (c tracedConnector) Connect(context.Context) (driver.Conn, error) {
	type connection interface {
		driver.Conn
		driver.ConnBeginTx
		driver.ExecerContext
		driver.QueryerContext
	}
	conn, err := c.base.Open(c.url)
	if err != nil {
		return nil, err
	}
	return &struct{ connection }{conn.(connection)}, nil
}

func TestAHiddenRollbackIsNoticedThroughAWrappedConnector(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	for _, name := range []string{"pgx", "postgres"} {
		db := sql.OpenDB(tracedConnector{s.openWith(name, "").Driver(), s.URL})
		t.Cleanup(func() { _ = db.Close() })
		for way, begin := range map[string]func(context.Context) (*sql.Tx, func() error){
			"Begin": func(ctx context.Context) (*sql.Tx, func() error) {
				_, tx, err := s.caller.Begin(ctx, db, nil)
				s.must(nil, err)
				return tx.Tx, tx.Commit
			},
			"Attach": func(ctx context.Context) (*sql.Tx, func() error) {
				tx, err := db.BeginTx(ctx, nil)
				s.must(nil, err)
				_, events := s.caller.Attach(ctx, client.SQL(&struct{ *sql.Tx }{tx}), nil) // as sqlx has it
				return tx, func() error { return events.Commit(tx.Commit) }
			},
		} {
			for _, openRows := range []bool{false, true} {
				key := fmt.Sprint(name, way, openRows)
				ctx := s.caller.Emit(client.Fork(t.Context()), "order", key, "paid")
				tx, commit := begin(ctx)
				s.must(tx.Exec("ROLLBACK AND CHAIN"))
				s.must(tx.Exec("SELECT rove.emit('order', $1::text, 'shipped'), rove.emit('order', 'next ' || $1, 'paid')", key))
				if openRows {
					s.must(tx.Query("SELECT generate_series(1, 100000)"))
				}
				s.must(nil, commit())
				s.caller.Emit(ctx, "order", "next "+key, "shipped")
				for _, key := range []string{key, "next " + key} {
					s.must(nil, s.shipping(key, map[bool]string{false: "satisfied", true: "inconclusive"}[openRows]))
				}
			}
		}
	}
}

func TestPlainSQLIsJudgedOnAConnectionThatALibraryHasUsed(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Followed().Relay(s.cluster.URLs()...)
	db := s.openWith("pgx", "")
	db.SetMaxOpenConns(1)
	s.commit(db)
	s.must(db.Exec("SELECT rove.emit('order', 'O1', 'shipped')"))
	s.must(nil, s.shipping("O1", "violated"))
}

func TestAFlowIsUnsureOfAnUnseenCommitAfterATransactionThatOnlyReads(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	ctx, tx, err := s.caller.Begin(t.Context(), s.openWith("postgres", ""), nil)
	s.must(nil, err)
	s.must(tx.Exec("SELECT rove.emit('order', 'O1', 'paid')"))
	s.must(tx.Tx.Exec("COMMIT"))
	s.must(tx.Exec("BEGIN"))
	s.must(tx.Exec("SELECT 1"))
	s.must(nil, tx.Commit())
	s.caller.Emit(ctx, "order", "O1", "shipped")
	s.must(nil, s.shipping("O1", "inconclusive"))
}

func TestACommitNeedsNoPreparedStatementAndNoViewOfCursors(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Exec("REVOKE SELECT ON pg_cursors FROM PUBLIC")
	db := s.openWith("pgx", "")
	db.SetMaxOpenConns(1)
	for _, text := range []string{"SELECT 1", "DEALLOCATE ALL", "SET LOCAL ROLE pg_read_all_settings"} {
		_, tx, err := s.caller.Begin(t.Context(), db, nil)
		s.must(nil, err)
		s.must(tx.Exec(text))
		s.must(nil, tx.Commit())
	}
}

func TestAnAttachedCommitOutlivesTheContextOfAttach(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	conn, err := pgx.Connect(t.Context(), s.URL)
	s.must(nil, err)
	defer conn.Close(t.Context())
	for _, left := range []int{2, 3} { // the first query is that of Attach
		tx, err := conn.Begin(t.Context())
		s.must(nil, err)
		request, hangUp := context.WithCancel(t.Context())
		t.Cleanup(hangUp)
		_, events := s.caller.Attach(request, client.QueryOf(func(ctx context.Context, query string, args ...any) pgx.Row {
			if left--; left == 0 {
				time.AfterFunc(20*time.Millisecond, hangUp)
				s.must(tx.Exec(ctx, "SELECT pg_sleep(0.2)"))
			}
			return tx.QueryRow(ctx, query, args...)
		}), nil)
		s.must(nil, events.Commit(func() error { return tx.Commit(t.Context()) }))
	}
}

func TestAnEmptyCommitAfterThatOfAnAttachedSQLTxIsNoticed(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	tx := s.begin()
	ctx, events := s.caller.Attach(t.Context(), client.SQL(tx), nil)
	s.must(nil, events.Emit(ctx, "order", "O1", "paid"))
	s.must(nil, tx.Commit())
	s.caller.Emit(ctx, "order", "O1", "shipped")
	s.must(nil, events.Commit(func() error { return nil }))
	s.Relay(s.cluster.URLs()...)
	s.must(nil, s.shipping("O1", "inconclusive"))
}

// lockedTx holds one lock in its queries and around its commit.
type lockedTx struct {
	*sql.Tx
	sync.Mutex
}

func (l *lockedTx) QueryRowContext(ctx context.Context, text string, args ...any) *sql.Row {
	l.Lock()
	defer l.Unlock()
	return l.Tx.QueryRowContext(ctx, text, args...)
}

func TestAnAttachedCommitEndsThoughItsWrapperHoldsALockAroundIt(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	tx, err := s.DB.BeginTx(t.Context(), nil)
	s.must(nil, err)
	wrapper := &lockedTx{Tx: tx}
	ctx, events := s.caller.Attach(t.Context(), client.SQL(wrapper), nil)
	s.must(nil, events.Emit(ctx, "order", "O1", "paid"))
	wrapper.Lock()
	s.must(nil, events.Commit(tx.Commit))
	wrapper.Unlock()
	s.caller.Emit(ctx, "order", "O1", "shipped")
	s.must(nil, s.shipping("O1", "inconclusive"))
}

func TestACommitThatAWrapperPassesOnUnawaresIsNoticed(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		till, commit := s.till(s.URL), query("SELECT 1; COMMIT AND CHAIN; SELECT 2")
		s.do(till, transaction(write("paid", order("inside")), commit, emit("shipped", order("inside"))))
		s.do(till, try(transaction(write("paid", order("failed")), commit, fail)), emit("shipped", order("failed")))
		s.do(till, transaction(write("paid", order("again")), commit, query("BEGIN"), query("SELECT 1"), emit("shipped", order("again"))))
		s.Relay(s.cluster.URLs()...)
		s.must(nil, s.shipping("inside", "inconclusive"))
		s.must(nil, s.shipping("failed", "inconclusive"))
		s.must(nil, s.shipping("again", "inconclusive"))
	})
}

// lib/pq does not show its session's state, and a new transaction hides the commit from pgx's status.
func TestAnEventAfterACommitStatementThatTheDriverDoesNotShowIsNotMisjudged(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	for driver, statement := range map[string]string{"postgres": "COMMIT", "pgx": "COMMIT AND CHAIN"} {
		ctx, tx, err := s.caller.Begin(client.Fork(t.Context()), s.openWith(driver, ""), nil)
		s.must(nil, err)
		s.must(nil, tx.Emit(ctx, "order", driver, "paid"))
		s.must(tx.Tx.Exec(statement))
		s.caller.Emit(ctx, "order", driver, "shipped")
		s.must(nil, s.shipping(driver, "inconclusive"))
		_ = tx.Commit()
	}
}

func TestAnEventAfterACommitStatementOnTheInnerTransactionIsNotMisjudged(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	for statement, outcome := range map[string]string{"COMMIT": "inconclusive", "SELECT 1": "violated"} {
		for _, then := range []string{"commits", "waits", "exports", "is busy", "is busy inside"} {
			key := statement + " " + then
			ctx, tx, err := s.caller.Begin(client.Fork(t.Context()), s.DB, nil)
			s.must(nil, err)
			s.must(nil, tx.Emit(ctx, "order", key, "paid"))
			if s.must(tx.Tx.Exec(statement)); then == "exports" {
				ctx = s.caller.Import(t.Context(), s.caller.Export(ctx))
			}
			switch s.caller.Emit(ctx, "order", key, "shipped"); then {
			case "waits":
				s.must(nil, s.shipping(key, outcome))
			case "is busy":
				s.must(tx.Exec("SELECT pg_sleep(0.3)"))
			case "is busy inside":
				s.must(tx.Tx.Exec("SELECT pg_sleep(0.3)"))
			}
			s.must(nil, tx.Commit())
			s.must(nil, s.shipping(key, outcome))
		}
	}
}

// openWith opens the database with a driver, and more parameters for its URL.
func (s shop) openWith(driver, parameters string) *sql.DB {
	db, err := sql.Open(driver, s.URL+parameters)
	s.must(nil, err)
	s.Cleanup(func() { _ = db.Close() })
	return db
}

func TestAnAttachedCommitWorksWithEachDriverAndWithOpenRows(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	want := map[string]string{}
	for _, driver := range [][2]string{{"postgres"}, {"pgx"}, {"pgx", "&default_query_exec_mode=exec"}, {"pgx", "&default_query_exec_mode=simple_protocol"}} {
		db := s.openWith(driver[0], driver[1])
		for _, openRows := range []bool{true, false} {
			key := fmt.Sprint(driver, openRows)
			tx, err := db.BeginTx(t.Context(), nil)
			s.must(nil, err)
			ctx, events := s.caller.Attach(t.Context(), client.SQL(tx), nil)
			s.must(nil, events.Emit(ctx, "order", key, "paid"))
			s.caller.Emit(ctx, "order", key, "shipped")
			if want[key] = "violated"; openRows {
				want[key] = "inconclusive" // it can have no seal
				s.must(tx.Query("SELECT generate_series(1, 100000)"))
			}
			s.must(nil, events.Commit(tx.Commit))
		}
	}
	if stored := s.Count("rove.outbox"); stored != len(want) {
		t.Errorf("%d of %d transactions have committed", stored, len(want))
	}
	s.Relay(s.cluster.URLs()...)
	for key, outcome := range want {
		s.must(nil, s.shipping(key, outcome))
	}
}

func TestAPoolersSessionKeepsNothingOfATransaction(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		pooler := s.Pooler("default_pool_size = 1")
		till, commit := s.till(pooler.URL), query("SELECT 1; COMMIT AND CHAIN; SELECT 2")
		for n, ending := range [][]step{nil, {fail}, {query("SELECT 1/0")}, {write("paid", order("O1")), commit, emit("shipped", order("O1"))}} {
			s.do(till, try(transaction(ending...)), query("INSERT INTO orders VALUES ('own %d')", n))
			s.must(pooler.DB.Exec(fmt.Sprintf("INSERT INTO orders VALUES ('other %d')", n)))
		}
		s.Relay(s.cluster.URLs()...)
		s.must(nil, s.shipping("O1", "inconclusive"))
	})
}
