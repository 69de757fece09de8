package clientproto

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
	"time"
)

func TestClosingDoesNotWaitForAFrozenNode(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := Accept(w, r, Greeting{}); err == nil {
			<-t.Context().Done()
			conn.Close()
		}
	}))
	t.Cleanup(server.Close)
	node, _ := url.Parse(server.URL)
	conn, err := Dial(t.Context(), node, "", server.Client().Transport.(*http.Transport).TLSClientConfig)
	if err != nil {
		t.Fatal(err)
	}
	socket := conn.Conn.(*tls.Conn).NetConn()
	for block, written := make([]byte, 1<<20), 1; written > 0; {
		_ = socket.SetDeadline(time.Now().Add(300 * time.Millisecond))
		written, _ = socket.Write(block)
	}
	if err := conn.Close(); err != nil { // TLS gives its farewell 5 s, and then fails
		t.Fatal(err)
	}
}
