package clients_test

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/stdlib"

	"rove.example/rove/client"
)

// movable connects to whichever database is the target, as a name in the DNS would.
type movable struct {
	target atomic.Pointer[string]
	pooled bool         // open connections move too, as behind a pooler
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

func (c *movableConn) ResetSession(ctx context.Context) error {
	if !c.route.pooled {
		return c.Conn.ResetSession(ctx)
	}
	_ = c.Close()
	return c.open()
}

func (c *movableConn) BeginTx(ctx context.Context, options driver.TxOptions) (driver.Tx, error) {
	if c.number <= c.route.stale.Load() {
		return nil, driver.ErrBadConn
	}
	return c.Conn.BeginTx(ctx, options)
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
