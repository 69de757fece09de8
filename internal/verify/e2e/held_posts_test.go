package e2e

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
)

// In each case the connection's last data comes long after the trigger was sent. The answers come as the node wakes.
func TestATriggerThatWaitsForAPausedNodeGivesItsAnswerNoMoreTime(t *testing.T) {
	t.Parallel()
	const pause = 3 * time.Second
	u := newUser(t)
	options := local.Options{Nodes: 3, Args: []string{"--shards", "4"}}
	options.TLSCert, options.TLSKey = u.certificate()
	c := u.cluster(options)
	awake, frozen := c.Nodes[0].Client(), c.Nodes[2]
	_, err := awake.PutRules(t.Context(), fmt.Appendf(nil, "entity: p\nrules: [{name: r, when: ask, expect: answer, within: %v}]\n", pause-time.Second/2))
	u.must(err)
	line := func(key, eventType string, seq int) []byte {
		return fmt.Appendf(nil, `{"entity":"p","key":%q,"type":%q,"source":"s","seq":%d}`, key, eventType, seq)
	}
	u.eventually("the node has the rules", func() bool { _, err := frozen.Client().Post(t.Context(), line("first", "other", 1)); return err == nil })
	authority, err := os.ReadFile(options.TLSCert)
	u.must(err)
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	config.RootCAs.AppendCertsFromPEM(authority)

	cases := map[string]func(*tls.Conn){
		"closed":             func(conn *tls.Conn) { conn.Close() },
		"closed with no FIN": func(conn *tls.Conn) { _ = conn.CloseWrite() },
		"followed":           func(conn *tls.Conn) { fmt.Fprint(conn, "GET /readyz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n") },
		"in its handshake":   func(*tls.Conn) {},
	}
	ages := map[string]string{"with an age": "Rove-Age: 0.001\r\n", "with none": ""}
	conns := map[string]*tls.Conn{}
	for name := range cases {
		for age := range ages {
			socket, err := net.Dial("tcp", frozen.HTTPAddr)
			u.must(err)
			defer socket.Close()
			if conns[name+", "+age] = tls.Client(socket, config); name != "in its handshake" {
				u.must(conns[name+", "+age].Handshake())
			}
		}
	}
	u.freeze(t, frozen, awake)
	asked := time.Now()
	var senders sync.WaitGroup
	for key, conn := range conns {
		name, age, _ := strings.Cut(key, ", ")
		senders.Go(func() {
			ask := line(key, "ask", 1)
			fmt.Fprintf(conn, "POST /v1/events HTTP/1.1\r\nHost: 127.0.0.1\r\n%sContent-Length: %d\r\n\r\n%s", ages[age], len(ask), ask)
			time.Sleep(time.Until(asked.Add(pause - time.Second/5)))
			cases[name](conn)
			if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				answer.Body.Close()
			}
		})
	}
	time.Sleep(pause)
	u.must(frozen.Signal(syscall.SIGCONT))
	senders.Wait()
	time.Sleep(time.Second / 2) // a first try that is taken is to come before the next
	for key := range conns {
		_, err := awake.SendEmitted(t.Context(), line(key, "ask", 1), asked)
		u.must(err)
		_, err = awake.Send(t.Context(), line(key, "answer", 2))
		u.must(err)
	}
	for key := range conns {
		u.eventually("the key has a verdict", func() bool {
			m, err := awake.Monitor(t.Context(), "p", key)
			if err == nil && len(m.Verdicts) > 0 && m.Verdicts[0].Reason != verdict.Overdue {
				t.Errorf("%s: the verdict is %v", key, m.Verdicts[0].Outcome)
			}
			return err == nil && len(m.Verdicts) > 0
		})
	}
}
