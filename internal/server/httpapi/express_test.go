package httpapi

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

var listens = map[string]func(*httptest.Server){"plain": (*httptest.Server).Start, "TLS": (*httptest.Server).StartTLS}

// caller writes raw requests on one connection.
type caller struct {
	*harness
	conn      net.Conn
	answers   *bufio.Reader
	adoptions atomic.Int32
}

func startExpress(t *testing.T, listen func(*httptest.Server), idle time.Duration) *caller {
	return startExpressWith(t, Options{}, listen, idle)
}

func startExpressWith(t *testing.T, o Options, listen func(*httptest.Server), idle time.Duration) *caller {
	c := &caller{}
	c.connect(startWith(t, o, func(s *httptest.Server) {
		s.Config.IdleTimeout = idle
		s.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateHijacked {
				c.adoptions.Add(1)
			}
		}
		var err error
		if s.Listener, err = s.Config.Handler.(*Server).Attach(s.Config, s.Listener); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = s.Config.Close() })
		listen(s)
	}))
	return c
}

func (c *caller) connect(h *harness) {
	conn, err := net.Dial("tcp", h.http.Listener.Addr().String())
	h.must(err)
	h.Cleanup(func() { conn.Close() })
	h.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	if h.http.TLS != nil {
		config := h.http.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
		config.ServerName = "example.com"
		conn = tls.Client(conn, config)
	}
	c.harness, c.conn, c.answers = h, conn, bufio.NewReader(conn)
}

func rawPost(body string, headers ...string) string {
	return fmt.Sprintf("POST /v1/events HTTP/1.1\r\nHost: rove\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s",
		testToken, strings.Join(headers, ""), len(body), body)
}

func (c *caller) write(text string) {
	_, err := io.WriteString(c.conn, text)
	c.must(err)
}

// answer returns the next answer's status, headers and body.
func (c *caller) answer() string {
	c.Helper()
	resp, err := http.ReadResponse(c.answers, nil)
	c.must(err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	c.must(err)
	resp.Header.Del("Date")
	return fmt.Sprint(resp.Status, " ", resp.Header, " ", string(body))
}

// join posts until the connection is in the express lane.
func (c *caller) join() {
	for range expressAfter {
		c.write(rawPost(line("P", "paid")))
		c.contains(c.answer(), `{"acked":1}`)
	}
}

func (c *caller) expectEnd() {
	c.Helper()
	if _, err := c.answers.ReadByte(); !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		c.Errorf("the connection did not end: %v", err)
	}
}

