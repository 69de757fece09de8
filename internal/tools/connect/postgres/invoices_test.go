package postgres_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/short"
)

var outage = flag.Duration("outage", 12*time.Second, "for how long the cluster is stopped. The default outlasts the stream's timeout")

const (
	invoiceSchema = `CREATE TABLE invoices (id serial PRIMARY KEY, order_id text, status text, cents bigint); CREATE PUBLICATION rove FOR TABLE invoices;`
	orderRules    = `
entity: order
rules:
  - {name: approved-first, when: paid, require: approved}
  - {name: paid-once, never: 'paid, paid'}
`
	capturedRule = "  - {name: captured, when: paid as p, expect: captured as c, where: c.cents == p.cents, order: any, within: 5s}\n"
	invoiceTypes = "types: [open, approved, paid],"
)

// shop is a program that only writes to its database, and a service with a library.
type shop struct {
	t         *testing.T
	db        *pgtest.Server
	cluster   *local.Cluster
	mapping   string
	connector *connecttest.Connector
	service   *client.Client
}

func startShop(t *testing.T, rules, types string) *shop {
	return startShopWith(t, invoiceSchema, rules, types)
}

func startShopWith(t *testing.T, schema, rules, types string) *shop {
	t.Parallel()
	return startShopOn(t, pgtest.StartLogical(t, schema), rules, types)
}

func startShopOn(t *testing.T, db *pgtest.Server, rules, types string, flags ...string) *shop {
	s := &shop{t: t, db: db, cluster: localtest.Start(t, rules, flags...)}
	s.mapping = fmt.Sprintf(`
- postgres: {url-env: %s, publication: rove, slot: rove}
  events:
    - {match: op != "delete", entity: order, key: new.order_id, type: new.status, %s attrs: {cents: new.cents}}
`, s.db.ReaderEnv(s.db.URL), types)
	s.connect()
	var err error
	s.service, err = client.New(client.Options{Nodes: s.cluster.URLs()})
	check(t, err)
	t.Cleanup(func() { _ = s.service.Close(t.Context()) })
	return s
}

func (s *shop) connect() { s.connector = connect(s.t, s.db, s.mapping, s.cluster) }

// take gives an order's invoice some statuses, each in a transaction of its own.
func (s *shop) take(order string, statuses ...string) {
	for _, status := range statuses {
		if _, err := s.db.DB.Exec(`WITH changed AS (UPDATE invoices SET status = $2 WHERE order_id = $1 RETURNING 1)
			INSERT INTO invoices (order_id, status, cents) SELECT $1, $2, 995 WHERE NOT EXISTS (SELECT FROM changed)`, order, status); err != nil {
			s.t.Error(err)
		}
	}
}

func (s *shop) capture(order string) {
	s.service.Emit(s.t.Context(), "order", order, "captured", client.Int("cents", 995))
}

// want checks how many verdicts the orders of each kind have, by rule and outcome. An order's name is its kind, a dash and a number.
func (s *shop) want(want map[string]int) {
	s.t.Helper()
	total, got := 0, map[string]int{}
	for _, n := range want {
		total += n
	}
	awaitConfirmed(s.db)
	for _, v := range connecttest.Verdicts(s.t, s.cluster, total) {
		kind, _, _ := strings.Cut(v.Key, "-")
		outcome := v.Outcome.String()
		if v.Outcome == verdict.Inconclusive {
			outcome = v.Reason.String()
		}
		got[kind+" "+v.Rule+" "+outcome]++
	}
	if !maps.Equal(got, want) {
		s.t.Errorf("got  %v\nwant %v", got, want)
	}
}

// trade has eight connections take 500 invoices through their steps, and calls a function after each.
func (s *shop) trade(after func(n int)) {
	var connections errgroup.Group
	connections.SetLimit(8)
	for n := range 500 {
		kind, steps := "healthy", []string{"open", "approved", "paid"}
		switch n % 50 {
		case 1, 2:
			kind, steps = "unapproved", []string{"open", "paid"}
		case 3:
			kind, steps = "twice", append(steps, "paid")
		case 4:
			kind = "uncaptured"
		}
		connections.Go(func() error {
			order := fmt.Sprint(kind, "-", n)
			if s.take(order, steps...); kind != "uncaptured" {
				s.capture(order)
			}
			return nil
		})
		after(n)
	}
	check(s.t, connections.Wait())
	s.want(map[string]int{
		"healthy approved-first satisfied": 460, "healthy captured satisfied": 460,
		"unapproved approved-first violated": 20, "unapproved captured satisfied": 20,
		"twice approved-first satisfied": 20, "twice captured satisfied": 20, "twice paid-once violated": 10,
		"uncaptured approved-first satisfied": 10, "uncaptured captured overdue": 10,
	})
}

