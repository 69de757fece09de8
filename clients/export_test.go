package clients_test

import (
	"testing"
)

func TestAnExportedTokenHasItsTransactionsLaterEvents(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		till := s.till(s.URL)
		for key, pay := range map[string]step{
			"written":    write("paid", order("written")),
			"given back": query("SELECT rove.emit('order', 'given back', 'paid', after => to_json(token)) FROM messages"),
		} {
			s.do(till, emit("placed", order(key)), transaction(export("INSERT INTO messages VALUES ($1)"), pay, write("filed", order(key))))
			var text string
			s.must(nil, s.DB.QueryRow("DELETE FROM messages RETURNING token").Scan(&text))
			s.caller.Emit(s.caller.Import(s.Context(), text), "order", key, "shipped")
		}
		s.want(paidAndShipped("written", "given back")...)
	})
}

func TestATriggerFollowsTheFlowAfterARollbackWithinAnAttachedTransaction(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		ship := query("SELECT rove.emit('order', 'O1', 'shipped')")
		s.do(s.till(s.URL), emit("paid", order("O1")), plain(attached([]step{query("COMMIT")}, query("ROLLBACK AND CHAIN"), ship)))
		s.must(nil, s.shipping("O1", "satisfied"))
	})
}

func TestATransactionWithinOneTextIsNotMisjudged(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		ship := query("COMMIT; BEGIN; SELECT rove.emit('order', 'O1', 'shipped'); COMMIT; BEGIN -- again")
		s.do(s.till(s.URL), emit("paid", order("O1")), transaction(ship))
		s.must(nil, s.shipping("O1", "inconclusive"))
	})
}

func TestAnEndWithinQuotesIsNoCommit(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		till := s.till(s.URL)
		for key, text := range map[string]string{
			"digit":  "DO $fn1$ BEGIN PERFORM 1; END; $fn1$",
			"letter": "DO $é$ BEGIN PERFORM 1; END; $é$",
			"nested": "DO $fn$ BEGIN PERFORM $$; END; $$; END; $fn$",
			"escape": `SELECT E'\'; END; \''`,
			"name":   "SELECT 1 AS a$b$, '$b$; END; '",
			"return": "SELECT -- a\r'\n; END; '",
			"atomic": "CREATE FUNCTION pg_temp.f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; END",
		} {
			s.do(till, transaction(write("paid", order(key)), query("%s", text), emit("shipped", order(key))))
			s.must(nil, s.shipping(key, "violated"))
		}
	})
}

func TestAnEndThatMayBeWithinAStringIsNoSureCommit(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		till := s.till(s.URL)
		for key, c := range map[string]struct{ conforming, text string }{
			"continued": {"on", "SELECT E'a'\n'b\\'; END; --'"},
			"escaped":   {"off", `SELECT 'b\'; COMMIT; --'`},
		} {
			s.do(till, transaction(write("paid", order(key)), query("SET LOCAL standard_conforming_strings = %s", c.conforming),
				query("%s", c.text), emit("shipped", order(key))))
			s.must(nil, s.shipping(key, "violated", "inconclusive"))
		}
	})
}

func TestAnEndWithinANestedCommentIsNoCommit(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		s.do(s.till(s.URL), transaction(write("paid", order("O1")), query("SELECT 1 /* /* */ ; END; */"), emit("shipped", order("O1"))))
		s.must(nil, s.shipping("O1", "violated"))
	})
}

func TestACommentHidesNoRestOfAStatement(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		till := s.till(s.URL)
		for key, text := range map[string]string{"block": "ROLLBACK /* retry */ TO SAVEPOINT s", "line": "ROLLBACK -- retry\nTO s"} {
			s.do(till, transaction(write("paid", order(key)), query("SAVEPOINT s"), query("%s", text), emit("shipped", order(key))))
			s.must(nil, s.shipping(key, "violated"))
			key += " later"
			s.do(till, transaction(write("paid", order(key)), query("SAVEPOINT s"), query("%s", text)), emit("shipped", order(key)))
			s.must(nil, s.shipping(key, "satisfied"))
		}
		s.do(till, try(transaction(write("paid", order("whole")), query("ROLLBACK /* retry */"))), emit("shipped", order("whole")))
		s.must(nil, s.shipping("whole", "violated", "inconclusive"))
		for key, text := range map[string]string{"after": "COMMIT -- done", "before": "/* first */ COMMIT"} {
			s.do(till, try(transaction(write("paid", order(key)), query("%s", text), emit("shipped", order(key)))))
			s.must(nil, s.shipping(key, "satisfied", "inconclusive"))
		}
	})
}

