//nolint:bodyclose // the servers close every connection at the end of a test
package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"strings"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
)

// net/http cancels a request before its read fails, so a handler can tell that its caller has left.
func TestAHandlerIsCancelledAsSoonAsItsRequest(t *testing.T) {
	for name, check := range map[string]func(r *http.Request, cancel func()) error{
		"its own context": func(r *http.Request, cancel func()) error {
			cancel()
			return r.Context().Err()
		},
		"a child, after a failed read": func(r *http.Request, cancel func()) error {
			child, stop := context.WithCancel(r.Context())
			defer stop()
			cancel()
			_, _ = io.ReadAll(r.Body)
			return child.Err()
		},
	} {
		h := newHops(t)
		for range 20 {
			ctx, cancel := context.WithCancel(t.Context())
			request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", failing{io.ErrUnexpectedEOF})
			request.Body = http.MaxBytesReader(nil, request.Body, 1)
			h.caller.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if err := check(r, cancel); !errors.Is(err, context.Canceled) {
					t.Fatalf("%s has the error %v", name, err)
				}
			})).ServeHTTP(httptest.NewRecorder(), request)
		}
	}
}

// ParseForm takes at most 10 MiB, unless the body is a MaxBytesReader.
func TestAnOuterLimitDecidesHowLargeAFormMayBe(t *testing.T) {
	h, form := newHops(t), "label="+strings.Repeat("x", 11<<20)
	referring := causal.Refer(event.Reference{Writer: "caller", Mark: event.Unread}.ID()).String() // as a streamed upload's token does
	for limit, fits := range map[int64]bool{12 << 20: true, 11 << 20: false} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", strings.NewReader(form))
		request.Header = http.Header{"Rove-Note": {"0"}, client.HeaderName: {referring}, "Content-Type": {"application/x-www-form-urlencoded"}}
		http.MaxBytesHandler(h.caller.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			err := r.ParseForm()
			if over, ok := errors.AsType[*http.MaxBytesError](err); fits && err != nil || !fits && (!ok || over.Limit != limit) {
				t.Errorf("with a limit of %d, the form gives the error %v", limit, err)
			}
		})), limit).ServeHTTP(httptest.NewRecorder(), request)
	}
}

func TestAnUploadLeavesNoFileAndShowsItsRoute(t *testing.T) {
	h, folder := newHops(t), t.TempDir()
	t.Setenv("TMPDIR", folder)
	files := func() int { all, _ := os.ReadDir(folder); return len(all) }
	routes := http.NewServeMux()
	routes.HandleFunc("POST /labels", func(_ http.ResponseWriter, r *http.Request) {
		if err := r.ParseMultipartForm(1); err != nil || files() != 1 {
			t.Errorf("the upload made %d files: %v", files(), err)
		}
	})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.caller.Middleware(routes).ServeHTTP(w, r)
		if r.Pattern != "POST /labels" || r.Form.Get("parcel") != "P1" {
			t.Errorf("an outer layer sees the route %q and the form %v", r.Pattern, r.Form)
		}
	}))
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	file, _ := form.CreateFormFile("label", "label")
	_, _ = io.WriteString(file, "a label")
	_ = form.WriteField("parcel", "P1")
	form.Close()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+"/labels", &body)
	request.Header.Set("Content-Type", form.FormDataContentType())
	response, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	server.Close() // it waits for the request's end
	if files() > 0 {
		t.Error("the upload's file is left")
	}
}

func TestARequestKeepsItsTrailer(t *testing.T) {
	h := newHops(t)
	body, writer := io.Pipe()
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, h.service(func(s served) {
		_, _ = io.Copy(io.Discard, s.request.Body)
		s.Header().Set("Sum", s.request.Trailer.Get("Sum"))
	}), body)
	request.Trailer = http.Header{"Sum": nil}
	go func() {
		_, _ = writer.Write(make([]byte, medium))
		request.Trailer.Set("Sum", "1")
		writer.Close()
	}()
	response, err := h.caller.Transport(nil).RoundTrip(request)
	if err != nil || response.Header.Get("Sum") != "1" {
		t.Fatal(response, err)
	}
	response.Body.Close()
}

// The caller pays so many parts into an upload of two, and the handler releases after it has read so many bytes.
func TestAnUploadCarriesWhatItsCallerGainedMeanwhile(t *testing.T) {
	for name, c := range map[string]struct {
		paysAfter, reads int
		past             []string
	}{
		"between its parts":     {1, 3, []string{"paid"}},
		"before its end":        {2, 3, []string{"paid"}},
		"which is read in part": {1, 2, []string{"missing"}},
		"nothing":               {0, 2, nil},
	} {
		t.Run(name, func(t *testing.T) {
			h, ctx := newHops(t), client.Fork(t.Context())
			body, writer := io.Pipe()
			request, _ := http.NewRequestWithContext(ctx, http.MethodPost, h.service(func(s served) {
				_, _ = io.ReadFull(s.request.Body, make([]byte, c.reads))
				s.rove.Emit(s.request.Context(), "parcel", "P1", "released")
			}), body)
			go func() {
				defer writer.Close()
				for part := 1; part <= 2; part++ {
					if _, _ = writer.Write([]byte{0}); part == c.paysAfter {
						h.caller.Emit(ctx, "parcel", "P1", "paid")
					}
				}
			}()
			h.drain(must(h.caller.Transport(nil).RoundTrip(request)))
			flush(h.clients...)
			wantPast(t, h.node, "P1", "released", c.past...)
		})
	}
}

func TestCloseNotifyTellsOfACallerThatLeaves(t *testing.T) {
	h, left := newHops(t), make(chan struct{})
	h.get(t.Context(), h.service(func(s served) {
		gone := s.ResponseWriter.(interface{ CloseNotify() <-chan bool }).CloseNotify()
		s.flush()
		<-gone
		s.wait()
		close(left)
	})).Body.Close()
	<-left
}

// Bytes on the connection itself go uncounted, so an event between them is unsure.
func TestAHandlerMayHijackADownload(t *testing.T) {
	const size = 200_000
	for _, before := range []int{0, size / 2} {
		h, ctx := newHops(t), client.Fork(t.Context())
		response := h.get(ctx, h.service(func(s served) {
			s.Header().Set("Content-Length", strconv.Itoa(size))
			write(s, before)
			s.flush()
			conn, buffered, _ := http.NewResponseController(s.ResponseWriter).Hijack()
			defer conn.Close()
			rest := make([]byte, (size-before)/2)
			_, _ = conn.Write(rest)
			s.pay()
			_, _ = buffered.Write(rest)
			buffered.Flush()
		}))
		if n, err := io.Copy(io.Discard, response.Body); n != size || err != nil {
			t.Errorf("with %d bytes before the hijack, read %d: %v", before, n, err)
		}
		h.release(ctx, "missing")
	}
}
