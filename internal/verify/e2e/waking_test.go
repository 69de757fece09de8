package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

// freeze stops a node, and waits until another calls it down.
func (u *user) freeze(t *testing.T, frozen *local.Node, awake *apiclient.Client) {
	u.must(frozen.Signal(syscall.SIGSTOP))
	u.eventually("the node stands still", func() bool { // its threads run on for a moment after the signal
		state, err := awake.Cluster(t.Context())
		return err == nil && slices.ContainsFunc(state.Nodes, func(n schema.Node) bool { return n.Addr == frozen.PeerAddr && n.State == "down" })
	})
}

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
	u.freeze(t, frozen, awake)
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

// The pause catches the answers at every stage: in their sockets, half read, and on their way to the core.
func TestATimelyAnswerCountsWhereverAPauseCatchesIt(t *testing.T) {
	t.Parallel()
	const within, pauses, answers = time.Second, 4, 32
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "4"}})
	awake, frozen := c.Nodes[0].Client(), c.Nodes[2]
	_, err := awake.PutRules(t.Context(), fmt.Appendf(nil, "entity: p\nrules: [{name: r, when: ask, expect: answer, within: %v}]\n", within))
	u.must(err)
	line := func(key int, eventType string, seq int) []byte {
		return fmt.Appendf(nil, `{"entity":"p","key":"%d","type":%q,"source":"s","seq":%d}`+"\n", key, eventType, seq)
	}
	var timely []int
	for first := 0; first < pauses*answers; first += answers {
		u.eventually("the node takes events", func() bool { _, err := frozen.Client().Post(t.Context(), line(-1, "other", 1)); return err == nil })
		var asks []byte
		var conns [answers]net.Conn
		for i := range conns {
			conns[i], err = net.Dial("tcp", frozen.HTTPAddr)
			u.must(err)
			asks = append(asks, line(first+i, "ask", 1)...)
		}
		asked := time.Now()
		u.eventually("the triggers are stored", func() bool { _, err := awake.Post(t.Context(), asks); return err == nil })
		for i, conn := range conns {
			body := line(first+i, "answer", 2)
			_, err = fmt.Fprintf(conn, "POST /v1/events HTTP/1.1\r\nHost: rove\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
			u.must(err)
		}
		inTime := time.Since(asked) < within
		u.must(frozen.Signal(syscall.SIGSTOP))
		time.Sleep(within * 3 / 2)
		u.must(frozen.Signal(syscall.SIGCONT))
		for i, conn := range conns {
			if status, _ := bufio.NewReader(conn).ReadString('\n'); inTime && strings.Contains(status, "200") {
				timely = append(timely, first+i)
			}
			conn.Close()
		}
		time.Sleep(time.Second) // for a round of watermarks. Pauses with none between them add up to one silence, which counts for only 6 s
	}
	if len(timely) == 0 {
		t.Fatal("no answer was sent in time and acknowledged")
	}
	for _, key := range timely {
		u.eventually("the key has a verdict", func() bool {
			m, err := awake.Monitor(t.Context(), "p", strconv.Itoa(key))
			if err != nil || len(m.Verdicts) == 0 {
				return false
			}
			if v := m.Verdicts[0]; v.Outcome != verdict.Satisfied {
				t.Errorf("key %d is %v, %v", key, v.Outcome, v.Reason)
			}
			return true
		})
	}
}
