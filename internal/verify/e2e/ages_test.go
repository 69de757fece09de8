package e2e

import (
	"bufio"
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
)

// The kernel dates only a socket's last byte, so the answer counts by the age that its retry states.
func TestATimelyAnswerCountsThoughItsClientWritesOnIntoAPause(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "4"}})
	awake, frozen := c.Nodes[0].Client(), c.Nodes[2]
	_, err := awake.PutRules(t.Context(), []byte("entity: p\nrules: [{name: r, when: ask, expect: answer, within: 1s}]\n"))
	u.must(err)
	line := func(eventType string, seq int) []byte {
		return fmt.Appendf(nil, `{"entity":"p","key":"k","type":%q,"source":"s","seq":%d}`, eventType, seq)
	}
	u.eventually("the node takes events", func() bool { _, err := frozen.Client().Post(t.Context(), line("other", 1)); return err == nil })
	u.freeze(t, frozen, awake)
	conn, err := net.Dial("tcp", frozen.HTTPAddr)
	u.must(err)
	defer conn.Close()
	write := func(body []byte) {
		_, err := fmt.Fprintf(conn, "POST /v1/events HTTP/1.1\r\nHost: rove\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
		u.must(err)
	}
	u.eventually("the trigger is stored", func() bool { _, err := awake.Post(t.Context(), line("ask", 2)); return err == nil })
	emitted := time.Now()
	write(line("answer", 3))
	time.Sleep(2 * time.Second)
	write(line("other", 4))
	u.must(frozen.Signal(syscall.SIGCONT))
	_, _ = bufio.NewReader(conn).ReadString('\n')
	u.eventually("the answer is stored", func() bool {
		_, err := awake.SendEmitted(t.Context(), line("answer", 3), emitted)
		return err == nil
	})
	u.eventually("the key has a verdict", func() bool {
		m, err := awake.Monitor(t.Context(), "p", "k")
		if err != nil || len(m.Verdicts) == 0 {
			return false
		}
		if v := m.Verdicts[0]; v.Outcome != verdict.Satisfied {
			t.Errorf("the trigger is %v", v.Reason)
		}
		return true
	})
}
