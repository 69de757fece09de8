package forward

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

func TestAnAlertFiresAgainIfARestoreHasLostItsMarksResolution(t *testing.T) {
	t.Parallel()
	c, n, got := forwardingAMark(t, func(url string) (Receiver, error) { return NewAlertmanager(url, "", "", time.Hour) })
	await := func(what string, fires bool) {
		runUntil(t, c, what, func() bool {
			var alerts []alert
			posts := got.all()
			return storedCursor(c) == 1 && len(posts) > 0 && json.Unmarshal([]byte(posts[len(posts)-1][1]), &alerts) == nil && alerts[0].EndsAt.After(time.Now()) == fires
		})
	}
	await("the alert fires", true)
	backedUp := n.mark.Load()
	n.resolve("accepted", "", time.Now())
	await("it has ended", false)
	n.mark.Store(backedUp)
	await("it fires again", true)
}

func TestAMarkThatARestoreGivesAnewIsNoRepeat(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"retain_ms":3600000}`) }))
	t.Cleanup(node.Close)
	cluster, err := apiclient.New(apiclient.Config{URLs: []string{node.URL}})
	must(t, err)
	first := verdict.Verdict{Entity: "parcel", Key: "P", Instance: verdict.Instance{Rule: verdict.Monitor}, Outcome: verdict.Inconclusive, Reason: verdict.Conflict, UnixMilli: 1000}
	anew := first
	anew.UnixMilli, anew.Reason = 2000, verdict.StateLost
	c := Config{Cluster: cluster}
	if left := c.withoutRepeats(t.Context(), []verdict.Verdict{first, anew}, digests{digestOf(&first)}, 1500); len(left) != 1 || left[0].Reason != verdict.StateLost {
		t.Errorf("it would deliver %+v", left)
	}
}
