package clients_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

// payPlainly writes a payment under auto-commit, between two events of a flow.
func (s shop) payPlainly(key string) {
	ctx := s.caller.Emit(client.Fork(s.Context()), "order", key, "placed")
	s.Exec("SELECT rove.emit('order', $1::text, 'paid')", key)
	s.caller.Emit(ctx, "order", key, "shipped")
}

func TestAnEventWithNoSealIsSureOnlyOfItsDatabasesOrder(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	s.Exec("SELECT rove.emit('order', 'own', type) FROM unnest('{placed, paid, shipped}'::text[]) type")
	localtest.AwaitConnector(t, s.cluster.Nodes[0])
	s.payPlainly("mixed")
	ctx, tx, err := s.caller.Begin(client.Fork(t.Context()), s.DB, nil)
	s.must(nil, err)
	s.must(nil, tx.Emit(ctx, "order", "unpaid", "shipped"))
	s.must(nil, tx.Commit())
	want := append(paidAndShipped("own"), "mixed placed-first inconclusive", "mixed paid-first inconclusive", "unpaid paid-first violated")
	s.want(want...)

	// The operator takes the types back.
	s.Exec("DELETE FROM rove.unsealed")
	for known := true; known; time.Sleep(20 * time.Millisecond) {
		answer, err := s.cluster.Nodes[0].Client().Do(t.Context(), http.MethodGet, "/v1/connectors", nil)
		s.must(nil, err)
		known = strings.Contains(string(answer), "paid")
	}
	s.caller.Emit(client.Fork(t.Context()), "order", "later", "shipped")
	s.want(append(want, "later paid-first violated")...)
}

// No library runs here, so the doubt of each event settles, before its type is announced and after.
func TestAKeyThatOnlySQLWritesIsJudgedByEveryKindOfRule(t *testing.T) {
	t.Parallel()
	s := shop{T: t, Server: pgtest.Start(t, ""), cluster: localtest.Start(t, `
entity: order
rules:
  - {name: paid-first, when: shipped, require: paid}
  - {name: not-held, when: shipped, forbid: held -> not freed}
  - {name: not-late, never: "shipped -> paid"}
  - {name: paid-once, when: shipped, assert: 'count("paid") == 1'}
`)}
	s.Relay(s.cluster.URLs()...)
	var want []string
	write := func(good, bad string) {
		s.Exec("SELECT rove.emit('order', $1::text, type) FROM unnest('{held, freed, paid, shipped}'::text[]) type", good)
		s.Exec("SELECT rove.emit('order', $1::text, type) FROM unnest('{held, shipped, paid}'::text[]) type", bad)
		want = append(want, good+" paid-first satisfied", good+" not-held satisfied", good+" paid-once satisfied",
			bad+" paid-first violated", bad+" not-held violated", bad+" not-late violated", bad+" paid-once violated")
	}
	write("good", "bad")
	localtest.AwaitConnector(t, s.cluster.Nodes[0])
	write("announced-good", "announced-bad")
	s.want(want...)
}

// A relay that starts late stands for one that has yet to read the row.
func TestATypesFirstUnsealedEventIsDoubtedOnlyIfTheTypeIsListed(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.payPlainly("unlisted")
	s.must(nil, s.shipping("unlisted", "violated"))

	s = openShop(t, "10m", nil)
	s.Exec("INSERT INTO rove.unsealed VALUES ('order', 'paid')")
	s.Relay(s.cluster.URLs()...)
	localtest.AwaitConnector(t, s.cluster.Nodes[0])
	s.payPlainly("listed")
	s.must(nil, s.shipping("listed", "inconclusive"))
}

func TestServicesThatTakeTurnsOnAKeyGiveItFewSources(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Followed().Exec("SELECT rove.emit('order', 'O1', 'paid')")
	for n := range 150 {
		s.Exec("SELECT set_config('rove.service', $1, true), rove.emit('order', 'O1', 'scanned')", []string{"north", "south"}[n%2])
	}
	s.Exec("SELECT rove.emit('order', 'O1', 'shipped')")
	if sources := s.Count("(SELECT DISTINCT source FROM rove.outbox) sources"); sources != 102 {
		t.Errorf("the key has %d sources", sources)
	}
	s.Relay(s.cluster.URLs()...)
	s.must(nil, s.shipping("O1", "satisfied"))
}

// These are the statements of 4e200e32 and 5a0151f3, at the start of a transaction and within one.
func TestTheLibrariesOfTheLastReleasesKeepTheirEdges(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	var name string
	s.must(nil, s.DB.QueryRow("SELECT rove.database()").Scan(&name))
	for key, text := range map[string]string{
		"1": "SET LOCAL rove.flow = 'TOKEN TICKET'; SELECT rove.emit('order', '1', 'paid') /*rove*/",
		"2": `SELECT rove.emit('order', '2', 'paid'); SELECT rove.enter('{"process": "old", "call": 2, "token": "TOKEN", "flag": true}')`,
	} {
		ctx, ticket := s.caller.Emit(client.Fork(t.Context()), "order", key, "placed"), client.ID{Source: "?" + name + "/old?" + key, Seq: 3}
		s.Exec(strings.NewReplacer("TOKEN", s.caller.Export(ctx), "TICKET", ticket.Source).Replace(text))
		s.caller.Emit(s.caller.Import(ctx, causal.Refer(ticket).String()), "order", key, "shipped")
	}
	s.caller.Emit(client.Fork(t.Context()), "order", "unpaid", "shipped")
	if s.want(append(paidAndShipped("1", "2"), "unpaid paid-first violated")...); s.Count("rove.unsealed") > 0 {
		t.Error("their events count as unsealed")
	}
}
