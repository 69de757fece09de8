package clients_test

import (
	"database/sql"
	"errors"
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

// deferredSchema has two deferred triggers. One writes an event. The other breaks a deferred constraint, and mends it again.
const deferredSchema = `
CREATE TABLE payments (id text);
CREATE FUNCTION paid() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM rove.emit('order', NEW.id, 'paid'); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER paid AFTER INSERT ON payments INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION paid();
CREATE TABLE shuffles (id int);
CREATE FUNCTION shuffle() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO checked_at_commit VALUES (7), (7); DELETE FROM checked_at_commit; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER shuffle AFTER INSERT ON shuffles INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION shuffle();`

func TestEventsOfDeferredTriggersAreLinkedToTheFlow(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(deferredSchema)
		s.Relay(s.cluster.URLs()...)
		till := s.till(s.URL)
		shuffle := query("INSERT INTO shuffles VALUES (1)")
		s.do(till, emit("placed", order("deferred")), transaction(payment("deferred")), emit("shipped", order("deferred")))

		// The program's constraints stay deferred past an export, and within its own deferred triggers.
		o := order("constraints")
		s.do(till, transaction(write("placed", o), query("INSERT INTO checked_at_commit VALUES (1), (1)"), export("INSERT INTO messages VALUES ($1)"),
			query("DELETE FROM checked_at_commit"), shuffle, write("paid", o)), emit("shipped", o))

		s.do(till, emit("placed", order("both")), transaction(payment("both"), shuffle), emit("shipped", order("both")))

		// A commit that is refused gives its own error, and the flow follows nothing of it.
		refused, ctx := transaction(payment("failed"), query("INSERT INTO checked_at_commit VALUES (1), (1)")), client.Fork(s.Context())
		if err := post(ctx, s.caller, till, refused); err == nil || !strings.Contains(err.Error(), "checked_at_commit_id_key") {
			s.Errorf("got %v", err)
		}
		s.caller.Emit(ctx, "order", "failed", "shipped")
		s.want(append(paidAndShipped("deferred", "constraints", "both"), "failed paid-first violated")...)
	})
}

// PostgreSQL does not count a commit's deferred triggers towards statement_timeout.
func TestDeferredTriggersOutlastTheStatementTimeout(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(deferredSchema + `
CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM pg_sleep(3); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER dawdle AFTER INSERT ON payments INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION dawdle();`)
		s.Relay(s.cluster.URLs()...)
		slow := transaction(query("INSERT INTO payments VALUES ('O1')"), query("SET LOCAL statement_timeout = '2s'"))
		s.do(s.till(s.URL), emit("placed", order("O1")), slow, emit("shipped", order("O1")))
		s.want(paidAndShipped("O1")...)
	})
}

func TestACommitOutsideItsTransactionFailsUnderAStatementTimeout(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(deferredSchema)
		ended := transaction(write("paid", order("O1")), query("ROLLBACK"), query("SET statement_timeout = '1min'"))
		if err := post(s.Context(), s.caller, s.till(s.URL), ended); err == nil || !strings.Contains(err.Error(), "another transaction") {
			s.Errorf("got %v", err)
		}
	})
}

// invoiced has one deferred trigger fire another, which must wait for all that were queued before it. It returns how the outcome differs from a plain commit's.
func invoiced(s shop) error {
	s.Exec(`
CREATE TABLE totals (cents int);
CREATE TABLE lines (cents int);
CREATE TABLE invoices (id int PRIMARY KEY, cents int);
INSERT INTO totals VALUES (0);
CREATE FUNCTION add() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE totals SET cents = cents + NEW.cents; RETURN NULL; END $$;
CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO invoices SELECT 1, cents FROM totals ON CONFLICT DO NOTHING; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER add AFTER INSERT ON lines INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add();
CREATE CONSTRAINT TRIGGER bill AFTER UPDATE ON totals INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION bill();`)
	s.do(s.till(s.URL), transaction(write("paid", order("O1")), query("INSERT INTO lines VALUES (10), (20), (30)")))
	var cents int
	if err := s.DB.QueryRowContext(s.Context(), "SELECT cents FROM invoices").Scan(&cents); err != nil {
		s.Fatal(err)
	}
	if cents != 60 {
		return fmt.Errorf("the invoice is for %d, where a plain commit gives 60", cents)
	}
	return nil
}

