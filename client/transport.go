package client

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
)

// Transport wraps base, or [http.DefaultTransport] if that is nil. Each request carries its context's past, and
// each response adds to that context's flow. The token is sealed for a public host, and after a redirect to another host.
// Put it below any transport that retries, so that it sees every answer.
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
	var answers atomic.Int32
	r = r.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { answers.Add(1) }}))
	if r.Header = r.Header.Clone(); r.Header == nil { // the trailer stays shared, since the caller may fill it later
		r.Header = http.Header{}
	}
	r.Header[streamHeader] = callFields(r)
	if r.Header.Get("Te") == "" {
		r.Header.Set("Te", "trailers")
	}
	given := c.withTokens(Token{}, r.Header.Values(HeaderName))
	sent := given.Join(c.Past(ctx))
	if text := c.RequestHeader(sent, receiverOf(r)); text != "" {
		r.Header.Set(HeaderName, text)
	}
	response, err := t.base.RoundTrip(r)
	if err != nil {
		if answers.Load() > 0 && ctx.Err() == nil {
			c.Lose(ctx, fmt.Errorf("the answer from %s could not be read: %w", r.URL.Host, err))
		}
		return nil, err
	}
	c.Absorb(ctx, response.Header.Values(HeaderName)...)
	if response.Header.Get(streamHeader) != "" {
		c.absorb(ctx, given)
		c.putBack(response.Header, sent, r)
	}
	// An earlier answer had no token if the service has no middleware. A proxy's error does not show that.
	if answers.Load() > 1 && (response.Header.Get(streamHeader) != "" || response.StatusCode >= http.StatusInternalServerError) {
		c.Lose(ctx, errHiddenAnswers)
	}
	open := response.Header.Get(streamHeader) == "open"
	if (open || response.ContentLength != 0) && response.StatusCode != http.StatusSwitchingProtocols && response.Body != nil {
		body := &responseBody{ReadCloser: response.Body, response: response, client: c, ctx: ctx}
		if open {
			body.openStream()
		}
		response.Body = body
	}
	return response, nil
}

// putBack returns to a response's token what the middleware left out because the request had it, since a gateway
// may copy the header to a caller that lacks it. The token is sealed and bounded as that middleware would have done.
func (c *Client) putBack(header http.Header, sent Token, r *http.Request) {
	text := strings.Join(header.Values(HeaderName), ",")
	added, err := c.sealer().Parse(text)
	if err != nil || added.Lossy || sent.lossy() || sent.empty() {
		return
	}
	whole := sent.expand().Clone()
	for _, clock := range added.Clocks {
		whole.Set(clock)
	}
	to := Anyone
	if receiverOf(r) == Insiders && (text == "" || causal.IsPlain(text)) {
		to = AudienceBehind("localhost", r.Header.Values)
	}
	header.Del(HeaderName)
	text, _ = c.fit(tokenOf(whole), to, c.replyBytes(headerSize(header))) // the caller's own flow loses nothing
	header.Set(HeaderName, text)
}

var errHiddenAnswers = errors.New("the transport below rove's has retried a request or followed a redirect, and kept an answer to itself; " +
	"put rove's Transport below that one")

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
