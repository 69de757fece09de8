package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync"
	"sync/atomic"
)

// Transport wraps base, or [http.DefaultTransport] if that is nil. Each request carries its context's past, and
// each response adds to that context's flow. The token is sealed for a public host, and after a redirect to another host.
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
	c, ctx := t.client, r.Context()
	var answered atomic.Bool
	r = r.Clone(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { answered.Store(true) }}))
	if r.Header == nil {
		r.Header = http.Header{}
	}
	r.Header.Set(streamHeader, "accept")
	if text := c.RequestHeader(c.withTokens(c.Past(ctx), r.Header.Values(HeaderName)), receiverOf(r)); text != "" {
		r.Header.Set(HeaderName, text)
	}
	response, err := t.base.RoundTrip(r)
	if err != nil {
		if answered.Load() && ctx.Err() == nil {
			c.Lose(ctx, fmt.Errorf("the answer from %s could not be read: %w", r.URL.Host, err))
		}
		return nil, err
	}
	c.Absorb(ctx, response.Header.Values(HeaderName)...)
	if response.ContentLength != 0 && response.StatusCode != http.StatusSwitchingProtocols && response.Body != nil {
		body := &responseBody{ReadCloser: response.Body, response: response, client: c, ctx: ctx}
		body.open = response.Header.Get(streamHeader) == "open"
		if body.open && r.Method != http.MethodHead {
			body.takeLengths()
		}
		if f := flowOf(ctx); body.open && f != nil {
			f.streamed.Store(true)
		}
		response.Body = body
	}
	return response, nil
}

// CloseIdleConnections serves the method of [http.Client] of the same name.
func (t *transport) CloseIdleConnections() { (&http.Client{Transport: t.base}).CloseIdleConnections() }

// receiverOf trusts no host that the caller did not name itself.
func receiverOf(r *http.Request) Audience {
	for earlier := r; earlier.Response != nil && earlier.Response.Request != nil; {
		earlier = earlier.Response.Request
		if earlier.URL.Host != r.URL.Host {
			return Anyone
		}
	}
	return AudienceAt(r.URL.Host, r.Host)
}

// responseBody takes the token in a response's trailer. What has been read of an open stream
// may tell of events that only the trailer names, so the flow is in doubt until that comes.
type responseBody struct {
	io.ReadCloser
	response *http.Response
	client   *Client
	ctx      context.Context
	open     bool

	length  int64 // of an open document; 0 for any other response
	covered int64 // so many bytes can tell of nothing that the header's token lacks
	read    int64

	mu      sync.Mutex // Close may run beside Read
	doubted bool
	ended   bool
}

// takeLengths reads the byte counts in an open response's header, and gives it back its Content-Length.
func (b *responseBody) takeLengths() {
	r := b.response
	moved, written := lengthIn(r.Header, lengthHeader), lengthIn(r.Header, writtenHeader)
	r.Header.Del(lengthHeader)
	r.Header.Del(writtenHeader)
	if r.Header.Get("Content-Encoding") == "" { // or else the handler may have counted other bytes
		b.covered = written
		if moved > 0 && r.ContentLength < 0 && !r.Uncompressed {
			r.ContentLength, r.TransferEncoding, b.length = moved, nil, moved
			r.Header.Set("Content-Length", strconv.FormatInt(moved, 10))
		}
	}
	if r.ContentLength > heldDocumentBytes {
		b.length = r.ContentLength
	}
}

func (b *responseBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.read += int64(n)
	if b.open && b.read > b.covered {
		b.doubt()
	}
	switch {
	case err == nil && b.length > 0 && b.read == b.length: // a decoder asks for no more, so the trailer is fetched now
		if _, err := io.ReadFull(b.ReadCloser, make([]byte, 1)); errors.Is(err, io.EOF) {
			b.end(b.response.Trailer)
		} else {
			b.end(nil)
		}
		return n, io.EOF
	case errors.Is(err, io.EOF):
		b.end(b.response.Trailer)
		if b.read < b.length {
			return n, io.ErrUnexpectedEOF
		}
	case err != nil:
		b.end(nil)
	}
	return n, err
}

func (b *responseBody) Close() error {
	b.end(nil)
	return b.ReadCloser.Close()
}

func (b *responseBody) doubt() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.doubted || b.ended {
		return
	}
	b.doubted = true
	if f := flowOf(b.ctx); f != nil {
		f.unread.Add(1)
	} else {
		b.client.absorb(b.ctx, lostToken)
	}
}

var errNoTrailer = errors.New("a streamed response ended without its trailer: it was not read to its end, or a proxy dropped the trailer")

func (b *responseBody) end(trailer http.Header) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.ended {
		return
	}
	b.ended = true
	b.client.Absorb(b.ctx, trailer.Values(HeaderName)...)
	if !b.doubted {
		return
	}
	if trailer.Get(streamHeader) != "end" {
		b.client.Lose(b.ctx, errNoTrailer)
	}
	if f := flowOf(b.ctx); f != nil {
		f.unread.Add(-1)
	}
}
