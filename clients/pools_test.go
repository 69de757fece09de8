package clients_test

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/stdlib"
	_ "github.com/lib/pq" // the driver named "postgres"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/pgtest"
)

// movable connects to whichever database is the target, as a name in the DNS would.
type movable struct {
	target atomic.Pointer[string]
	opened atomic.Int64 // counts the connections
	stale  atomic.Int64 // those up to this number fail at their next BEGIN
}

type movableConn struct {
	*stdlib.Conn
	route  *movable
	number int64
}

func openMovable(t *testing.T, url string) (*sql.DB, *movable) {
	route := new(movable)
	route.target.Store(&url)
	pool := sql.OpenDB(route)
	t.Cleanup(func() { _ = pool.Close() })
	return pool, route
}

func (*movable) Driver() driver.Driver { return stdlib.GetDefaultDriver() }

func (m *movable) Connect(context.Context) (driver.Conn, error) {
	c := &movableConn{route: m, number: m.opened.Add(1)}
	return c, c.open()
}

func (c *movableConn) open() error {
	conn, err := c.route.Driver().Open(*c.route.target.Load())
	if err == nil {
		c.Conn = conn.(*stdlib.Conn)
	}
	return err
}

func (c *movableConn) BeginTx(ctx context.Context, options driver.TxOptions) (driver.Tx, error) {
	if c.number <= c.route.stale.Load() {
		return nil, driver.ErrBadConn
	}
	tx, err := c.Conn.BeginTx(ctx, options)
	if err == nil {
		_, err = c.ExecContext(ctx, "SET LOCAL shop.tenant = 'first'", nil)
	}
	return tx, err
}

// databaseIn returns the name of the database in a flow's only ticket.
func (s shop) databaseIn(ctx context.Context) string {
	name, _, _ := strings.Cut(s.caller.Past(ctx).Latest("order", "any")[0].Source, "/")
	return name
}

// The pool keeps its connection to the first database, whose relay knows nothing of the second's transactions.
func TestAPoolThatIsPointedAtAnotherDatabaseKeepsItsEdges(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	other := s.Replica()
	other.Exec("SELECT pg_promote()")
	s.Relay(s.cluster.URLs()...)
	pool, route := openMovable(t, s.URL)
	first := s.databaseIn(s.commit(pool))
	route.target.Store(&other.URL)
	var keys []string
	for n := range 5 {
		_, old, err := s.caller.Begin(client.Fork(t.Context()), pool, nil)
		s.must(nil, err)
		keys = append(keys, fmt.Sprint("O", n))
		ctx := s.commit(pool, keys[n])
		if s.databaseIn(ctx) == first {
			t.Errorf("the ticket of %s names the first database", keys[n])
		}
		s.caller.Emit(ctx, "order", keys[n], "shipped")
		s.must(nil, old.Commit())
	}
	other.Relay(s.cluster.URLs()...)
	s.want(paidAndShipped(keys...)...)
}

// The till sees one connection throughout, and the second database has no relay until the first one's has had its say.
func TestAPoolerThatIsPointedAtAnotherDatabaseKeepsItsEdges(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		pooler, other := s.Pooler(""), s.Replica()
		other.Exec("SELECT pg_promote()")
		s.Relay(s.cluster.URLs()...)
		till := s.till(pooler.URL + oneConnection)
		var keys, want []string
		for n := range 3 {
			pooler.PointAt(other)
			keys = append(keys, fmt.Sprint("O", n))
			o, unpaid := order(keys[n]), order(fmt.Sprint("unpaid ", n))
			s.do(till, transaction(serializable, write("placed", o), write("paid", o)), emit("shipped", o))
			pooler.PointAt(s.Server)
			s.do(till, transaction(serializable, message), emit("shipped", unpaid))
			want = append(want, unpaid.Key+" paid-first violated")
		}

		// The pooler moves between two transactions that the program makes of one.
		gate, o := s.begin(), order("astray")
		s.must(gate.Exec("LOCK orders"))
		var work sync.WaitGroup
		work.Go(func() {
			s.do(till, transaction(query("LOCK orders"), query("COMMIT"), query("BEGIN"), write("placed", o), write("paid", o)), emit("shipped", o))
		})
		s.Await("pg_locks WHERE NOT granted", 1)
		pooler.PointAt(other)
		s.must(nil, gate.Commit())
		work.Wait()
		s.want(want...)
		other.Relay(s.cluster.URLs()...)
		s.want(append(want, paidAndShipped(append(keys, "astray")...)...)...)
	})
}

