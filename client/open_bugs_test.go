//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/verify/known"
)

func TestMaxBytesReaderClosesTheConnectionUnderTheMiddleware(t *testing.T) {
	h := newHops(t)
	limited := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _, _ = io.ReadAll(http.MaxBytesReader(w, r.Body, 1)) })
	closes := func(handler http.Handler) error {
		response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodPost, h.plain(handler), strings.NewReader("too long"))))
		if err == nil && !response.Close {
			return errors.New("the connection stays open")
		}
		return err
	}
	if err := closes(limited); err != nil {
		t.Fatal(err)
	}
	known.Bug(t, closes(h.caller.Middleware(limited)), "stays open")
}

// toServer sends every request to one test server, whatever host it names.
type toServer string

func (s toServer) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Host = strings.TrimPrefix(string(s), "http://")
	return http.DefaultTransport.RoundTrip(r)
}

// An answer with another status has the bytes of a third party's, like one whose token a proxy has dropped.
func TestAPublicHostsFirstResponseIsDoubtedOnlyIfAGatewaysErrorReplacedIt(t *testing.T) {
	for status, past := range map[string]string{"502": "missing", "503": "missing", "504": "missing", "200": ""} {
		h, ctx := newHops(t), client.Fork(t.Context())
		h.drain(fetch(ctx, h.caller.Transport(toServer(h.replacing(h.handler(served.pay)))), "http://bank.example/?"+status, nil))
		if err := h.releaseFollows(ctx, past); err != nil {
			t.Errorf("after %s %v", status, err)
		}
	}
}

func (h *hops) releaseFollows(ctx context.Context, want string) error {
	h.process(client.Options{}).Emit(ctx, "parcel", "P1", "released")
	flush(h.clients...)
	if past := strings.Join(h.node.Past("P1", "released"), " "); past != want {
		return fmt.Errorf("the release follows %q", past)
	}
	return nil
}

// answerTo returns the header that a caller with no library gets for a GET.
func (h *hops) answerTo(ctx context.Context) http.Header {
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, h.service(func(served) {}), nil))
	request.Header.Set(client.HeaderName, h.caller.Header(ctx))
	response := must(http.DefaultClient.Do(request))
	h.drain(response)
	return response.Header
}

func TestOnlyVaryKeepsACacheFromReplayingThePastOfACallerWithNoLibrary(t *testing.T) {
	h := newHops(t)
	stored := h.answerTo(h.caller.Emit(t.Context(), "parcel", "P1", "paid"))
	if !strings.Contains(stored.Get("Vary"), client.HeaderName) {
		t.Errorf("the response varies on %q", stored.Get("Vary"))
	}
	h.release(h.caller.Import(t.Context(), stored.Get(client.HeaderName)), "paid")
}

func TestACacheThatIgnoresVaryShowsNoPlainToken(t *testing.T) {
	h := newHops(t)
	var broken error
	if causal.IsPlain(h.answerTo(h.caller.Emit(t.Context(), "parcel", "P1", "paid")).Get(client.HeaderName)) {
		broken = errors.New("the response has a plain token")
	}
	known.Bug(t, broken, "a plain token")
}
