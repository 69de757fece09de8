package clients_test

import (
	"database/sql"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/verify/pgtest"
)

// triggerSchema has an ordinary trigger that writes an event.
const triggerSchema = `
CREATE TABLE payments (id text);
CREATE FUNCTION paid() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM rove.emit('order', NEW.id, 'paid'); RETURN NULL; END $$;
CREATE TRIGGER paid AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION paid();`

func payment(key string) step { return query("INSERT INTO payments VALUES ('%s')", key) }

// withEachTrigger runs a test in each language, with payments that fire an ordinary trigger and with those that fire a deferred one.
func withEachTrigger(t *testing.T, test func(s shop, till string, deferred bool)) {
	t.Parallel()
	for name, schema := range map[string]string{"ordinary": triggerSchema, "deferred": deferredSchema} {
		t.Run(name, func(t *testing.T) {
			inEachLanguage(t, "10m", func(s shop) {
				s.Exec(schema)
				s.Relay(s.cluster.URLs()...)
				test(s, s.till(s.URL+oneConnection), schema == deferredSchema)
			})
		})
	}
}

// between places each order, takes its steps and ships it, in one flow for each.
func (s shop) between(till string, orders map[string]func(pay step) step) (keys []string) {
	s.Helper()
	for key, steps := range orders {
		s.do(till, emit("placed", order(key)), steps(payment(key)), emit("shipped", order(key)))
		keys = append(keys, key)
	}
	return keys
}

func TestATriggersEventLiesBetweenTheFlowsOthersHoweverItIsCommitted(t *testing.T) {
	withEachTrigger(t, func(s shop, till string, _ bool) {
		begin, commit := query("begin"), query("commit")
		savepoint, undo := query("SAVEPOINT s"), query("ROLLBACK TO s")
		want := paidAndShipped(s.between(till, map[string]func(step) step{
			"Zürich":             func(pay step) step { return transaction(pay) },
			"flushed":            func(pay step) step { return flushed(pay) },
			"attached":           func(pay step) step { return plain(attached([]step{commit}, pay)) },
			"attached late":      func(pay step) step { return plain(pay, attached([]step{commit})) },
			"attached twice":     func(pay step) step { return transaction(attached(nil, pay)) },
			"open savepoint":     func(pay step) step { return flushed(savepoint, pay) },
			"redone":             func(pay step) step { return transaction(savepoint, pay, undo, pay) },
			"nested":             func(pay step) step { return transaction(nested(pay)) },
			"after nested":       func(pay step) step { return transaction(nested(), pay) },
			"own commit":         func(pay step) step { return try(transaction(begin, pay, commit, fail)) },
			"second commit":      func(pay step) step { return transaction(begin, commit, begin, pay, query("/* orm */ END WORK;")) },
			"after own rollback": func(pay step) step { return transaction(query("ROLLBACK"), begin, pay) },
			"chained":            func(pay step) step { return transaction(query("COMMIT AND CHAIN"), pay) },
			"after an error":     func(pay step) step { return transaction(try(query("SELECT 1/0")), commit, begin, pay) },
			"no commit":          func(pay step) step { return transaction(query("DO $$ BEGIN PERFORM ';commit;'; END; $$"), pay) },
			"serializable":       func(pay step) step { return transaction(query("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"), pay) },
		})...)
		for _, key := range s.between(till, map[string]func(step) step{
			"undone":         func(pay step) step { return flushed(savepoint, pay, undo) },
			"left open":      func(pay step) step { return try(flushed(pay, fail)) },
			"aborted":        func(pay step) step { return try(flushed(pay, query("SELECT 1/0"))) },
			"nested, undone": func(pay step) step { return transaction(savepoint, nested(pay), undo) },
			"nested, failed": func(pay step) step { return try(plain(nested(pay), fail)) },
			"no event":       func(step) step { return transaction(query("SELECT 1")) },
		}) {
			want = append(want, key+" paid-first violated")
		}

		// The event exists only from the commit, so it follows what the flow has by then.
		s.do(till, transaction(payment("placed meanwhile"), emit("placed", order("placed meanwhile"))))
		s.do(till, transaction(payment("too soon"), emit("shipped", order("too soon"))))
		s.do(till, flushed(write("placed", order("hook")), payment("hook")), emit("shipped", order("hook")))
		want = append(append(want, paidAndShipped("hook")...), "placed meanwhile placed-first satisfied", "too soon placed-first violated", "too soon paid-first violated")

		// The flow holds the savepoint's ticket at the commit, which must not put the later event before the earlier.
		s.do(till, transaction(query("SELECT rove.emit('order', 'backwards', 'paid')"), nested(write("placed", order("backwards")))))
		want = append(want, "backwards placed-first violated")

		// An event has the flow's doubts, and the connection's next user has nothing of the flow.
		s.keepDoubt()
		s.do(till, imported(causal.Token{Lossy: true}.String(), flushed(payment("lossy"))))
		s.do(till, emit("placed", order("among others")), try(transaction(query("%s; COMMIT", payment("among others").SQL), fail)), emit("shipped", order("among others")))
		want = append(want, "lossy placed-first inconclusive", "among others placed-first inconclusive", "among others paid-first inconclusive")
		s.want(want...)
		s.do(till, emit("placed", order("outside")), transaction(), payment("outside"))
		s.want(append(want, "outside placed-first inconclusive")...)
	})
}

