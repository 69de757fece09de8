package httpapi

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

// unsafeName gets no welcome unless a test gives it.
const unsafeName = "unsafe.1"

func (f *fake) noteRoll(stream request.RollStream, format string, args ...any) {
	f.locked(func() { f.rollStream, f.roster = stream, append(f.roster, fmt.Sprintf(format, args...)) })
}

func (f *fake) SenderOpened(name string, stream request.RollStream) {
	f.noteRoll(stream, "opened %q", name)
	if name != "" && name != unsafeName {
		stream.Welcome()
	}
}
func (f *fake) SenderHeard(stream request.RollStream, n uint64) { f.noteRoll(stream, "heard %d", n) }
func (f *fake) SenderClosed(stream request.RollStream, meant bool) {
	f.noteRoll(stream, "closed %v", meant)
}
func (f *fake) SenderFinished(name string) { f.noteRoll(nil, "finished %q", name) }

// wantRoster waits until the core has had these calls, and returns the stream of the last.
func (h *harness) wantRoster(calls ...string) (stream request.RollStream) {
	h.Helper()
	h.eventually(fmt.Sprint("the core has had ", calls), func() (equal bool) {
		h.locked(func() { stream, equal = h.rollStream, slices.Equal(h.roster, calls) })
		return equal
	})
	return stream
}

func TestAStreamAnswersARollUnderItsName(t *testing.T) {
	h := start(t)
	s := h.dial()
	s.write(clientproto.AppendFrame(nil, clientproto.Sender, []byte("shop.1")))
	h.wantRoster(`opened "shop.1"`).CallRoll(7000)
	kind, payload, err := clientproto.ReadFrame(s.conn.Reader, nil)
	if h.must(err); kind != clientproto.Roll {
		t.Fatalf("got a frame of kind %d", kind)
	}
	s.write(clientproto.AppendFrame(clientproto.AppendFrame(nil, clientproto.Heard, payload), clientproto.Finished, []byte("shop.0")))
	h.wantRoster(`opened "shop.1"`, "heard 7000", `finished "shop.0"`)
	s.conn.Close()
	h.wantRoster(`opened "shop.1"`, "heard 7000", `finished "shop.0"`, "closed false")
}

func TestASendersNameHasALimit(t *testing.T) {
	s := start(t).dial()
	s.write(clientproto.AppendFrame(nil, clientproto.Sender, make([]byte, clientproto.MaxSenderName+1)))
	kind, payload, err := clientproto.ReadFrame(s.conn.Reader, nil)
	if err != nil || kind != clientproto.Goodbye || !strings.Contains(string(payload), "1 to 256 bytes") {
		t.Errorf("got kind %d with %q: %v", kind, payload, err)
	}
}

func TestAnEarlierReleasesNextFrameStandsForItsAnswerToARoll(t *testing.T) {
	h := start(t)
	conn, err := net.Dial("tcp", h.http.Listener.Addr().String())
	h.must(err)
	defer conn.Close()
	h.must(conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = fmt.Fprintf(conn, "GET /v1/stream HTTP/1.1\r\nHost: rove\r\nAuthorization: Bearer %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\nRove-Notes: 1\r\n\r\n", testToken, clientproto.Protocol)
	h.must(err)
	in := bufio.NewReader(conn)
	response, err := http.ReadResponse(in, nil)
	h.must(err)
	defer response.Body.Close()
	h.wantRoster(`opened ""`).CallRoll(7000)
	for kind := clientproto.Hello; kind != clientproto.Questions; {
		kind, _, err = clientproto.ReadFrame(in, nil)
		h.must(err)
	}
	_, err = conn.Write(clientproto.AppendNumber(nil, clientproto.Deferral, 1))
	h.must(err)
	h.wantRoster(`opened ""`, "heard 6000")
}

func TestAPostStatesTheAgeOfItsEvents(t *testing.T) {
	h := start(t)
	post := func(age string, status int) string {
		r := h.request(http.MethodPost, "/v1/events", strings.NewReader(line("A", "paid")))
		r.Header.Set(schema.AgeHeader, age)
		return h.send(r, status)
	}
	for age, want := range map[string]time.Duration{"1.25": 1250 * time.Millisecond, "0": 0, "86400": 24 * time.Hour} {
		began := time.Now().Add(-20 * time.Millisecond) // the kernel's clock is coarse
		post(age, 200)
		if h.locked(func() { want -= h.statedAge }); want > 0 || want < -time.Since(began) {
			t.Errorf("the age %s is off by %v", age, want)
		}
	}
	for _, age := range []string{"-1", "1s", "NaN", "1e300"} {
		h.contains(post(age, 400), "Rove-Age must be a number of seconds")
	}
}

func TestTheTimeThatABodyTakesToArriveAddsToItsAge(t *testing.T) {
	const slow = 300 * time.Millisecond
	h, body := start(t), line("A", "paid")
	conn, err := net.Dial("tcp", h.http.Listener.Addr().String())
	h.must(err)
	defer conn.Close()
	_, err = fmt.Fprintf(conn, "POST /v1/events HTTP/1.1\r\nHost: rove\r\nAuthorization: Bearer %s\r\nRove-Age: 1\r\nContent-Length: %d\r\n\r\n", testToken, len(body))
	h.must(err)
	h.eventually("the body is awaited", func() bool { return h.server.ingest.Load().Bytes > 0 })
	time.Sleep(slow)
	_, err = conn.Write([]byte(body))
	h.must(err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	h.must(err)
	defer response.Body.Close()
	h.locked(func() {
		if h.statedAge < time.Second+slow/2 {
			t.Errorf("the age is %v", h.statedAge)
		}
	})
}
