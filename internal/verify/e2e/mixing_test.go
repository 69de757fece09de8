package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/load"
)

// buildNextRelease builds this code with the next format's number.
func (u *user) buildNextRelease() (binary string) {
	source, err := filepath.Abs("../../model/cluster/format.go")
	u.must(err)
	text, err := os.ReadFile(source)
	u.must(err)
	dir := u.TempDir()
	next := strings.Replace(string(text), fmt.Sprint("\tFormat = ", cluster.Format), fmt.Sprint("\tFormat = ", cluster.Format+1), 1)
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{source: filepath.Join(dir, "format.go")}})
	u.must(err)
	u.must(os.WriteFile(filepath.Join(dir, "format.go"), []byte(next), 0o600))
	u.must(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	binary = filepath.Join(dir, "rove")
	build := exec.CommandContext(u.Context(), "go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary, "../../../cmd/rove")
	if output, err := build.CombinedOutput(); err != nil {
		u.Fatalf("%v: %s", err, output)
	}
	return binary
}

// roll restarts nodes in turn with a binary.
func (u *upgrade) roll(binary string, nodes ...*local.Node) {
	u.install(binary)
	for _, n := range nodes {
		n.Kill()
		u.must(n.Restart(u.Context()))
		u.must(u.WaitHealthy(u.Context()))
	}
}

func (u *upgrade) wantFormat(want int) {
	u.Helper()
	for _, n := range u.Nodes {
		u.eventually(fmt.Sprint(n.Name, " has format ", want), func() bool {
			state, err := n.Client().Cluster(u.Context())
			mark, _ := os.ReadFile(filepath.Join(n.Dir, "store", "FORMAT"))
			return err == nil && state.Format == uint64(want) && string(mark) == fmt.Sprintf("rove store %d\n", want)
		})
	}
}

func TestAClusterRollsForwardAndBackUnderLoadUntilItIsFinalized(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds a second binary")
	}
	u := &upgrade{user: newUser(t), link: filepath.Join(t.TempDir(), "rove")}
	this, next := u.binary, u.buildNextRelease()
	u.start(this)
	loader, output := u.background("load", "--rate=500", "--live=500", "--processes=10", "--warmup=0s", "--duration=30s", "--settle=60s")

	u.roll(next, u.Nodes[:3]...)
	u.contains(u.run(2, "", "upgrade", "finalize"), "still run the older release: ")
	u.roll(next, u.Nodes[3:]...)
	u.wantFormat(cluster.Format)
	u.roll(this, u.Nodes...)
	u.roll(next, u.Nodes...)
	u.run(0, "", "upgrade", "finalize")
	u.wantFormat(cluster.Format + 1)
	u.roll(next, u.Nodes[0])

	err := loader.Wait()
	var report load.Report
	if json.Unmarshal([]byte(output()), &report) != nil || err != nil || report.Faults() > 0 || report.Unacknowledged > 0 || report.Verdicts.Inconclusive > 0 {
		t.Fatalf("the load ended with %v:\n%.2000s", err, output())
	}

	// The older release now refuses its disk, and with an empty one it says why it can't join.
	late := u.Nodes[4]
	late.Kill()
	u.install(this)
	u.must(late.Start())
	u.eventually("the node refuses its disk", u.logs(late, "but this version of rove reads only formats"))
	late.Kill()
	u.must(os.RemoveAll(late.Dir))
	u.must(late.Start())
	u.eventually("the node tells its callers", func() bool {
		_, err := late.Client().Cluster(u.Context())
		return err != nil && strings.Contains(err.Error(), "upgrade it")
	})
}
