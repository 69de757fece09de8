package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/schema"
)

func rawCall(method, target, body string) string {
	return strings.Replace(rawPost(body), "POST /v1/events", method+" "+target, 1)
}

func (c *caller) closeWrite() {
	half, ok := c.conn.(interface{ CloseWrite() error })
	if !ok {
		c.Fatal("the connection can't be half closed")
	}
	c.must(half.CloseWrite())
}

func TestACallerThatHasStoppedWritingIsServed(t *testing.T) {
	for name, listen := range listens {
		for request, want := range map[string]string{
			rawCall("GET", "/v1/rules", ""):                                    "200 OK",
			rawCall("GET", "/v1/verdicts", ""):                                 `"complete":true`,
			rawCall("PUT", "/v1/rules", testRules+"# changed\n"):               `{"version":2,`,
			rawCall("POST", "/v1/cluster/stop-marking", ""):                    `"accepted":true`,
			rawPost(strings.Replace(line("P", "paid"), "parcel", "pallet", 1)): "400 Bad Request",
		} {
			c := startExpress(t, listen, time.Minute)
			c.locked(func() { c.slow = 50 * time.Millisecond })
			c.write(request)
			c.closeWrite()
			if got := c.answer(); !strings.Contains(got, want) {
				t.Errorf("%s: %.30q got %s", name, request, got)
			}
		}
	}
}

// The request waits in the socket, as at a frozen node, until after its caller has closed the connection.
func TestAChangeWhoseCallerHasGoneIsNotMade(t *testing.T) {
	for _, request := range []string{
		rawCall("PUT", "/v1/rules", testRules+"# changed\n"), rawCall("POST", "/v1/rules/withdraw?entity=parcel&rule=order", ""),
		rawCall("POST", "/v1/cluster/recover", ""), rawCall("POST", "/v1/cluster/restored", ""), rawCall("POST", "/v1/cluster/stop-marking", ""),
	} {
		log := newWarnings()
		c := startExpressWith(t, Options{Log: slog.New(log)}, func(s *httptest.Server) {
			conn, err := net.Dial("tcp", s.Listener.Addr().String())
			if err == nil {
				_, err = io.WriteString(conn, request)
				err = errors.Join(err, conn.Close())
			}
			if err != nil {
				t.Fatal(err)
			}
			s.Start()
		}, time.Minute)
		changed := func() (made bool) {
			c.locked(func() { made = c.recovered || len(c.Standing().View.Rules) > 1 })
			return made
		}
		c.eventually("the request is dealt with", func() bool { return changed() || log.has("a change was not made, since its caller had gone") })
		if changed() {
			t.Errorf("%.40q was carried out", request)
		}
	}
}

func TestAChangeThatAnotherOvertookIsMadeAgainWhileItsCallerWaits(t *testing.T) {
	h := start(t)
	h.locked(func() { h.overtaken = 3 })
	if version, err := h.client.PutRules(t.Context(), []byte(testRules+"# changed\n")); err != nil || version != 2 {
		t.Errorf("got version %d, %v", version, err)
	}
}

func TestAQueryThatCannotBeReadIsRefused(t *testing.T) {
	h := start(t)
	for _, target := range []string{
		"/v1/verdicts?outcome=satisfied;inconclusive", "/v1/verdicts?after=1%", "/v1/verdicts/newest?rule=over-100%", "/v1/verdicts/newest?entity=a;b",
	} {
		c := &caller{}
		c.connect(h)
		c.write(rawCall("GET", target, ""))
		h.contains(c.answer(), "400 Bad Request", string(schema.BadRequest))
	}
}

func TestABodyOfNoStatedLengthIsNotTakenForAnEmptyOne(t *testing.T) {
	h, body := start(t), line("P", "paid")
	head := "POST /v1/events HTTP/1.%d\r\nHost: rove\r\nAuthorization: Bearer " + testToken + "\r\n%s\r\n%s"
	for _, request := range []string{
		fmt.Sprintf(head, 1, "", body), fmt.Sprintf(head, 0, "Transfer-Encoding: chunked\r\n", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body)),
	} {
		c := &caller{}
		c.connect(h)
		c.write(request)
		h.contains(c.answer(), "400 Bad Request", "Content-Length")
	}
}

