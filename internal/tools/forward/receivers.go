package forward

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"rove.example/rove/internal/model/verdict"
)

const (
	requestTimeout = 15 * time.Second
	maxRetryAfter  = 10 * time.Minute
)

// endpoint takes JSON by POST.
type endpoint struct {
	url           *url.URL
	authorization string
	client        *http.Client
}

// newEndpoint keeps the address out of its errors, as post does: a webhook's path is often its secret.
func newEndpoint(address, authorization string) (endpoint, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return endpoint{}, errors.New("the receiver's address is not an http or https URL")
	}
	return endpoint{u, authorization, &http.Client{
		Timeout:   requestTimeout,
		Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: parallel, IdleConnTimeout: time.Minute},
		// Following a redirect would turn the POST into a GET, whose 200 would pass for a delivery.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}, nil
}

// refusedError is any answer but 2xx.
type refusedError struct {
	code         int
	status, text string
	retryAfter   time.Duration
}

func (e *refusedError) Error() string {
	return fmt.Sprintf("the receiver answered %s: %s", e.status, e.text)
}

func (e endpoint) post(ctx context.Context, body []byte, idempotencyKey string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, e.url.String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	if idempotencyKey != "" {
		req.Header.Set("Idempotency-Key", idempotencyKey)
	}
	if e.authorization != "" {
		req.Header.Set("Authorization", e.authorization)
	}
	resp, err := e.client.Do(req)
	if err != nil {
		return fmt.Errorf("no answer from %s: %w", e.url.Host, errors.Unwrap(err))
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 4096)) // the status is the answer
	if resp.StatusCode/100 == 2 {
		return nil
	}
	return &refusedError{resp.StatusCode, resp.Status, fmt.Sprintf("%.200s", bytes.TrimSpace(text)), retryAfter(resp.Header.Get("Retry-After"))}
}

// retryAfter reads either form of the header.
func retryAfter(header string) time.Duration {
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	if at, err := http.ParseTime(header); err == nil {
		return min(time.Until(at), maxRetryAfter)
	}
	return 0
}

type webhook struct{ endpoint }

// NewWebhook posts each verdict's JSON by itself, with its deliveryKey in the header Idempotency-Key. It leaves out any resolution, so a repeat has the same body.
func NewWebhook(address, authorization string) (Receiver, error) {
	e, err := newEndpoint(address, authorization)
	return webhook{e}, err
}

func (webhook) BatchSize() int { return 1 }

func (w webhook) Deliver(ctx context.Context, verdicts []verdict.Verdict) error {
	v := verdicts[0]
	if v.Resolved() {
		v = v.Bare()
	}
	return w.post(ctx, verdict.AppendJSON(nil, &v), deliveryKey(&v))
}
