package clients_test

import (
	"database/sql"
	"fmt"
	"maps"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

const shopRules = `
entity: order
rules:
  - {name: placed-first, when: paid, require: placed}
  - {name: paid-first, when: shipped, require: paid}
  - {name: paid-once, never: "paid, paid"}
  - {name: knows-parcel, when: loaded as l, require: paid, where: 'l.parcel == l.keys.parcel[0] && l.order == "own"'}
---
entity: parcel
rules:
  - {name: knows-order, when: loaded as l, require: packed as p, where: 'p.order == l.keys.order[0] && !has(p.parcel) && size(p.keys.parcel) == 2'}
`

const shopSchema = `
CREATE TABLE orders (id text PRIMARY KEY, paid boolean NOT NULL DEFAULT false, shipped_paid boolean);
CREATE TABLE messages (token text);
CREATE TABLE checked_at_commit (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);`

// shop is a cluster and a database. Its tills are in one language.
type shop struct {
	*testing.T
	*pgtest.Server
	cluster *local.Cluster
	caller  *client.Client
	program []string
}

// inEachLanguage runs a test with the Go till and with the Node.js one.
func inEachLanguage(t *testing.T, pendingTimeout string, test func(s shop)) {
	t.Parallel()
	for name, program := range map[string]func(*testing.T) []string{
		"Go":      func(*testing.T) []string { return []string{os.Args[0], "till"} },
		"Node.js": nodeTill,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(openShop(t, pendingTimeout, program(t)))
		})
	}
}

func nodeTill(t *testing.T) []string { return []string{"node", localtest.BuildNodeService(t, "till")} }

func openShop(t *testing.T, pendingTimeout string, program []string) shop {
	s := shop{T: t, program: program, Server: pgtest.Start(t, shopSchema)}
	s.cluster = localtest.Start(t, shopRules, "--pending-timeout", pendingTimeout)
	s.caller = connect(t, s.cluster.Nodes[0])
	return s
}

// till starts a process that uses the given database.
func (s shop) till(database string) string {
	return localtest.StartService(s.T, s.cluster.Nodes[1], s.program[0], s.program[1], database)
}

// do runs steps that must succeed, in a flow of their own.
func (s shop) do(till string, steps ...step) {
	s.Helper()
	if err := post(client.Fork(s.Context()), s.caller, till, steps...); err != nil {
		s.Error(err)
	}
}

func (s shop) must(_ any, err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s shop) begin() *sql.Tx {
	tx, err := s.DB.BeginTx(s.Context(), nil)
	s.must(nil, err)
	return tx
}

// verdicts counts the cluster's verdicts by "KEY RULE OUTCOME".
func (s shop) verdicts() (map[string]int, error) {
	counts := map[string]int{}
	_, err := s.cluster.Nodes[0].Client().EachVerdict(s.Context(), apiclient.Query{}, func(v *verdict.Verdict) {
		counts[fmt.Sprint(v.Key, " ", v.Rule, " ", v.Outcome)]++
	})
	return counts, err
}

// want waits until the outbox is empty and the cluster has exactly these verdicts.
func (s shop) want(verdicts ...string) {
	s.Helper()
	s.Await("rove.outbox", 0)
	want := map[string]int{}
	for _, v := range verdicts {
		want[v]++
	}
	for deadline := time.Now().Add(45 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		got, err := s.verdicts()
		if maps.Equal(got, want) {
			return
		}
		if time.Now().After(deadline) {
			for v := range want {
				got[v] += 0
			}
			for v, count := range got {
				if count != want[v] {
					s.Errorf("%s: got %d, want %d", v, count, want[v])
				}
			}
			s.Fatalf("the verdicts are wrong (%v)", err)
		}
	}
}

func order(key string) client.Key  { return client.Key{Entity: "order", Key: key} }
func parcel(key string) client.Key { return client.Key{Entity: "parcel", Key: key} }

// paidAndShipped lists the verdicts of orders whose payment was committed, and came before the shipping.
func paidAndShipped(keys ...string) (verdicts []string) {
	for _, key := range keys {
		verdicts = append(verdicts, key+" placed-first satisfied", key+" paid-first satisfied")
	}
	return verdicts
}

