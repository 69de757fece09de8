package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/local"
)

func TestNodesAreRemovedWhetherTheyRunOrNot(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 5, Args: []string{"--shards", "64"}})
	u.run(0, histories("P", 200), "emit")
	before := strings.Count(u.run(0, "", "verdicts"), `"outcome"`)
	u.contains(u.run(2, "", "node", "remove", "n9"), `no node "n9"`)

	// This one would keep its seats for five minutes, and its vote for an hour.
	u.must(c.Nodes[4].StopForRestart(t.Context()))
	u.contains(u.run(0, "", "node", "remove", "n5", "--timeout", "2m"), "n5 has left")
	u.run(0, "", "status")

	u.contains(u.run(0, "", "node", "remove", "n4", "--timeout", "2m"), "n4 has left")
	u.eventually("n4 exits", func() bool { return !c.Nodes[3].Running() })
	u.contains(fmt.Sprint(c.Nodes[3].Crashed()), "exit status 3", "handed everything over")
	c.Nodes[3].Kill()
	u.contains(u.run(2, "", "node", "remove", "n3"), "fewer than three")

	var status struct{ Disks map[string]schema.Disk }
	u.must(c.WaitHealthy(t.Context()))
	u.must(json.Unmarshal([]byte(u.run(0, "", "status")), &status))
	if len(status.Disks) != 3 || status.Disks["n1"].Room == 0 {
		t.Errorf("the disks are %+v", status.Disks)
	}
	c.Nodes[2].Kill()
	if after := strings.Count(u.run(0, "", "verdicts"), `"outcome"`); after != before || before < 200 {
		t.Errorf("there were %d verdicts, and are %d", before, after)
	}
}

func TestRemovingTheNodeThatIsAskedEndsSoon(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 4, Args: []string{"--shards", "16"}})
	// The node may answer once more as it leaves, so a proxy stands for one that is gone by then.
	target, err := url.Parse(c.Nodes[3].URL)
	u.must(err)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/cluster" {
			panic(http.ErrAbortHandler)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	u.contains(u.run(2, "", "node", "remove", "n4", "--url", proxy.URL), "the --url of a node that stays")
	u.eventually("n4 exits", func() bool { return !c.Nodes[3].Running() })
	c.Nodes[3].Kill()
	u.contains(u.run(0, "", "node", "remove", "n4", "--timeout", "2m"), "n4 has left")
}

func TestAShortLivedNodesDeathIsNoProblem(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}})
	guest, err := c.Add(t.Context(), "--no-shards")
	u.must(err)
	u.must(c.WaitHealthy(t.Context()))
	guest.Kill()
	u.eventually("it is down", func() bool { return u.describe(c.Nodes[0], guest).State == "down" })
	u.run(0, "", "status")
}

// systemd does not run here. The test runs the unit's command against an imitation of systemctl, and then sends SIGTERM as systemd would.
func TestTheUnitKeepsSeatsOverARebootAndNotAShutdown(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 4, Args: []string{"--shards", "16"}})
	unit, err := os.ReadFile("../../../deploy/rove.service")
	u.must(err)
	script := strings.ReplaceAll(string(regexp.MustCompile(`(?m)^ExecStop=.*? -c '(.*)'$`).FindSubmatch(unit)[1]), "$$", "$")
	for _, job := range [][2]string{{"reboot", "stopping for a restart"}, {"poweroff", "handed everything over"}} {
		dir, n := t.TempDir(), c.Nodes[3]
		u.must(os.WriteFile(filepath.Join(dir, "jobs"), []byte("JOB UNIT TYPE STATE\n91 "+job[0]+".target   start waiting\n"), 0o600))
		stop := exec.CommandContext(t.Context(), "sh", "-c", "systemctl() { cat jobs; }; "+script)
		stop.Dir, stop.Env = dir, append(os.Environ(), fmt.Sprint("MAINPID=", n.PID()))
		_ = stop.Run() // the unit ignores its exit code
		u.must(n.Stop(t.Context()))
		u.contains(n.LogTail(), job[1])
		u.must(n.Restart(t.Context()))
		u.must(c.WaitHealthy(t.Context()))
	}
}
