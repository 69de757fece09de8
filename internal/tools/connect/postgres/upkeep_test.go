package postgres_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/short"
)

// harmless changes no row's key, type or place in the log. Each can be run again.
var harmless = []string{
	"ALTER TABLE counters ADD note text DEFAULT 'none'; ALTER TABLE counters DROP note",
	"ALTER TABLE counters ADD IF NOT EXISTS twice int GENERATED ALWAYS AS (2 * n) STORED",
	"ALTER TABLE counters ADD spare int; ALTER TABLE counters RENAME spare TO gone; ALTER TABLE counters ALTER gone TYPE char(9); ALTER TABLE counters DROP gone",
	"ALTER TABLE counters ADD CONSTRAINT known CHECK (id <> '') NOT VALID; ALTER TABLE counters VALIDATE CONSTRAINT known; ALTER TABLE counters DROP CONSTRAINT known",
	"ALTER TABLE counters SET (fillfactor = 70), ALTER n SET STATISTICS 200, ALTER wrong SET DEFAULT 0, ALTER id SET STORAGE MAIN",
	"ALTER TABLE steps ENABLE ROW LEVEL SECURITY; ALTER TABLE steps DISABLE ROW LEVEL SECURITY",
	"CREATE INDEX by_id ON steps (id); DROP INDEX by_id", "REINDEX TABLE counters", "CLUSTER counters USING counters_pkey", "VACUUM FULL steps", "VACUUM (FREEZE, ANALYZE) counters",
	"GRANT SELECT ON counters TO reader; GRANT USAGE ON SCHEMA public TO reader; COMMENT ON TABLE steps IS 'steps'",
	"DROP TABLE IF EXISTS scratch; CREATE UNLOGGED TABLE scratch AS SELECT 1", "DROP SCHEMA IF EXISTS b; CREATE SCHEMA a; ALTER SCHEMA a RENAME TO b",
	"ALTER TABLE unpublished SET UNLOGGED; ALTER TABLE unpublished SET LOGGED",
}

// A break would make some key's verdicts unsure, which wantCounters refuses.
func TestRandomUpkeepAndAStandbyThatPausesChangeNoVerdict(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	db, cluster := pgtest.StartLogical(t, countingSchema), localtest.Start(t, countingRules)
	mapping := countingMapping(db, db.URL, "")
	c := connect(t, db, mapping, cluster)
	writing, stop := context.WithCancel(t.Context())
	defer stop()
	var writer sync.WaitGroup
	writer.Go(func() {
		random := rand.New(rand.NewPCG(*seed, 0))
		for keys := rand.NewZipf(random, 1.1, 50, 300); writing.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_ = randomTransaction(t.Context(), db.DB, random, keys) // the counters know whether it has committed
		}
	})
	random := rand.New(rand.NewPCG(*seed, 1))
	for _, i := range random.Perm(*rounds * len(harmless)) {
		upkeep := func() {
			await(t, harmless[i%len(harmless)], func() bool { // which may lose a deadlock
				_, err := db.DB.Exec(harmless[i%len(harmless)])
				return err == nil
			})
		}
		switch random.IntN(5) {
		case 0:
			c.Crash()
			upkeep()
			c = connect(t, db, mapping, cluster)
		case 1:
			db.Set("synchronous_standby_names", "absent")
			db.Await("(SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' LIMIT 1) waiting", 1)
			db.Set("synchronous_standby_names", "")
			upkeep()
		default:
			upkeep()
		}
		before := c.Metric("events_total")
		await(t, "more events", func() bool { return c.Metric("events_total") > before })
	}
	stop()
	writer.Wait()
	db.Exec("CHECKPOINT")
	awaitConfirmed(db)
	wantCounters(t, db, cluster)
}