func TestEventsExistExactlyIfTheyCommit(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) { // so that waiting for an event that was rolled back gives no verdict
		till, other := s.till(s.URL+oneConnection), s.till(s.URL)
		savepoint, undo := query("SAVEPOINT s"), query("ROLLBACK TO s")
		var want []string
		for name, c := range map[string]struct {
			committed bool
			steps     func(pay step) step
		}{
			"commit":   {true, func(pay step) step { return transaction(pay) }},
			"rollback": {false, func(pay step) step { return try(transaction(pay, fail)) }},
			"second try": {true, func(pay step) step {
				return try(try(transaction(pay, fail)), transaction(pay))
			}},
			"undone":         {false, func(pay step) step { return transaction(savepoint, pay, undo) }},
			"undone, redone": {true, func(pay step) step { return transaction(savepoint, pay, pay, undo, pay) }},
			"kept, undone":   {true, func(pay step) step { return transaction(pay, savepoint, pay, undo) }},
			"after many": {true, func(pay step) step {
				many := query("SELECT rove.emit('parcel', 'many', 'packed') FROM generate_series(1, 250)")
				return transaction(many, savepoint, pay, many, undo, pay)
			}},
			"released":         {true, func(pay step) step { return transaction(savepoint, pay, query("RELEASE s")) }},
			"error, undone":    {true, func(pay step) step { return transaction(pay, savepoint, try(pay.with("{")), undo) }},
			"ignored error":    {false, func(pay step) step { return try(transaction(pay, try(query("SELECT 1/0")))) }},
			"followed, undone": {false, func(pay step) step { return try(transaction(pay, follow(pay.Keys...), fail)) }},
			"refused at commit": {false, func(pay step) step {
				return try(transaction(pay, query("INSERT INTO checked_at_commit VALUES (1), (1)")))
			}},
			"odd text \"'\\\né": {true, func(pay step) step { return transaction(pay.with("{\r\n\"note\": \"\\u0000\\n\"}")) }},
		} {
			o := order(name)
			s.do(till, emit("placed", o), c.steps(write("paid", o)), emit("shipped", o))
			if c.committed {
				want = append(want, paidAndShipped(name)...)
			} else {
				want = append(want, name+" paid-first violated")
			}
		}

		// The database orders a key's transactions, with no context between them.
		s.do(till, transaction(write("placed", order("rows")), write("paid", order("rows"))))
		s.do(other, transaction(write("shipped", order("rows"))))
		s.do(till, transaction(write("shipped", order("too soon"))))
		s.do(other, transaction(write("placed", order("too soon")), write("paid", order("too soon"))))
		want = append(want, "too soon paid-first violated", "too soon placed-first satisfied")

		// A process dies between its commit and its answer, and another dies before its commit.
		for _, last := range []step{transaction(write("paid", order("died after"))), transaction(write("paid", order("died before")), die)} {
			o := last.Steps[0].Keys[0]
			s.do(till, transaction(write("placed", o)))
			if err := post(s.Context(), s.caller, s.till(s.URL), last, die); err == nil {
				s.Error("a dead till answered")
			}
			s.do(other, follow(o), emit("shipped", o))
		}
		want = append(want, "died before paid-first violated")

		// The flow also follows events that SQL writes, as a trigger would.
		s.do(till, transaction(query("SELECT rove.emit('order', 'trigger', 'placed'), rove.emit('order', 'trigger', 'paid')")),
			emit("shipped", order("trigger")))

		// Those events follow the flow too, whatever their key looks like.
		const odd = `"after" : null`
		s.do(till, emit("placed", order(odd)), transaction(query("SELECT rove.emit('order', '%s', 'paid')", odd)), emit("shipped", order(odd)))

		// A message that is stored in the transaction carries its events.
		o := order("message")
		s.do(till, transaction(write("placed", o), write("paid", o), export("INSERT INTO messages VALUES ($1)")))
		var token string
		if err := s.DB.QueryRow("SELECT token FROM messages").Scan(&token); err != nil {
			s.Fatal(err)
		}
		s.caller.Emit(s.caller.Import(s.Context(), token), o.Entity, o.Key, "shipped")

		s.Relay(s.cluster.URLs()...) // only now, so every event outside a transaction arrived first
		s.want(append(want, paidAndShipped("rows", "died after", "trigger", odd, "message")...)...)
	})
}

func TestABadEventFailsItsTransaction(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		till, o := s.till(s.URL), order("O1")
		for cause, bad := range map[string]step{
			"needs an entity, a key and a type": write("", o),
			"not a JSON object":                 write("paid", o, parcel("P1")).with("[1]"),
			"invalid input syntax":              write("paid", o).with(`{"a":}`),
			"passes the limit":                  write("paid", o).with(`{"a":"` + strings.Repeat("x", 256<<10) + `"}`),
		} {
			insert := query("INSERT INTO orders VALUES ('O1')")
			if err := post(s.Context(), s.caller, till, transaction(insert, bad)); err == nil || !strings.Contains(err.Error(), cause) {
				s.Errorf("got %v, want %q", err, cause)
			}
			if err := post(s.Context(), s.caller, till, transaction(insert, try(bad))); err == nil {
				s.Errorf("%s: the commit succeeded", cause)
			}
		}
		if rows := s.Count("orders") + s.Count("rove.outbox") + s.Count("rove.keys"); rows > 0 {
			s.Errorf("%d rows were committed", rows)
		}
		err := post(s.Context(), s.caller, till, transaction(query("COMMIT"), write("paid", o)))
		if err == nil || !strings.Contains(err.Error(), "needs an open transaction") || s.Count("rove.outbox") > 0 {
			s.Errorf("an event outside any transaction gave %v", err)
		}
	})
}

