package httpapi

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

func (h *harness) publish(key string, outcome verdict.Outcome, message string) {
	h.locked(func() {
		h.verdicts = append(h.verdicts, verdict.Verdict{Entity: "parcel", Key: key, Outcome: outcome, Message: message})
	})
}

func TestListingEndsWithACompleteLine(t *testing.T) {
	h := start(t)
	h.publish("A", verdict.Satisfied, "")
	h.publish("B", verdict.Violated, "")
	h.publish("C", verdict.Inconclusive, "")
	for query, want := range map[string]int{
		"": 3, "?follow=false&outcome=&after=": 3, "?outcome=violated,inconclusive": 2, "?outcome=violated&outcome=satisfied": 2, "?after=2": 1,
		"?entity=parcel": 3, "?entity=truck": 0, "?entity=parcel&rule=other": 0,
	} {
		body := h.get("/v1/verdicts"+query, 200)
		if strings.Count(body, `"id"`) != want || !strings.HasSuffix(body, `{"cursor":"3","complete":true}`+"\n") {
			t.Errorf("%q gave %s", query, body)
		}
	}
}

func TestManyBytesBringACursorSooner(t *testing.T) {
	h := start(t)
	h.publish("A", verdict.Violated, strings.Repeat("x", cursorBytes))
	if body := h.get("/v1/verdicts", 200); !strings.Contains(body, `{"cursor":"1"}`) {
		t.Errorf("the only cursor is the last: %s", body[cursorBytes:])
	}
}

func TestVerdictRefusals(t *testing.T) {
	h := start(t)
	h.refused(h.get("/v1/verdicts?outcome=pending", 400), schema.BadRequest, 0)
	h.refused(h.get("/v1/verdicts?follow=maybe", 400), schema.BadRequest, 0)
	for _, part := range []string{"0/4", "5/4", "1", "1/0", "a/b"} {
		h.refused(h.get("/v1/verdicts?part="+part, 400), schema.BadRequest, 0)
	}
	h.refused(h.get("/v1/verdicts?after=junk", 400), schema.BadCursor, 0)
	h.locked(func() { h.feedError = request.ErrGone })
	h.contains(h.get("/v1/verdicts?after=0&follow=true", 410), `"code":"cursor_gone"`, `"cursor":"7"`)
	h.locked(func() { h.feedError = request.ErrUnavailable })
	h.refused(h.get("/v1/verdicts", 503), schema.Unavailable, 0)
}

func TestStreamThatFailsLateIsNotComplete(t *testing.T) {
	h := start(t)
	h.publish("A", verdict.Violated, strings.Repeat("x", cursorBytes))
	h.locked(func() { h.feedError = request.ErrGone })
	if strings.Contains(h.get("/v1/verdicts", 200), "complete") {
		t.Error("the listing claims to be complete")
	}
	verdicts, err := h.client.Verdicts(t.Context(), apiclient.Query{})
	h.must(err)
	defer verdicts.Close()
	_, err = verdicts.Next()
	h.must(err)
	if _, err := verdicts.Next(); apiclient.StatusOf(err) != http.StatusGone || apiclient.CursorPastLoss(err) != "7" {
		t.Errorf("the client got %v, not the refusal of its cursor", err)
	}
}

func TestFollowerGetsVerdictsAndCursorsUntilClose(t *testing.T) {
	h := start(t)
	resp, err := h.http.Client().Do(h.request(http.MethodGet, "/v1/verdicts?follow=true", nil))
	h.must(err)
	defer resp.Body.Close()
	lines := bufio.NewReader(resp.Body)
	skipTo := func(part string) {
		for line := ""; !strings.Contains(line, part); {
			line, err = lines.ReadString('\n')
			h.must(err)
		}
	}
	skipTo(`{"cursor":"0"}`)
	h.publish("A", verdict.Violated, "")
	skipTo(`"key":"A"`)
	skipTo(`{"cursor":"1"}`)
	skipTo(`{"cursor":"1"}`)
	h.server.Close()
	rest, err := io.ReadAll(lines)
	if h.must(err); strings.Contains(string(rest), "complete") {
		t.Errorf("a follower got %s", rest)
	}
}

func TestSubscriberThatStopsReadingIsCutOff(t *testing.T) {
	h := start(t)
	h.server.readerTimeout = time.Second
	for range 64 { // more than the sockets hold
		h.publish("A", verdict.Violated, strings.Repeat("x", 1<<20))
	}
	resp, err := h.http.Client().Do(h.request(http.MethodGet, "/v1/verdicts?follow=true", nil))
	h.must(err)
	defer resp.Body.Close()
	h.eventually("the subscription is closed", func() (closed bool) {
		h.locked(func() { closed = h.feedsClosed == 1 })
		return closed
	})
}

// A follower that broke off before its first cursor could only ask for "now" again, and would skip what came between.
func TestFollowerFromNowGetsACursorBeforeAnyVerdict(t *testing.T) {
	h := start(t)
	h.publish("A", verdict.Violated, "") // the fake's present is its start
	resp, err := h.http.Client().Do(h.request(http.MethodGet, "/v1/verdicts?follow=true&after=now", nil))
	h.must(err)
	defer resp.Body.Close()
	first, err := bufio.NewReader(resp.Body).ReadString('\n')
	if h.must(err); first != `{"cursor":"0"}`+"\n" {
		t.Errorf("the first line is %s", first)
	}
}

func TestLongCursorGoesInABody(t *testing.T) {
	h := start(t)
	h.publish("A", verdict.Violated, "")
	h.publish("B", verdict.Violated, "")
	limited := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if len(r.RequestURI) > 8000 {
			w.WriteHeader(http.StatusRequestURITooLong)
			return
		}
		h.server.ServeHTTP(w, r)
	}))
	defer limited.Close()
	client, err := apiclient.New(apiclient.Config{URLs: []string{limited.URL}, Token: testToken})
	h.must(err)
	verdicts, err := client.Verdicts(t.Context(), apiclient.Query{After: strings.Repeat("0", 20_000) + "1"})
	h.must(err)
	defer verdicts.Close()
	if v, err := verdicts.Next(); err != nil || v.Key != "B" {
		t.Errorf("got %v, %v", v, err)
	}
}

func TestStreamTellsProxiesNotToBufferAndEndsForHead(t *testing.T) {
	h := start(t)
	for range 2 { // the second call uses the first one's connection
		resp, err := h.http.Client().Do(h.request(http.MethodHead, "/v1/verdicts?follow=true", nil))
		h.must(err)
		h.must(resp.Body.Close())
		if resp.StatusCode != http.StatusOK || resp.Header.Get("X-Accel-Buffering") != "no" {
			t.Errorf("got %s with %v", resp.Status, resp.Header)
		}
	}
}

func TestNewest(t *testing.T) {
	h := start(t)
	for i, key := range []string{"A", "B", "C", "D"} {
		h.publish(key, verdict.Outcome(i%2), "")
	}
	got := decode[schema.Newest](h, h.get("/v1/verdicts/newest?outcome=satisfied&entity=parcel&limit=1", 200))
	if len(got.Verdicts) != 1 || got.Verdicts[0].Key != "C" || got.ShardsMissing != 2 || len(got.Counts) != 2 {
		t.Errorf("got %+v", got)
	}
	h.contains(h.get("/v1/verdicts/newest?rule=none", 200), `"verdicts":[]`)
	for _, query := range []string{"limit=-1", "limit=1001", "limit=x", "outcome=pending", "rule=" + strings.Repeat("r", 5000)} {
		h.refused(h.get("/v1/verdicts/newest?"+query, 400), schema.BadRequest, 0)
	}
}
