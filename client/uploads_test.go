//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
)

// making is a body of one byte, which does some work when it is read.
type making func()

func (m making) Read(p []byte) (int, error) {
	m()
	return copy(p, "b"), io.EOF
}

func releasesAfterUpload(s served) {
	_, _ = io.Copy(io.Discard, s.request.Body)
	s.rove.Emit(s.request.Context(), "parcel", "P1", "released")
}

func TestAnUploadOfStatedLengthCarriesWhatWasGainedInItsMaking(t *testing.T) {
	for name, wrap := range map[string]func(io.Reader) io.Reader{
		"a reader": func(r io.Reader) io.Reader { return r },
		"a buffer": func(r io.Reader) io.Reader { return bufio.NewReader(r) },
		"a system's pipe": func(r io.Reader) io.Reader {
			out, in, _ := os.Pipe()
			go func() {
				defer in.Close()
				_, _ = io.Copy(in, r)
			}()
			return out
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx, begun := newHops(t), client.Fork(t.Context()), make(chan struct{})
			body := io.MultiReader(bytes.NewReader(make([]byte, 10_000)), making(func() {
				<-begun
				h.caller.Emit(ctx, "parcel", "P1", "paid")
			}))
			request := must(http.NewRequestWithContext(ctx, http.MethodPost, h.service(func(s served) {
				close(begun)
				releasesAfterUpload(s)
			}), wrap(body)))
			request.ContentLength = 10_001
			h.drain(must(h.caller.Transport(nil).RoundTrip(request)))
			flush(h.clients...)
			wantPast(t, h.node, "P1", "released", "paid")
		})
	}
}

func TestAnUploadThatIsAlreadyMadeNeedsNoReference(t *testing.T) {
	h, file := newHops(t), filepath.Join(t.TempDir(), "label")
	if err := os.WriteFile(file, []byte("label"), 0o600); err != nil {
		t.Fatal(err)
	}
	origin := h.plain(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if text := r.Header.Get(client.HeaderName); text != "" {
			t.Errorf("%s has the token %s", r.URL.Path, text)
		}
	}))
	gateway, proxy := h.process(client.Options{}), httputil.NewSingleHostReverseProxy(must(url.Parse(origin)))
	proxy.Transport = gateway.Transport(nil)
	for address, body := range map[string]io.Reader{
		origin + "/file":   must(os.Open(file)),
		origin + "/memory": io.NopCloser(strings.NewReader("label")),
		h.plain(gateway.Middleware(proxy)) + "/relayed": strings.NewReader("label"),
	} {
		request := must(http.NewRequestWithContext(client.Fork(t.Context()), http.MethodPost, address, body))
		request.ContentLength = 5
		h.drain(must(h.caller.Transport(nil).RoundTrip(request)))
	}
}

// A released client takes a token with a reference for damaged, and so loses its events too.
func TestAReleasedCallerKeepsTheSureEventsOfAResponse(t *testing.T) {
	for name, handle := range map[string]func(h *hops, s served){
		"a download": func(_ *hops, s served) { write(s, 100_000) },
		"a flow with a reference": func(h *hops, s served) {
			h.drain(s.call(h.service(func(s served) { write(s, 100_000) })))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHops(t)
			address := h.service(func(s served) { s.pay(); handle(h, s) })
			response := fetch(t.Context(), http.DefaultTransport, address, http.Header{"Rove-Stream": {"call", "@host"}})
			h.drain(response)
			text := response.Header.Get(client.HeaderName)
			if !strings.HasPrefix(text, "r1.") {
				t.Errorf("the token is %s", text)
			}
			ctx := h.caller.Import(t.Context(), text)
			h.caller.Emit(ctx, "parcel", "P2", "released")
			h.release(ctx, "missing", "paid")
			wantPast(t, h.node, "P2", "released", "missing")
		})
	}
}

// uploadAs pays while it sends a body of the given length, with the Rove-Stream of some client. It returns the past of the handler's release.
func uploadAs(t *testing.T, length int64, library ...string) string {
	h, ctx := newHops(t), client.Fork(t.Context())
	body := io.LimitReader(making(func() { h.caller.Emit(ctx, "parcel", "P1", "paid") }), 1)
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, h.service(releasesAfterUpload), body))
	h.caller.Emit(ctx, "parcel", "P1", "cleared")
	request.ContentLength, request.Header = length, http.Header{"Rove-Stream": library, client.HeaderName: {h.caller.Header(ctx)}}
	h.drain(must(http.DefaultTransport.RoundTrip(request)))
	flush(h.clients...)
	return strings.Join(h.node.Past("P1", "released"), " ")
}

func TestAReleasedClientsStreamedUploadMakesItsHandlerUnsure(t *testing.T) {
	for library, want := range map[string]string{"call @host": "cleared missing", "accept": "cleared missing", "keeps": "cleared", "": "cleared"} {
		if past := uploadAs(t, -1, strings.Fields(library)...); past != want {
			t.Errorf("with %q, the release follows %q, and not %q", library, past, want)
		}
	}
}

// Such a request has the very bytes of an ordinary POST.
func TestAReleasedClientsUploadOfStatedLengthKeepsItsEdge(t *testing.T) {
	var broken error
	if uploadAs(t, 1, "call", "@host") == "cleared" {
		broken = errors.New("the release does not follow the payment, and is not unsure")
	}
	known.Bug(t, broken, "does not follow the payment")
}
