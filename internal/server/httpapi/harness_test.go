package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/access"
	"rove.example/rove/internal/sys/poll"
	"rove.example/rove/internal/tools/apiclient"
)

const (
	testToken = "open sesame"
	testRules = `entity: parcel
rules:
  - name: order
    when: released
    require: cleared -> not revoked -> paid
  - name: once
    never: delivered, delivered
`
)

// harness is a server over a fake backend.
type harness struct {
	testing.TB
	*fake
	server *Server
	http   *httptest.Server
	client *apiclient.Client
}

func start(tb testing.TB) *harness { return startWith(tb, Options{}, (*httptest.Server).Start) }

func startWith(tb testing.TB, o Options, listen func(*httptest.Server)) *harness {
	h := &harness{TB: tb, fake: newFake()}
	_, err := h.PutRules(tb.Context(), 0, testRules)
	h.must(err)
	o.Secrets, err = access.Load(access.Config{Token: access.Source{Value: testToken}})
	h.must(err)
	o.Tokens = o.Secrets.Tokens
	polling, stopPolling := context.WithCancel(context.Background())
	tb.Cleanup(stopPolling)
	o.Poller, err = poll.Start(polling)
	h.must(err)
	h.trace = o.Trace
	h.server = New(h.fake, o)
	h.http = httptest.NewUnstartedServer(h.server)
	h.http.Listener = poll.Listener{TCPListener: h.http.Listener.(*net.TCPListener)}
	listen(h.http)
	h.client, err = apiclient.New(apiclient.Config{URLs: []string{h.http.URL}, Token: testToken})
	h.must(err)
	tb.Cleanup(func() {
		h.release()
		h.server.Close()
		h.http.Close()
		h.eventually("the whole budget is returned", func() (returned bool) {
			h.locked(func() { returned = h.leaks || h.server.ingest.Load().Bytes == 0 })
			return returned
		})
	})
	return h
}

func (h *harness) must(err error) {
	h.Helper()
	if err != nil {
		h.Fatal(err)
	}
}

func (h *harness) eventually(what string, holds func() bool) {
	h.Helper()
	for deadline := time.Now().Add(20 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			h.Fatalf("timed out waiting until %s", what)
		}
	}
}

func (h *harness) request(method, path string, body io.Reader) *http.Request {
	req, err := http.NewRequestWithContext(h.Context(), method, h.http.URL+path, body)
	h.must(err)
	req.Header.Set("Authorization", "Bearer "+testToken)
	return req
}

// send makes a call, and checks the answer's status and that the OpenAPI description allows it.
func (h *harness) send(req *http.Request, status int) string {
	h.Helper()
	resp, err := h.http.Client().Do(req)
	h.must(err)
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	h.must(err)
	if resp.StatusCode != status {
		h.Fatalf("%s %.80s: status %d, want %d: %.300s", req.Method, req.URL, resp.StatusCode, status, body)
	}
	checkAgainstOpenAPI(h, req, resp, body)
	return string(body)
}

func (h *harness) call(method, path, body string, status int) string {
	h.Helper()
	return h.send(h.request(method, path, strings.NewReader(body)), status)
}

func (h *harness) get(path string, status int) string {
	h.Helper()
	return h.call(http.MethodGet, path, "", status)
}

func (h *harness) post(body string, status int) string {
	h.Helper()
	return h.call(http.MethodPost, "/v1/events", body, status)
}

func (h *harness) contains(text string, parts ...string) {
	h.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			h.Errorf("no %q in: %.2000s", part, text)
		}
	}
}

func (h *harness) refused(body string, code schema.Code, line int) {
	h.Helper()
	if got := decode[schema.Error](h, body); got.Code != code || got.Line != line {
		h.Errorf("got %s, want code %s at line %d", body, code, line)
	}
}

func decode[T any](h *harness, body string) (value T) {
	h.Helper()
	h.must(json.Unmarshal([]byte(body), &value))
	return value
}

func line(key, eventType string) string {
	return fmt.Sprintf(`{"entity":"parcel","key":%q,"type":%q,"source":"s","seq":1}`+"\n", key, eventType)
}

// paddedLine is a line of exactly size bytes.
func paddedLine(eventType string, size int) string {
	short := line("P", eventType)
	return "{" + strings.Repeat(" ", size-len(short)) + short[1:]
}
