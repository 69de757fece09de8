package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"rove.example/rove/internal/tools/local"
)

func TestFromRulesToAVerdict(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3})
	if got := u.run(0, "", "rules", "get"); got != dutyRules {
		t.Errorf("got %q", got)
	}
	const key = "P/1 é"
	events := history(key, 5)
	u.contains(u.run(0, events[2], "emit", "--url", c.Nodes[0].URL), `{"acked":1}`)
	u.contains(u.run(0, "", "status", "parcel", key), `"status":"pending"`, `"host":"n1"`, `"waiting_for":[{"source":"bank","seq":1}]`)
	u.run(0, events[0]+events[1], "emit", "--url", c.Nodes[1].URL)
	u.contains(u.run(0, "", "status", "parcel", key), `"status":"live"`, `"host":"n2"`, `"hops":1,"events":3`, `"outcome":"violated"`)
	u.contains(u.run(0, "", "status", "parcel", key, "--events"), `"node":"n1"`, `"node":"n2"`, "private-name")
	u.contains(u.run(1, "", "status", "parcel", "P2"), "no monitor")
	u.contains(u.run(0, "", "status"), `"under_replicated":0`, `"retain_ms":86400000`)
	u.contains(u.run(2, "", "recover", "--yes"), "nothing to recover")

	if later := u.run(0, "", "verdicts", "--after", "now"); later != "" {
		t.Errorf("after now: %s", later)
	}
	listing := strings.Split(strings.TrimSpace(u.run(0, "", "verdicts", "--cursors")), "\n")
	var last struct{ Cursor string }
	u.must(json.Unmarshal([]byte(listing[len(listing)-1]), &last))
	u.contains(u.run(1, strings.Replace(events[0], `"duty":10`, `"duty":11`, 1), "emit"), `"conflicts":[{"line":1`)
	rest := u.run(0, "", "verdicts", "--after", last.Cursor, "--url", c.Nodes[2].URL)
	if u.contains(rest, `"reason":"conflict"`); strings.Count(rest, "\n") != 1 {
		t.Errorf("after the cursor: %s", rest)
	}
	u.eventually("the rules show what happened", func() bool {
		duty, misspelled, _ := strings.Cut(u.run(0, "", "rules"), "\n")
		return strings.Contains(duty, `"seen":true`) && strings.Contains(duty, `"violated":1`) && strings.Contains(misspelled, `"seen":false`)
	})

	const orders = "entity: order\nrules: []\n"
	u.contains(u.run(2, orders, "rules", "put", "-"), `leaves out "parcel"`)
	u.contains(u.run(0, orders, "rules", "put", "-", "--remove-entities"), `{"version":2,`, "it has no rules")
}

func TestEmitNamesTheBadLineOfALongFile(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.cluster(local.Options{Nodes: 3})
	good := histories("P", 2000)
	u.contains(u.run(2, good+"\n{\n", "emit"), "line 6002:", "were acknowledged")
	u.contains(u.run(2, good+strings.Repeat("x", 1<<20), "emit"), "line 6001:", "limit", "6000 events")
	u.contains(u.run(0, "\xef\xbb\xbf"+strings.ReplaceAll(strings.TrimSpace(good), "\n", "\r\n"), "emit"), `{"acked":6000}`)
	if n := strings.Count(u.run(0, "", "verdicts"), "\n"); n != 2000 {
		t.Errorf("%d verdicts, want 2000", n)
	}
}

func TestFollowerOutlivesItsNode(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3})
	_, output := u.background("verdicts", "--follow")
	for round, prefix := range []string{"A", "B"} {
		u.run(0, histories(prefix, 200), "emit")
		u.eventually("the verdicts are printed", func() bool { return strings.Count(output(), "\n") >= 200*(round+1) })
		c.Nodes[0].Kill()
	}
	distinct := map[string]bool{}
	for line := range strings.Lines(output()) {
		if distinct[line] {
			t.Fatalf("printed twice: %s", line)
		}
		distinct[line] = true
	}
	u.contains(u.run(1, "", "status"), "Down: n1.")
}

