package outbox_test

import (
	"strings"
	"testing"

	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

func TestARelayPassesOverAStandby(t *testing.T) {
	t.Parallel()
	db, node := pgtest.StartFollowed(t, ""), streamtest.Start(t, 1)
	startRelay(t, strings.Replace(db.Replica().Or(db), "&target_session_attrs=read-write", "", 1), node.URL)
	db.Exec("SELECT rove.emit('parcel', 'P1', 'paid')")
	db.Await("rove.outbox", 0)
}
