package client

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"slices"
)

// HeaderName is the HTTP header that carries a token, in requests and in responses.
const HeaderName = "Rove-Context"

// Middleware gives each request's context a flow that follows the caller's
// events. The response carries the flow as it is when the handler first writes.
func (c *Client) Middleware(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := c.Import(r.Context(), r.Header.Values(HeaderName)...)
		stamped := &responseWriter{ResponseWriter: w, client: c, ctx: ctx}
		next.ServeHTTP(stamped, r.WithContext(ctx))
		stamped.stamp()
	})
}

// addToken keeps tokens that a proxy or another layer has put there: the receiver joins them all.
func addToken(header http.Header, text string) {
	if !slices.Contains(header.Values(HeaderName), text) {
		header.Add(HeaderName, text)
	}
}

// responseWriter adds the token just before the headers leave.
type responseWriter struct {
	http.ResponseWriter
	client  *Client
	ctx     context.Context
	stamped bool
}

func (w *responseWriter) stamp() {
	if w.stamped {
		return
	}
	w.stamped = true
	if text := w.client.Header(w.ctx); text != "" {
		addToken(w.Header(), text)
	}
}

func (w *responseWriter) WriteHeader(status int) {
	if status >= http.StatusOK || status == http.StatusSwitchingProtocols {
		w.stamp()
	}
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) Write(b []byte) (int, error) {
	w.stamp()
	return w.ResponseWriter.Write(b)
}

func (w *responseWriter) Flush() { _ = w.FlushError() }

func (w *responseWriter) FlushError() error {
	w.stamp()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w *responseWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// Transport wraps base, or [http.DefaultTransport] if that is nil. Each request
// carries its context's past, and each response adds to that context's flow.
func (c *Client) Transport(base http.RoundTripper) http.RoundTripper {
	if base == nil {
		base = http.DefaultTransport
	}
	return &transport{base, c}
}

type transport struct {
	base   http.RoundTripper
	client *Client
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	ctx := r.Context()
	if text := t.client.Header(ctx); text != "" {
		r = r.Clone(ctx)
		if r.Header == nil {
			r.Header = http.Header{}
		}
		addToken(r.Header, text)
	}
	response, err := t.base.RoundTrip(r)
	if err == nil {
		t.client.Absorb(ctx, response.Header.Values(HeaderName)...)
	}
	return response, err
}

// CloseIdleConnections serves the method of [http.Client] of the same name.
func (t *transport) CloseIdleConnections() { (&http.Client{Transport: t.base}).CloseIdleConnections() }
