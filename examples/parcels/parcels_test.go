package main

import (
	"bufio"
	_ "embed"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/local/localtest"
	"rove.example/rove/internal/verdict"
)

//go:embed rules.yaml
var rules string

// startService runs a service as a process until the test ends, and returns its URL.
func startService(t *testing.T, binary, node string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), binary, args...)
	cmd.Env, cmd.Stderr = []string{"ROVE_URL=" + node}, os.Stderr
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	url, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(url)
}

func TestGoodAndRacingParcels(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "parcels")
	if out, err := exec.Command("go", "build", "-o", binary, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	nodes := localtest.Start(t, rules).Nodes
	depotURL := startService(t, binary, nodes[0].URL,
		"-customs", startService(t, binary, nodes[1].URL, "customs"),
		"-payments", startService(t, binary, nodes[2].URL, "payments"), "depot")
	for _, path := range []string{"/release/good", "/express/racing"} {
		response, err := http.Post(depotURL+path, "", nil)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("%s: %v, %v", path, response, err)
		}
		response.Body.Close()
	}
	localtest.Want(t, nodes[0], "good", "release-order", verdict.Satisfied)
	localtest.Want(t, nodes[0], "racing", "release-order", verdict.Violated)
}
