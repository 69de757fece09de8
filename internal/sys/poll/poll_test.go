package poll

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

// lines echoes whole lines, and pauses after one that says so.
type lines struct {
	conn   *Conn
	paused chan struct{}
	closed chan error
}

func (l *lines) Data(unused []byte) (used int, err error) {
	for {
		line, _, whole := bytes.Cut(unused[used:], []byte("\n"))
		if !whole {
			return used, nil
		}
		used += len(line) + 1
		switch string(line) {
		case "pause":
			l.conn.Pause()
			l.paused <- struct{}{}
			return used, nil
		case "fail":
			return used, io.ErrNoProgress
		}
		l.conn.Write(line, []byte("\n"))
	}
}

func (l *lines) Closed(cause error) { l.closed <- cause }

func serve(t *testing.T, alreadyRead string) (*Poller, *lines, net.Conn) {
	t.Helper()
	p, err := Start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	l, client := serveOn(t, p, alreadyRead)
	return p, l, client
}

func serveOn(t *testing.T, p *Poller, alreadyRead string) (*lines, net.Conn) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	t.Cleanup(func() { _ = client.Close() })
	must(client.SetDeadline(time.Now().Add(time.Minute)))
	accepted, err := listener.Accept()
	must(err)
	l := &lines{paused: make(chan struct{}, 1), closed: make(chan error, 1)}
	l.conn, err = p.Adopt(accepted)
	must(err)
	l.conn.Serve(l, []byte(alreadyRead))
	return l, client
}

func exchange(t *testing.T, client net.Conn, send, want string) {
	t.Helper()
	if _, err := io.WriteString(client, send); err != nil {
		t.Fatal(err)
	}
	got := make([]byte, len(want))
	if _, err := io.ReadFull(client, got); err != nil || string(got) != want {
		t.Fatalf("got %.40q, want %.40q: %v", got, want, err)
	}
}

func TestUnusedBytesAreOfferedAgain(t *testing.T) {
	_, _, client := serve(t, "one\ntw")
	exchange(t, client, "", "one\n")
	exchange(t, client, "o\nthr", "two\n")
	exchange(t, client, "ee\n", "three\n")
}

func TestWritesWaitForASlowReader(t *testing.T) {
	_, l, client := serve(t, "")
	text := string(bytes.Repeat([]byte("0123456789abcde\n"), 1<<20))
	exchange(t, client, text, text) // the whole is written before any is read
	exchange(t, client, "end\n", "end\n")
	if n := l.conn.Unsent(); n != 0 {
		t.Errorf("%d bytes are still unsent", n)
	}
}

func TestPausedConnectionGoesOnWhereItStopped(t *testing.T) {
	p, l, client := serve(t, "pause\nkept\n")
	<-l.paused
	exchange(t, client, "later\n", "")
	p.Post(func() {
		l.conn.Write(nil, []byte("first\n"))
		l.conn.Resume()
	})
	exchange(t, client, "", "first\nkept\nlater\n")
}

func TestHandlerHearsWhyItWasClosed(t *testing.T) {
	_, l, client := serve(t, "")
	exchange(t, client, "fail\n", "")
	if cause := <-l.closed; !errors.Is(cause, io.ErrNoProgress) {
		t.Errorf("after a handler's error: %v", cause)
	}
	_, l, client = serve(t, "")
	_ = client.Close()
	if cause := <-l.closed; !errors.Is(cause, io.EOF) {
		t.Errorf("after a hang-up: %v", cause)
	}
}
