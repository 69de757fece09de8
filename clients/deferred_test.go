package clients_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"rove.example/rove/client"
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
		till := s.till(s.URL + oneConnection)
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

func TestDeferredTriggersKeepTheirOrderWhereSQLEmits(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(deferredSchema)
		if err := invoiced(s); err != nil {
			s.Error(err)
		}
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

// Neither the catalog nor the transaction's snapshot shows that these triggers write events.
func TestDeferredTriggersThatNobodyCouldForeseeAreLinkedToTheFlow(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		till := s.till(s.URL)
		s.Exec(`
CREATE TABLE statements (text text);
CREATE FUNCTION run() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE NEW.text; RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER run AFTER INSERT ON statements INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run();`)
		hidden := query("INSERT INTO statements VALUES ($$SELECT rove.emit('order', 'hidden', 'paid')$$)")
		s.do(till, emit("placed", order("hidden")), transaction(hidden), emit("shipped", order("hidden")))

		migration := s.begin()
		s.must(migration.Exec("SELECT pg_advisory_xact_lock(7);" + deferredSchema))
		var payer sync.WaitGroup
		payer.Go(func() {
			s.do(till, emit("placed", order("newer")), transaction(query("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"),
				query("SELECT pg_advisory_xact_lock(7)"), payment("newer")), emit("shipped", order("newer")))
		})
		s.Await("pg_locks WHERE NOT granted", 1)
		s.must(nil, migration.Commit())
		payer.Wait()
		s.want(paidAndShipped("hidden", "newer")...)
	})
}

func TestADeferredTriggerOfAPartitionIsLinkedToTheFlow(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(`
CREATE TABLE parted (id text) PARTITION BY LIST (id);
CREATE TABLE part PARTITION OF parted DEFAULT;
CREATE FUNCTION parted() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM rove.emit('order', NEW.id, 'paid'); RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER parted AFTER INSERT ON part INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION parted();`)
		s.Relay(s.cluster.URLs()...)
		s.do(s.till(s.URL), emit("placed", order("O1")), transaction(query("INSERT INTO parted VALUES ('O1')")), emit("shipped", order("O1")))
		s.want(paidAndShipped("O1")...)
	})
}
