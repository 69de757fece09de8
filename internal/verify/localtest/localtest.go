// Package localtest helps tests of senders to get verdicts from a real local cluster.
package localtest

import (
	"bufio"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	_ "rove.example/rove/internal/verify/nospool" // keeps rings in memory
)

// Start starts three nodes, with the given rules and extra arguments, until the test ends.
func Start(t *testing.T, rules string, args ...string) *local.Cluster {
	t.Helper()
	cluster := local.StartTest(t, local.Options{Nodes: 3, Args: args})
	if _, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte(rules)); err != nil {
		t.Fatal(err)
	}
	return cluster
}

// StartService runs a process that sends to a node until the test ends, and returns the URL that it prints.
func StartService(t *testing.T, node *local.Node, binary string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), binary, args...)
	cmd.Env, cmd.Stderr = []string{"ROVE_URL=" + node.URL, "ROVE_SPOOL=" + os.Getenv("ROVE_SPOOL")}, os.Stderr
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

// Want waits until a node shows a verdict of the rule for the parcel, and checks its outcome.
func Want(t *testing.T, node *local.Node, parcel, rule string, want verdict.Outcome) {
	t.Helper()
	if v := Verdict(t, node, parcel, rule); v.Outcome != want {
		t.Errorf("%s for %s is %v, want %v: %s", rule, parcel, v.Outcome, want, v.Message)
	}
}

// Verdict waits for a parcel's first verdict of a rule.
func Verdict(t *testing.T, node *local.Node, parcel, rule string) verdict.Verdict {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		monitor, err := node.Client().Monitor(t.Context(), "parcel", parcel)
		for _, v := range monitor.Verdicts {
			if v.Rule == rule {
				return v
			}
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s has no verdict of %s: %+v, %v", parcel, rule, monitor, err)
		}
	}
}

// AwaitConnector waits until the cluster knows of a connector.
func AwaitConnector(t *testing.T, node *local.Node) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		answer, err := node.Client().Do(t.Context(), http.MethodGet, "/v1/connectors", nil)
		if err == nil && strings.Contains(string(answer), `"unnamed"`) {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("no connector is known: %s, %v", answer, err)
		}
	}
}