func TestALookupIsNeverSentToAnotherKey(t *testing.T) {
	c := &caller{}
	c.connect(start(t))
	for path, key := range map[string]string{"a|b%2F%2Fc": "a|b//c", "é%2F..%2Fother": "é/../other", "..": ".."} {
		c.write(rawCall("GET", monitorsPath+"parcel/"+path, ""))
		c.contains(c.answer(), "200 OK", `"key":"`+key+`"`)
	}
}

func TestExpressLaneWaitsForASenderThatReadsLate(t *testing.T) {
	t.Parallel()
	const posts = 400
	c := startExpress(t, listens["plain"], time.Minute)
	c.keepNoRecord()
	c.join()
	post := rawPost(strings.Repeat(line(strings.Repeat("k", 100), "conflict"), 150))
	go func() { _, _ = io.WriteString(c.conn, strings.Repeat(post, posts)) }() // a failure shows as a missing answer
	time.Sleep(3 * time.Second)
	for range posts {
		c.contains(c.answer(), "409 Conflict")
	}
}

func TestASlowReaderThatNeverStallsIsNotCutOff(t *testing.T) {
	t.Parallel()
	c := startExpress(t, func(s *httptest.Server) {
		s.Config.Handler.(*expressLane).server.readerTimeout = 2 * time.Second
		s.Start()
	}, time.Minute)
	h := c.harness
	for i := range 8000 {
		h.publish(fmt.Sprint(i), 1, strings.Repeat("x", 1000))
	}
	c.write(rawCall("GET", "/v1/verdicts", ""))
	answer, err := http.ReadResponse(c.answers, nil)
	h.must(err)
	defer answer.Body.Close()
	for range 100 {
		_, err := io.CopyN(io.Discard, answer.Body, 16<<10)
		h.must(err)
		time.Sleep(50 * time.Millisecond)
	}
	rest, err := io.ReadAll(answer.Body)
	if err != nil || !bytes.Contains(rest, []byte(`"complete":true`)) {
		t.Errorf("the listing ended after %d more bytes: %v", len(rest), err)
	}
}

// warnings keeps the messages that are logged as warnings or errors.
type warnings struct {
	slog.Handler
	messages *sync.Map
}

func newWarnings() warnings { return warnings{slog.DiscardHandler, new(sync.Map)} }

func (warnings) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

func (l warnings) Handle(_ context.Context, r slog.Record) error {
	l.messages.Store(r.Message, nil)
	return nil
}

func (l warnings) has(message string) bool {
	_, logged := l.messages.Load(message)
	return logged
}

func TestAPanicEndsOnlyItsOwnRequest(t *testing.T) {
	for name, cause := range map[string]func(*caller){
		"post":    func(c *caller) { c.write(rawPost(line("P", "panic"))) },
		"express": func(c *caller) { c.join(); c.write(rawPost(line("P", "panic"))) },
		"detour": func(c *caller) {
			c.join()
			c.locked(func() { c.confirm = func() error { panic("a bug") } })
			c.write(rawPost(strings.Replace(line("P", "paid"), "parcel", "pallet", 1)))
		},
		"stream": func(c *caller) { c.dial().write(eventsFrame(parcel("panic"))) },
	} {
		t.Run(name, func(t *testing.T) {
			log := newWarnings()
			c := startExpressWith(t, Options{Log: slog.New(log)}, listens["plain"], time.Minute)
			c.locked(func() { c.leaks = true })
			cause(c)
			c.eventually("the panic is logged", func() bool { return log.has("a call ended in a panic") })
			c.connect(c.harness)
			c.join()
		})
	}
}
