package clients_test

import (
	"errors"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/pgtest"
)

// triggerSchema has an ordinary trigger that writes an event.
const triggerSchema = `
CREATE TABLE payments (id text);
CREATE FUNCTION paid() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM rove.emit('order', NEW.id, 'paid'); RETURN NULL; END $$;
CREATE TRIGGER paid AFTER INSERT ON payments FOR EACH ROW EXECUTE FUNCTION paid();`

func payment(key string) step { return query("INSERT INTO payments VALUES ('%s')", key) }

// idleTrigger is a deferred one that does nothing.
const idleTrigger = `
CREATE FUNCTION idle() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$;
CREATE CONSTRAINT TRIGGER idle AFTER INSERT ON messages INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION idle();`

// flushedLate first queues idleTrigger, so that the client expects late events.
func flushedLate(steps ...step) step {
	return flushed(steps...).after("INSERT INTO messages VALUES ('')")
}

func TestEventsOfAFlushInsideTheCommitAreLinkedToTheFlow(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(triggerSchema + idleTrigger)
		s.Relay(s.cluster.URLs()...)
		till := s.till(s.URL)
		s.do(till, emit("placed", order("Zürich")), flushedLate(payment("Zürich"), payment("unplaced")), emit("shipped", order("Zürich")))
		s.do(till, flushedLate(query("SAVEPOINT s"), payment("undone"), query("ROLLBACK TO s")), emit("shipped", order("undone")))
		s.do(till, try(flushedLate(payment("left open"), fail)), emit("shipped", order("left open")))
		s.do(till, try(flushedLate(payment("aborted"), query("SELECT 1/0"))), emit("shipped", order("aborted")))
		s.want(append(paidAndShipped("Zürich"), "unplaced placed-first violated",
			"undone paid-first violated", "left open paid-first violated", "aborted paid-first violated")...)
	})
}

func TestAFlushWhoseCommitGetsNoAnswer(t *testing.T) {
	inEachLanguage(t, "5s", func(s shop) {
		s.Exec(triggerSchema + idleTrigger)
		s.Relay(s.cluster.URLs()...)
		proxy := s.Proxy()
		till := s.till(proxy.URL)
		for _, c := range []struct {
			key string
			cut pgtest.Cut
		}{{"rolled back", pgtest.CutRequest}, {"committed", pgtest.CutAnswer}, {"unknown", pgtest.CutServer}} {
			ctx := client.Fork(s.Context())
			proxy.CutNext(c.cut)
			if err := post(ctx, s.caller, till, flushedLate(query("SELECT rove.emit('order', '%s', 'placed')", c.key), payment(c.key))); err == nil {
				s.Errorf("%s: the commit did not fail", c.key)
			}
			s.Await("rove.outbox", 0)
			s.caller.Emit(ctx, "order", c.key, "shipped")
		}
		s.want(append(paidAndShipped("committed"), "rolled back paid-first violated",
			"unknown placed-first satisfied", "unknown paid-first inconclusive")...)
	})
}

func TestAnEventOfAFlushHasTheMarksOfItsFlow(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(triggerSchema + idleTrigger)
		till := s.till(s.URL)
		summary := causal.Token{Clocks: []causal.Clock{causal.Summary([]string{causal.Digest("order", "other"), causal.Digest("order", "Zürich")})}}
		s.do(till, imported(summary.String(), flushedLate(payment("Zürich"), payment("clear"))))
		s.do(till, imported(causal.Token{Lossy: true}.String(), flushedLate(payment("lossy"))))
		if right := s.Count("rove.outbox WHERE (event LIKE '%lost-context%') = (key <> 'clear')"); right != 3 {
			s.Errorf("%d of 3 events are marked as they should be", right)
		}
	})
}

func TestAFlushCommitsNoEventThatTheFlowCannotHearOf(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.do(s.till(s.URL), try(flushed(query("SELECT rove.emit('order', 'O1', 'paid')"))))
		if s.Count("rove.outbox") > 0 {
			s.Error("the event was committed")
		}
	})
}

// An ORM that is given the connection of Node.js's `transaction` begins and commits as if it were alone.
func TestAnORMsOwnCommitIsLinkedToTheFlow(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nodeTill(t))
	s.Exec(triggerSchema)
	s.Relay(s.cluster.URLs()...)
	begin, commit := query("begin"), query("commit")
	s.do(s.till(s.URL), emit("placed", order("O1")), emit("placed", order("O2")),
		transaction(begin, payment("O1"), commit, begin, payment("O2"), commit), emit("shipped", order("O1")), emit("shipped", order("O2")))
	s.want(paidAndShipped("O1", "O2")...)
}

func TestACommitAmongOtherStatementsIsLinkedToTheFlow(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(triggerSchema)
		ctx := client.Fork(s.Context())
		err := post(ctx, s.caller, s.till(s.URL), transaction(payment("plain")), transaction(query("%s; COMMIT", payment("O1").SQL)))
		past := client.TokenOf(ctx)
		if len(past.Latest("order", "plain")) != 1 {
			s.Fatalf("the flow does not follow a plain commit: %v", err)
		}
		var broken error
		if err == nil && s.Count("rove.outbox WHERE key = 'O1'") == 1 && len(past.Latest("order", "O1")) == 0 {
			broken = errors.New("the flow does not follow the committed event, and got no error and no mark")
		}
		known.Bug(s.T, broken)
	})
}
