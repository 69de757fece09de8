package local

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAReservedPortIsNotGivenTwice(t *testing.T) {
	p, err := reserveAny()
	if err != nil {
		t.Fatal(err)
	}
	defer p.release()
	number := p.claim.LocalAddr().(*net.UDPAddr).Port
	if _, err := reservePort(number); err == nil {
		t.Errorf("port %d was reserved twice", number)
	}
}

func TestStartShowsTheLogOfANodeThatExits(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "failing")
	if err := os.WriteFile(binary, []byte("#!/bin/sh\necho \"no room for $3\"\nexit 2\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	if _, err := Start(t.Context(), Options{Binary: binary}); err == nil || !strings.Contains(err.Error(), "no room for n") {
		t.Errorf("got %v", err)
	}
}

func TestNodesJoinStopAndComeBack(t *testing.T) {
	c := StartTest(t, Options{Nodes: 3, Args: []string{"--shards", "32"}})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	fourth, err := c.Add(t.Context())
	must(err)
	first := c.Nodes[0]
	before := first.PID()
	must(first.Stop(t.Context()))
	if first.Running() || first.Crashed() != nil {
		t.Errorf("after Stop: running %v, crashed %v", first.Running(), first.Crashed())
	}
	must(c.WaitHealthy(t.Context()))
	must(first.Restart(t.Context()))
	state, err := fourth.Client().Cluster(t.Context())
	must(err)
	if len(state.Nodes) != 4 || first.PID() == before {
		t.Errorf("pid %d, then %d, in %+v", before, first.PID(), state)
	}
}