func TestInvoicesGetExactlyTheirViolations(t *testing.T) {
	short.Skip(t)
	startShop(t, orderRules+capturedRule, invoiceTypes).trade(func(int) {})
}

func TestKillsOfTheConnectorAndANodeChangeNoViolation(t *testing.T) {
	short.Skip(t)
	s := startShop(t, orderRules+capturedRule, invoiceTypes)
	s.trade(func(n int) {
		if n%100 == 50 {
			s.connector.Crash()
			s.connect()
		} else if n == 300 {
			s.cluster.Nodes[0].Kill()
		}
	})
}

func TestStatementsKeepTheirOrderAndRollbacksGiveNothing(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	const approve, pay = "UPDATE invoices SET status = 'approved' WHERE order_id = '%[1]s';", "UPDATE invoices SET status = 'paid' WHERE order_id = '%[1]s';"
	for order, script := range map[string]string{
		"together":  "BEGIN;" + approve + pay + "COMMIT",
		"reversed":  "BEGIN;" + pay + approve + "COMMIT",
		"undone":    "BEGIN;" + approve + "ROLLBACK;" + pay,
		"savepoint": "BEGIN; SAVEPOINT s;" + approve + "ROLLBACK TO s;" + pay + "COMMIT",
	} {
		s.take(order, "open")
		s.db.Exec(fmt.Sprintf(script, order))
	}
	s.want(map[string]int{
		"together approved-first satisfied": 1, "reversed approved-first violated": 1, "undone approved-first violated": 1, "savepoint approved-first violated": 1,
	})
}

func TestABadRowIsARejectAndHoldsUpNoOther(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	s.take("around", "approved")
	s.db.Exec("INSERT INTO invoices (order_id, status, cents) VALUES (NULL, 'approved', 1), ('untyped', NULL, 2)")
	s.take("around", "paid")
	s.take("later", "paid")
	s.take("untyped", "paid")
	s.want(map[string]int{"around approved-first satisfied": 1, "later approved-first violated": 1, "untyped * dropped": 1, "untyped approved-first dropped": 1})
	kept, err := os.ReadFile(filepath.Join(s.connector.Dir, "rove-rejects.jsonl"))
	check(t, err)
	if rejected, breaks := s.connector.Metric("rejected_total"), s.connector.Metric("breaks_total"); rejected != 2 || breaks != 0 || !strings.Contains(string(kept), `"order_id":null`) {
		t.Errorf("there were %v rejects and %v breaks:\n%s", rejected, breaks, kept)
	}
}

func TestARowIsUnsureOnlyTowardsOtherSources(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, types := range map[string]string{"listed": invoiceTypes, "learned": ""} {
		t.Run(name, func(t *testing.T) {
			s := startShop(t, orderRules+"  - {name: captured-first, when: paid, require: captured}\n  - {name: paid-first, when: captured, require: paid}", types)
			s.capture("before")
			s.take("before", "approved", "paid")
			s.take("after", "approved", "paid")
			s.capture("after")
			awaitConfirmed(s.db)
			s.connector.Crash()
			s.connect()
			s.take("unapproved", "paid")
			s.want(map[string]int{
				"before approved-first satisfied": 1, "before captured-first unsure": 1, "before paid-first unsure": 1,
				"after approved-first satisfied": 1, "after captured-first unsure": 1, "after paid-first unsure": 1,
				"unapproved approved-first violated": 1, "unapproved captured-first unsure": 1,
			})
		})
	}
}

func TestALostSlotIsABreak(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	s.connector.Stop()
	for n := range 10 {
		s.take(fmt.Sprint("missed-", n), "approved")
	}
	s.db.Await("pg_replication_slots WHERE active", 0)
	s.db.Exec("SELECT pg_drop_replication_slot('rove')")
	s.connect()
	for n := range 10 {
		s.take(fmt.Sprint("missed-", n), "paid")
	}
	s.want(map[string]int{"missed approved-first unsure": 10})
	if n := s.connector.Metric("breaks_total"); n != 1 {
		t.Errorf("that counts as %v breaks", n)
	}
}

func TestTheSlotHoldsTheLogWhileTheClusterIsDown(t *testing.T) {
	short.Skip(t)
	s := startShop(t, orderRules, invoiceTypes)
	for _, node := range s.cluster.Nodes {
		node.Kill()
	}
	before, orders := s.connector.Metric("held_log_bytes"), 0
	for end := time.Now().Add(*outage); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		s.take(fmt.Sprint("order-", orders), "approved", "paid")
		orders++
	}
	most := s.connector.Metric("held_log_bytes")
	if waits := s.db.Count("pg_stat_replication WHERE sync_state <> 'async'"); most < before+float64(100*orders) || waits > 0 {
		t.Errorf("the held log went from %v to %v bytes in %d orders, and commits wait for %d readers", before, most, orders, waits)
	}
	for _, node := range s.cluster.Nodes {
		check(t, node.Start())
	}
	s.want(map[string]int{"order approved-first satisfied": orders})
	await(t, "the held log to fall", func() bool {
		s.db.Exec("CHECKPOINT") // or else the server takes up to 30 s to move the slot's start
		return s.connector.Metric("held_log_bytes") < most/4
	})
	if n := s.connector.Metric("restarts_total"); n > 0 {
		t.Errorf("the stream was lost %v times", n)
	}
}

