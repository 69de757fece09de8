package postgres_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/procfs"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/pgtest"
)

// BenchmarkRows has one connector work off a backlog, and checks every verdict. Give it a count, as in -benchtime 1000000x.
// Most keys have about five rows, and the busiest has a share of all.
func BenchmarkRows(b *testing.B) {
	for _, c := range []struct {
		transaction int
		busiest     float64
	}{{1, 0}, {1e9, 0}, {10, 0.001}} {
		b.Run(fmt.Sprintf("transaction=%d/busiest=%g", c.transaction, c.busiest), func(b *testing.B) {
			if b.N == 1 {
				return
			}
			cluster, db := local.StartTest(b, local.Options{Nodes: 3}), pgtest.StartLogical(b, countingSchema+`
				ALTER TABLE steps ADD customer bigint, ADD at timestamptz, ADD items jsonb; ALTER PUBLICATION rove DROP TABLE counters`)
			_, err := cluster.Nodes[0].Client().PutRules(b.Context(), []byte(countingRules))
			check(b, err)
			mapping := countingMapping(db, db.URL, "")
			connect(b, db, mapping, cluster).Stop()
			db.Exec(fmt.Sprintf(`CREATE TABLE plan AS SELECT i, id, row_number() OVER (PARTITION BY id ORDER BY i) n FROM (
				SELECT i, CASE WHEN random() < %g THEN 'busiest' ELSE 'P' || (i / 5 - 2000 * ln(1 - random()))::int END id FROM generate_series(1, %d) i) keys;
				INSERT INTO counters SELECT id, count(*) FROM plan GROUP BY id`, c.busiest, b.N))
			db.Exec(fmt.Sprintf(`DO $$ DECLARE r record; BEGIN FOR r IN SELECT * FROM plan ORDER BY i LOOP
				INSERT INTO steps VALUES (r.id, r.n, random() * 1e12, now(), '[{"sku":"A-12345","count":2,"cents":1995}]');
				IF r.i %% %d = 0 THEN COMMIT; END IF; END LOOP; END $$`, c.transaction))

			b.ResetTimer()
			connector := connect(b, db, mapping, cluster)
			await(b, "all events", func() bool { return connector.Metric("events_total") >= float64(b.N) })
			b.StopTimer()
			if process, err := procfs.NewProc(connector.Pid); err == nil { // only Linux has it
				status, err := process.NewStatus()
				check(b, err)
				b.ReportMetric(float64(status.VmHWM>>20), "peak-MiB")
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(float64(b.N)/connector.Stop().Seconds(), "rows/CPU-s")
			wantCounters(b, db, cluster)
		})
	}
}