func TestDeferredTriggersThatCannotEmitWaitForTheCommit(t *testing.T) {
	t.Parallel()
	for name, comment := range map[string]string{"a word": "emit a notification", "like a call": "emit (or skip) a notice, as audit.emit() does"} {
		t.Run(name, func(t *testing.T) {
			inEachLanguage(t, "10m", func(s shop) {
				s.Exec("CREATE FUNCTION unrelated() RETURNS int LANGUAGE sql AS 'SELECT 1 /* " + comment + " */'")
				if err := invoiced(s); err != nil {
					s.Error(err)
				}
			})
		})
	}
}

func TestDeferredTriggersKeepTheirOrderWhereSQLEmits(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(deferredSchema)
		if err := invoiced(s); err != nil {
			s.Error(err)
		}
	})
}

func TestADeferredTriggerThatHidesItsEventFailsTheCommit(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(`
CREATE TABLE statements (text text);
CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.text; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER run AFTER INSERT ON statements INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run();`)
		hidden := transaction(query("INSERT INTO statements VALUES ($$SELECT rove.emit('order', 'O1', 'paid')$$)"))
		if err := post(s.Context(), s.caller, s.till(s.URL), hidden); err == nil || !strings.Contains(err.Error(), "no function names rove.emit") {
			s.Errorf("got %v", err)
		}
	})
}

func TestACommitWithNoAnswerThatDeletedItsKey(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		proxy := s.Proxy()
		till, o, ctx := s.till(proxy.URL), order("O1"), client.Fork(s.Context())
		s.Relay(s.cluster.URLs()...)
		proxy.CutNext(pgtest.CutAnswer)
		if err := post(ctx, s.caller, till, transaction(write("placed", o), write("paid", o), query("DELETE FROM rove.keys"))); err == nil {
			s.Error("the commit did not fail")
		}
		s.caller.Emit(ctx, o.Entity, o.Key, "shipped")
		s.want(paidAndShipped("O1")...)
	})
}

func TestATriggersEventFollowsTheFlowOfItsStatement(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		job := s.caller.Export(s.caller.Emit(client.Fork(s.Context()), "order", "O1", "placed"))
		s.do(s.till(s.URL), transaction(imported(job, query("SELECT rove.emit('order', 'O1', 'paid')"))))
		s.want("O1 placed-first satisfied")
	})
}

func TestTextThatIsNotUTF8FailsItsTransaction(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "")
	rove, err := client.New(client.Options{Nodes: []string{streamtest.Start(t, 1).URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer rove.Close(t.Context())
	const bad = "M\xfcller"
	for _, e := range [][4]string{{bad, "O1", "paid", "{}"}, {"order", bad, "paid", "{}"}, {"order", "O1", bad, "{}"}, {"order", "O1", "paid", `{"to":"` + bad + `"}`}} {
		ctx, tx, err := rove.Begin(t.Context(), db.DB, nil)
		if err != nil {
			t.Fatal(err)
		}
		if err := tx.Emit(ctx, e[0], e[1], e[2], client.Object([]byte(e[3]))); err == nil || !strings.Contains(err.Error(), "not UTF-8") {
			t.Errorf("%q gave %v", e, err)
		}
		if tx.Commit() == nil {
			t.Errorf("%q was committed", e)
		}
	}
	if _, err := rove.Follow(t.Context(), client.SQL(db.DB), order(bad)); err == nil {
		t.Error("another key was followed")
	}
}

func TestADeferredTriggerThatIsNewerThanTheSnapshotIsLinkedToTheFlow(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	ctx, tx, err := s.caller.Begin(t.Context(), s.DB, &sql.TxOptions{Isolation: sql.LevelRepeatableRead})
	if err == nil {
		_, err = tx.ExecContext(ctx, "SELECT 1")
	}
	if err != nil {
		t.Fatal(err)
	}
	s.Exec(deferredSchema)
	if _, err := tx.ExecContext(ctx, payment("O1").SQL); err != nil {
		t.Fatal(err)
	}
	err = tx.Commit()
	var broken error
	if past := client.TokenOf(ctx); err == nil && s.Count("rove.outbox") == 1 && len(past.Latest("order", "O1")) == 0 {
		broken = errors.New("the flow does not follow the trigger's event, and got no error and no mark")
	}
	known.Bug(t, broken)
}
