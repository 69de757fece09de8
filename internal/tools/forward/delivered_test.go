package forward

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/durable"
)

// tape is a Receiver that keeps what it is given.
type tape struct {
	mu  sync.Mutex
	got []string
}

func (*tape) BatchSize() int                       { return roundSize }
func (*tape) Notify(context.Context, Notice) error { return nil }

func (r *tape) Deliver(_ context.Context, verdicts []verdict.Verdict) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, v := range verdicts {
		r.got = append(r.got, fmt.Sprint(v.Key, " ", v.Outcome))
	}
	return nil
}

func TestAReaderGetsNoVerdictAgainThatALaterRestoreBringsBack(t *testing.T) {
	judgedAgain := violation(2)
	judgedAgain.Outcome, judgedAgain.Reason = verdict.Inconclusive, verdict.MissingEvent
	reworded := violation(1)
	reworded.Message, reworded.UnixMilli = "it was judged again", 7
	streams := map[string]struct {
		verdicts []*verdict.Verdict
		cursor   int
	}{
		"":  {[]*verdict.Verdict{violation(1), violation(2)}, 1},
		"2": {nil, 3}, // the repeats come only after a restart of the forwarder
		"3": {[]*verdict.Verdict{violation(1), reworded, judgedAgain, violation(3)}, 4},
	}
	var restored atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/cluster" {
			fmt.Fprint(w, `{"retain_ms":1000}`)
			return
		}
		after := r.URL.Query().Get("after")
		if after == "1" && restored.Load() {
			http.Error(w, `{"code":"cursor_gone","error":"the cluster was restored","cursor":"2"}`, http.StatusGone)
			return
		}
		w.Header().Set("Content-Type", "application/x-ndjson")
		for _, v := range streams[after].verdicts {
			fmt.Fprintf(w, "%s\n", verdict.AppendJSON(nil, v))
		}
		fmt.Fprintf(w, "{\"cursor\":\"%d\"}\n", streams[after].cursor)
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	t.Cleanup(node.Close)
	receiver := &tape{}
	c := configFor(t, 0, receiver)
	var err error
	c.Cluster, err = apiclient.New(apiclient.Config{URLs: []string{node.URL}})
	must(t, err)
	wantUntil := func(cursor int, want ...string) {
		t.Helper()
		receiver.got = nil
		runUntil(t, c, "the cursor is stored", func() bool { return storedCursor(c) == cursor })
		if !slices.Equal(receiver.got, want) {
			t.Errorf("up to cursor %d it delivered %q, not %q", cursor, receiver.got, want)
		}
	}
	wantUntil(1, "P1 violated", "P2 violated")
	restored.Store(true)
	wantUntil(3)
	wantUntil(4, "P2 inconclusive", "P3 violated")
	must(t, os.Remove(c.CursorFile))
	wantUntil(1, "P1 violated", "P2 violated")
	wantUntil(3)
	wantUntil(4, "P2 inconclusive", "P3 violated")
}

func TestTheDigestsAreBoundedAndOutliveATornWrite(t *testing.T) {
	files := deliveredBeside(filepath.Join(t.TempDir(), "cursor"))
	files.perFile = 10
	for i := range 25 {
		must(t, files.add([]verdict.Verdict{*violation(i)}))
		must(t, durable.Write(files.newer, os.O_APPEND, []byte("torn")))
	}
	known, err := files.read()
	must(t, err)
	for i := range 30 {
		if _, found, _ := known.find(violation(i)); found != (10 <= i && i < 25) {
			t.Errorf("verdict %d is known: %v", i, found)
		}
	}
}
