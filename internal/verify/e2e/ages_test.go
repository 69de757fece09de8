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

func TestAnAnswerCountsByTheAgesThatPostsState(t *testing.T) {
	t.Parallel()
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "4"}})
	node := c.Nodes[0].Client()
	_, err := node.PutRules(t.Context(), []byte("entity: p\nrules: [{name: r, when: ask, expect: answer, within: 1s}]\n"))
	u.must(err)
	asked := time.Now()
	answered := map[string]time.Time{"timely": asked.Add(100 * time.Millisecond), "late": asked.Add(3 * time.Second)}
	time.Sleep(time.Until(answered["late"]))
	for key, want := range map[string]verdict.Outcome{"timely": verdict.Satisfied, "late": verdict.Inconclusive} {
		const line = `{"entity":"p","key":%q,"type":%q,"source":"s","seq":%d}`
		_, err = c.Nodes[1].Client().SendEmitted(t.Context(), fmt.Appendf(nil, line, key, "answer", 2), answered[key])
		u.must(err)
		_, err = node.SendEmitted(t.Context(), fmt.Appendf(nil, line, key, "ask", 1), asked)
		u.must(err)
		u.eventually("the key has a verdict", func() bool {
			m, err := node.Monitor(t.Context(), "p", key)
			if err == nil && len(m.Verdicts) > 0 && m.Verdicts[0].Outcome != want {
				t.Errorf("the %s answer is %v", key, m.Verdicts[0].Outcome)
			}
			return err == nil && len(m.Verdicts) > 0
		})
	}
}