// The flow emits at once, before the commit may have reached the server.
func TestACommitWithNoAnswer(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Exec(deferredSchema)
		proxy := s.Proxy()
		till := s.till(proxy.URL + oneConnection)
		s.Relay(s.cluster.URLs()...)
		lose := func(cut pgtest.Cut, key string, steps ...step) {
			ctx := client.Fork(s.Context())
			proxy.CutNext(cut)
			if err := post(ctx, s.caller, till, transaction(append([]step{write("placed", order(key))}, steps...)...)); err == nil {
				s.Errorf("%s: the commit did not fail", key)
			}
			s.caller.Emit(ctx, "order", key, "shipped")
		}
		lose(pgtest.CutRequest, "rolled back", write("paid", order("rolled back")))
		lose(pgtest.CutAnswer, "committed", write("paid", order("committed")))
		lose(pgtest.CutAnswer, "deleted", write("paid", order("deleted")), query("DELETE FROM rove.keys WHERE key = 'deleted'"))
		lose(pgtest.CutAnswer, "deferred", payment("deferred"))
		lose(pgtest.CutRequest, "never fired", payment("never fired"))
		lose(pgtest.CutServer, "out of reach", write("paid", order("out of reach")))
		s.want(append(paidAndShipped("committed", "deleted", "out of reach"), "rolled back paid-first violated", "never fired paid-first violated",
			"deferred placed-first satisfied", "deferred paid-first inconclusive")...)
	})
}

func TestConcurrentTransactionsOnOneKey(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		s.Relay(s.cluster.URLs()...)
		tills := []string{s.till(s.URL), s.till(s.URL)}
		var want []string
		var wg sync.WaitGroup
		for _, level := range []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"} {
			a, b := order(level+" a"), order(level+" b")
			for i := range 4 {
				keys := []client.Key{a, b, a} // opposite orders, so that some deadlock
				body := []step{query("SET TRANSACTION ISOLATION LEVEL %s", level), write("shipped", keys[i%2]), write("shipped", keys[i%2+1])}
				wg.Go(func() {
					for range 5 {
						s.do(tills[i/2], try(transaction(append(body, fail)...)), retry(transaction(body...)))
					}
				})
			}
			for range 4 * 5 {
				want = append(want, a.Key+" paid-first violated", b.Key+" paid-first violated")
			}
		}
		// Of those who race to pay, the one that finds the order unpaid does.
		s.do(tills[0], transaction(query("INSERT INTO orders VALUES ('race')"), write("placed", order("race"))))
		for i := range 8 {
			wg.Go(func() {
				s.do(tills[i%2], try(retry(transaction(query("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"),
					query("SELECT 1 / count(*) FROM orders WHERE NOT paid"), write("paid", order("race")), query("UPDATE orders SET paid = true")))),
					follow(order("race")), emit("shipped", order("race")))
			})
			want = append(want, "race paid-first satisfied")
		}
		wg.Wait()
		s.want(append(want, "race placed-first satisfied")...)
	})
}

func TestEventsAboutSeveralKeys(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		till := s.till(s.URL)
		var want []string
		for name, record := range map[string]func(kind, attrs string, keys ...client.Key) step{
			"plain": func(kind, attrs string, keys ...client.Key) step { return emit(kind, keys...).with(attrs) },
			"stored": func(kind, attrs string, keys ...client.Key) step {
				return transaction(write(kind, keys...).with(attrs))
			},
		} {
			o, p1, p2 := order(name), parcel(name+" 1"), parcel(name+" 2")
			const own = ` {"order": "own"}`
			s.do(till, emit("placed", o), record("packed", "", o, p1, p2, p1),
				record("loaded", own, p1, o), emit("paid", o), record("loaded", own, p2, o, o))
			want = append(want, name+" placed-first satisfied", name+" knows-parcel violated", name+" knows-parcel satisfied",
				p1.Key+" knows-order satisfied", p2.Key+" knows-order satisfied")
		}
		s.want(want...)
	})
}

func connect(t *testing.T, node *local.Node) *client.Client {
	c, err := client.New(client.Options{Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close(t.Context()) })
	return c
}
