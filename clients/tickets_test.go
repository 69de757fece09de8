package clients_test

import (
	"context"
	"database/sql"
	"syscall"
	"testing"

	"rove.example/rove/client"
)

// commit runs a transaction in a new flow, which writes a row, and places and pays for any orders.
func (s shop) commit(db *sql.DB, keys ...string) context.Context {
	s.Helper()
	ctx, tx, err := s.caller.Begin(client.Fork(s.Context()), db, nil)
	s.must(nil, err)
	s.must(tx.Exec("INSERT INTO messages VALUES ('')"))
	for _, key := range keys {
		s.must(nil, tx.Emit(ctx, "order", key, "placed"))
		s.must(nil, tx.Emit(ctx, "order", key, "paid"))
	}
	s.must(nil, tx.Commit())
	return ctx
}

// The flows stand for messages that wait in a queue, while their notes leave the database, it crashes, and the relay is replaced.
func TestATicketOutlivesItsRowsAndItsRelay(t *testing.T) {
	t.Parallel()
	s := openShop(t, "30s", nil)
	relay := s.Relay(s.cluster.URLs()...)
	stored, empty := s.commit(s.DB, "stored"), s.commit(s.DB)
	early := s.commit(s.DB, "early")
	s.Await("rove.notes", 0)
	s.caller.Emit(early, "order", "early", "shipped")
	s.want(append(paidAndShipped("early"), "stored placed-first satisfied")...)
	unpaid := s.commit(s.DB)
	_ = relay.Kill()
	relay = s.Relay(s.cluster.URLs()...)
	s.caller.Emit(unpaid, "order", "unpaid", "shipped")
	s.want(append(paidAndShipped("early"), "stored placed-first satisfied", "unpaid paid-first violated")...)
	_ = relay.Kill()
	waiting := s.commit(s.DB, "waiting")
	s.Restart()
	for key, ctx := range map[string]context.Context{"stored": stored, "empty": empty, "waiting": waiting} {
		s.caller.Emit(ctx, "order", key, "shipped")
	}
	s.Relay(s.cluster.URLs()...)
	s.want(append(paidAndShipped("early", "stored", "waiting"), "unpaid paid-first violated", "empty paid-first violated")...)
}

func TestAFrozenRelayLeavesItsQuestionsToAnother(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	relays := [...]int{s.Relay(s.cluster.Nodes[1].URL).Pid, s.Relay(s.cluster.Nodes[2].URL).Pid}
	var want []string
	for i, key := range []string{"O1", "O2"} {
		s.must(nil, syscall.Kill(relays[i], syscall.SIGSTOP))
		s.caller.Emit(s.commit(s.DB), "order", key, "shipped")
		want = append(want, key+" paid-first violated")
		s.want(want...)
		s.must(nil, syscall.Kill(relays[i], syscall.SIGCONT))
	}
}

// A crash that the postmaster survives changes no key's source, so the next transaction gets the lost one's number, and may get its id.
func TestAFlowFollowsNothingOfALostTransactionWhoseNumberIsUsedAgain(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Followed().Relay(s.cluster.URLs()...)
	s.Exec("SELECT rove.emit('order', 'O1', 'placed'); CHECKPOINT")
	ctx, tx, err := s.caller.Begin(t.Context(), s.DB, nil)
	s.must(nil, err)
	s.must(nil, tx.Emit(ctx, "order", "O1", "reserved"))
	var backend int
	s.must(nil, tx.QueryRow("SELECT pg_backend_pid()").Scan(&backend))
	s.CrashBackend(backend)
	if tx.Commit() == nil {
		t.Fatal("the commit passed")
	}
	s.Exec("SELECT rove.emit('order', 'O1', 'paid')")
	s.Await("rove.outbox", 0)
	s.caller.Emit(ctx, "order", "O1", "shipped")
	s.want("O1 placed-first satisfied", "O1 paid-first violated")
}

// The new primary has no trace of the transaction, which must not pass for one with no events.
func TestAFlowIsUnsureOfACommitThatAFailoverLost(t *testing.T) {
	t.Parallel()
	s := openShop(t, "8s", nil)
	kept := s.commit(s.DB, "kept")
	replica := s.Replica()
	lost := s.commit(s.DB, "lost")
	replica.TakeOver(s.Server)
	s.Server = replica
	s.Relay(s.cluster.URLs()...)
	s.Await("rove.notes", 0)
	s.caller.Emit(kept, "order", "kept", "shipped")
	s.caller.Emit(lost, "order", "lost", "shipped")
	s.caller.Emit(s.commit(s.DB), "order", "unpaid", "shipped")
	s.want(append(paidAndShipped("kept"), "lost paid-first inconclusive", "unpaid paid-first violated")...)
}

func TestEveryTicketIsJudgedAfterCleanRestarts(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	relay := s.Relay(s.cluster.URLs()...)
	stored, empty := s.commit(s.DB, "stored"), s.commit(s.DB)
	s.Await("rove.notes", 0)
	_ = relay.Kill()
	waiting := s.commit(s.DB, "waiting")
	for range 2 {
		s.Stop()
		s.Restart()
	}
	for key, ctx := range map[string]context.Context{"stored": stored, "empty": empty, "waiting": waiting} {
		s.caller.Emit(ctx, "order", key, "shipped")
	}
	s.Relay(s.cluster.URLs()...)
	s.want(append(paidAndShipped("stored", "waiting"), "empty paid-first violated")...)
}
