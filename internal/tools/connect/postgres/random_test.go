package postgres_test

import (
	"context"
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/short"
)

var (
	seed   = flag.Uint64("seed", 1, "of the random test")
	rounds = flag.Int("rounds", 1, "how often the random test has each fault")

	check, await = connecttest.Check, connecttest.Await
)

// The oracle is the table of counters, which the transactions keep under their own locks. Each change of a counter, and each row of
// steps, says how many events its key has had with it. So one that is lost, doubled, out of order or rolled back gives a violation.
// Some say a wrong number, and their counter knows how many.
const (
	countingSchema = `
CREATE TABLE counters (id text PRIMARY KEY, n int, wrong int DEFAULT 0, says int);
CREATE TABLE steps (id text, says int);
ALTER TABLE steps REPLICA IDENTITY FULL;
CREATE TABLE unpublished (n int);
CREATE PUBLICATION rove FOR TABLE counters, steps;`
	countingRules = `{entity: parcel, rules: [{name: counted, when: (first | step) as s, assert: 'count("first") + count("step") == s.n'}]}`
)

func countingMapping(db *pgtest.Server, url, settings string) string {
	return fmt.Sprintf(`
- postgres: {url-env: %s, publication: rove, slot: rove, %s}
  events:
    - {match: 'op != "delete" && new.says != null && (table == "counters" || new.says > 0)', entity: parcel, key: new.id, type: 'new.says == 1 ? "first" : "step"', attrs: {n: new.says}}
    - {match: op == "delete", entity: parcel, key: old.id, type: '"step"', attrs: {n: -old.says}}
`, db.ReaderEnv(url), settings)
}

// connect starts a connector, and waits until it has taken the slot.
func connect(t testing.TB, db *pgtest.Server, mapping string, cluster *local.Cluster) *connecttest.Connector {
	t.Helper()
	db.Await("pg_replication_slots WHERE active AND slot_type = 'logical'", 0)
	c := connecttest.Start(t, mapping, cluster.URLs()...)
	db.Await("pg_replication_slots s JOIN pg_stat_replication r ON pid = active_pid WHERE slot_type = 'logical' AND reply_time IS NOT NULL", 1)
	return c
}

// awaitConfirmed waits until the slot has passed all that is written now.
func awaitConfirmed(db *pgtest.Server) {
	var end string
	_ = db.DB.QueryRow("SELECT pg_current_wal_flush_lsn()::text").Scan(&end) // a failure fails the next query
	db.Await(fmt.Sprintf("pg_replication_slots WHERE confirmed_flush_lsn >= '%s'", end), 1)
}

func randomTransaction(ctx context.Context, db *sql.DB, random *rand.Rand, keys *rand.Zipf) error {
	const count = `INSERT INTO counters VALUES ($1, $2::int, $3::int, CASE WHEN $4 THEN $2::int - 99999 * $3::int END) ON CONFLICT (id) DO UPDATE
		SET n = counters.n + $2, wrong = counters.wrong + $3, says = CASE WHEN $4 THEN counters.n + $2 - 99999 * $3 END`
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }()
	run := func(query string, args ...any) {
		if err == nil {
			_, err = tx.ExecContext(ctx, query, args...)
		}
	}
	var ids []string
	for range 1 + random.IntN(4) {
		ids = append(ids, fmt.Sprint("P", keys.Uint64()))
	}
	slices.Sort(ids)
	for _, id := range ids {
		run("SAVEPOINT s")
		switch n := random.IntN(40); {
		case n == 0:
			run(count, id, 1, 1, true)
		case n < 4: // many rows in one statement
			rows := 1 + random.IntN(8)
			run(count, id, rows, 0, false)
			run("INSERT INTO steps SELECT id, generate_series(n - $2 + 1, n) FROM counters WHERE id = $1", id, rows)
		case n < 8: // a row that comes and goes
			run(count, id, 3, 0, false)
			run("INSERT INTO steps SELECT id, n - 2 FROM counters WHERE id = $1", id)
			run("UPDATE steps s SET says = n - 1 FROM counters c WHERE c.id = $1 AND s.id = $1 AND s.says = n - 2", id)
			run("INSERT INTO steps VALUES ($1, NULL)", id)
			run("UPDATE steps s SET says = -n FROM counters c WHERE c.id = $1 AND s.id = $1 AND s.says IS NULL", id)
			run("DELETE FROM steps WHERE id = $1 AND says < 0", id)
		case n < 10:
			run("INSERT INTO unpublished VALUES (1)")
		default:
			run(count, id, 1, 0, true)
		}
		if random.IntN(10) == 0 {
			run("ROLLBACK TO s")
		}
	}
	if random.IntN(10) == 0 { // so that transactions commit in another order than they began
		run("SELECT pg_sleep(0.02)")
	}
	if random.IntN(5) == 0 {
		run("SET LOCAL synchronous_commit = off")
	}
	if err != nil || random.IntN(10) == 0 {
		return err
	}
	return tx.Commit()
}

