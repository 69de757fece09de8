package httpapi

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/server/ingest"
	"rove.example/rove/internal/verify/known"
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

func TestAPostWithNoAgeIsNotDatedBeforeALongStallThatItFollows(t *testing.T) {
	t.Parallel()
	if older := postAfterStall(t, 12*time.Second); older > maxUncertainty {
		t.Errorf("it counts as %v older than it is", older)
	}
}

func TestAPostIsNotDatedBeforeAShortStallThatItFollows(t *testing.T) {
	t.Parallel()
	var broken error
	if older := postAfterStall(t, 1700*time.Millisecond); older > time.Second {
		broken = fmt.Errorf("it counts as %v older than it is", older)
	}
	known.Bug(t, broken, "older than it is")
}

// postAfterStall has a post with no age come to a node that has just woken, and returns by how much its triggers are backdated. That is 0 if it was refused.
func postAfterStall(t *testing.T, length time.Duration) (older time.Duration) {
	woke := time.Now().Add(-aftermath / 2)
	s := &Server{backend: start(t).fake}
	s.stalls.life.Store(&life{sign: woke.Add(30 * time.Second), stalls: []stall{{woke.Add(-length), woke}}}) // no later stall is noticed
	body := &ingest.Body{Events: make([]event.Event, 1)}
	arrived := woke.Add(aftermath / 2)
	if err := s.allowForWait(&posting{began: arrived}, &connection{}, body, arrived); err != nil && !errors.Is(err, errUndated) {
		t.Fatal(err)
	}
	return body.Events[0].Earlier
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
