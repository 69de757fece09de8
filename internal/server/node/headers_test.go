package node

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"rove.example/rove/internal/sys/poll"
)

func TestOnlyAFewRequestsAtATimeHaveLongHeaders(t *testing.T) {
	for name, start := range map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				_ = http.NewResponseController(w).Flush()
				<-r.Context().Done()
			}))
			meter, closed := meterHeaders(), make(chan bool, 2*maxLongHeaders)
			server.Listener = poll.Listener{TCPListener: server.Listener.(*net.TCPListener)}
			server.Config.ConnState = func(conn net.Conn, state http.ConnState) {
				if meter(conn, state); state == http.StateClosed {
					closed <- true
				}
			}
			start(server)
			t.Cleanup(server.Close)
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