// A rollback to a savepoint gives its events' numbers to later events.
func TestAnExportedTokenHasASavepointsEventsOnlyIfTheyStand(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		till := s.till(s.URL)
		for ending, outcome := range map[string]string{"ROLLBACK TO": "violated", "RELEASE": "satisfied"} {
			key := ending
			// A prepared statement outlasts the rollback, and so carries the token past it.
			s.do(till, transaction(write("placed", order(key)),
				query("CREATE FUNCTION pg_temp.keep(token text) RETURNS void LANGUAGE plpgsql AS "+
					"$$ BEGIN EXECUTE 'PREPARE kept AS INSERT INTO messages SELECT ' || quote_literal(token); END $$"),
				query("SAVEPOINT s"), write("paid", order(key)), export("SELECT pg_temp.keep($1)"), query("%s s", ending),
				query("EXECUTE kept"), query("DEALLOCATE kept"), query("DROP FUNCTION pg_temp.keep")))
			var text string
			s.must(nil, s.DB.QueryRow("DELETE FROM messages RETURNING token").Scan(&text))
			s.do(till, transaction(write("paid", order(key))))
			s.caller.Emit(s.caller.Import(s.Context(), text), "order", key, "shipped")
			s.must(nil, s.shipping(key, outcome))
		}
	})
}

func TestAnExportAfterARollbackWithinAnAttachedTransactionIsNotMisjudged(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		till := s.till(s.URL)
		for _, key := range []string{"unknown", "in the flow", "in the transaction"} {
			s.do(till, emit("placed", order("in the flow")), plain(attached([]step{query("COMMIT")}, query("ROLLBACK AND CHAIN"),
				query("SELECT rove.emit('order', 'in the transaction', 'placed')"), export("INSERT INTO messages VALUES ($1)"),
				query("SELECT rove.emit('order', '%s', 'paid')", key))))
			var text string
			s.must(nil, s.DB.QueryRow("DELETE FROM messages RETURNING token").Scan(&text))
			s.caller.Emit(s.caller.Import(s.Context(), text), "order", key, "shipped")
			s.must(nil, s.shipping(key, "satisfied", "inconclusive"))
		}
	})
}

func TestAnExportAfterAResetDoesNotPutItsFlowAfterTheCommit(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	ctx, tx, err := s.caller.Begin(t.Context(), s.DB, nil)
	s.must(nil, err)
	s.must(nil, tx.Emit(ctx, "order", "O1", "paid"))
	s.must(tx.Exec("RESET ALL"))
	s.must(tx.Export(ctx))
	s.caller.Emit(ctx, "order", "O1", "shipped")
	s.must(nil, tx.Commit())
	s.must(nil, s.shipping("O1", "violated", "inconclusive"))
}

// Such a transaction can write no seal.
func TestAnExportIsUnsureOnceItsTransactionIsReadOnly(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Followed().Relay(s.cluster.URLs()...)
	for key, c := range map[string]struct{ before, after, outcome string }{
		"released before": {"RELEASE s", "SELECT", "inconclusive"},
		"released after":  {"SELECT", "RELEASE s", "inconclusive"},
		"rolled back":     {"SELECT", "ROLLBACK TO s", "inconclusive"},
	} {
		ctx, tx, err := s.caller.Begin(t.Context(), s.DB, nil)
		s.must(nil, err)
		s.must(tx.Exec("SAVEPOINT s"))
		s.must(nil, tx.Emit(ctx, "order", key, "paid"))
		s.must(tx.Exec(c.before))
		s.must(tx.Exec("SET TRANSACTION READ ONLY"))
		token, err := tx.Export(ctx)
		s.must(nil, err)
		s.must(tx.Exec(c.after))
		s.must(nil, tx.Commit())
		s.must(s.DB.Exec("SELECT rove.emit('order', $1::text, 'paid')", key))
		s.caller.Emit(s.caller.Import(t.Context(), token), "order", key, "shipped")
		s.must(nil, s.shipping(key, c.outcome))
	}
}
