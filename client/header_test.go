//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/streamtest"
)

func shows(text, word string) bool {
	data, _ := base64.RawURLEncoding.DecodeString(text[3:])
	return strings.Contains(string(data), word)
}

// network answers in place of every host, and keeps the token that each got.
type network map[string]string

func (n network) RoundTrip(r *http.Request) (*http.Response, error) {
	n[r.URL.Host] = strings.Join(r.Header.Values(client.HeaderName), ",")
	response := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: http.NoBody, Request: r}
	if to := r.URL.Query().Get("to"); to != "" {
		response.StatusCode = http.StatusFound
		response.Header.Set("Location", "http://"+to)
	}
	return response, nil
}

func TestOutsidersGetSealedRequests(t *testing.T) {
	t.Setenv("ROVE_UNINSTRUMENTED", "*")
	node := streamtest.Start(t, 1)
	c, own := start(t, client.Options{Name: "depot", Secret: "one"}, node), start(t, client.Options{Secret: "one"}, node)
	other := start(t, client.Options{Token: "two"}, node)
	ctx, got := c.Emit(t.Context(), "parcel", "P1", "cleared"), network{}
	for _, url := range []string{"http://pay:80?to=moved.internal", "http://10.0.0.1", "http://[::1]:1", "http://a.b.svc.cluster.local.", "https://api.example.com", "http://192.0.2.1"} {
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		request.Header.Set(client.HeaderName, c.Header(ctx)) // as a gateway copies it
		response, err := (&http.Client{Transport: c.Transport(got)}).Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
	}
	for host, text := range got {
		sealed := host == "moved.internal" || host == "api.example.com" || host == "192.0.2.1"
		if shows(text, "parcel") == sealed || shows(text, "depot") == sealed || strings.Contains(text, ",") {
			t.Errorf("%s got %q", host, text)
		}
		if read := own.Export(own.Import(t.Context(), text)); read != c.Export(ctx) {
			t.Errorf("the token for %s reads as %q", host, read)
		}
	}
	other.Emit(other.Import(t.Context(), got["api.example.com"]), "parcel", "P1", "paid")
	flush(other)
	wantPast(t, node, "P1", "paid", "missing")
	if always := start(t, client.Options{AlwaysSeal: true}, node); len(got) != 7 || shows(always.Header(ctx), "parcel") {
		t.Errorf("the hosts got %q, and with AlwaysSeal %q", got, always.Header(ctx))
	}
}

func TestOutsidersGetSealedReplies(t *testing.T) {
	c := start(t, client.Options{}, streamtest.Start(t, 1))
	handler := c.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { c.Emit(r.Context(), "parcel", "P1", "paid") }))
	for _, caller := range []struct {
		address, header, value string
		plain                  bool
	}{
		{"10.0.0.1:1", "X-Forwarded-For", "10.0.0.2, 172.16.0.1", true},
		{"192.0.2.1:1", "X-Forwarded-For", "10.0.0.2", false},
		{"10.0.0.1:1", "X-Forwarded-For", "10.0.0.2, 192.0.2.1", false},
		{"10.0.0.1:1", "Sec-Fetch-Site", "same-origin", false},
		{"10.0.0.1:1", "X-Real-IP", "2001:db8::1", false},
		{"10.0.0.1:1", "Forwarded", `For="[2001:db8::1]:80";proto=http`, false},
	} {
		request, reply := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		request.RemoteAddr = caller.address
		request.Header.Set(client.HeaderName, c.Export(c.Emit(t.Context(), "order", "O1", "placed")))
		request.Header.Set(caller.header, caller.value)
		handler.ServeHTTP(reply, request)
		if text := reply.Header().Get(client.HeaderName); shows(text, "parcel") != caller.plain {
			t.Errorf("%+v got %q", caller, text)
		}
	}
}

func TestReplyFitsAProxysBuffer(t *testing.T) {
	node := streamtest.Start(t, 1)
	c := start(t, client.Options{}, node)
	origin := httptest.NewServer(c.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for i := range 1000 {
			c.Emit(r.Context(), "parcel", fmt.Sprint("KP", 1_000_000_000+i), "loaded")
		}
		w.Header().Set("Set-Cookie", strings.Repeat("x", 1500))
	})))
	defer origin.Close()
	response, err := http.Get(gateway(t, c.Client, origin.URL).URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	head, _ := httputil.DumpResponse(response, false)
	if len(head) > 4096 {
		t.Errorf("a head of %d bytes", len(head))
	}
	caller := start(t, client.Options{}, node)
	caller.Emit(caller.Import(t.Context(), "", response.Header.Get(client.HeaderName)), "parcel", "KP1000000999", "released")
	flush(c, caller)
	wantPast(t, node, "KP1000000999", "released", "loaded")
}

// The manual gives these figures.
func TestKeysInAHeader(t *testing.T) {
	c := start(t, client.Options{Name: "depot"}, streamtest.Start(t, 1))
	for _, want := range []struct{ keyBytes, request, reply int }{{12, 290, 144}, {36, 124, 61}} {
		ctx, key := client.Fork(t.Context()), func(i int) string { return fmt.Sprintf("%0*d", want.keyBytes, i) }
		var request, reply int
		for i := range 400 {
			c.Emit(ctx, "parcel", key(i), "loaded")
			if strings.HasPrefix(c.Header(ctx), "r1.") {
				request++
			}
			if strings.HasPrefix(c.ReplyHeader(c.Past(ctx), client.Insiders, 0), "r1.") {
				reply++
			}
		}
		if request != want.request || reply != want.reply {
			t.Errorf("%d keys of %d bytes fit a request, and %d a reply", request, want.keyBytes, reply)
		}
	}
}

func TestAnUpgradesTokenIsSealedForOutsiders(t *testing.T) {
	for _, wrapped := range []bool{true, false} {
		h := newHops(t)
		origin, _ := url.Parse(h.service(func(s served) {
			s.pay()
			s.Header().Set("Connection", "Upgrade")
			s.Header().Set("Upgrade", "websocket")
			s.WriteHeader(http.StatusSwitchingProtocols)
			if conn, _, err := http.NewResponseController(s.ResponseWriter).Hijack(); err == nil {
				conn.Close()
			}
		}))
		gateway := h.service(func(s served) {
			proxy := httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(origin) }}
			if wrapped {
				proxy.Transport = s.rove.Transport(nil)
			}
			proxy.ServeHTTP(s.ResponseWriter, s.request)
		})
		response := fetch(t.Context(), http.DefaultTransport, gateway, http.Header{
			"X-Forwarded-For": {"192.0.2.1"}, "Connection": {"Upgrade"}, "Upgrade": {"websocket"},
		})
		texts := response.Header.Values(client.HeaderName)
		if len(texts) != 1 || strings.HasPrefix(texts[0], "r1.") || response.StatusCode != http.StatusSwitchingProtocols {
			t.Errorf("an outsider got %s with %q", response.Status, texts)
		}
		h.release(h.caller.Import(t.Context(), "", texts[0]), "paid")
	}
}
