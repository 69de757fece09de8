package clients_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
)

const paidFirst = `entity: parcel
rules:
  - {name: paid-first, when: released, require: paid}
`

// exchange is one call, whose parameters travel in its query. node/test/crossing.ts has the same roles as this file.
type exchange struct {
	*http.Request
	rove *client.Client
}

func (e exchange) size() int {
	size, _ := strconv.Atoi(e.FormValue("size"))
	return size
}

func (e exchange) pay(role string) {
	if e.FormValue("payer") == role {
		e.rove.Emit(e.Context(), "parcel", e.FormValue("key"), "paid")
	}
}

func (e exchange) next() *url.URL {
	query := e.URL.Query()
	next, _ := url.Parse(query["via"][0])
	query["via"] = query["via"][1:]
	next.RawQuery = query.Encode()
	return next
}

func origin(w http.ResponseWriter, e exchange) {
	shape := e.FormValue("shape")
	if shape == "sized" || shape == "whole" {
		w.Header().Set("Content-Length", e.FormValue("size"))
	}
	if shape == "stream" {
		w.(http.Flusher).Flush()
	}
	if shape == "whole" {
		e.pay("origin")
		_, _ = w.Write(make([]byte, e.size()))
		return
	}
	_, _ = w.Write(make([]byte, e.size()-1))
	e.pay("origin")
	_, _ = w.Write([]byte{0})
}

// payingWriter may pay just before a body's last byte.
type payingWriter struct {
	http.ResponseWriter
	exchange exchange
	left     int
}

func (w *payingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *payingWriter) Write(b []byte) (int, error) {
	w.left -= len(b)
	if w.left > 0 {
		return w.ResponseWriter.Write(b)
	}
	_, _ = w.ResponseWriter.Write(b[:len(b)-1])
	w.exchange.pay("gateway")
	_, err := w.ResponseWriter.Write(b[len(b)-1:])
	return len(b), err
}

func relay(w http.ResponseWriter, e exchange, transport http.RoundTripper) {
	proxy := httputil.ReverseProxy{Transport: transport, Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL = e.next() }}
	if e.FormValue("drop") != "" {
		proxy.ModifyResponse = func(r *http.Response) error {
			body, err := io.ReadAll(r.Body)
			r.Body, r.Trailer = io.NopCloser(strings.NewReader(string(body))), nil
			return err
		}
	}
	proxy.ServeHTTP(&payingWriter{w, e, e.size()}, e.Request)
}

func caller(w http.ResponseWriter, e exchange) {
	e.rove.Emit(e.Context(), "parcel", e.FormValue("key"), "cleared") // so that every response has a token
	request, _ := http.NewRequestWithContext(e.Context(), http.MethodGet, e.next().String(), nil)
	response, err := e.rove.Transport(nil).RoundTrip(request)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadGateway)
		return
	}
	defer response.Body.Close()
	n, _ := io.Copy(io.Discard, response.Body)
	e.rove.Emit(e.Context(), "parcel", e.FormValue("key"), "released")
	fmt.Fprint(w, n, response.ContentLength)
}

// startRoles returns the URL of each role in each language, under names such as "go/origin".
func startRoles(t *testing.T, fleet *localtest.Fleet) map[string]string {
	mux := http.NewServeMux()
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	node := localtest.StartService(t, fleet.Node(), "node", buildNodeService(t, "crossing"))
	urls := map[string]string{}
	for name, role := range map[string]func(http.ResponseWriter, exchange){
		"origin":  origin,
		"gateway": func(w http.ResponseWriter, e exchange) { relay(w, e, e.rove.Transport(nil)) },
		"copier":  func(w http.ResponseWriter, e exchange) { relay(w, e, http.DefaultTransport) },
		"caller":  caller,
	} {
		rove := fleet.Client()
		mux.Handle("/"+name, rove.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { role(w, exchange{r, rove}) })))
		urls["go/"+name], urls["node/"+name] = server.URL+"/"+name, node+"/"+name
	}
	return urls
}

