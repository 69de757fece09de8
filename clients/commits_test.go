package clients_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/pgtest"
)

// followsPayment returns an error unless ctx's flow follows the database's event for the order, with no mark.
func followsPayment(ctx context.Context, key string) error {
	past := client.TokenOf(ctx)
	if latest := past.Latest("order", key); len(latest) != 1 || !strings.Contains(fmt.Sprint(latest), "db.") {
		return fmt.Errorf("the flow follows %v for %s", latest, key)
	}
	return nil
}

func (s shop) begin() *sql.Tx {
	tx, err := s.DB.BeginTx(s.Context(), nil)
	if err != nil {
		s.Fatal(err)
	}
	return tx
}

// attached runs a statement in tx and in a new flow, and commits with another.
func (s shop) attached(tx *sql.Tx, outside client.Query, statement, commit string) (context.Context, error) {
	ctx, events := s.caller.Attach(client.Fork(s.Context()), client.SQL(tx), outside)
	if _, err := tx.ExecContext(ctx, statement); err != nil {
		return ctx, err
	}
	return ctx, events.Commit(func() error {
		_, err := tx.ExecContext(ctx, commit)
		return err
	})
}

// payWithAFullPool commits a payment while no other connection is to be had.
func payWithAFullPool(t *testing.T, schema string) error {
	s := openShop(t, "10m", nil)
	s.Exec(schema)
	full := func(ctx context.Context, _, _ string) (string, error) {
		if deadline, _ := ctx.Deadline(); time.Until(deadline) > 5*time.Second {
			t.Fatal("a commit may wait for over 5 s")
		}
		<-ctx.Done()
		return "", ctx.Err()
	}
	ctx, err := s.attached(s.begin(), full, payment("O1").SQL, "COMMIT")
	if err != nil {
		t.Fatal(err)
	}
	return followsPayment(ctx, "O1")
}

func TestACommitThatFiresNoDeferredTriggerNeedsNoOtherConnection(t *testing.T) {
	t.Parallel()
	const elsewhere = "CREATE CONSTRAINT TRIGGER paid AFTER INSERT ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION paid()"
	if err := payWithAFullPool(t, triggerSchema+elsewhere); err != nil {
		t.Error(err)
	}
}

func TestAttachFollowsADeferredTriggerWhileThePoolIsFull(t *testing.T) {
	t.Parallel()
	known.Bug(t, payWithAFullPool(t, deferredSchema))
}

func TestBeginFollowsADeferredTriggerWhileThePoolIsFull(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Exec(deferredSchema)
	s.DB.SetMaxOpenConns(1)
	ctx, tx, err := s.caller.Begin(t.Context(), s.DB, &sql.TxOptions{Isolation: sql.LevelSerializable})
	if err == nil {
		_, err = tx.ExecContext(ctx, payment("O1").SQL)
	}
	if err != nil {
		t.Fatal(err)
	}
	taken := make(chan error)
	go func() {
		_, err := s.DB.BeginTx(t.Context(), nil) // which keeps the connection until the test ends
		taken <- err
	}()
	for s.DB.Stats().WaitCount == 0 {
		time.Sleep(time.Millisecond)
	}
	if err := errors.Join(tx.Commit(), followsPayment(ctx, "O1"), <-taken); err != nil {
		t.Error(err)
	}
}