// wantCounters checks all of a cluster's verdicts against the oracle.
func wantCounters(t testing.TB, db *pgtest.Server, cluster *local.Cluster) {
	t.Helper()
	rows, err := db.DB.Query("SELECT id, n, wrong FROM counters")
	check(t, err)
	defer rows.Close()
	left, total := map[string][2]int{}, 0
	for rows.Next() {
		var id string
		var n, wrong int
		check(t, rows.Scan(&id, &n, &wrong))
		left[id], total = [2]int{n - wrong, wrong}, total+n
	}
	check(t, rows.Err())
	for _, v := range connecttest.Verdicts(t, cluster, total) {
		counts := left[v.Key]
		if i := slices.Index([]verdict.Outcome{verdict.Satisfied, verdict.Violated}, v.Outcome); i >= 0 {
			counts[i]--
		} else {
			t.Fatalf("%+v", v)
		}
		left[v.Key] = counts
	}
	for key, counts := range left {
		if counts != [2]int{} {
			t.Fatalf("%s lacks %d satisfied and %d violated verdicts", key, counts[0], counts[1])
		}
	}
}

func TestRandomTransactionsGiveTheirHistoryUnderKills(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	db, cluster := pgtest.StartLogical(t, countingSchema), localtest.Start(t, countingRules)
	mapping := countingMapping(db, db.URL, "")
	c := connect(t, db, mapping, cluster)
	writing, stop := context.WithCancel(t.Context())
	defer stop()
	var writers sync.WaitGroup
	for i := range uint64(4) {
		writers.Go(func() {
			random := rand.New(rand.NewPCG(*seed, i))
			for keys := rand.NewZipf(random, 1.1, 50, 3000); writing.Err() == nil; time.Sleep(20 * time.Millisecond) {
				_ = randomTransaction(t.Context(), db.DB, random, keys) // the counters know whether it has committed
			}
		})
	}
	random := rand.New(rand.NewPCG(*seed, 99))
	pause := func() { time.Sleep(time.Duration(random.Int64N(int64(1500 * time.Millisecond)))) }
	restart := func() {
		c.Crash()
		c = connect(t, db, mapping, cluster)
	}
	faults := slices.Repeat([]func(){
		restart,
		func() { c.Stop(); c = connect(t, db, mapping, cluster) },
		db.Restart,
		func() { c.Crash(); db.Restart(); c = connect(t, db, mapping, cluster) },
		func() { db.Stop(); db.Restart() },
		func() { // another connector takes over from a frozen one, which then wakes
			frozen := c
			check(t, frozen.Signal(syscall.SIGSTOP))
			db.Exec("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots")
			c = connect(t, db, mapping, cluster)
			check(t, frozen.Signal(syscall.SIGCONT))
			pause()
			frozen.Crash()
		},
		func() {
			node := cluster.Nodes[random.IntN(3)]
			node.Kill()
			pause()
			check(t, node.Start())
			check(t, cluster.WaitHealthy(t.Context()))
		},
		func() { // it dies with rows that it has read and the cluster lacks
			for _, node := range cluster.Nodes {
				check(t, node.Signal(syscall.SIGSTOP))
			}
			time.Sleep(time.Second)
			c.Crash()
			for _, node := range cluster.Nodes {
				check(t, node.Signal(syscall.SIGCONT))
			}
			c = connect(t, db, mapping, cluster)
		},
	}, *rounds)
	random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	for _, fault := range faults {
		before := c.Metric("events_total")
		await(t, "more events", func() bool { return c.Metric("events_total") > before })
		pause()
		fault()
	}
	stop()
	writers.Wait()
	db.Exec("CHECKPOINT")
	awaitConfirmed(db)
	if n := db.Count("counters"); n < 50 || db.Count("steps") == 0 {
		t.Fatalf("the writers have made only %d counters", n)
	}
	wantCounters(t, db, cluster)
}
