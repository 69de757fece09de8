package main

import (
	_ "embed"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
)

//go:embed rules.yaml
var rules string

func TestGoodAndRacingParcels(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "parcels")
	if out, err := exec.Command("go", "build", "-o", binary, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	nodes := localtest.Start(t, rules).Nodes
	depotURL := localtest.StartService(t, nodes[0], binary,
		"-customs", localtest.StartService(t, nodes[1], binary, "customs"),
		"-payments", localtest.StartService(t, nodes[2], binary, "payments"), "depot")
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
