package forward_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/localtest"
)

// A follower is connected, but a verdict still waits in its socket when that verdict's retention ends. Then its stream breaks.
func TestAVerdictThatWaitsInAReadersBufferIsKept(t *testing.T) {
	t.Parallel()
	const rules = "entity: parcel\nends: [released]\nrules:\n  - {name: paid-first, when: released, require: paid}\n"
	const retain = 4 * time.Second
	node := localtest.Start(t, rules, "--retain", retain.String(), "--shards", "4").Nodes[0].Client()
	cursor, err := node.EachVerdict(t.Context(), apiclient.Query{}, func(*verdict.Verdict) {})
	if err != nil {
		t.Fatal(err)
	}
	stream, err := node.Verdicts(t.Context(), apiclient.Query{After: cursor, Follow: true})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	if _, err := node.Send(t.Context(), []byte(`{"entity":"parcel","key":"P1","type":"released","source":"depot","seq":1}`)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(retain * 7 / 4)
	var lost error
	if _, err := node.EachVerdict(t.Context(), apiclient.Query{After: cursor}, func(*verdict.Verdict) {}); apiclient.StatusOf(err) == http.StatusGone {
		lost = fmt.Errorf("the reader's last cursor is refused: %w", err)
	}
	known.Bug(t, lost)
}
