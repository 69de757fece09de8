package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/known"
)

// watchedAlert is one violation, its node, and an Alertmanager that notes whether the violation's alert fires.
type watchedAlert struct {
	t       *testing.T
	node    markedNode
	cluster *apiclient.Client
	url     string
	path    string
	fires   atomic.Bool
	// stop, if set, is called between the next post's arrival and its answer.
	stop atomic.Pointer[context.CancelFunc]
}

func watchAlert(t *testing.T) *watchedAlert {
	t.Helper()
	w, v := &watchedAlert{t: t, path: filepath.Join(t.TempDir(), "firing")}, violation(0)
	v.UnixMilli = time.Now().Add(-time.Minute).UnixMilli()
	w.node.mark.Store(v)
	node, receiver := httptest.NewServer(&w.node), httptest.NewServer(w)
	t.Cleanup(node.Close)
	t.Cleanup(receiver.Close)
	cluster, err := apiclient.New(apiclient.Config{URLs: []string{node.URL}})
	must(t, err)
	w.cluster, w.url = cluster, receiver.URL
	return w
}

func (w *watchedAlert) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var alerts []alert
	if err := json.NewDecoder(r.Body).Decode(&alerts); err != nil {
		w.t.Error(err)
	}
	for _, a := range alerts {
		if a.Labels[idLabel] == w.node.mark.Load().ID() {
			w.fires.Store(a.Annotations[resolvedAnnotation] == "")
		}
	}
	if stop := w.stop.Swap(nil); stop != nil {
		(*stop)()
		panic(http.ErrAbortHandler)
	}
}

// start is a new process of the forwarder.
func (w *watchedAlert) start() *alertmanager {
	w.t.Helper()
	receiver, err := NewAlertmanager(w.url, "", "https://rove.example/", time.Hour)
	must(w.t, err)
	must(w.t, receiver.(forgetful).KeepIn(w.path))
	return receiver.(*alertmanager)
}

func (w *watchedAlert) deliver(ctx context.Context, a *alertmanager) error {
	return a.Deliver(ctx, []verdict.Verdict{*w.node.mark.Load()})
}

// resolve reports whether the alert outlasts its verdict's resolution. The forwarder is also given the verdict again, as by a cursor from before it.
func (w *watchedAlert) resolve(a *alertmanager) error {
	w.t.Helper()
	if !w.fires.Load() {
		w.t.Fatal("the alert was not raised")
	}
	w.node.resolve("fixed", "", time.Now())
	must(w.t, w.deliver(w.t.Context(), a))
	if must(w.t, a.EndResolved(w.t.Context(), w.cluster)); w.fires.Load() {
		return errors.New("the resolved alert still fires")
	}
	return nil
}

// endsOnlyWithout requires that an alert which raise has sent ends with no trouble, and expects that it fires on after it.
func endsOnlyWithout(t *testing.T, raise func(w *watchedAlert, trouble bool) *alertmanager) {
	t.Helper()
	calm, troubled := watchAlert(t), watchAlert(t)
	must(t, calm.resolve(raise(calm, false)))
	known.Bug(t, troubled.resolve(raise(troubled, true)), "still fires")
}

func TestAnAlertThatWasUnderWayAtAStopEndsWithItsResolution(t *testing.T) {
	t.Parallel()
	endsOnlyWithout(t, func(w *watchedAlert, stops bool) *alertmanager {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		if stops {
			w.stop.Store(&stop)
		}
		if err := w.deliver(ctx, w.start()); (err != nil) != stops {
			t.Fatalf("the delivery ended with %v", err)
		}
		return w.start()
	})
}

// A few large alerts stand in for 60,000 ordinary ones.
func TestAnAlertEndsWithItsResolutionAfterAFloodOfOthers(t *testing.T) {
	t.Parallel()
	endsOnlyWithout(t, func(w *watchedAlert, floods bool) *alertmanager {
		a := w.start()
		must(t, w.deliver(t.Context(), a))
		text := fmt.Appendf(nil, "%q", strings.Repeat("x", 1<<20))
		for i := 0; floods && i < maxFiringBytes>>20; i++ {
			a.firing.keep(raised{RawMessage: text, endsAt: time.Now().Add(time.Hour), id: fmt.Sprint(i)})
		}
		return a
	})
}

// The key's two lives are three hours apart, under a retention of one, and a 410 falls between them.
func TestAReusedKeysVerdictIsNoRepeatThoughTheRetentionIsRaised(t *testing.T) {
	t.Parallel()
	forwardBoth := func(later time.Duration) error {
		var retention atomic.Int64
		retention.Store(time.Hour.Milliseconds())
		first, second := violation(0), violation(0)
		first.UnixMilli, second.UnixMilli = time.Now().Add(-3*time.Hour).UnixMilli(), time.Now().UnixMilli()
		streams := map[string]string{
			"":  fmt.Sprintf("%s\n{\"cursor\":\"1\"}\n", verdict.AppendJSON(nil, first)),
			"2": fmt.Sprintf("%s\n{\"cursor\":\"3\"}\n", verdict.AppendJSON(nil, second)),
		}
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch after := r.URL.Query().Get("after"); {
			case r.URL.Path == "/v1/cluster":
				fmt.Fprintf(w, `{"retain_ms":%d}`, retention.Load())
			case after == "1":
				retention.Store(later.Milliseconds())
				http.Error(w, `{"code":"cursor_gone","error":"verdicts have expired","cursor":"2"}`, http.StatusGone)
			default:
				w.Header().Set("Content-Type", "application/x-ndjson")
				fmt.Fprint(w, streams[after])
				w.(http.Flusher).Flush()
				<-r.Context().Done()
			}
		}))
		defer node.Close()
		receiver := &tape{}
		c := configFor(t, 0, receiver)
		var err error
		c.Cluster, err = apiclient.New(apiclient.Config{URLs: []string{node.URL}})
		must(t, err)
		for _, cursor := range []int{1, 3} {
			runUntil(t, c, "the cursor is stored", func() bool { return storedCursor(c) == cursor })
		}
		if len(receiver.got) != 2 {
			return fmt.Errorf("it has delivered %d of the two", len(receiver.got))
		}
		return nil
	}
	must(t, forwardBoth(time.Hour))
	known.Bug(t, forwardBoth(24*time.Hour), "delivered 1 of")
}
