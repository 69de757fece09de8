package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

func violation(i int) *verdict.Verdict {
	var labels map[string]string
	if i%2 == 1 {
		labels = map[string]string{"severity": "none", "team": `"<pay>"`}
	}
	return &verdict.Verdict{
		Entity: "parcel", Key: "P" + strconv.Itoa(i), Instance: verdict.Instance{Rule: "order"},
		Outcome: verdict.Violated, Reason: verdict.NoMatch, Message: "no <paid> event", Labels: verdict.LabelsOf(labels),
	}
}

// configFor serves count verdicts, with a cursor after each ten. The cursors "older" and then "old" get 410, and any other word 400.
func configFor(t *testing.T, count int, receiver Receiver) Config {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/cluster" {
			fmt.Fprint(w, "{}")
			return
		}
		first, err := strconv.Atoi("0" + r.URL.Query().Get("after"))
		if resume := map[string]string{"older": "old", "old": "10"}[r.URL.Query().Get("after")]; resume != "" {
			http.Error(w, `{"code":"cursor_gone","error":"verdicts have expired","cursor":"`+resume+`"}`, http.StatusGone)
			return
		}
		if err != nil {
			http.Error(w, `{"code":"bad_cursor","error":"not a cursor of this cluster"}`, http.StatusBadRequest)
			return
		}
		w.Header().Set("Content-Type", "application/x-ndjson")
		for i := first; i < count; i++ {
			if fmt.Fprintf(w, "%s\n", verdict.AppendJSON(nil, violation(i))); i%10 == 9 {
				fmt.Fprintf(w, "{\"cursor\":\"%d\"}\n", i+1)
			}
		}
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	t.Cleanup(node.Close)
	client, err := apiclient.New(apiclient.Config{URLs: []string{node.URL}, Token: "the cluster's secret"})
	must(t, err)
	return Config{
		Cluster: client, Outcomes: verdict.AllOutcomes, CursorFile: filepath.Join(t.TempDir(), "cursor"),
		Receiver: receiver, Log: slog.New(slog.DiscardHandler),
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// runUntil runs a forwarder until a condition holds.
func runUntil(t *testing.T, c Config, what string, holds func() bool) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, c) }()
	eventually(t, what, holds)
	cancel()
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Fatalf("the forwarder ended with %v", err)
	}
}

func storedCursor(c Config) int {
	var state cursorState
	text, _ := os.ReadFile(c.CursorFile)
	_ = json.Unmarshal(text, &state)
	n, _ := strconv.Atoi(state.Cursor)
	return n
}

// hook is a webhook that answers as told, and counts by key.
type hook struct {
	mu              sync.Mutex
	status          func(key string, try int) int
	tries, accepted map[string]int
}

func newHook(t *testing.T, status func(key string, try int) int) (*hook, Receiver) {
	h := &hook{status: status, tries: map[string]int{}, accepted: map[string]int{}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var v verdict.Verdict
		if err := json.NewDecoder(r.Body).Decode(&v); err != nil {
			return // the forwarder was stopped mid-request, or followed a redirect and takes this 200 for a delivery
		}
		if r.Header.Get("Idempotency-Key") != v.ID() || r.Header.Get("Authorization") != "Bearer hook" {
			t.Errorf("headers: %v", r.Header)
		}
		h.mu.Lock()
		defer h.mu.Unlock()
		h.tries[v.Key]++
		code := h.status(v.Key, h.tries[v.Key])
		if code == http.StatusNoContent {
			h.accepted[v.Key]++
		}
		w.Header().Set("Location", "/elsewhere")
		w.WriteHeader(code)
	}))
	t.Cleanup(server.Close)
	receiver, err := NewWebhook(server.URL, "Bearer hook")
	must(t, err)
	return h, receiver
}

func (h *hook) count(counts map[string]int, key string) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return counts[key]
}

func TestEveryRefusalIsTriedAgain(t *testing.T) {
	h, receiver := newHook(t, func(_ string, try int) int { return []int{500, 302, 400, 204}[try-1] })
	c := configFor(t, 10, receiver)
	runUntil(t, c, "all are delivered", func() bool { return storedCursor(c) == 10 })
	for i := range 10 {
		if n := h.count(h.accepted, violation(i).Key); n != 1 {
			t.Errorf("verdict %d was accepted %d times", i, n)
		}
	}
}

