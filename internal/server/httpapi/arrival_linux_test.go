package httpapi

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// The second post waits in its socket for the first, as any post does while its node is paused or starved.
func TestTimeInTheSocketCountsTowardsAnAnswer(t *testing.T) {
	t.Parallel()
	const line = `{"entity":"parcel","key":"P1","type":"stall","source":"depot","seq":1}`
	for name, express := range map[string]bool{"net/http": false, "express": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startExpress(t, (*httptest.Server).Start, time.Minute)
			first, wait := rawPost(line), answerTimeout
			if express { // a timeout would end its connection, so the first post is released before that
				c.join()
				wait = answerTimeout * 2 / 3
				time.AfterFunc(wait, func() { c.release() })
			}
			c.write(first + rawPost(line))
			c.answer()
			began := time.Now()
			if answer := c.answer(); !strings.Contains(answer, "503") {
				t.Fatalf("the second post got %s", answer)
			}
			if took := time.Since(began); took >= answerTimeout {
				t.Errorf("a post that had waited %v got %v more", wait, took)
			}
			c.release()
		})
	}
}

// A sleep stands for the processor's time, and 60 dear posts for the thousands that a starved node finds after a pause.
func TestANewPostIsAnsweredInTimeAfterAPause(t *testing.T) {
	t.Parallel()
	const old, cost, promised = 60, 100 * time.Millisecond, 5 * time.Second
	var seen atomic.Int32
	var mu sync.Mutex
	newPostSent := make(chan struct{})
	last := newPostSent // is closed when the processor has done all that it was given
	work := func() {
		done := make(chan struct{})
		mu.Lock()
		before := last
		last = done
		mu.Unlock()
		seen.Add(1)
		<-before
		time.Sleep(cost)
		close(done)
	}
	h := startWith(t, Options{}, func(s *httptest.Server) {
		server := s.Config.Handler.(*Server)
		server.backend.(*fake).work = work
		s.Config.ConnContext = server.withConnection
		s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateIdle { // a post that was refused
				seen.Add(1)
			}
		}
		for range old {
			conn, err := net.Dial("tcp", s.Listener.Addr().String())
			if err == nil {
				t.Cleanup(func() { conn.Close() })
				_, err = io.WriteString(conn, rawPost(line("old", "paid")))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(promised) // the pause
		s.Start()
	})
	h.eventually("the node has come to every old post", func() bool { return seen.Load() >= old })
	var c caller
	c.connect(h)
	c.write(rawPost(line("new", "paid")))
	began := time.Now()
	close(newPostSent)
	c.answer()
	if took := time.Since(began); took > promised {
		t.Errorf("a post that came after the pause was answered after %v", took)
	}
}

// An answer is judged by when it arrived, which is not when a paused node reads it. The first event holds the poller up.
func TestTimeInTheSocketCountsTowardsAnEventsAge(t *testing.T) {
	t.Parallel()
	const pause = 600 * time.Millisecond
	for _, way := range []string{"express", "stream"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			var pausing atomic.Bool
			paused, resume := make(chan struct{}), make(chan struct{})
			c := startExpress(t, (*httptest.Server).Start, time.Minute)
			work := func() {
				if pausing.Swap(false) {
					close(paused)
					<-resume
				}
			}
			c.locked(func() { c.work = work })
			var hold, send, await func()
			if way == "express" {
				var first caller
				first.connect(c.harness)
				first.join()
				c.join()
				post := rawPost(line("P", "paid"))
				hold, send, await = func() { first.write(post) }, func() { c.write(post) }, func() { c.answer() }
			} else {
				first, second, frame := c.dial(), c.dial(), eventsFrame(parcel("paid"))
				second.write(frame)
				second.expect(0, clientproto.Acked)
				hold, send, await = func() { first.write(frame) }, func() { second.write(frame) }, func() { second.expect(1, clientproto.Acked) }
			}

			pausing.Store(true)
			hold()
			<-paused
			send()
			time.Sleep(pause)
			close(resume)
			await()
			c.locked(func() {
				if c.age < pause/2 {
					t.Errorf("an event that had waited %v has the age %v", pause, c.age)
				}
			})
		})
	}
}

// Whoever is paused during the handshake, an event's age grows by its own time on the way, and by no other.
func TestAPauseInAHandshakeAgesNoEvent(t *testing.T) {
	t.Parallel()
	const pause, kernelError = 600 * time.Millisecond, 30 * time.Millisecond
	for pauses := range time.Duration(8) {
		node, client, onTheWay := pauses&1*pause, pauses>>1&1*pause, pauses>>2*pause
		t.Run(fmt.Sprint("node ", node, ", client ", client, ", frame ", onTheWay), func(t *testing.T) {
			t.Parallel()
			s := startWith(t, Options{}, func(s *httptest.Server) {
				s.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
					time.Sleep(node)
					return s.Config.Handler.(*Server).withConnection(ctx, conn)
				}
				s.Start()
			}).dial()
			time.Sleep(client)
			e, written := parcel("paid"), time.Now()
			frames := clientproto.AppendFrame(s.conn.AppendClock(nil, written), clientproto.Events, clientproto.AddAge(clientproto.AppendEvent(nil, &e), 0, time.Second))
			time.Sleep(onTheWay)
			s.write(frames)
			s.expect(0, clientproto.Acked)
			s.locked(func() {
				if added, took := s.statedAge-time.Second, time.Since(written); added < onTheWay/2 || added > took+kernelError {
					t.Errorf("the event has aged by %v in %v", added, took)
				}
			})
		})
	}
}
