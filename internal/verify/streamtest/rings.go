package streamtest

import (
	"bufio"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"testing"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/drain"
	_ "rove.example/rove/internal/verify/nospool" // keeps rings in memory
)

// Spool returns a new directory for rings, which is removed when the test ends.
func Spool(tb testing.TB) string {
	dir, err := os.MkdirTemp("/dev/shm", "rove-test-")
	if err != nil {
		tb.Skip("there is no tmpfs for rings:", err)
	}
	tb.Cleanup(func() { os.RemoveAll(dir) })
	return dir
}

// Drain delivers the rings in a directory to the node, until stop or the test's end.
func (n *Node) Drain(tb testing.TB, dir string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	wait, err := agent.New(ctx, slog.New(slog.NewTextHandler(tb.Output(), nil))).Watch([]agent.Place{{Prefix: dir + "/"}}, agent.WithToken("", n.Itself()))
	if err != nil {
		tb.Fatal(err)
	}
	stop = func() {
		cancel()
		wait()
	}
	tb.Cleanup(stop)
	return stop
}

// Itself is the node for a drainer in this process.
func (n *Node) Itself() []drain.Node {
	return []drain.Node{{Name: "streamtest", Dial: func(context.Context) (*clientproto.Conn, error) {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.down {
			return nil, errDown
		}
		near, far, err := Pair()
		if err != nil {
			return nil, err
		}
		conn := &clientproto.Conn{Conn: near, Reader: bufio.NewReader(near)}
		n.conns = append(n.conns, conn)
		_, _ = conn.Write(clientproto.AppendDeciding(nil, n.deciding)) // the first read fails too
		go n.serve(conn)
		return &clientproto.Conn{Conn: far, Reader: bufio.NewReader(far), Greeting: n.greeting, Clocks: true, Ages: true}, nil
	}}}
}

// serveLine serves a pump.
func (n *Node) serveLine(w http.ResponseWriter) {
	n.mu.Lock()
	if n.down {
		n.mu.Unlock()
		http.Error(w, errDown.Error(), http.StatusServiceUnavailable)
		return
	}
	conn, err := clientproto.AcceptLine(w)
	if err == nil {
		n.lines = append(n.lines, conn)
	}
	n.mu.Unlock()
	if err == nil {
		n.pumps.ServeLine(context.Background(), conn, n.Itself())
	}
}

// Senders tells for each name that a stream has given whether it has finished.
func (n *Node) Senders() map[string]bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return maps.Clone(n.senders)
}

// CallRoll asks every open stream for all that its ring has. Heard counts the answers.
func (n *Node) CallRoll() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, conn := range n.conns {
		_, _ = conn.Write(clientproto.AppendNumber(nil, clientproto.Roll, 1)) // a broken stream gives no answer
	}
}

// Heard counts the answers to rolls.
func (n *Node) Heard() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.heard
}
