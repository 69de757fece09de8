package httpapi

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// Over TLS a close is data, so the kernel's time of the last arrival is no longer that of the post.
func TestAPostThatItsSenderGaveUpKeepsItsAge(t *testing.T) {
	t.Parallel()
	if err := abandonPost(t, (*httptest.Server).Start); err != nil {
		t.Error(err)
	}
	if err := abandonPost(t, (*httptest.Server).StartTLS); err != nil {
		t.Errorf("over TLS, %v", err)
	}
}

// abandonPost sends a post to a node that is paused, and closes the connection just before the node wakes.
func abandonPost(t *testing.T, listen func(*httptest.Server)) (broken error) {
	const pause = 3 * time.Second
	resume, served := make(chan struct{}), make(chan struct{})
	h := startWith(t, Options{}, func(s *httptest.Server) {
		server := s.Config.Handler.(*Server)
		s.Config.ConnContext = server.withConnection
		s.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			defer close(served)
			<-resume
			server.ServeHTTP(w, r)
		})
		listen(s)
	})
	conn, err := net.Dial("tcp", h.http.Listener.Addr().String())
	h.must(err)
	if h.http.TLS != nil {
		config := h.http.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		config.ServerName = "127.0.0.1"
		conn = tls.Client(conn, config)
	}
	_, err = io.WriteString(conn, rawPost(line("P", "paid")))
	time.Sleep(pause)
	conn.Close()
	close(resume)
	h.must(err)
	<-served
	h.locked(func() {
		if age := h.age + h.statedAge + h.earlier; len(h.submitted) > 0 && age < pause*2/3 {
			broken = fmt.Errorf("a trigger that had waited %v has the age %v", pause, age)
		}
	})
	return broken
}
