package forward

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// startAlertmanager runs the real program on loopback, with no cluster and no notifications, and returns its URL.
func startAlertmanager(t *testing.T) string {
	binary, err := exec.LookPath("prometheus-alertmanager")
	if err != nil {
		if binary, err = exec.LookPath("alertmanager"); err != nil {
			t.Skip("this test needs Alertmanager on PATH: on Debian, install prometheus-alertmanager")
		}
	}
	dir := t.TempDir()
	config := filepath.Join(dir, "config.yml")
	must(t, os.WriteFile(config, []byte("route: {receiver: none}\nreceivers: [{name: none}]\n"), 0o600))
	log, err := os.Create(filepath.Join(dir, "log"))
	must(t, err)
	defer log.Close()
	cmd := exec.CommandContext(t.Context(), binary,
		"--config.file="+config, "--storage.path="+dir, "--web.listen-address=127.0.0.1:0", "--cluster.listen-address=")
	cmd.Stderr = log
	must(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the test's context kills it

	var match [][]byte
	listening := regexp.MustCompile(`"Listening on" address=(127\.0\.0\.1:\d+)`)
	eventually(t, "Alertmanager listens", func() bool {
		text, _ := os.ReadFile(log.Name())
		match = listening.FindSubmatch(text)
		return match != nil
	})
	return "http://" + string(match[1])
}

func activeAlerts(t *testing.T, url string) (alerts []alert) {
	resp, err := http.Get(url + alertsPath + "?active=true")
	must(t, err)
	defer resp.Body.Close()
	must(t, json.NewDecoder(resp.Body).Decode(&alerts))
	return alerts
}

func TestRestartedAlertmanagerGetsTheFiringAlertsAgain(t *testing.T) {
	first, second := startAlertmanager(t), startAlertmanager(t)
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
	first, second := startAlertmanager(t), startAlertmanager(t)
	receiver, err := NewAlertmanager(first, "", "https://rove.example/", time.Hour)
	must(t, err)
	c := configFor(t, count, receiver)
	runUntil(t, c, "all are delivered", func() bool { return storedCursor(c) == count })
	must(t, receiver.Notify(t.Context(), Notice{ID: "1"}))
	must(t, writeSynced(c.CursorFile+".firing", os.O_APPEND, []byte("\n{\"labels\":{\"cut sh")))

	c.Receiver, err = NewAlertmanager(second, "", "https://rove.example/", time.Hour)
	must(t, err)
	runUntil(t, c, "the second process has every alert and the notice", func() bool { return len(activeAlerts(t, second)) == count+1 })
}

func TestEndedAlertsLeaveTheFile(t *testing.T) {
	var f firingAlerts
	must(t, f.load(filepath.Join(t.TempDir(), "firing")))
	ended := raised{[]byte(`{"labels":{"ended":"1"}}`), time.Now().Add(-time.Second)}
	must(t, f.add([]raised{ended, {[]byte("{}"), time.Now().Add(time.Hour)}}))
	text, err := os.ReadFile(f.path)
	if err != nil || string(text) != "\n{}" {
		t.Errorf("the file has %q: %v", text, err)
	}
}

func TestRemindersLeaveOutEndedAlertsAndAreBounded(t *testing.T) {
	half, soon := make([]byte, maxFiringBytes/2), time.Now().Add(time.Hour)
	for _, first := range []raised{{nil, time.Now().Add(-time.Second)}, {[]byte("1"), soon}} {
		var f firingAlerts
		f.keep(first, raised{half, soon}, raised{half, soon})
		if len(f.alerts) != 2 || f.bytes != maxFiringBytes {
			t.Errorf("%d alerts are kept, in %d bytes", len(f.alerts), f.bytes)
		}
	}
}

func TestAlertmanagerShowsEachVerdictOnce(t *testing.T) {
	url := startAlertmanager(t)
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