// The connector is down while all this happens, and comes back after every deadline.
func TestALaggingConnectorPassesNoLateAnswerAndFailsNoTimelyOne(t *testing.T) {
	short.Skip(t)
	s := startShop(t, `
entity: order
rules:
  - {name: captured, when: paid, expect: captured, order: any, within: 2s}
  - {name: paid, when: captured, expect: paid, order: any, within: 2s}
  - {name: followed, when: approved, expect: paid, within: 2s}
`, invoiceTypes)
	s.connector.Crash()
	s.take("timely", "approved", "paid")
	s.capture("timely")
	s.take("lateCapture", "paid")
	s.take("latePayment", "approved")
	s.capture("latePayment")
	time.Sleep(3 * time.Second)
	s.capture("lateCapture")
	s.take("latePayment", "paid")
	time.Sleep(time.Second)
	s.connect()
	s.want(map[string]int{
		"timely captured satisfied": 1, "timely paid satisfied": 1, "timely followed satisfied": 1,
		"lateCapture captured overdue": 1, "lateCapture paid satisfied": 1,
		"latePayment captured satisfied": 1, "latePayment paid overdue": 1, "latePayment followed overdue": 1,
	})
}

const settlingRules = "{entity: order, settle: 1s, rules: [{name: paid-first, when: captured, require: paid}, {name: captured-first, when: paid, require: captured}]}"

func TestDoubtSettlesOnlyOnceTheLogIsRead(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, lag := range map[string]func(s *shop) (end func()){
		"no connector": func(s *shop) func() {
			s.connector.Crash()
			return s.connect
		},
		"a stalled stream": func(s *shop) func() {
			var sender int
			check(s.t, s.db.DB.QueryRow("SELECT active_pid FROM pg_replication_slots").Scan(&sender))
			check(s.t, syscall.Kill(sender, syscall.SIGSTOP))
			return func() { check(s.t, syscall.Kill(sender, syscall.SIGCONT)) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startShop(t, settlingRules, invoiceTypes)
			end := lag(s)
			s.take("paid", "paid")
			s.take("uncaptured", "paid")
			s.capture("paid")
			s.capture("unpaid")
			time.Sleep(4 * time.Second)
			early := connecttest.Verdicts(t, s.cluster, 0)
			if end(); len(early) > 0 {
				t.Fatalf("before the log is read, there is %+v", early)
			}
			s.want(map[string]int{"paid paid-first unordered": 1, "paid captured-first unordered": 1, "unpaid paid-first violated": 1, "uncaptured captured-first violated": 1})
		})
	}
}

func TestNoDoubtSettlesTowardsARowThatABreakMayHaveLost(t *testing.T) {
	s := startShop(t, settlingRules, invoiceTypes)
	s.take("known", "open")
	s.stop()
	s.take("known", "paid")
	s.take("unknown", "paid")
	s.capture("known")
	s.db.Exec("SELECT pg_drop_replication_slot('rove')")
	s.mapping = strings.Replace(s.mapping, "slot: rove", "slot: rove, starts: [open]", 1)
	s.connect()
	s.take("whole", "open")
	s.capture("unknown")
	s.capture("whole")
	s.want(map[string]int{"known paid-first unsure": 1, "unknown paid-first unsure": 1, "whole paid-first violated": 1})
}

func TestABreaksDoubtEnds(t *testing.T) {
	s := startShop(t, settlingRules, invoiceTypes)
	s.stop()
	s.mapping = strings.Replace(s.mapping, "slot: rove", "slot: rove, doubt-for: 1s", 1)
	s.connect()
	s.db.Exec("TRUNCATE invoices")
	await(t, "the break", func() bool { return s.connector.Metric("breaks_total") > 0 })
	time.Sleep(3 * time.Second)
	s.take("uncaptured", "paid")
	awaitConfirmed(s.db)
	s.capture("unpaid")
	s.want(map[string]int{"unpaid paid-first violated": 1, "uncaptured captured-first violated": 1})
}

// A server waits for its streams to confirm all that they were sent.
func TestAServerShutsDownThoughTheClusterIsDown(t *testing.T) {
	s := startShop(t, orderRules, invoiceTypes)
	for _, node := range s.cluster.Nodes {
		node.Kill()
	}
	s.take("order", "open")
	s.db.Stop()
}
