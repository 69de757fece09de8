package node

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/sys/poll"
	"rove.example/rove/internal/verify/short"
)

func TestOnlyAFewRequestsAtATimeHaveLongHeaders(t *testing.T) {
	short.Skip(t)
	for name, start := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		t.Run(name, func(t *testing.T) {
			server, closed := meteredServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				_ = http.NewResponseController(w).Flush()
				<-r.Context().Done()
			}))
			start(server)
			var last io.Closer
			want := func(taken bool, headerBytes int) {
				t.Helper()
				r, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL, strings.NewReader(strings.Repeat("b", 100_000)))
				r.Header.Set("Filler", strings.Repeat("h", headerBytes))
				answer, err := server.Client().Do(r) //nolint:bodyclose // the test's context ends it
				if got := err == nil && answer.StatusCode == http.StatusOK; got != taken {
					t.Fatalf("a header of %d bytes was taken: %v (%v)", headerBytes, got, err)
				}
				if taken {
					last = answer.Body
				}
			}
			const long = 200_000
			for range maxLongHeaders {
				want(true, long)
			}
			holder := last
			want(false, long)
			want(true, 8000)
			<-closed
			_ = holder.Close()
			<-closed
			want(true, long)
		})
	}
}

func TestUnfinishedHeadersShareABoundOnTheirBytes(t *testing.T) {
	short.Skip(t)
	const room, held = 64 << 20, 16 << 20
	head := []byte("GET / HTTP/1.1\r\nLong: " + strings.Repeat("x", 200<<10))
	callers := room/len(head) + 1
	server, closed := meteredServer(t, nil)
	server.Start()
	for range callers {
		conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		_, _ = conn.Write(head) // it may have been closed
	}
	for open := callers; open*len(head) > held; open-- {
		select {
		case <-closed:
		case <-time.After(time.Minute):
			t.Fatalf("the server holds %d unfinished headers", open)
		}
	}
}

// meteredServer has yet to be started. Its channel tells of each connection that it closes.
func meteredServer(t *testing.T, handler http.Handler) (*httptest.Server, <-chan bool) {
	server, meter, closed := httptest.NewUnstartedServer(handler), meterHeaders(), make(chan bool, 1000)
	server.Listener = poll.Listener{TCPListener: server.Listener.(*net.TCPListener)}
	server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
		if meter(conn, state); state == http.StateClosed {
			closed <- true
		}
	}
	t.Cleanup(server.Close)
	return server, closed
}
