package clients_test

import (
	"syscall"
	"testing"
	"time"

	"rove.example/rove/client"
)

func TestAnIdleRelayLeavesAFrozenNode(t *testing.T) {
	t.Parallel()
	s := openShop(t, "8s", nil)
	first := s.cluster.Nodes[2]
	s.Relay(first.URL, s.cluster.Nodes[1].URL)
	s.commit(s.DB, "relayed")
	s.Await("rove.outbox", 0)
	s.caller.Emit(s.commit(s.DB), "order", "O1", "shipped")
	s.must(nil, s.shipping("O1", "violated"))
	s.must(nil, first.Signal(syscall.SIGSTOP))
	defer first.Kill()
	time.Sleep(10 * time.Second)
	s.caller.Emit(s.commit(s.DB), "order", "O2", "shipped")
	s.must(nil, s.shipping("O2", "violated"))
}

func TestAProgramSetsItsIsolationBehindAPoolerThatReplacesEachSession(t *testing.T) {
	t.Parallel()
	s := openShop(t, "8s", nil)
	ctx, tx, err := s.caller.Begin(client.Fork(t.Context()), s.Pooler("default_pool_size = 1\nserver_lifetime = 0").DB, nil)
	s.must(nil, err)
	s.must(tx.ExecContext(ctx, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"))
	s.must(tx.ExecContext(ctx, "SELECT rove.emit('order', 'O1', 'paid')"))
	s.must(nil, tx.Commit())
	s.Relay(s.cluster.URLs()...)
	for key, outcome := range map[string]string{"O1": "satisfied", "O2": "violated"} {
		s.caller.Emit(ctx, "order", key, "shipped")
		s.must(nil, s.shipping(key, outcome))
	}
}
