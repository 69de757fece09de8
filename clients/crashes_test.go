package clients_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/client"
)

// The database is the oracle: its rows say which orders were paid and shipped, whatever the callers heard.
func TestVerdictsMatchTheRowsThroughCrashes(t *testing.T) {
	inEachLanguage(t, "10m", func(s shop) {
		var till atomic.Value
		var orders atomic.Int32
		var workers sync.WaitGroup
		working, stop := context.WithCancel(s.Context())
		defer workers.Wait()
		defer stop()
		till.Store(s.till(s.URL))
		frozen, relay := s.Relay(s.cluster.URLs()...), s.Relay(s.cluster.URLs()...)
		for range 8 {
			workers.Go(func() {
				for working.Err() == nil {
					s.sell(&till, int(orders.Add(1)))
				}
			})
		}
		for round := range 10 {
			for from := orders.Load(); orders.Load() < from+50; {
				time.Sleep(time.Millisecond)
			}
			_ = relay.Kill()
			_ = post(s.Context(), s.caller, till.Swap(s.till(s.URL)).(string), die)
			relay = s.Relay(s.cluster.URLs()...)
			switch round {
			case 2:
				_ = frozen.Signal(syscall.SIGSTOP)
			case 4, 8:
				s.Restart()
			case 6:
				s.cluster.Nodes[2].Kill()
			}
		}
		stop()
		workers.Wait()
		want := s.verdictsOfRows()
		s.want(want...)
		s.Logf("%d orders, of which %d shipped unpaid; %d verdicts", orders.Load(), s.Count("orders WHERE NOT shipped_paid"), len(want))
	})
}

// sell takes one order through its steps. A third of the payments roll back, and half of those are tried again.
// A step that fails in any other way is repeated until it succeeds, as a caller that heard nothing would.
func (s shop) sell(till *atomic.Value, n int) {
	o, ctx := order(fmt.Sprint("O", n)), client.Fork(s.Context())
	insist := func(try func() error) {
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
			err := try()
			if err == nil {
				return
			}
			if time.Now().After(deadline) {
				s.Errorf("%s: %v", o.Key, err)
				return
			}
		}
	}
	// once runs a transaction until the order's row shows that it has committed.
	once := func(done string, steps ...step) {
		insist(func() error {
			var committed bool
			err := s.DB.QueryRow("SELECT "+done+" FROM orders WHERE id = $1 FOR UPDATE", o.Key).Scan(&committed)
			if err != nil || committed {
				return err
			}
			return post(client.Fork(s.Context()), s.caller, till.Load().(string), steps...)
		})
	}
	update := func(change string) step { return query("UPDATE orders SET %s WHERE id = '%s'", change, o.Key) }
	insist(func() error {
		_, err := s.DB.Exec("INSERT INTO orders VALUES ($1) ON CONFLICT DO NOTHING", o.Key)
		return err
	})
	pay := []step{update("paid = true"), write("placed", o), write("paid", o)}
	if n%3 == 0 {
		_ = post(ctx, s.caller, till.Load().(string), transaction(append(pay, fail)...))
	}
	if n%6 != 0 {
		once("paid", transaction(pay...))
	}
	if n%5 < 2 {
		once("shipped_paid IS NOT NULL", transaction(update("shipped_paid = paid"), write("shipped", o)))
		return
	}
	insist(func() error {
		return post(ctx, s.caller, till.Load().(string), update("shipped_paid = paid"), follow(o))
	})
	s.caller.Emit(ctx, o.Entity, o.Key, "shipped")
}

func (s shop) verdictsOfRows() (verdicts []string) {
	rows, err := s.DB.Query(`
		SELECT id || ' placed-first satisfied' FROM orders WHERE paid UNION ALL
		SELECT id || ' paid-first ' || CASE WHEN shipped_paid THEN 'satisfied' ELSE 'violated' END FROM orders`)
	if err != nil {
		s.Fatal(err)
	}
	defer rows.Close()
	for rows.Next() {
		var v string
		if err := rows.Scan(&v); err != nil {
			s.Fatal(err)
		}
		verdicts = append(verdicts, v)
	}
	return verdicts
}
