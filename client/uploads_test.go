//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/client"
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
