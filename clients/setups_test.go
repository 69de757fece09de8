package clients_test

import (
	"errors"
	"net"
	"strings"
	"testing"

	"rove.example/rove/client"
)

func TestARelayGoesOnToTheNextHostIfOneIsSilent(t *testing.T) {
	t.Parallel()
	s := openShop(t, "8s", nil)
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	s.must(nil, err)
	defer silent.Close()
	s.commit(s.DB, "O1")
	s.URL = strings.Replace(s.URL, "@", "@"+silent.Addr().String()+",", 1)
	s.Relay(s.cluster.URLs()...)
	s.Await("rove.outbox", 0)
}

func TestTheGrantsOfAnEarlierManualServeANewDatabase(t *testing.T) {
	t.Parallel()
	s := openShop(t, "8s", nil)
	s.Exec(`CREATE ROLE old_service; CREATE ROLE old_relay LOGIN; CREATE ROLE stranger; GRANT USAGE ON SCHEMA rove TO old_service, old_relay;
		GRANT SELECT, UPDATE, DELETE ON rove.outbox TO old_relay; GRANT SELECT, DELETE ON rove.late TO old_relay;
		GRANT SELECT, INSERT, UPDATE ON rove.keys, rove.outbox TO old_service; GRANT SELECT, INSERT ON rove.late TO old_service`)
	ctx, tx, err := s.caller.Begin(client.Fork(t.Context()), s.DB, nil)
	s.must(nil, err)
	s.must(tx.ExecContext(ctx, "SET LOCAL ROLE old_service"))
	s.must(nil, errors.Join(tx.Emit(ctx, "order", "O1", "paid"), tx.Commit()))
	s.Exec("INSERT INTO rove.stored VALUES ('other', 0, 0::bit(1024)); INSERT INTO rove.notes VALUES ('other', '', '', '', 0, 0)")
	for _, statement := range []string{
		"INSERT INTO rove.service_notes VALUES ('', '', '', '', 1, 1)", "TABLE rove.relay_notes", "DELETE FROM rove.relay_notes",
		"TABLE rove.relay_stored", "INSERT INTO rove.relay_stored VALUES ('', 0, 0::bit(1024))", "UPDATE rove.relay_stored SET block = 1",
		"TABLE rove.relay_seals", "UPDATE rove.relay_seals SET noted = true", "DELETE FROM rove.relay_seals", "TABLE rove.relay_unsealed",
		"INSERT INTO rove.relay_unsealed VALUES ('', '')", "INSERT INTO rove.relay_new_notes VALUES ('', '', '', '', 1, 1)",
	} {
		if _, err := s.DB.Exec("SET LOCAL ROLE stranger; " + statement); err == nil || !strings.Contains(err.Error(), "on rove.outbox") {
			t.Errorf("a role with no grant gets %v for %s", err, statement)
		}
	}
	s.URL = strings.Replace(s.URL, "rove@", "old_relay@", 1)
	s.Relay(s.cluster.URLs()...)
	s.Await("pg_stat_activity WHERE usename = 'old_relay'", 3)
	s.Await("rove.notes", 0)
	s.caller.Emit(ctx, "order", "O1", "shipped")
	s.caller.Emit(s.commit(s.DB), "order", "O2", "shipped")
	s.must(nil, errors.Join(s.shipping("O1", "satisfied"), s.shipping("O2", "violated")))
}

func TestAnEventAfterATransactionThatOnlyReadsNeedsNoRelay(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.do(s.till(s.URL), transaction(query("SELECT FROM orders")), emit("shipped", order("O1")))
		s.must(nil, s.shipping("O1", "violated"))
	})
}

// Such a cursor's query runs at the commit.
func TestAFlowFollowsTheEventsOfAHeldCursor(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		s.do(s.till(s.URL), transaction(query("DECLARE c CURSOR WITH HOLD FOR SELECT rove.emit('order', 'held', 'paid')")), emit("shipped", order("held")))
		s.must(nil, s.shipping("held", "satisfied"))
	})
}
