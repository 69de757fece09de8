package client

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"reflect"
	"strings"
	"sync"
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
	given := c.receiveAlone(r.Header[HeaderName]...)
	sent := c.stampRequest(r, given)
	response, err := t.base.RoundTrip(r)
	if err != nil {
		if answers.Load() > 0 && ctx.Err() == nil {
			c.LoseAt(ctx, r.URL.Host, fmt.Errorf("the answer from %s could not be read: %w", r.URL.Host, err))
		}
		return nil, err
	}
	f, library := flowOf(ctx), response.Header.Get(libraryHeader)
	reply := c.receive(response.Header[HeaderName]...)
	if c.absorb(f, reply, nil); library != "" {
		c.absorb(f, beyondRequest(ctx, given), nil)
		c.putBack(response.Header, beyondRequest(ctx, sent), r)
	}
	if library == "" && c.SendsBaggage(r.URL.Host) {
		c.absorb(f, c.lostAt(r.URL.Host), nil) // baggage does not come back
	} else if c != nil && c.mayBeReplaced(r.URL, library != "" || !reply.empty(), isGRPC(response.Header), f != nil && isGatewayError(response.StatusCode)) {
		c.LoseAt(ctx, r.URL.Host, fmt.Errorf("an answer from %s %w", r.URL.Host, errOuterAnswer))
	}
	// An earlier answer had no token if the service has no middleware. A proxy's error does not show that.
	if answers.Load() > 1 && (library != "" || response.StatusCode >= http.StatusInternalServerError) {
		c.LoseAt(ctx, r.URL.Host, errHiddenAnswers)
	}
	if response.StatusCode == http.StatusSwitchingProtocols { // its body is the connection
		return response, nil
	}
	if body := c.countBody(f, response.Header, reply, response.Body, response.ContentLength); body != nil {
		response.Body = body
	}
	if isGRPC(response.Header) {
		response.Body = &grpcBody{response.Body, sync.OnceFunc(func() { c.Absorb(ctx, response.Trailer[HeaderName]...) })}
	}
	return response, nil
}

func isGRPC(header http.Header) bool {
	return strings.HasPrefix(header.Get("Content-Type"), "application/grpc")
}

// stampRequest adds the flow to the token that a request has been given, and returns the two together.
func (c *Client) stampRequest(r *http.Request, given Token) Token {
	var k *call
	if c != nil && isStreamed(r) {
		k = c.openCall(flowOf(r.Context()))
		r.Body = &upload{countedSource{r.Body, k, r.ContentLength <= 0}, r.Body}
	}
	c.nameCall(r.Header, k)
	r.Header.Set(libraryHeader, "keeps")
	sent := given.Join(c.ShortPast(r.Context()))
	if c.SendsBaggage(r.URL.Host) {
		r.Header.Set(baggageHeader, c.Baggage(r.Header[baggageHeader], sent))
	}
	delete(r.Header, HeaderName)
	budget := c.requestBytes(len(r.URL.RequestURI()) + headerSize(r.Header))
	if text := c.textWith(sent, k, receiverOf(r), budget); text != "" {
		r.Header.Set(HeaderName, text)
	}
	return sent
}

// isStreamed reports whether a request's body may still be in the making when its header leaves.
func isStreamed(r *http.Request) bool {
	if r.Body == nil || r.Body == http.NoBody {
		return false
	}
	if r.GetBody != nil {
		return !isMade(r.Body)
	}
	return r.ContentLength <= 0 || r.Header[noteHeader] != nil || !isMade(r.Body)
}

// isMade reports whether a body of stated length surely owes nothing to what this process does while it is read.
// That holds for memory, a file, and a body that net/http is receiving, as in a gateway.
func isMade(body io.Reader) bool {
	switch b := body.(type) {
	case *bytes.Reader, *bytes.Buffer, *strings.Reader, *io.SectionReader:
		return true
	case *os.File:
		info, err := b.Stat()
		return err == nil && info.Mode().IsRegular()
	}
	switch value := reflect.Indirect(reflect.ValueOf(body)); {
	case !value.IsValid():
		return false
	case value.Type() == nopCloser || value.Type() == nopWriterTo:
		inner, _ := value.Field(0).Interface().(io.Reader) // which is embedded
		return isMade(inner)
	default:
		return strings.HasPrefix(value.Type().PkgPath(), "net/http") || value.Type().PkgPath() == "golang.org/x/net/http2"
	}
}

var nopCloser, nopWriterTo = reflect.TypeOf(io.NopCloser(nil)), reflect.TypeOf(io.NopCloser(&bytes.Reader{}))

// upload is a request's body, whose call ends with it. Over HTTP/2 the transport closes it only after the response.
type upload struct {
	countedSource
	body io.Closer
}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.countedSource.Read(p)
	if errors.Is(err, io.EOF) {
		u.call.end()
	}
	return n, err
}

func (u *upload) Close() error {
	u.call.end()
	return u.body.Close()
}

// grpcBody takes the token that a gRPC server has beside its status, which comes after the body.
type grpcBody struct {
	io.ReadCloser
	atEnd func()
}

func (b *grpcBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		b.atEnd()
	}
	return n, err
}

// putBack returns to a response's token what the middleware left out because the request had it, since a gateway
// may copy the header to a caller that lacks it. The token is sealed and bounded as that middleware would have done.
func (c *Client) putBack(header http.Header, sent Token, r *http.Request) {
	text := strings.Join(header.Values(HeaderName), ",")
	added, err := c.sealer().Parse(text)
	if err != nil || sent.empty() {
		return
	}
	to := Anyone
	if receiverOf(r) == Insiders && (text == "" || causal.IsPlain(text)) {
		to = AudienceBehind("localhost", r.Header.Values)
	}
	header.Del(HeaderName)
	text, _ = c.fit(sent.Join(tokenOf(added)), to, c.replyBytes(headerSize(header))) // the caller's own flow loses nothing, so no note is made
	header.Set(HeaderName, text)
}

var errOuterAnswer = errors.New("has passed no middleware, so a handler's events may be missing; " +
	"put rove's Middleware outermost, or list a service that has no events in ROVE_UNINSTRUMENTED")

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
