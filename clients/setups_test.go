package clients_test

import (
	"errors"
	"net"
	"strings"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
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

func TestAFlowThatReadsOnAStandbyIsJudged(t *testing.T) {
	t.Parallel()
	s := openShop(t, "2s", nil)
	s.Relay(s.cluster.URLs()...)
	s.caller.Emit(s.commit(s.Replica().DB), "order", "O1", "shipped")
	known.Bug(t, s.shipping("O1", "violated"), "O1 is inconclusive")
}

func TestTheGrantsOfAnEarlierManualServeANewDatabase(t *testing.T) {
	t.Parallel()
	s := openShop(t, "8s", nil)
	s.Exec(`CREATE ROLE old_service; GRANT USAGE ON SCHEMA rove TO old_service;
		GRANT SELECT, INSERT, UPDATE ON rove.keys, rove.outbox TO old_service; GRANT SELECT, INSERT ON rove.late TO old_service`)
	ctx, tx, err := s.caller.Begin(client.Fork(t.Context()), s.DB, nil)
	s.must(nil, err)
	s.must(tx.ExecContext(ctx, "SET LOCAL ROLE old_service"))
	known.Bug(t, errors.Join(tx.Emit(ctx, "order", "O1", "paid"), tx.Commit()), "permission denied for table notes")
}

// The libraries of bb9736ec keep no event of any other token than "r1.".
func TestATransactionThatOnlyReadsLeavesATokenThatOldLibrariesRead(t *testing.T) {
	t.Parallel()
	s := openShop(t, "8s", nil)
	var broken error
	if text := s.caller.Export(s.caller.Emit(s.commit(s.DB), "order", "O1", "paid")); !strings.HasPrefix(text, "r1.") {
		broken = errors.New("the token is " + text)
	}
	known.Bug(t, broken, "the token is r2.")
}
