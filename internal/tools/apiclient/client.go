// Package apiclient is a typed client for a node's HTTP interface.
package apiclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/schema"
)

const (
	// idleConnections are kept. Posts that are refused need theirs again, and a new one costs a node more than a post.
	idleConnections = 2048
	// callTimeout bounds one call to one node, which answers within 5 s if it is alive.
	callTimeout = limits.CommandCall
	// busyPatience is how long a client stays with a node that refuses all of its events for its load.
	busyPatience = 2 * time.Second

	eventsPath = "/v1/events"
)

// Config says how to reach a cluster.
type Config struct {
	// URLs are nodes of one cluster. A bare HOST:PORT means http://HOST:PORT.
	URLs  []string
	Token string
	// CAFile holds PEM certificates to trust in place of the system's.
	CAFile string
}

// ParseURLs checks the nodes' URLs, and returns them with a scheme and without a final slash.
func (c Config) ParseURLs() (urls []*url.URL, err error) {
	if len(c.URLs) == 0 {
		return nil, errors.New("no node's URL was given")
	}
	for _, raw := range c.URLs {
		raw = strings.TrimSpace(raw)
		if !strings.Contains(raw, "://") {
			raw = "http://" + raw
		}
		u, err := url.Parse(strings.TrimRight(raw, "/"))
		if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
			return nil, fmt.Errorf("%q is not an http or https URL", raw[strings.LastIndexByte(raw, '@')+1:])
		}
		urls = append(urls, u)
	}
	return urls, nil
}

// TLS returns the settings that trust CAFile, or nil without one.
func (c Config) TLS() (*tls.Config, error) {
	if c.CAFile == "" {
		return nil, nil
	}
	pem, err := os.ReadFile(c.CAFile)
	if err != nil {
		return nil, fmt.Errorf("reading the CA file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no PEM certificate", c.CAFile)
	}
	return &tls.Config{RootCAs: roots}, nil
}

// Client calls one node, and moves to the next when that one can't answer.
// It is safe for concurrent use.
type Client struct {
	// Ordered says that each event with "resumes" is sent after its earlier generations.
	Ordered bool

	urls    []string
	shown   []string // the same with no passwords, for messages
	token   string
	http    *http.Client
	current atomic.Int32 // index in urls
	took    atomic.Pointer[taking]
	heard   []atomic.Pointer[time.Time] // when each node last answered anything
}

// taking is when a node last took events.
type taking struct {
	node int
	at   time.Time
}

// New checks the configuration. It does not connect.
func New(c Config) (*Client, error) {
	urls, err := c.ParseURLs()
	if err != nil {
		return nil, err
	}
	secure, err := c.TLS()
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{
		TLSClientConfig:     secure,
		DialContext:         (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
		MaxIdleConns:        idleConnections,
		MaxIdleConnsPerHost: idleConnections,
		IdleConnTimeout:     30 * time.Second,
		DisableCompression:  true,
	}
	client := &Client{token: strings.TrimSpace(c.Token), http: &http.Client{Transport: transport}, heard: make([]atomic.Pointer[time.Time], len(urls))}
	for _, u := range urls {
		client.urls, client.shown = append(client.urls, u.String()), append(client.shown, u.Redacted())
	}
	return client, nil
}

// URL is the node that the next call goes to.
func (c *Client) URL() string { return c.urls[c.current.Load()] }

// Close drops idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Error is a node's refusal.
type Error struct {
	Status int
	Body   schema.Error
}

func (e *Error) Error() string { return e.Body.Message }

// StatusOf returns the HTTP status behind an error, or 0 if no node answered.
func StatusOf(err error) int {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Status
	}
	return 0
}

// CursorPastLoss returns the cursor that came with a refusal to skip verdicts, or "".
func CursorPastLoss(err error) string {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Body.Cursor
	}
	return ""
}

// RefusesCursor reports whether a node has said that a cursor is of no use, as opposed to refusing the call for another cause.
func RefusesCursor(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && (refusal.Body.Code == schema.CursorGone || refusal.Body.Code == schema.BadCursor)
}

// OfOneNode reports whether a failure that is not [Temporary] may lie with one node's address, certificate or proxy.
// A node's own refusals have a code, and the others would give them too.
func OfOneNode(err error) bool {
	refusal, ok := errors.AsType[*Error](err)
	return !ok || refusal.Body.Code == "" && refusal.Status != http.StatusUnauthorized && refusal.Status != http.StatusForbidden
}

