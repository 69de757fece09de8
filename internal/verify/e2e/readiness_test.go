package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

func TestNodeThatHearsNoPeerIsNotReadyUntilTheyReturn(t *testing.T) {
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}})
	node := c.Nodes[0].Client()
	for _, peer := range c.Nodes[1:] {
		u.must(peer.Signal(syscall.SIGSTOP))
	}
	u.eventually("the node is not ready", func() bool { return apiclient.StatusOf(node.Ready(t.Context())) == http.StatusServiceUnavailable })
	_, err := node.Post(t.Context(), []byte(histories("P", 1)))
	u.contains(fmt.Sprint(err), "no answer from 2 of the 2")
	for _, peer := range c.Nodes[1:] {
		u.must(peer.Signal(syscall.SIGCONT))
	}
	u.must(c.WaitHealthy(t.Context()))
	u.run(0, histories("P", 1), "emit", "--url", c.Nodes[0].URL)
}

func TestCrowdOfConnectionsLeavesDescriptorsForFilesAndProbes(t *testing.T) {
	const limit = 512
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}, Prepare: func(n *local.Node) error {
		n.Wrap = []string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, limit)}
		return nil
	}})
	node := c.Nodes[0]
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", node.HTTPAddr)
		u.must(err)
		t.Cleanup(func() { _ = conn.Close() })
		u.must(conn.SetDeadline(time.Now().Add(time.Minute)))
		return conn
	}
	call := func(path string) (status int, kept bool) {
		conn := dial()
		_, err := fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: rove\r\n\r\n", path)
		u.must(err)
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		u.must(err)
		if resp.Close {
			u.must(resp.Body.Close())
		}
		return resp.StatusCode, !resp.Close
	}
	open := 0
	for range limit {
		status, kept := call("/readyz")
		if status != http.StatusOK {
			t.Fatalf("with %d connections open, a probe got %d", open, status)
		}
		if kept {
			open++
		}
	}
	if open < limit/4 || open > limit/2 {
		t.Errorf("%d connections stayed open", open)
	}
	u.eventually("a stream is refused", func() bool {
		status, _ := call("/v1/verdicts?follow=true")
		return status == http.StatusTooManyRequests
	})
	u.run(0, histories("P", 100), "emit", "--url", node.URL)

	for range limit { // these send nothing, and so can't be answered and closed
		dial()
	}
	u.eventually("the node refuses callers", func() bool { return strings.Contains(node.LogTail(), "too many connections") })
	u.must(c.Nodes[1].Restart(t.Context()))
	u.run(0, histories("Q", 2000), "emit", "--url", c.Nodes[1].URL)
	u.must(node.Crashed())
}
