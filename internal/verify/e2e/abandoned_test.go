package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"rove.example/rove/internal/tools/local"
)

func TestAPutThatWasGivenUpNeverUndoesALaterOne(t *testing.T) {
	t.Parallel()
	const older, newer = "entity: p\nrules: []\n", "entity: p\nrules: [{name: r, never: lost}]\n"
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "4"}})
	for _, frozen := range c.Nodes[1:] {
		u.must(frozen.Signal(syscall.SIGSTOP))
		conn, err := net.Dial("tcp", frozen.HTTPAddr)
		u.must(err)
		_, err = fmt.Fprintf(conn, "PUT /v1/rules HTTP/1.1\r\nHost: rove\r\nContent-Length: %d\r\n\r\n%s", len(older), older)
		u.must(err)
		u.must(conn.Close())
		u.eventually("newer rules are stored", func() bool {
			_, err := c.Nodes[0].Client().PutRules(t.Context(), []byte(newer))
			return err == nil
		})
		u.must(frozen.Signal(syscall.SIGCONT))
		u.must(c.WaitHealthy(t.Context()))
		if text, err := frozen.Client().Rules(t.Context()); err != nil || string(text) != newer {
			t.Fatalf("the rules are %q (%v)", text, err)
		}
	}
}

func TestSubscribersTakeOneDescriptorEach(t *testing.T) {
	t.Parallel()
	const subscribers = 100
	u := newUser(t)
	node := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "4"}}).Nodes[0]
	open := func() int {
		descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.PID()))
		if err != nil {
			t.Skip(err)
		}
		return len(descriptors)
	}
	before := open()
	for range subscribers {
		conn, err := net.Dial("tcp", node.HTTPAddr)
		u.must(err)
		t.Cleanup(func() { _ = conn.Close() })
		_, err = fmt.Fprint(conn, "GET /v1/verdicts?follow=true HTTP/1.1\r\nHost: rove\r\n\r\n")
		u.must(err)
		status, err := bufio.NewReader(conn).ReadString('\n')
		if err != nil || !strings.Contains(status, http.StatusText(http.StatusOK)) {
			t.Fatalf("a subscriber got %q (%v)", status, err)
		}
	}
	if taken := open() - before; taken > subscribers*3/2 {
		t.Errorf("%d subscribers took %d descriptors", subscribers, taken)
	}
}
