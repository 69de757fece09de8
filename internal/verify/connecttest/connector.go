// Package connecttest runs connectors as processes, and an imitation of Kafka for them to read.
package connecttest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

// Connector is a process of `rove connect`.
type Connector struct {
	*os.Process
	// Dir is its working directory.
	Dir string

	t       testing.TB
	cmd     *exec.Cmd
	metrics *apiclient.Client
}

// Start runs a connector until the test ends.
func Start(t testing.TB, mapping string, nodes ...string) *Connector {
	t.Helper()
	c, metrics := &Connector{t: t, Dir: t.TempDir()}, Address(t)
	Check(t, os.WriteFile(filepath.Join(c.Dir, "mapping.yaml"), []byte(mapping), 0o600))
	c.cmd = exec.CommandContext(t.Context(), local.Build(t), "connect", "mapping.yaml", "--url", strings.Join(nodes, ","), "--metrics", metrics)
	c.cmd.Dir, c.cmd.Stderr = c.Dir, t.Output()
	// In the test's process group, the kernel would wake a frozen connector once the shell that started the test has gone.
	c.cmd.SysProcAttr = local.ProcessAttributes()
	Check(t, c.cmd.Start())
	t.Cleanup(func() { _ = c.cmd.Wait() })
	client, err := apiclient.New(apiclient.Config{URLs: []string{metrics}})
	Check(t, err)
	c.Process, c.metrics = c.cmd.Process, client
	return c
}

// Stop ends the connector as a service manager would, and checks that it exits with 0. It returns its CPU time.
func (c *Connector) Stop() time.Duration {
	c.t.Helper()
	Check(c.t, c.Signal(syscall.SIGTERM))
	Check(c.t, c.cmd.Wait())
	return c.cmd.ProcessState.UserTime() + c.cmd.ProcessState.SystemTime()
}

// Crash kills the connector, and waits until it is gone.
func (c *Connector) Crash() {
	c.t.Helper()
	Check(c.t, c.Kill())
	_ = c.cmd.Wait() // it says that it was killed
}

// ShowStacks ends the connector, if it still runs, with its goroutines in the test's log.
func (c *Connector) ShowStacks() {
	_, _ = c.Signal(syscall.SIGQUIT), c.Signal(syscall.SIGCONT)
	_ = c.cmd.Wait()
	c.t.Logf("connector %d: %v", c.Pid, c.cmd.ProcessState)
}

// Metric returns the sum over all sources of rove_connect_NAME, or 0 while the connector starts.
func (c *Connector) Metric(name string) (sum float64) {
	all, _ := c.metrics.Metrics(c.t.Context())
	for series, value := range all {
		if strings.HasPrefix(series, "rove_connect_"+name+"{") {
			sum += value
		}
	}
	return sum
}

// Address reserves one on loopback.
func Address(t testing.TB) string { return fmt.Sprintf("127.0.0.1:%d", local.Port(t)) }

// Await waits for a condition.
func Await(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

// Verdicts waits until a cluster has at least so many verdicts, and returns all.
func Verdicts(t testing.TB, cluster *local.Cluster, least int) (all []verdict.Verdict) {
	t.Helper()
	client, err := cluster.Client()
	Check(t, err)
	defer client.Close()
	defer func() { t.Logf("the cluster has %d verdicts", len(all)) }()
	Await(t, fmt.Sprint(least, " verdicts"), func() bool {
		all = nil
		_, err := client.EachVerdict(t.Context(), apiclient.Query{}, func(v *verdict.Verdict) { all = append(all, *v) })
		return err == nil && len(all) >= least
	})
	return all
}

// Check ends the test at an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
