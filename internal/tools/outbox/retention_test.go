package outbox_test

import (
	"fmt"
	"net/http"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

// A relay died between an acknowledgement and its delete, and the next one starts after the key has expired.
func TestARowThatIsRepeatedAfterItsKeyExpired(t *testing.T) {
	t.Parallel()
	db := pgtest.Start(t, "SELECT rove.emit('parcel', 'P1', 'released')")
	node := localtest.Start(t, rules+"ends: [released]\n", "--retain", "3s", "--shards", "4").Nodes[0].Client()
	var line []byte
	if err := db.DB.QueryRow("SELECT event FROM rove.outbox").Scan(&line); err != nil {
		t.Fatal(err)
	}
	if _, err := node.Send(t.Context(), line); err != nil {
		t.Fatal(err)
	}
	await(t, "the key's expiry", func() bool {
		_, err := node.Monitor(t.Context(), "parcel", "P1")
		return apiclient.StatusOf(err) == http.StatusNotFound
	})
	startRelay(t, db.URL, node.URL())
	db.Await("rove.outbox WHERE refused IS NULL", 0)
	listing, err := node.Monitor(t.Context(), "parcel", "P1")
	var marked error
	if err == nil && len(listing.Verdicts) > 0 && listing.Verdicts[0].Rule == verdict.Monitor {
		marked = fmt.Errorf("a key that was judged is marked: %s", listing.Verdicts[0].Message)
	}
	known.Bug(t, marked)
}