// sameRequests end in every kind of answer. Those in leaving are not for the express lane.
func sameRequests() (staying, leaving []string) {
	good := line("P1", "paid") + line("P2", "cleared")
	staying = []string{
		rawPost(good), rawPost(good) + "\r\n", rawPost(good + line("P3", "conflict")), rawPost(line("P4", "retry")),
		rawPost(good + "{\n"), rawPost("\n\n"), rawPost(strings.ReplaceAll(good, "parcel", "pallet")),
		rawPost(paddedLine("paid", expressBodyBytes)),
	}
	leaving = []string{
		rawPost(paddedLine("paid", expressBodyBytes+1)), rawPost(""),
		strings.Replace(rawPost(good), testToken, "guess", 1),
		rawPost(good, "Sec-Fetch-Site: cross-site\r\n"),
		rawPost(good, "Cookie: "+strings.Repeat("x", expressHeadBytes)+"\r\n"),
		strings.Replace(rawPost(good), fmt.Sprintf("Content-Length: %d\r\n\r\n", len(good)),
			fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n", len(good)), 1) + "\r\n0\r\n\r\n",
		"GET /readyz HTTP/1.1\r\nHost: rove\r\n\r\n",
	}
	return staying, leaving
}

func TestExpressLaneAnswersAsNetHTTPDoes(t *testing.T) {
	staying, leaving := sameRequests()
	for name, listen := range listens {
		t.Run(name, func(t *testing.T) {
			express, ordinary := startExpress(t, listen, time.Minute), &caller{}
			ordinary.connect(startWith(t, Options{}, listen))
			for i, request := range slices.Concat(staying, leaving) {
				var answers []string
				for _, c := range []*caller{express, ordinary} {
					c.join()
					c.write(request)
					answers = append(answers, c.answer())
				}
				if answers[0] != answers[1] {
					t.Errorf("request %d got\n%s, not\n%s", i, answers[0], answers[1])
				}
				if want := 1 + max(0, i-len(staying)); int(express.adoptions.Load()) != want {
					t.Fatalf("%d adoptions by request %d, want %d", express.adoptions.Load(), i, want)
				}
			}
			if !slices.Equal(express.taken(), ordinary.taken()) {
				t.Error("the core got other events")
			}
		})
	}
}

func TestExpressLaneKeepsPipelinedRequestsInOrderHoweverTheyAreCut(t *testing.T) {
	staying, leaving := sameRequests()
	var requests []string
	for _, request := range slices.Concat(staying, leaving) {
		requests = append(requests, rawPost(line("A", "paid")), rawPost(line("B", "paid")), rawPost(line("C", "paid")), request)
	}
	for name, listen := range listens {
		for _, piece := range []int{7, 150, 1 << 20} {
			t.Run(fmt.Sprint(name, piece), func(t *testing.T) {
				express, ordinary := startExpress(t, listen, time.Minute), &caller{}
				ordinary.connect(startWith(t, Options{}, listen))
				go func() {
					for part := range slices.Chunk([]byte(strings.Join(requests, "")), piece) {
						_, _ = express.conn.Write(part) // a failure shows as a missing answer
					}
				}()
				for i, request := range requests {
					ordinary.write(request)
					if got, want := express.answer(), ordinary.answer(); got != want {
						t.Fatalf("request %d got\n%s, not\n%s", i, got, want)
					}
				}
				if !slices.Equal(express.taken(), ordinary.taken()) {
					t.Error("the core got other events")
				}
			})
		}
	}
}

func TestExpressLaneRefusesTheHeadsThatNetHTTPDoes(t *testing.T) {
	good := rawPost(line("P", "paid"))
	for _, change := range [][2]string{
		{"Host: rove", "Host: ro ve"}, {"Host: rove", "Host: rove/x"}, {"Host: rove\r\n", ""}, {"Host: rove", "Host: rove\r\nHost: other"},
		{"Host:", "Transfer-Encoding : chunked\r\nHost:"}, {"Host:", "Transfer-Encoding: gzip\r\nHost:"},
		{"Host:", "Content-Length: 1\r\nHost:"}, {"Host:", "Content-Length : 1\r\nHost:"}, {"Content-Length: ", "Content-Length: +"},
		{"Host:", "Note: a\x00b\r\nHost:"}, {"Host:", "N(te: a\r\nHost:"}, {"Host:", ": a\r\nHost:"}, {"Host:", "Expect: more\r\nHost:"},
	} {
		express, ordinary := startExpress(t, listens["plain"], time.Minute), &caller{}
		ordinary.connect(startWith(t, Options{}, listens["plain"]))
		var answers []string
		for _, c := range []*caller{express, ordinary} {
			c.join()
			c.write(strings.Replace(good, change[0], change[1], 1))
			answers = append(answers, c.answer())
		}
		if answers[0] != answers[1] || len(express.taken()) != len(ordinary.taken()) {
			t.Errorf("%q got\n%s, not\n%s", change[1], answers[0], answers[1])
		}
	}
}

func TestExpressLaneAnswersASenderThatHasStoppedWriting(t *testing.T) {
	stalled := rawPost(line("P", "stall"))
	for name, listen := range listens {
		for _, c := range []struct {
			requests string
			stalled  int
			want     []string
		}{
			{stalled, 1, []string{`{"acked":1}`}},
			{stalled + rawPost(line("Q", "paid")+line("R", "paid")), 1, []string{`{"acked":1}`, `{"acked":2}`}},
			{rawPost("{\n"), 0, []string{"bad_event"}},
			{stalled[:len(stalled)-1], 0, []string{"the body can't be read"}},
		} {
			t.Run(name, func(t *testing.T) {
				sender := startExpress(t, listen, time.Minute)
				sender.join()
				sender.write(c.requests)
				sender.must(sender.conn.(interface{ CloseWrite() error }).CloseWrite())
				sender.eventually("the body is in", func() bool { return sender.waiting() == c.stalled })
				time.Sleep(20 * time.Millisecond) // so that the lane meets the end before it has the answer
				sender.release()
				for _, want := range c.want {
					sender.contains(sender.answer(), want)
				}
				sender.expectEnd()
			})
		}
	}
}

func TestExpressLaneHoldsTheNextRequestUntilTheAnswer(t *testing.T) {
	c := startExpress(t, listens["plain"], time.Minute)
	c.join()
	c.write(rawPost(line("P", "stall")+line("P", "paid")) + rawPost(line("Q", "paid")))
	c.eventually("the first body is in", func() bool { return c.waiting() == 1 })
	c.release()
	c.contains(c.answer(), `{"acked":2}`)
	c.contains(c.answer(), `{"acked":1}`)
}

func TestExpressLaneKeepsTheDeadlines(t *testing.T) {
	t.Parallel()
	whole := rawPost(line("P", "stall"))
	for name, c := range map[string]struct {
		idle          time.Duration
		request, want string
	}{
		"the core is silent":   {time.Minute, whole + whole, "not known to be stored"},
		"the body never ends":  {time.Minute, whole[:len(whole)-1], "did not arrive"},
		"the sender is silent": {3 * time.Second, "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sender := startExpress(t, listens["plain"], c.idle)
			sender.join()
			if sender.write(c.request); c.want != "" {
				sender.contains(sender.answer(), "503", "Retry-After", c.want)
			}
			sender.expectEnd()
		})
	}
}

