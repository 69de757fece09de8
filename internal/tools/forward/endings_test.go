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

// endsAlsoWith requires that an alert which raise has sent ends, with some trouble and without.
func endsAlsoWith(t *testing.T, raise func(w *watchedAlert, trouble bool) *alertmanager) {
	t.Helper()
	calm, troubled := watchAlert(t), watchAlert(t)
	must(t, calm.resolve(raise(calm, false)))
	must(t, troubled.resolve(raise(troubled, true)))
}

func TestAnAlertThatWasUnderWayAtAStopEndsWithItsResolution(t *testing.T) {
	t.Parallel()
	endsAlsoWith(t, func(w *watchedAlert, stops bool) *alertmanager {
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

// flood has a few large alerts stand in for 60,000 ordinary ones.
func flood(a *alertmanager) {
	text := fmt.Appendf(nil, "%q", strings.Repeat("x", 1<<20))
	for i := range maxFiringBytes >> 20 {
		a.firing.keep(raised{RawMessage: text, endsAt: time.Now().Add(time.Hour), id: fmt.Sprint(i)})
	}
}

func TestAnAlertEndsWithItsResolutionAfterAFloodOfOthers(t *testing.T) {
	t.Parallel()
	endsAlsoWith(t, func(w *watchedAlert, floods bool) *alertmanager {
		a := w.start()
		if must(t, w.deliver(t.Context(), a)); floods {
			flood(a)
		}
		return a
	})
}

func TestAForgottenAlertIsSentAgainAndEndedAfterARestart(t *testing.T) {
	t.Parallel()
	w := watchAlert(t)
	a := w.start()
	must(t, w.deliver(t.Context(), a))
	flood(a)
	a.firing.alerts = nil
	must(t, a.firing.rewrite())
	a = w.start()
	w.fires.Store(false) // Alertmanager has restarted too
	if must(t, a.RemindOfForgotten(t.Context(), w.cluster)); !w.fires.Load() {
		t.Fatal("it is not sent again")
	}
	w.node.resolve("fixed", "", time.Now())
	if must(t, a.EndResolved(t.Context(), w.cluster)); w.fires.Load() {
		t.Fatal("it does not end")
	}
	w.fires.Store(true)
	if must(t, a.EndResolved(t.Context(), w.cluster)); !w.fires.Load() {
		t.Error("its end is sent twice")
	}
}
