package httpapi

import (
	"net"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestCallerThatReadsNoAnswerIsCutOff(t *testing.T) {
	h := start(t)
	h.server.readerTimeout = 100 * time.Millisecond
	large := strings.Repeat("x", 32<<20) // more than the sockets hold
	written := make(chan struct{})
	h.server.mux.HandleFunc("GET /large", func(w http.ResponseWriter, r *http.Request) {
		defer close(written)
		h.server.asJSON(func(*http.Request) (any, error) { return large, nil })(w, r)
	})
	conn, err := net.Dial("tcp", h.http.Listener.Addr().String())
	h.must(err)
	defer conn.Close()
	h.must(h.request(http.MethodGet, "/large", nil).Write(conn))
	select {
	case <-written:
	case <-time.After(20 * time.Second):
		t.Error("the answer is still held")
	}
}