// The flow hears that its savepoint was released, and never that the transaction has committed.
func TestASavepointsFlowFollowsOnlyItsOwnEvents(t *testing.T) {
	withEachTrigger(t, func(s shop, till string, deferred bool) {
		o := order("written")
		s.do(till, plain(nested(write("placed", o), write("paid", o)), emit("shipped", o), query("SELECT pg_sleep(0.2)")))
		s.do(till, emit("placed", order("inside")), plain(nested(payment("inside"))), emit("shipped", order("inside")))
		s.do(till, emit("placed", order("later")), plain(nested(), payment("later")), emit("shipped", order("later")))
		inside := "inside paid-first satisfied"
		if deferred {
			inside = "inside paid-first inconclusive"
		}
		want := append(paidAndShipped("written"), "inside placed-first satisfied", inside, "later placed-first satisfied", "later paid-first inconclusive")

		var jobs []step
		for n := range 30 {
			o := order(fmt.Sprint("job ", n))
			jobs = append(jobs, imported("", nested(write("placed", o), write("paid", o)), emit("shipped", o)))
			want = append(want, paidAndShipped(o.Key)...)
		}
		s.do(till, plain(jobs...))
		ctx := client.Fork(s.Context())
		s.must(nil, post(ctx, s.caller, till, plain(nested(write("placed", order("stored")), write("paid", order("stored"))))))
		s.Await("rove.notes", 0)
		s.caller.Emit(ctx, "order", "stored", "shipped")
		s.want(append(want, paidAndShipped("stored")...)...)
		if rows := s.Count("rove.stored"); rows > 2 {
			s.Errorf("one process has %d rows in rove.stored", rows)
		}
	})
}

// The flow's token fits no row, and the transaction's events fit no note.
func TestLargeFlowsAndTransactionsAreJudged(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(triggerSchema)
		s.Relay(s.cluster.URLs()...)
		var before, after []step
		var keys []string
		for n := range 300 {
			keys = append(keys, fmt.Sprint("O", n, strings.Repeat("x", 40)))
			before, after = append(before, emit("placed", order(keys[n]))), append(after, emit("shipped", order(keys[n])))
		}
		all := transaction(query("INSERT INTO payments SELECT 'O' || n || repeat('x', 40) FROM generate_series(0, 299) n"),
			query("SELECT rove.emit('parcel', n || repeat('x', 100), 'packed') FROM generate_series(1, 2000) n"))
		s.do(s.till(s.URL), append(append(before, all, emit("shipped", order("unpaid"))), after...)...)
		s.want(append(paidAndShipped(keys...), "unpaid paid-first violated")...)
	})
}

func TestAJobOfManyTransactionsInOneFlowIsJudged(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(triggerSchema)
		s.Relay(s.cluster.URLs()...)
		var job []step
		var keys []string
		for n := range 300 {
			keys = append(keys, fmt.Sprint("O", n))
			job = append(job, emit("placed", order(keys[n])), transaction(payment(keys[n])), emit("shipped", order(keys[n/2])))
		}
		s.do(s.till(s.URL), append(job, emit("shipped", order("unpaid")))...)
		want := []string{"unpaid paid-first violated"}
		for n := range keys {
			want = append(want, keys[n]+" placed-first satisfied", keys[n/2]+" paid-first satisfied")
		}
		s.want(want...)
	})
}

func TestALoginWithNoPrivilegesFollowsATrigger(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		s.Exec("SET LOCAL search_path = public;" + deferredSchema + `CREATE ROLE service; CREATE ROLE login LOGIN NOINHERIT IN ROLE service;
			GRANT SELECT, INSERT, UPDATE ON rove.keys, rove.outbox, rove.notes, payments TO service;`)
		role := query("SET LOCAL ROLE service")
		s.want(paidAndShipped(s.between(s.till(strings.Replace(s.URL, "rove@", "login@", 1)), map[string]func(step) step{
			"begun":    func(pay step) step { return transaction(role, pay) },
			"attached": func(pay step) step { return flushed(role, pay) },
		})...)...)
	})
}

