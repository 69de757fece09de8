package outbox_test

import (
	"testing"

	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

// A sort of the whole backlog takes ever longer, and in the end outlasts a query's timeout. Here it fails for lack of room instead.
func TestABacklogOfNotesIsReadWithNoSort(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, `ALTER TABLE rove.notes SET (autovacuum_enabled = false);
		INSERT INTO rove.notes SELECT '?db.1/till?' || n, 'parcel', md5(n::text), 'db.' || n, 1, 3 FROM generate_series(1, 5000) n;
		ALTER ROLE rove SET work_mem = '64kB'; ALTER ROLE rove SET temp_file_limit = 0`)
	startRelay(t, db.URL, streamtest.Start(t, 1).URL)
	db.Await("rove.notes", 0)
}
