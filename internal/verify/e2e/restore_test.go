package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

// TestRestoreFromCopiedDisks follows docs/operating/backup.md.
func TestRestoreFromCopiedDisks(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}})
	whileStopped := func(do func(n *local.Node)) {
		for _, n := range c.Nodes {
			n.Kill()
		}
		for _, n := range c.Nodes {
			do(n)
			u.must(n.Start())
		}
		u.must(c.WaitHealthy(t.Context()))
	}
	var mu sync.Mutex
	var delivered strings.Builder
	hook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		_, _ = io.Copy(&delivered, r.Body)
	}))
	defer hook.Close()
	count := func(part string) int {
		mu.Lock()
		defer mu.Unlock()
		return strings.Count(delivered.String(), part)
	}
	cursorFile := filepath.Join(t.TempDir(), "cursor")
	forward := []string{"forward", "--webhook", hook.URL, "--cursor", cursorFile, "--outcome", "violated"}

	u.run(0, histories("kept", 20), "emit")
	u.contains(u.run(2, "", "recover", "--restored", "--yes", "--data", c.Nodes[0].Dir), "another node")
	u.contains(u.run(2, "", "recover", "--restored", "--yes", "--data", t.TempDir()), "no node's data")
	whileStopped(func(n *local.Node) { u.must(os.CopyFS(n.Dir+".backup", os.DirFS(n.Dir))) })
	u.run(0, histories("lost", 40), "emit")
	first, _ := u.background(forward...)
	u.eventually("the stored cursor is past all verdicts", func() bool {
		var stored struct{ Cursor string }
		text, _ := os.ReadFile(cursorFile)
		return json.Unmarshal(text, &stored) == nil && u.run(0, "", "verdicts", "--outcome", "violated", "--after", stored.Cursor) == ""
	})
	u.must(first.Process.Kill())

	whileStopped(func(n *local.Node) {
		u.must(errors.Join(os.RemoveAll(n.Dir), os.Rename(n.Dir+".backup", n.Dir)))
		u.run(0, "", "recover", "--restored", "--yes", "--data", n.Dir)
	})
	_, err := c.Nodes[0].Client().Do(t.Context(), http.MethodPost, "/v1/events", []byte(histories("early", 1)))
	if apiclient.StatusOf(err) != http.StatusServiceUnavailable || !strings.Contains(err.Error(), "confirm the rules") {
		t.Errorf("before the rules are confirmed, events get %v", err)
	}
	u.contains(u.run(1, "", "status"), `"rules_unconfirmed":["default"]`)
	rules := u.run(0, "", "rules", "get")
	u.contains(u.run(2, rules+"# stale\n", "rules", "put", "--if-version", "1", "-"), `ETag "1-`)
	u.run(0, rules, "rules", "put", "-")
	u.run(0, histories("after", 30), "emit")
	u.background(forward...)
	u.eventually("the new violations are delivered", func() bool { return count(`"key":"after`) == 30 })
	if notices, kept := count("cannot_resume"), count(`"key":"kept`); notices != 1 || count("older disks") != 1 || kept != 20 {
		t.Errorf("the webhook got %d notices, and %d verdicts from before the backup", notices, kept)
	}
	u.eventually("known and new keys are marked", func() bool {
		return strings.Count(u.run(0, "", "verdicts", "--rule", "*"), "state_lost") == 50
	})

	u.contains(u.run(1, "", "status"), `"shards_marking":16`)
	u.run(0, "", "recover", "--stop-marking", "--yes")
	whileStopped(func(*local.Node) {})
	u.run(0, histories("fresh", 1), "emit")
	u.contains(u.run(0, "", "verdicts", "--newest", "1"), `"key":"fresh0"`, `"rules_version":1`, `"time":"20`)
	u.contains(u.run(0, "", "rules"), `"violated":51`)
	if marks := u.run(0, "", "verdicts", "--rule", "*"); strings.Contains(marks, "fresh") {
		t.Error("a new key is marked after --stop-marking")
	}
	u.run(0, "", "recover", "--restored", "--yes")
	u.eventually("a restore declared late marks too", func() bool { return strings.Contains(u.run(0, "", "verdicts", "--rule", "*"), "fresh") })
}

func TestAnUndeclaredBackupAndTheNewerMachinesBothMarkAndLoseNoVerdict(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "4"}})
	old := c.All()
	u.run(0, histories("kept", 5), "emit")
	for _, n := range old {
		n.Kill()
	}
	for _, n := range old {
		u.must(errors.Join(os.CopyFS(n.Dir+".backup", os.DirFS(n.Dir)), n.Start()))
	}
	u.must(c.WaitHealthy(t.Context()))
	for range 3 {
		_, err := c.Add(t.Context())
		u.must(err)
	}
	u.must(c.WaitHealthy(t.Context()))
	u.run(0, histories("newer", 6), "emit")
	for _, n := range old {
		u.must(n.Stop(t.Context()))
	}
	signalNewer := func(signal os.Signal) {
		for _, n := range c.All()[len(old):] {
			u.must(n.Signal(signal))
		}
	}

	signalNewer(syscall.SIGSTOP)
	for _, n := range old {
		u.must(errors.Join(os.RemoveAll(n.Dir), os.Rename(n.Dir+".backup", n.Dir), n.Start()))
	}
	for _, n := range old {
		u.must(n.WaitReady(t.Context()))
	}
	u.run(0, histories("apart", 7), "emit")
	signalNewer(syscall.SIGCONT)
	marks := func(n *local.Node) int {
		return strings.Count(u.run(0, "", "verdicts", "--rule", "*", "--url", n.URL), "state_lost")
	}
	newer := c.All()[len(old)]
	u.eventually("both sides have marked their keys", func() bool { return marks(old[0]) == 12 && marks(newer) == 11 })

	u.contains(u.run(2, "", "salvage", old[0].Dir), "another node")
	for _, n := range old {
		n.Kill()
	}
	salvaged := u.run(0, "", "salvage", old[0].Dir)
	for i := range 7 {
		u.contains(salvaged, fmt.Sprintf(`"key":"apart%d","trigger"`, i), fmt.Sprintf(`"key":"apart%d","open":true`, i))
	}
	for _, n := range old {
		u.must(errors.Join(os.RemoveAll(n.Dir), n.Start()))
	}
	u.must(c.WaitHealthy(t.Context()))
	if got := strings.Count(u.run(0, "", "verdicts", "--outcome", "violated"), `"key":`); got != 11 {
		t.Errorf("the newer side has %d violations", got)
	}
}
