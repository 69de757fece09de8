package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

func TestANodeThatWakesLateMarksNoKeyThatWasJudged(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "4"}})
	awake, frozen := c.Nodes[0].Client(), c.Nodes[2]
	_, err := awake.PutRules(t.Context(), []byte("entity: p\nends: [done]\nretain: 10s\nrules: [{name: r, never: lost}]\n"))
	u.must(err)
	done := func(key string) []byte {
		return fmt.Appendf(nil, `{"entity":"p","key":%q,"type":"done","source":"s","seq":1}`, key)
	}
	posted := func(n *local.Node, key string) func() bool {
		return func() bool { _, err := n.Client().Post(t.Context(), done(key)); return err == nil }
	}
	forgotten := func() bool {
		_, err := awake.Monitor(t.Context(), "p", "k")
		refusal, ok := errors.AsType[*apiclient.Error](err)
		return ok && refusal.Status == http.StatusNotFound
	}
	u.eventually("the node has the rules", posted(frozen, "before"))
	u.must(frozen.Signal(syscall.SIGSTOP))
	u.eventually("the node stands still", func() bool { // its threads run on for a moment after the signal
		state, err := awake.Cluster(t.Context())
		return err == nil && slices.ContainsFunc(state.Nodes, func(n schema.Node) bool { return n.Addr == frozen.PeerAddr && n.State == "down" })
	})
	conn, err := net.Dial("tcp", frozen.HTTPAddr)
	u.must(err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "POST /v1/events HTTP/1.1\r\nHost: rove\r\nContent-Length: %d\r\n\r\n%s", len(done("k")), done("k"))
	u.must(err)
	u.eventually("another node has taken the event", posted(c.Nodes[0], "k"))
	u.eventually("the key has expired", forgotten)

	u.must(frozen.Signal(syscall.SIGCONT))
	status, err := bufio.NewReader(conn).ReadString('\n')
	if err == nil && !strings.Contains(status, "503") {
		t.Errorf("the old post got %q", status)
	}
	u.eventually("the node takes events again", posted(frozen, "after"))
	u.eventually("the key is still forgotten", forgotten)
}
