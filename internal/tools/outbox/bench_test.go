package outbox_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/pgtest"
)

const benchSchema = `
CREATE TABLE scans (id bigint PRIMARY KEY);
CREATE TABLE releases (id bigint PRIMARY KEY);
CREATE FUNCTION released() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM rove.emit('parcel', NEW.id::text, 'released'); RETURN NULL; END $$;
CREATE TRIGGER released AFTER INSERT ON releases FOR EACH ROW EXECUTE FUNCTION released();`

func must(b *testing.B, err error) {
	if err != nil {
		b.Error(err)
	}
}

func startCluster(b *testing.B) *local.Cluster {
	cluster := local.StartTest(b, local.Options{Nodes: 3})
	_, err := cluster.Nodes[0].Client().PutRules(b.Context(), []byte(rules))
	must(b, err)
	return cluster
}

// writer commits transactions that insert one row, and write an event for each of some parcels.
type writer struct {
	*testing.B
	db   *pgtest.Server
	rove *client.Client
	rows *atomic.Int64
}

func newWriter(b *testing.B, cluster *local.Cluster) writer {
	rove, err := client.New(client.Options{Nodes: cluster.URLs()})
	must(b, err)
	b.Cleanup(func() { _ = rove.Close(context.Background()) })
	return writer{b, pgtest.Start(b, benchSchema), rove, new(atomic.Int64)}
}

func (w writer) commit(table string, parcels func(row int64) []string) {
	w.commitIn(w.Context(), w.rows.Add(1), table, parcels)
}

func (w writer) commitIn(ctx context.Context, row int64, table string, parcels func(row int64) []string) {
	ctx, tx, err := w.rove.Begin(ctx, w.db.DB, nil)
	if err != nil {
		w.Error(err)
		return
	}
	_, err = tx.ExecContext(ctx, "INSERT INTO "+table+" VALUES ($1)", row)
	must(w.B, err)
	var keys []client.Key
	for _, parcel := range parcels(row) {
		keys = append(keys, client.Key{Entity: "parcel", Key: parcel})
	}
	if len(keys) > 0 {
		must(w.B, tx.EmitAll(ctx, keys, "released", client.Int("grams", 1200)))
	}
	must(w.B, tx.Commit())
}

func noKey(int64) []string { return nil }

func oneNewKey(row int64) []string { return []string{fmt.Sprint(row)} }

func BenchmarkTransaction(b *testing.B) {
	w := newWriter(b, startCluster(b))
	bare := w
	bare.rove = nil
	for _, writers := range []int{1, 8} {
		for _, c := range []struct {
			name, table string
			writer      writer
			parcels     func(row int64) []string
		}{
			{"without rove", "scans", bare, noKey},
			{"no event", "scans", w, noKey},
			{"a trigger", "releases", w, noKey},
			{"one key", "scans", w, oneNewKey},
			{"three keys", "scans", w, func(row int64) []string { return []string{fmt.Sprint(row), fmt.Sprint("a", row), fmt.Sprint("b", row)} }},
			{"the same key", "scans", w, func(int64) []string { return []string{"hot"} }},
		} {
			b.Run(fmt.Sprint(writers, " writers/", c.name), func(b *testing.B) {
				var wg sync.WaitGroup
				for range writers {
					wg.Go(func() {
						for range b.N / writers {
							c.writer.commit(c.table, c.parcels)
						}
					})
				}
				wg.Wait()
			})
		}
	}
}

// BenchmarkBacklog times the relays on an outbox of b.N events, four for each key.
func BenchmarkBacklog(b *testing.B) {
	for _, relays := range []int{1, 2} {
		b.Run(fmt.Sprint(relays, " relays"), func(b *testing.B) {
			db, cluster := pgtest.Start(b, ""), startCluster(b)
			db.Exec(`SELECT count(rove.emit('parcel', (n / 4)::text, 'paid', '{"cents": 1200}')) FROM generate_series(1, $1::int) n`, b.N)
			b.ResetTimer()
			for i := range relays {
				db.Relay(cluster.Nodes[i].URL)
			}
			db.Await("(SELECT FROM rove.outbox ORDER BY id DESC LIMIT 1) newest", 0)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "events/s")
		})
	}
}

// BenchmarkCommitToVerdict times single events through an idle relay.
func BenchmarkCommitToVerdict(b *testing.B) {
	cluster := startCluster(b)
	w := newWriter(b, cluster)
	w.db.Relay(cluster.URLs()...)
	verdicts, err := cluster.Nodes[0].Client().Verdicts(b.Context(), apiclient.Query{Follow: true})
	if err != nil {
		b.Fatal(err)
	}
	defer verdicts.Close()
	var times []time.Duration
	for b.Loop() {
		time.Sleep(time.Duration(len(times)%29) * time.Millisecond) // to fall anywhere between two polls
		w.commit("scans", oneNewKey)
		committed := time.Now()
		_, err := verdicts.Next()
		must(b, err)
		times = append(times, time.Since(committed))
	}
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkNodes gives the nodes' CPU time for a parcel with one transaction and four plain events, at 500 a second.
func BenchmarkNodes(b *testing.B) {
	cluster := startCluster(b)
	w := newWriter(b, cluster)
	w.db.Relay(cluster.URLs()...)
	w.db.Relay(cluster.Nodes[1].URL)
	w.db.DB.SetMaxOpenConns(16)
	for _, c := range []struct {
		name, table string
		parcels     func(row int64) []string
		before      int // of the plain events
	}{
		{"an event last", "scans", oneNewKey, 4},
		{"an event between", "scans", oneNewKey, 2},
		{"a trigger between", "releases", noKey, 2},
		{"no event between", "scans", noKey, 2},
	} {
		b.Run(c.name, func(b *testing.B) {
			var all sync.WaitGroup
			start := cpuOf(cluster)
			tick := time.NewTicker(2 * time.Millisecond)
			defer tick.Stop()
			for range b.N {
				<-tick.C
				all.Go(func() {
					row, ctx := w.rows.Add(1), client.Fork(b.Context())
					for i := range 5 {
						if i == c.before {
							w.commitIn(ctx, row, c.table, c.parcels)
						} else {
							w.rove.Emit(ctx, "parcel", fmt.Sprint(row), []string{"paid", "scanned", "scanned", "scanned", "released"}[i])
						}
					}
				})
			}
			all.Wait()
			must(b, w.rove.Flush(b.Context()))
			w.db.Await("rove.outbox", 0)
			b.ReportMetric(float64(cpuOf(cluster)-start)/1000/float64(b.N), "node-µs/op")
		})
	}
}

// cpuOf needs Linux.
func cpuOf(cluster *local.Cluster) (total time.Duration) {
	for _, node := range cluster.Nodes {
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", node.PID()))
		for _, thread := range threads {
			var used time.Duration
			text, _ := os.ReadFile(thread) // one that has ended counts as 0
			_, _ = fmt.Sscan(string(text), &used)
			total += used
		}
	}
	return total
}