// lib/pq closes a connection on which it is asked to roll back no transaction. With pgx, the database warns of it.
func TestARefusedCommitLeavesTheDriverATransactionToEnd(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Exec(triggerSchema + idleTrigger)
	config, err := pgx.ParseConfig(s.URL)
	if err != nil {
		t.Fatal(err)
	}
	config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { t.Error(notice.Message) }
	db := stdlib.OpenDB(*config)
	defer db.Close()
	ctx, tx, err := s.caller.Begin(t.Context(), db, nil)
	if err == nil {
		_, err = tx.ExecContext(ctx, "INSERT INTO messages VALUES (''); INSERT INTO checked_at_commit VALUES (1), (1)")
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := tx.Commit(); err == nil || !strings.Contains(err.Error(), "23505") {
		t.Errorf("got %v, want a unique violation", err)
	}
	if db.Stats().InUse > 0 || s.Count("messages") > 0 {
		t.Error("the transaction was not rolled back")
	}
}

// commitSavepoints commits a savepoint for each statement, and then writes an event in their transaction. It returns the last one's flow.
func commitSavepoints(t *testing.T, schema string, statements ...string) (ctx context.Context, err error) {
	s := openShop(t, "10m", nil)
	s.Exec(schema)
	tx := s.begin()
	for _, statement := range statements {
		if ctx, err = s.attached(tx, client.SQL(s.DB), "SAVEPOINT s;"+statement, "RELEASE s"); err != nil {
			t.Fatal(err)
		}
	}
	_, err = tx.ExecContext(ctx, "SELECT rove.emit('order', 'other', 'paid')")
	return ctx, errors.Join(err, tx.Commit())
}

func TestEventsMayFollowTheCommitOfASavepoint(t *testing.T) {
	t.Parallel()
	for schema, statements := range map[string][]string{
		"":            {"SELECT rove.emit('order', 'O1', 'paid')"},
		triggerSchema: {"SELECT 1", payment("O2").SQL, payment("O1").SQL},
	} {
		ctx, err := commitSavepoints(t, schema, statements...)
		if err := errors.Join(err, followsPayment(ctx, "O1")); err != nil {
			t.Error(statements, err)
		}
	}
}

func TestAnEventMayFollowTheCommitOfASavepointWithNone(t *testing.T) {
	t.Parallel()
	_, err := commitSavepoints(t, "", "SELECT 1")
	known.Bug(t, err)
}

func TestADeferredTriggerMayFollowTheCommitOfASavepoint(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Exec(deferredSchema)
	tx := s.begin()
	_, err := s.attached(tx, client.SQL(s.DB), "SAVEPOINT s", "RELEASE s")
	if err == nil {
		_, err = tx.Exec(payment("O1").SQL)
	}
	if err != nil {
		t.Fatal(err)
	}
	known.Bug(t, tx.Commit())
}

func TestAttachFollowsADeferredTriggerOfASavepoint(t *testing.T) {
	t.Parallel()
	ctx, err := commitSavepoints(t, deferredSchema, payment("O1").SQL)
	if err != nil {
		t.Fatal(err)
	}
	known.Bug(t, followsPayment(ctx, "O1"))
}

func TestALoginWithNoPrivilegesFollowsADeferredTrigger(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec("SET LOCAL search_path = public;" + deferredSchema + `
CREATE ROLE service; CREATE ROLE login LOGIN NOINHERIT IN ROLE service;
GRANT USAGE ON SCHEMA rove TO service;
GRANT SELECT, INSERT, UPDATE ON rove.keys, rove.outbox, rove.late, payments TO service;`)
		s.Relay(s.cluster.URLs()...)
		o := order("<Zürich & Bern>")
		s.do(s.till(strings.Replace(s.URL, "rove@", "login@", 1)), emit("placed", o), transaction(query("SET LOCAL ROLE service"), payment(o.Key)), emit("shipped", o))
		s.want(paidAndShipped(o.Key)...)
	})
}

func TestADeferredTriggerOfAPartitionIsLinkedToTheFlow(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Exec(strings.Replace(deferredSchema, "(id text)", "(id text) PARTITION BY LIST (id)", 1) + "CREATE TABLE part PARTITION OF payments DEFAULT")
	ctx, err := s.attached(s.begin(), client.SQL(s.DB), "INSERT INTO part VALUES ('O1')", "COMMIT")
	if err := errors.Join(err, followsPayment(ctx, "O1")); err != nil {
		t.Error(err)
	}
}

// After a deletion, rove.outcome must trust the transaction's id, which a crash can give out again.
func TestACommitClaimsNoDeletionThatItHasNotMade(t *testing.T) {
	t.Parallel()
	for _, schema := range []string{triggerSchema, deferredSchema} {
		tx := shop{T: t, Server: pgtest.Start(t, schema)}.begin()
		var deleted bool
		_, err := tx.Exec(payment("O1").SQL)
		if err := errors.Join(err, tx.QueryRow(`SELECT rove.hand_over('""')::json ->> 'deleted'`).Scan(&deleted)); err != nil || deleted {
			t.Errorf("got %v, %v", deleted, err)
		}
	}
}

func TestACommitWithNoAnswerWhoseDeferredTriggerDeletedItsKey(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(strings.Replace(deferredSchema, "DELETE FROM checked_at_commit;", "DELETE FROM checked_at_commit; DELETE FROM rove.keys;", 1))
		proxy := s.Proxy()
		till, o, ctx := s.till(proxy.URL), order("O1"), client.Fork(s.Context())
		s.Relay(s.cluster.URLs()...)
		proxy.CutNext(pgtest.CutAnswer)
		if err := post(ctx, s.caller, till, transaction(write("placed", o), write("paid", o), query("INSERT INTO shuffles VALUES (1)"))); err == nil {
			s.Error("the commit did not fail")
		}
		s.caller.Emit(ctx, o.Entity, o.Key, "shipped")
		s.want(paidAndShipped("O1")...)
	})
}

func TestATriggersEventInAFlushFailsWithAdvice(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(triggerSchema)
		err := post(s.Context(), s.caller, s.till(s.URL), flushed(payment("O1")))
		if err == nil || !strings.Contains(err.Error(), "flushing an ORM first") || s.Count("payments") > 0 {
			s.Errorf("got %v", err)
		}
	})
}

func TestATriggersEventInAFlushIsCommitted(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Exec(triggerSchema)
	_, err := s.attached(s.begin(), client.SQL(s.DB), "SELECT 1", payment("O1").SQL+"; COMMIT")
	known.Bug(t, err)
}

func TestAnORMsOwnCommitRollsBackQuietlyAfterAnError(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nodeTill(t))
	s.do(s.till(s.URL), transaction(try(query("SELECT 1/0")), query("commit"), query("begin"), write("paid", order("O1"))))
}

// A COMMIT ends open savepoints before it runs the deferred triggers.
func TestAFlushUnderAnOpenSavepointCommitsNoEventUnheard(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(deferredSchema)
		s.do(s.till(s.URL), try(flushed(payment("O1")).after("SAVEPOINT s")))
		if s.Count("rove.outbox") > 0 {
			s.Error("the event was committed")
		}
	})
}