// A query at the start would take the snapshot before the program has its lock.
func TestATransactionTakesItsSnapshotWhenTheProgramDoes(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		till, other := s.till(s.URL), s.begin()
		s.must(other.Exec("INSERT INTO orders VALUES ('O1')"))
		var reader sync.WaitGroup
		reader.Go(func() {
			s.do(till, transaction(query("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"), query("LOCK orders"), query("SELECT 1 / count(*) FROM orders")))
		})
		s.Await("pg_locks WHERE NOT granted", 1)
		s.must(nil, other.Commit())
		reader.Wait()
	})
}

func TestAReadOnlyTransactionNeedsNoRelay(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	ctx, tx, err := s.caller.Begin(t.Context(), s.DB, &sql.TxOptions{ReadOnly: true})
	s.must(nil, err)
	s.must(nil, tx.Commit())
	conn, err := pgx.Connect(ctx, s.URL)
	s.must(nil, err)
	defer conn.Close(ctx)
	other, err := conn.BeginTx(ctx, pgx.TxOptions{AccessMode: pgx.ReadOnly})
	s.must(nil, err)
	ctx, events := s.caller.Attach(ctx, client.QueryOf(other.QueryRow), nil)
	s.must(nil, events.Commit(func() error { return other.Commit(ctx) }))
	s.caller.Emit(ctx, "order", "O1", "shipped")
	s.want("O1 paid-first violated")
}

// The flow can't tell which of a trigger's events came before the failure, so it is unsure of those that were committed.
func TestAFlushWhoseCommitGetsNoAnswer(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(triggerSchema)
		s.Relay(s.cluster.URLs()...)
		proxy := s.Proxy()
		till := s.till(proxy.URL + oneConnection)
		lose := func(cut pgtest.Cut, key string, pay step) {
			ctx := client.Fork(s.Context())
			proxy.CutNext(cut)
			if post(ctx, s.caller, till, flushed(write("placed", order(key)), pay)) == nil {
				s.Errorf("%s: the commit did not fail", key)
			}
			s.caller.Emit(ctx, "order", key, "shipped")
		}
		lose(pgtest.CutRequest, "rolled back", payment("rolled back"))
		lose(pgtest.CutAnswer, "written", write("paid", order("written")))
		lose(pgtest.CutAnswer, "triggered", payment("triggered"))
		s.want(append(paidAndShipped("written"), "rolled back paid-first violated", "triggered placed-first satisfied", "triggered paid-first inconclusive")...)
	})
}

// Allocations stand for time. The test is not parallel, since they are counted for the whole process.
func TestATransactionCostsNoMoreInAFlowOfThousandsOfKeys(t *testing.T) {
	s := openShop(t, "10m", nil)
	ctx := client.Fork(t.Context())
	cost := func() float64 {
		return testing.AllocsPerRun(20, func() {
			_, tx, err := s.caller.Begin(ctx, s.DB, nil)
			s.must(nil, err)
			s.must(nil, tx.Commit())
		})
	}
	small := cost()
	for n := range 5000 {
		s.caller.Emit(ctx, "order", fmt.Sprint("O", n), "placed")
	}
	s.must(nil, s.caller.Flush(ctx))
	large := cost()
	if t.Logf("a transaction makes %.0f allocations, and made %.0f in an empty flow", large, small); large > small+2500 {
		t.Fail()
	}
}

// The till has the orders from its caller, and so only in the notes that take them out of its flow.
func TestAFlowKeepsTheKeysThatItsTransactionsPutAway(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(triggerSchema)
		s.Relay(s.cluster.URLs()...)
		ctx, job := client.Fork(s.Context()), []step{transaction()}
		var keys []string
		for n := range 250 {
			keys = append(keys, fmt.Sprint("O", n))
			s.caller.Emit(ctx, "order", keys[n], "placed")
			o := order(keys[n])
			job = append(job, [...]step{transaction(payment(o.Key)), transaction(write("paid", o)), emit("paid", o)}[n%3])
		}
		s.must(nil, post(ctx, s.caller, s.till(s.URL), job...))
		for _, key := range append(keys, "unpaid") {
			s.caller.Emit(ctx, "order", key, "shipped")
		}
		s.want(append(paidAndShipped(keys...), "unpaid paid-first violated")...)
	})
}

// keepDoubt lets no doubt of a later order settle.
func (s shop) keepDoubt() {
	s.Helper()
	rules := strings.Replace(shopRules, "entity: order\n", "entity: order\nsettle: never\n", 1)
	if _, err := s.cluster.Nodes[0].Client().PutRules(s.Context(), []byte(rules)); err != nil {
		s.Fatal(err)
	}
}