// message gives a transaction a ticket, and no event.
var message = query("INSERT INTO messages VALUES ('')")

// serializable fails if a query has come before it.
var serializable = query("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")

func TestTransactionsAreJudgedInAnyOfAPoolersSessions(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		var want []string
		for _, settings := range []string{"", "server_reset_query_always = 1"} {
			pooler := s.Pooler("default_pool_size = 40\n" + settings)
			var open []*sql.Tx
			for range 40 {
				tx, err := pooler.DB.Begin()
				s.must(nil, err)
				open = append(open, tx)
			}
			for _, tx := range open {
				s.must(nil, tx.Rollback())
			}
			till := s.till(pooler.URL)
			for n := range 8 {
				o, unpaid := order(fmt.Sprint("O", n, settings)), order(fmt.Sprint("unpaid", n, settings))
				s.do(till, transaction(serializable, write("placed", o), write("paid", o)), transaction(), emit("shipped", o), emit("shipped", unpaid))
				want = append(append(want, unpaid.Key+" paid-first violated"), paidAndShipped(o.Key)...)
			}
		}
		s.want(want...)
	})
}

func TestAPoolerMayResetOrReplaceItsSessions(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		s.Relay(s.cluster.URLs()...)
		for key, c := range map[string]struct {
			settings string
			first    []step
		}{
			"reset":    {"server_reset_query_always = 1", []step{query("COMMIT"), query("BEGIN"), serializable}},
			"replaced": {"server_lifetime = 0", nil},
		} {
			o, till := order(key), s.till(s.Pooler("default_pool_size = 1\n"+c.settings).URL)
			s.do(till, transaction(append(c.first, write("placed", o), write("paid", o))...), emit("shipped", o))
		}
		s.want(paidAndShipped("reset", "replaced")...)
	})
}

// A copy of the disk has the original's identifier and timeline. Neither one's relay may speak for the other.
func TestACloneThatServesBesideItsOriginalKeepsItsEdges(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		servers := [...]*pgtest.Server{s.Server, s.Clone()}
		var want []string
		for i, writing := range servers {
			s.Server = servers[1-i]
			relay, till := s.Relay(s.cluster.URLs()...), s.till(writing.URL)
			begun, attached, unpaid := order(fmt.Sprint("begun ", i)), order(fmt.Sprint("attached ", i)), order(fmt.Sprint("unpaid ", i))
			s.do(till, transaction(write("placed", begun), write("paid", begun)), emit("shipped", begun))
			s.do(till, flushed(write("placed", attached), write("paid", attached)), emit("shipped", attached))
			s.do(s.till(s.URL), transaction(message), emit("shipped", unpaid))
			want = append(want, unpaid.Key+" paid-first violated")
			s.want(want...)
			own := writing.Relay(s.cluster.URLs()...)
			want = append(want, paidAndShipped(begun.Key, attached.Key)...)
			s.want(want...)
			_, _ = relay.Kill(), own.Kill()
		}
	})
}

