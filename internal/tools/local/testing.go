package local

import (
	"context"
	"net/netip"
)

// TB is the part of testing.TB that this package uses.
type TB interface {
	Helper()
	Fatalf(format string, args ...any)
	Errorf(format string, args ...any)
	Logf(format string, args ...any)
	Failed() bool
	Cleanup(func())
	TempDir() string
	Context() context.Context
}

// StartTest starts a cluster that ends with the test. A node that crashed
// fails the test, and a failed test shows the end of each node's log.
func StartTest(tb TB, o Options) *Cluster {
	tb.Helper()
	if o.Binary == "" {
		o.Binary = Build(tb)
	}
	c, err := Start(tb.Context(), o)
	if err != nil {
		tb.Fatalf("starting a cluster: %v", err)
	}
	tb.Cleanup(func() {
		for _, n := range c.All() {
			if err := n.Crashed(); err != nil {
				tb.Errorf("%v", err)
			} else if tb.Failed() {
				tb.Logf("log of %s:\n%s", n.Name, n.LogTail())
			}
		}
		if err := c.Close(); err != nil {
			tb.Errorf("closing the cluster: %v", err)
		}
	})
	return c
}

// Port reserves a port of 127.0.0.1 until the test ends. No connection takes it while the test's server is down.
func Port(tb TB) int {
	tb.Helper()
	p, err := reserveAny()
	if err != nil {
		tb.Fatalf("reserving a port: %v", err)
	}
	tb.Cleanup(p.release)
	return int(netip.MustParseAddrPort(p.addr).Port())
}