// Temporary reports whether the same call may succeed later or on another node.
func Temporary(err error) bool {
	if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
		return true // other nodes have their own certificates, and this one may be renewed
	}
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || errors.Is(err, http.ErrSchemeMismatch) {
		return false
	}
	status := StatusOf(err)
	return err != nil && (status == 0 || status == http.StatusTooManyRequests || status >= http.StatusInternalServerError)
}

// Do makes a call and returns the answer's body. Except for a GET, it tries each node at most once.
// A 409 counts as an answer; other refusals are an *Error.
func (c *Client) Do(ctx context.Context, method, path string, body []byte, headers ...Header) ([]byte, error) {
	if method == http.MethodGet { // a change is not given up early, since its node may yet make it, after a later one
		return c.read(ctx, path, body, headers...)
	}
	return c.tryEach(ctx, path, func(node int) ([]byte, error) { return c.doAt(ctx, node, method, path, body, headers...) })
}

// tryEach goes round the nodes until one gives an answer that the next would not better.
func (c *Client) tryEach(ctx context.Context, path string, try func(node int) ([]byte, error)) (answer []byte, err error) {
	first := int(c.current.Load())
	var refusal error // of a node that did answer, which says more than another's silence
	for i := range c.urls {
		node := (first + i) % len(c.urls)
		answer, err = try(node)
		if err == nil && path == eventsPath {
			c.took.Store(&taking{node: node, at: time.Now()})
		}
		if !Temporary(err) || ctx.Err() != nil || c.isOnlyBusy(node, err) {
			return answer, err
		}
		if StatusOf(err) != 0 {
			refusal = err
		}
		c.leave(node)
	}
	return answer, cmp.Or(refusal, err)
}

// isOnlyBusy reports whether a node has refused for its load, and still takes some of this client's events.
// To offer them to every other node would add to an overload, and fold them far from their keys' other events.
func (c *Client) isOnlyBusy(node int, err error) bool {
	last := c.took.Load()
	return StatusOf(err) == http.StatusTooManyRequests && last != nil && last.node == node && time.Since(last.at) < busyPatience
}

// leave moves on from a node that failed, unless another call already has.
func (c *Client) leave(node int) { c.current.CompareAndSwap(int32(node), int32((node+1)%len(c.urls))) }

func (c *Client) doAt(ctx context.Context, node int, method, path string, body []byte, headers ...Header) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	resp, err := c.open(ctx, node, method, path, body, headers...)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	return io.ReadAll(resp.Body)
}

// Header is one more header of a request.
type Header struct{ Name, Value string }

// open sends a request to one node. The caller closes the answer's body.
func (c *Client) open(ctx context.Context, node int, method, path string, body []byte, headers ...Header) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.urls[node]+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if (path == verdictsPath || path == holdPath) && body != nil {
		req.Header.Set("Content-Type", schema.FormType)
	}
	for _, h := range headers {
		req.Header.Set(h.Name, h.Value)
	}
	if c.Ordered {
		req.Header.Set(schema.ResumesHeader, schema.Ordered)
	}
	if c.token != "" {
		req.Header.Set("Authorization", "Bearer "+c.token)
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, fmt.Errorf("no answer from %s: %w", c.shown[node], errors.Unwrap(err))
	}
	c.heard[node].Store(new(time.Now()))
	if resp.StatusCode < http.StatusMultipleChoices || resp.StatusCode == http.StatusConflict {
		return resp, nil
	}
	defer resp.Body.Close()
	refusal := &Error{Status: resp.StatusCode}
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 1<<20))
	if json.Unmarshal(text, &refusal.Body) != nil || refusal.Body.Message == "" {
		refusal.Body.Message = fmt.Sprintf("%s answered %s: %.200s", c.shown[node], resp.Status, bytes.TrimSpace(text))
	}
	return nil, refusal
}

// call is Do with a JSON answer.
func call[T any](ctx context.Context, c *Client, method, path string, body []byte, headers ...Header) (value T, err error) {
	answer, err := c.Do(ctx, method, path, body, headers...)
	if err != nil {
		return value, err
	}
	return decode[T](method, path, answer)
}

func decode[T any](method, path string, answer []byte) (value T, err error) {
	if err := json.Unmarshal(answer, &value); err != nil {
		return value, fmt.Errorf("reading the answer to %s %s: %w", method, path, err)
	}
	return value, nil
}

// pause waits before the next of several attempts: 50 ms at first, doubling up to a second.
func pause(ctx context.Context, attempt int) error {
	select {
	case <-time.After(min(50*time.Millisecond<<min(attempt, 5), time.Second)):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