func TestCursorNeverPassesAnUndeliveredVerdict(t *testing.T) {
	const count, stuck = 1000, 705
	failing := true
	h, receiver := newHook(t, func(key string, _ int) int {
		if failing && key == violation(stuck).Key {
			return http.StatusServiceUnavailable
		}
		return http.StatusNoContent
	})
	c := configFor(t, count, receiver)
	runUntil(t, c, "one verdict is stuck", func() bool { return h.count(h.tries, violation(stuck).Key) >= 3 })
	if cursor := storedCursor(c); cursor == 0 || cursor > stuck {
		t.Fatalf("the stored cursor is %d", cursor)
	}
	h.mu.Lock()
	failing = false
	h.mu.Unlock()
	runUntil(t, c, "all are delivered", func() bool { return storedCursor(c) == count })
	for i := range count {
		if n := h.count(h.accepted, violation(i).Key); n == 0 || (i == 0 && n > 1) {
			t.Errorf("verdict %d was accepted %d times", i, n)
		}
	}
}

func TestUnusableCursorFileIsLeftAlone(t *testing.T) {
	receiver, _ := noticeHook(t, http.StatusOK)
	c := configFor(t, 0, receiver)
	for cause, text := range map[string]string{
		"damaged":   `{"form`,
		"format 1":  `{"format":2}`,
		"--outcome": `{"format":1,"outcomes":"violated","cursor":"10"}`,
		"remove":    `{"format":1,"outcomes":"satisfied,violated,inconclusive","cursor":"foreign"}`,
	} {
		must(t, os.WriteFile(c.CursorFile, []byte(text), 0o600))
		err := Run(t.Context(), c)
		if after, _ := os.ReadFile(c.CursorFile); !strings.Contains(err.Error(), cause) || string(after) != text {
			t.Errorf("want %q: got %v, and the file is %s", cause, err, after)
		}
	}
	must(t, os.Remove(c.CursorFile))
	first, err := openCursorFile(c.CursorFile, c.Outcomes)
	must(t, err)
	defer first.close()
	if err := Run(t.Context(), c); !strings.Contains(err.Error(), "another forwarder") {
		t.Errorf("got %v", err)
	}
}

func TestRetryAfter(t *testing.T) {
	for header, want := range map[string]time.Duration{"": 0, "soon": 0, "-1": 0, "3": 3 * time.Second, "999999": maxRetryAfter, "Fri, 01 Jan 2100 00:00:00 GMT": maxRetryAfter} {
		if got := retryAfter(header); got != want {
			t.Errorf("%q: got %v, want %v", header, got, want)
		}
	}
}

// noticeHook is a webhook that fails once, and then answers with a status. It passes on the bodies.
func noticeHook(t *testing.T, status int) (Receiver, <-chan string) {
	bodies := make(chan string, 100)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		bodies <- string(body)
		if len(bodies) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			w.WriteHeader(status)
		}
	}))
	t.Cleanup(server.Close)
	receiver, err := NewWebhook(server.URL, "")
	must(t, err)
	return receiver, bodies
}

func TestLossIsReportedOnceAndTheForwarderGoesOn(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusBadRequest} {
		for _, cursor := range []string{"old", "older"} {
			notified, bodies := noticeHook(t, status)
			h, receiver := newHook(t, func(string, int) int { return http.StatusNoContent })
			c := configFor(t, 20, splitReceiver{receiver, notified})
			must(t, os.WriteFile(c.CursorFile, []byte(`{"format":1,"outcomes":"satisfied,violated,inconclusive","cursor":"`+cursor+`"}`), 0o600))
			runUntil(t, c, "the rest is delivered", func() bool { return storedCursor(c) == 20 })
			if len(bodies) != 2 || !strings.Contains(<-bodies, `"notice":"cannot_resume"`) {
				t.Fatalf("with status %d, %d more notices were sent", status, len(bodies))
			}
			if h.count(h.accepted, "P9") != 0 || h.count(h.accepted, "P10") != 1 {
				t.Errorf("delivered: %v", h.accepted)
			}
		}
	}
}

// splitReceiver sends notices elsewhere than verdicts.
type splitReceiver struct {
	Receiver
	notified Receiver
}

func (r splitReceiver) Notify(ctx context.Context, n Notice) error { return r.notified.Notify(ctx, n) }