// Unlike pgx, lib/pq closes a connection whose transaction is not in the state that it expects.
func TestLibPQKeepsItsConnectionAndItsEdges(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	s.Relay(s.cluster.URLs()...)
	pool, err := sql.Open("postgres", s.URL)
	s.must(nil, err)
	defer pool.Close()
	pool.SetMaxOpenConns(1)
	session := func() (pid int) {
		s.must(nil, pool.QueryRow("SELECT pg_backend_pid()").Scan(&pid))
		return pid
	}
	first := session()
	for key, rest := range map[string][]step{
		"committed":   nil,
		"chained":     {query("COMMIT AND CHAIN"), query("SELECT 1")},
		"rolled back": {fail},
		"aborted":     {try(query("SELECT 1/0"))},
		"refused":     {query("INSERT INTO checked_at_commit VALUES (1), (1)")},
	} {
		o := order(key)
		pay := transaction(append([]step{serializable, write("placed", o), write("paid", o)}, rest...)...)
		s.must(nil, goTill{rove: s.caller, pool: pool, db: pool}.run(client.Fork(t.Context()), []step{query("RESET ALL"), try(pay), emit("shipped", o)}))
		if session() != first {
			t.Fatalf("%s: the connection was replaced", key)
		}
	}
	s.want(append(paidAndShipped("committed", "chained"), "rolled back paid-first violated", "aborted paid-first violated", "refused paid-first violated")...)
}

func TestBeginKeepsWhatItsDriverSetsBehindAPooler(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	for _, settings := range []string{"", "server_lifetime = 0"} {
		pooler := s.Pooler(settings)
		held, err := pooler.DB.Begin()
		s.must(nil, err)
		s.must(nil, pooler.DB.Ping())
		s.must(nil, held.Rollback())
		pool, _ := openMovable(t, pooler.URL)
		_, tx, err := s.caller.Begin(t.Context(), pool, &sql.TxOptions{Isolation: sql.LevelSerializable})
		s.must(nil, err)
		var got string
		s.must(nil, tx.QueryRow("SELECT current_setting('shop.tenant') || ' ' || current_setting('transaction_isolation')").Scan(&got))
		if s.must(nil, tx.Commit()); got != "first serializable" {
			t.Errorf("with %q, the transaction has the settings %q", settings, got)
		}
	}
}

func TestBeginPassesOverStaleConnections(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	pool, route := openMovable(t, s.URL)
	pool.SetMaxIdleConns(8)
	var open []*sql.Tx
	for range 8 {
		tx, err := pool.Begin()
		s.must(nil, err)
		open = append(open, tx)
	}
	for _, tx := range open {
		s.must(nil, tx.Rollback())
	}
	route.stale.Store(8)
	s.commit(pool)
	route.stale.Store(1 << 30)
	if _, _, err := s.caller.Begin(t.Context(), pool, nil); err == nil || pool.Stats().InUse != 0 {
		t.Errorf("with only bad connections, the error is %v and %d are in use", err, pool.Stats().InUse)
	}
}

func TestAConnectionReturnsToItsPoolHoweverItsTransactionEnds(t *testing.T) {
	t.Parallel()
	s := openShop(t, "10m", nil)
	pool, _ := openMovable(t, s.URL)
	pool.SetMaxOpenConns(1)
	patient, giveUp := context.WithTimeout(t.Context(), time.Minute)
	defer giveUp()
	for range 20 {
		for _, how := range []string{"commit", "rollback", "inner commit", "inner rollback", "cancel", "failure"} {
			ctx, cancel := context.WithCancel(patient)
			t.Cleanup(cancel)
			ctx, tx, err := s.caller.Begin(ctx, pool, nil)
			s.must(nil, err)
			s.must(nil, tx.Emit(ctx, "order", "O1", how))
			switch how {
			case "commit":
				s.must(nil, tx.Commit())
			case "rollback":
				s.must(nil, tx.Rollback())
			case "inner commit":
				s.must(nil, tx.Tx.Commit())
			case "inner rollback":
				s.must(nil, tx.Tx.Rollback())
			case "cancel":
				cancel()
			case "failure":
				_, _ = tx.Exec("SELECT 1/0")
				_ = tx.Commit()
			}
			if (how == "commit" || how == "rollback") && pool.Stats().InUse != 0 {
				t.Fatalf("the connection is in use after a %s", how)
			}
		}
	}
	var events int
	s.must(nil, pool.QueryRowContext(patient, "SELECT count(*) FROM rove.outbox").Scan(&events))
	if events != 40 {
		t.Errorf("%d events were committed, and should be 40", events)
	}
}
