package client_test

import (
	"bufio"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"rove.example/rove/client"
)

// atOnce gives a whole body and its end in one read, as a connection does once all has arrived.
type atOnce struct{}

func (atOnce) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(iotest.DataErrReader(strings.NewReader(string(body))))
	return response, err
}

func TestALineReaderFollowsANoteOnlyPastTheLastLine(t *testing.T) {
	lines := []string{`"accepted"`, `"checked"`, `"paid"`}
	for name, open := range map[string]func(io.Reader) (next func() string){
		"Scanner": func(body io.Reader) func() string {
			s := bufio.NewScanner(body)
			return func() string { s.Scan(); return s.Text() }
		},
		"Reader": func(body io.Reader) func() string {
			r := bufio.NewReader(body)
			return func() string { line, _ := r.ReadString('\n'); return strings.TrimSpace(line) }
		},
		"Decoder": func(body io.Reader) func() string {
			d := json.NewDecoder(body)
			return func() string { var value json.RawMessage; _ = d.Decode(&value); return string(value) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			for last, past := range []string{"missing", "missing", "missing", "paid"} {
				h, ctx := newHops(t), client.Fork(t.Context())
				response := fetch(ctx, h.caller.Transport(atOnce{}), h.service(func(s served) {
					s.flush()
					s.pay()
					_, _ = io.WriteString(s, strings.Join(lines, "\n")+"\n")
				}), nil)
				next := open(response.Body)
				for _, want := range append(lines, "")[:last+1] {
					if got := next(); got != want {
						t.Fatalf("read %q, want %q", got, want)
					}
				}
				response.Body.Close()
				h.release(ctx, past)
			}
		})
	}
}

// A gateway may edit the header while another goroutine reads the body.
func TestReadingAStreamDoesNotLookAtItsHeader(t *testing.T) {
	h, ctx := newHops(t), client.Fork(t.Context())
	response := h.get(ctx, h.service(paysMidStream))
	defer response.Body.Close()
	var reading sync.WaitGroup
	reading.Go(func() { h.drain(response) })
	response.Header.Set("Content-Encoding", "gzip")
	reading.Wait()
	h.release(ctx, "paid")
}
