package forward

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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

func TestAlertmanagerShowsEachVerdictOnce(t *testing.T) {
	url := startAlertmanager(t)
	receiver, err := NewAlertmanager(url, "", time.Hour)
	must(t, err)
	const count = 150
	for range 2 { // each run has its own cursor file, so the second repeats everything
		c := configFor(t, count, receiver)
		runUntil(t, c, "all are delivered", func() bool { return storedCursor(c) == count })
	}

	resp, err := http.Get(url + alertsPath + "?active=true")
	must(t, err)
	defer resp.Body.Close()
	var alerts []alert
	must(t, json.NewDecoder(resp.Body).Decode(&alerts))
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
	}
}