func TestOneRecoverCommandGoesOnWithoutMostNodes(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 5, Args: []string{"--shards", "64", "--pending-timeout", "2s"}})
	for _, n := range c.Nodes[2:] {
		n.Kill()
	}
	u.eventually("the leader is missed", func() bool {
		state, err := c.Nodes[0].Client().Cluster(t.Context())
		return err == nil && state.Leader == ""
	})
	u.contains(u.run(1, "", "status"), "rove recover")
	u.contains(u.run(2, "", "recover"), "nothing was changed")
	u.contains(u.run(0, "", "recover", "--yes"), "confirm the rules")
	u.run(0, "", "rules", "confirm")
	u.contains(u.run(0, histories("P", 100), "emit"), `{"acked":300}`)
}

func TestKillingTheForwarderLosesNothing(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.cluster(local.Options{Nodes: 3})
	var mu sync.Mutex
	accepted, allowed, refused := map[string]bool{}, 0, 0
	refusals, most := map[string]int{}, 0 // of one verdict
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		id := r.Header.Get("Idempotency-Key")
		if accepted[id] || len(accepted) < allowed {
			accepted[id] = true
			return
		}
		refused++
		refusals[id]++
		most = max(most, refusals[id])
		w.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer hook.Close()
	cursor := filepath.Join(t.TempDir(), "cursor")

	// Each run but the last is killed while it has verdicts that the webhook will not take yet.
	const rounds, each = 4, 300
	for round := 1; round <= rounds; round++ {
		u.run(0, histories(fmt.Sprint(round, "-"), each), "emit")
		mu.Lock()
		allowed, refused, most = round*each-(rounds-round)*20, 0, 0
		clear(refusals)
		mu.Unlock()
		forwarder, _ := u.background("forward", "--webhook", hook.URL, "--cursor", cursor)
		u.eventually("the webhook has its fill", func() bool {
			mu.Lock()
			defer mu.Unlock()
			// When few verdicts are held back, their growing pauses would put 25 refusals off for minutes.
			return len(accepted) == allowed && (round == rounds || refused > 25 || most > 5)
		})
		u.must(forwarder.Process.Kill())
		_, _ = forwarder.Process.Wait() // it frees the cursor file's lock
	}
}

func TestUpLeavesNoNodeBehind(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.env = append(u.env, "TMPDIR="+t.TempDir())
	rules := filepath.Join(t.TempDir(), "rules.yaml")
	u.must(os.WriteFile(rules, []byte(dutyRules), 0o600))
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		up, output := u.background("up", "--nodes", "3", "--port", "0", "--rules", rules, "--", "--shards", "16")
		var report struct {
			Dir   string
			Nodes []struct{ URL string }
		}
		u.eventually("the cluster is up", func() bool { return json.Unmarshal([]byte(output()), &report) == nil })
		u.run(0, histories("P", 1), "emit", "--url", report.Nodes[2].URL)
		u.contains(u.run(0, "", "status", "--url", report.Nodes[0].URL), `"shards":16`)

		u.must(up.Process.Signal(signal))
		err := up.Wait()
		if _, missing := os.Stat(report.Dir); signal == syscall.SIGINT && (err != nil || missing == nil) {
			t.Errorf("after Ctrl-C: exit %v, data directory %v", err, missing)
		}
		for _, n := range report.Nodes {
			u.eventually("the node's port is free", func() bool {
				listener, err := net.Listen("tcp", strings.TrimPrefix(n.URL, "http://"))
				return err == nil && listener.Close() == nil
			})
		}
	}
}

func TestUpServesHTTPS(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	u.env = append(u.env, "TMPDIR="+t.TempDir())
	cert, key := u.certificate()
	_, output := u.background("up", "--nodes", "3", "--port", "0", "--tls-cert", cert, "--tls-key", key, "--", "--shards", "16")
	var report struct{ Nodes []struct{ URL string } }
	u.eventually("the cluster is up", func() bool { return json.Unmarshal([]byte(output()), &report) == nil })
	u.contains(report.Nodes[0].URL, "https://")
	u.contains(u.run(0, "", "status", "--url", report.Nodes[0].URL, "--ca-file", cert), `"shards":16`)
}
