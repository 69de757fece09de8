package forward

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/durable"
	"rove.example/rove/internal/verify/localtest"
)

func activeAlerts(t *testing.T, url string) (alerts []alert) {
	resp, err := http.Get(url + alertsPath + "?active=true")
	must(t, err)
	defer resp.Body.Close()
	must(t, json.NewDecoder(resp.Body).Decode(&alerts))
	return alerts
}

func TestRestartedAlertmanagerGetsTheFiringAlertsAgain(t *testing.T) {
	first, second := localtest.StartAlertmanager(t), localtest.StartAlertmanager(t)
	var restarted atomic.Bool
	front := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.Out.URL.Scheme, r.Out.URL.Host = "http", strings.TrimPrefix(map[bool]string{false: first, true: second}[restarted.Load()], "http://")
	}})
	defer front.Close()
	receiver, err := NewAlertmanager(front.URL, "", "https://rove.example/", time.Hour)
	must(t, err)
	const count = 150
	c := configFor(t, count, receiver)
	c.remindEvery = 20 * time.Millisecond
	runUntil(t, c, "the second process has every alert", func() bool {
		restarted.Store(storedCursor(c) == count)
		return len(activeAlerts(t, second)) == count
	})
	ends := map[string]time.Time{}
	for _, a := range activeAlerts(t, first) {
		ends[a.Labels["verdict_id"]] = a.EndsAt
	}
	for _, a := range activeAlerts(t, second) {
		if want := ends[a.Labels["verdict_id"]]; !a.EndsAt.Equal(want) {
			t.Fatalf("a reminder moved an alert's end from %v to %v", want, a.EndsAt)
		}
	}
}

func TestAlertsOutlastARestartOfBothPrograms(t *testing.T) {
	const count = 150
	first, second := localtest.StartAlertmanager(t), localtest.StartAlertmanager(t)
	receiver, err := NewAlertmanager(first, "", "https://rove.example/", time.Hour)
	must(t, err)
	c := configFor(t, count, receiver)
	runUntil(t, c, "all are delivered", func() bool { return storedCursor(c) == count })
	must(t, receiver.Notify(t.Context(), Notice{ID: "1"}))
	must(t, durable.Write(c.CursorFile+".firing", os.O_APPEND, []byte("\n{\"labels\":{\"cut sh")))

	c.Receiver, err = NewAlertmanager(second, "", "https://rove.example/", time.Hour)
	must(t, err)
	runUntil(t, c, "the second process has every alert and the notice", func() bool { return len(activeAlerts(t, second)) == count+1 })
}

func TestAResolvedAlertEndsThoughAlertmanagerMissesThatAndTheClusterIsThenAway(t *testing.T) {
	url, path := localtest.StartAlertmanager(t), filepath.Join(t.TempDir(), "firing")
	start := func(url string) *alertmanager {
		receiver, err := NewAlertmanager(url, "", "https://rove.example/", time.Hour)
		must(t, err)
		must(t, receiver.(forgetful).KeepIn(path))
		return receiver.(*alertmanager)
	}
	open, fixed := *violation(0), *violation(1)
	must(t, start(url).Deliver(t.Context(), []verdict.Verdict{open, fixed}))
	fixed.Resolution = (&verdict.Resolution{As: "fixed", Note: "INC-42"}).Pack()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == alertsPath {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = w.Write([]byte(`{"verdicts":[` + string(verdict.AppendJSON(nil, &fixed)) + `]}`))
	}))
	defer node.Close()
	cluster, err := apiclient.New(apiclient.Config{URLs: []string{node.URL}})
	must(t, err)
	if err := start(node.URL).EndResolved(t.Context(), cluster); err == nil || len(activeAlerts(t, url)) != 2 {
		t.Fatalf("Alertmanager was away, and yet: %v", err)
	}

	again := start(url)
	must(t, again.Remind(t.Context()))
	must(t, again.Deliver(t.Context(), []verdict.Verdict{fixed}))
	if alerts := activeAlerts(t, url); len(alerts) != 1 || alerts[0].Labels[idLabel] != open.ID() {
		t.Errorf("these fire: %+v", alerts)
	}
}

func TestEndedAlertsLeaveTheFile(t *testing.T) {
	var f firingAlerts
	must(t, f.load(filepath.Join(t.TempDir(), "firing"), time.Hour))
	ended := raised{RawMessage: []byte(`{"labels":{"ended":"1"}}`), endsAt: time.Now().Add(-time.Second)}
	must(t, f.add([]raised{ended, {RawMessage: []byte("{}"), endsAt: time.Now().Add(time.Hour)}}))
	text, err := os.ReadFile(f.path)
	if err != nil || string(text) != "\n{}" {
		t.Errorf("the file has %q: %v", text, err)
	}
}

func TestRemindersLeaveOutEndedAlertsAndAreBounded(t *testing.T) {
	half, soon := make([]byte, maxFiringBytes/2), time.Now().Add(time.Hour)
	for _, first := range []raised{{endsAt: time.Now().Add(-time.Second)}, {RawMessage: []byte("1"), endsAt: soon}} {
		var f firingAlerts
		f.keep(first, raised{RawMessage: half, endsAt: soon}, raised{RawMessage: half, endsAt: soon})
		if len(f.alerts) != 2 || f.bytes != maxFiringBytes {
			t.Errorf("%d alerts are kept, in %d bytes", len(f.alerts), f.bytes)
		}
	}
}

func TestAlertmanagerShowsEachVerdictOnce(t *testing.T) {
	url := localtest.StartAlertmanager(t)
	receiver, err := NewAlertmanager(url, "", "https://rove.example/", time.Hour)
	must(t, err)
	const count = 150
	for range 2 { // each run has its own cursor file, so the second repeats everything
		c := configFor(t, count, receiver)
		runUntil(t, c, "all are delivered", func() bool { return storedCursor(c) == count })
	}

	alerts := activeAlerts(t, url)
	if len(alerts) != count {
		t.Fatalf("%d alerts, want %d", len(alerts), count)
	}
	byID := map[string]alert{}
	for _, a := range alerts {
		byID[a.Labels["verdict_id"]] = a
	}
	for i := range count {
		v := violation(i)
		a := byID[v.ID()]
		if a.Labels["alertname"] != "RoveViolated" || a.Labels["key"] != v.Key || a.Annotations["description"] != v.Message ||
			a.StartsAt.After(time.Now()) || time.Until(a.EndsAt) < 50*time.Minute {
			t.Fatalf("verdict %d became %+v", i, a)
		}
		if want := [...]string{"critical ", `none "<pay>"`}[i%2]; a.Labels["severity"]+" "+a.Labels["team"] != want {
			t.Fatalf("verdict %d has the labels %v, want %s", i, a.Labels, want)
		}
	}
}