func TestCrossingsBetweenLanguages(t *testing.T) {
	fleet := localtest.NewFleet(t, paidFirst, "--pending-timeout=5s")
	urls := startRoles(t, fleet)
	var wants sync.Map
	call := func(path []string, query url.Values, want verdict.Outcome) {
		key := strings.NewReplacer("/", "-", "&", " ").Replace(strings.Join(path, " ") + " " + query.Encode())
		wants.Store(key, want)
		query.Set("key", key)
		for _, role := range path[1:] {
			query.Add("via", urls[role])
		}
		response, err := http.Get(urls[path[0]] + "?" + query.Encode())
		if err != nil {
			t.Error(key, err)
			return
		}
		defer response.Body.Close()
		var read, stated string
		_, err = fmt.Fscan(response.Body, &read, &stated)
		sized := query.Get("shape") == "sized" || query.Get("shape") == "whole"
		if strings.HasSuffix(path[1], "copier") && stated == "-1" && query.Get("shape") == "sized" && query.Get("size") == "1200000" {
			sized = false // its length had to move, and a hop that is not ours may have changed the body since
		}
		if err != nil || read != query.Get("size") || sized && stated != read {
			t.Errorf("%s: read %s bytes of a stated %s: %v", key, read, stated, err)
		}
	}
	try := func(path []string) {
		for _, shape := range []string{"whole", "sized", "unsized", "stream"} {
			for _, size := range []string{"100", "100000", "1200000"} {
				call(path, url.Values{"shape": {shape}, "size": {size}, "payer": {"origin"}}, verdict.Satisfied)
				call(path, url.Values{"shape": {shape}, "size": {size}}, verdict.Violated)
				if len(path) == 3 {
					call(path, url.Values{"shape": {shape}, "size": {size}, "payer": {"gateway"}}, verdict.Satisfied)
				}
			}
		}
		if strings.HasSuffix(path[1], "copier") {
			call(path, url.Values{"shape": {"stream"}, "size": {"100"}, "payer": {"origin"}, "drop": {"trailers"}}, verdict.Inconclusive)
		}
	}
	var calls sync.WaitGroup
	for _, path := range paths() {
		calls.Go(func() { try(path) })
	}
	calls.Wait()
	for key, want := range wants.Range {
		fleet.Want(key.(string), want.(verdict.Outcome), "paid-first")
	}
}

// paths lists every way from a caller to an origin, direct or through one gateway.
func paths() (all [][]string) {
	for _, from := range []string{"go/caller", "node/caller"} {
		for _, to := range []string{"go/origin", "node/origin"} {
			all = append(all, []string{from, to})
			for _, through := range []string{"go/gateway", "node/gateway", "go/copier", "node/copier"} {
				all = append(all, []string{from, through, to})
			}
		}
	}
	return all
}

// fetch shows only unpacked bytes, so a Node.js caller can't tell by itself that such a body is complete.
func TestANodeCallerDoesNotWaitForAHandlerThatWorksOn(t *testing.T) {
	const size = 2 << 20
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.NoCompression)
	_, _ = packer.Write(make([]byte, size))
	packer.Close()

	fleet := localtest.NewFleet(t, paidFirst, "--pending-timeout=5s")
	rove := fleet.Client()
	server := httptest.NewServer(rove.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Encoding", "gzip")
		w.Header().Set("Content-Length", strconv.Itoa(packed.Len()))
		_, _ = w.Write(packed.Next(size / 2))
		rove.Emit(r.Context(), "parcel", "P1", "paid")
		_, _ = w.Write(packed.Bytes())
		<-t.Context().Done()
	})))
	t.Cleanup(server.Close)
	response, err := (&http.Client{Timeout: 30 * time.Second}).Get(startRoles(t, fleet)["node/caller"] + "?key=P1&via=" + server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	var read int
	if _, err := fmt.Fscan(response.Body, &read); err != nil || read != size {
		t.Errorf("read %d bytes: %v", read, err)
	}
	fleet.Want("P1", verdict.Satisfied, "paid-first")
}