func TestExpressLaneAnswersEveryBegunPostAtShutdown(t *testing.T) {
	t.Parallel()
	good, stalled := rawPost(line("P", "paid")), rawPost(line("P", "stall"))
	cut := len(good) - 1
	for name, c := range map[string]struct {
		before string
		during func(*caller)
		want   []string
	}{
		"idle":                {"", func(*caller) {}, nil},
		"the body arrives":    {good[:cut], func(c *caller) { c.write(good[cut:]) }, []string{`{"acked":1}`}},
		"the body never ends": {good[:cut], func(*caller) {}, []string{"503", "Retry-After"}},
		"the core answers":    {stalled, func(c *caller) { c.release() }, []string{`{"acked":1}`}},
		"the core is silent":  {stalled, func(*caller) {}, []string{"503", "Retry-After"}},
	} {
		for kind, listen := range listens {
			t.Run(name+" "+kind, func(t *testing.T) {
				t.Parallel()
				sender := startExpress(t, listen, time.Minute)
				sender.join()
				sender.write(c.before)
				sender.eventually("the request has begun", func() bool { return c.before == "" || sender.laneIsBusy() })
				go sender.server.Close()
				<-sender.server.ctx.Done()
				sender.eventually("the core has the events", func() bool { return c.before != stalled || sender.waiting() == 1 })
				if c.during(sender); c.want != nil {
					sender.contains(sender.answer(), c.want...)
				}
				sender.expectEnd()
			})
		}
	}
}

func (c *caller) laneIsBusy() (busy bool) {
	for key := range c.http.Config.Handler.(*expressLane).conns.Range {
		conn := key.(*expressConn)
		conn.mu.Lock()
		busy = busy || conn.stage != idle
		conn.mu.Unlock()
	}
	return busy
}

func TestExpressLaneRefusesWhileTheCoreIsBehind(t *testing.T) {
	c := startExpress(t, listens["plain"], time.Minute)
	c.join()
	queued := c.server.ingest.NewBody()
	text, _ := queued.Grow(t.Context(), request.FirstSharedQuota, 0)
	copy(text, strings.Repeat("\n", len(text)))
	c.must(queued.TakeIn(t.Context(), 0))
	c.write(rawPost(strings.Repeat(line("P", "paid"), request.SmallBatch+1)))
	c.contains(c.answer(), "429", "Retry-After")
	queued.Recycle()
	c.join()
}

// useUpQuota takes that of all bodies, until the result is called.
func (c *caller) useUpQuota() (free func()) {
	queued := c.server.ingest.NewBody()
	text, _ := queued.Grow(c.Context(), request.FirstSharedQuota+request.FirstSmallQuota, 0)
	copy(text, strings.Repeat("\n", len(text)))
	c.must(queued.TakeIn(c.Context(), 0))
	return queued.Recycle
}

func TestPostsWaitInTheLaneWithNoGoroutinesAndHoldTheDeadlines(t *testing.T) {
	const posts = 100
	c := startExpress(t, listens["plain"], time.Minute)
	c.join()
	free, post := c.useUpQuota(), rawPost(line("P", "paid")+line("Q", "paid"))
	c.write(post)
	c.eventually("it waits", c.server.ingest.Crowded)
	callers := []*caller{c}
	for range posts {
		other := &caller{}
		other.connect(c.harness)
		other.write(post) // and joins the lane at once
		callers = append(callers, other)
	}
	c.eventually("all wait in the lane", func() bool {
		waiting := 0
		for key := range c.http.Config.Handler.(*expressLane).conns.Range {
			conn := key.(*expressConn)
			if conn.mu.Lock(); conn.stage == detoured {
				waiting++
			}
			conn.mu.Unlock()
		}
		return waiting == 1+posts
	})
	if n := c.adoptions.Load(); n != 1 {
		t.Errorf("%d connections have gone through net/http", n)
	}
	other := &caller{}
	other.connect(c.harness)
	other.write("GET /v1/cluster HTTP/1.1\r\nHost: rove\r\nAuthorization: Bearer " + testToken + "\r\n\r\n")
	c.contains(other.answer(), "200")
	c.eventually("the deadlines wait", func() (noted bool) {
		c.locked(func() { noted = slices.Contains(c.noted, anyKey) })
		return noted
	})
	stacks := make([]byte, 1<<20)
	if bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("(*expressConn).detour")) {
		t.Error("a post waits on a goroutine")
	}
	free()
	for _, each := range callers {
		c.contains(each.answer(), `{"acked":2}`)
	}
	c.eventually("the room is returned", func() bool { return c.server.ingest.Load().Bytes == 0 && !c.server.ingest.Crowded() })
}

func TestExpressLaneReturnsTheRoomOfASenderThatLeaves(t *testing.T) {
	c := startExpress(t, listens["plain"], time.Minute)
	c.join()
	c.write(rawPost(line("P", "stall")))
	c.eventually("the body is in", func() bool { return c.waiting() == 1 })
	c.must(c.conn.Close())
	c.release()
	c.eventually("the room is returned", func() bool { return c.server.ingest.Load().Bytes == 0 })
}
