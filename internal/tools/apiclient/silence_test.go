package apiclient

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"rove.example/rove/internal/verify/known"
)

// machines answers as each host's name says.
type machines struct{}

func (machines) RoundTrip(r *http.Request) (*http.Response, error) {
	status, delay := http.StatusOK, time.Duration(0)
	switch host, post := r.URL.Host, r.URL.Path == eventsPath; {
	case host == "silent":
		delay = time.Hour
	case host == "distant", host == "busy" && post:
		delay = 4 * time.Second
	case host == "refusing" && r.URL.Path != "/readyz":
		status = http.StatusServiceUnavailable
	}
	select {
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case <-time.After(delay):
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(`{"acked":0}`))}, nil
	}
}

func expectSendToTake(t *testing.T, least, most time.Duration, hosts ...string) {
	t.Helper()
	expectToTake(t, least, most, hosts, func(c *Client, ctx context.Context) error {
		_, err := c.Send(ctx, nil)
		return err
	})
}

func expectToTake(t *testing.T, least, most time.Duration, hosts []string, call func(*Client, context.Context) error) {
	t.Helper()
	if took := timeCall(t, hosts, call); took < least || took > most {
		t.Errorf("the call to %v waited %v", hosts, took)
	}
}

func timeCall(t *testing.T, hosts []string, call func(*Client, context.Context) error) (took time.Duration) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		client, err := New(Config{URLs: hosts})
		if err != nil {
			t.Fatal(err)
		}
		client.http.Transport = machines{}
		began := time.Now()
		if err := call(client, t.Context()); err != nil {
			t.Errorf("the call to %v failed: %v", hosts, err)
		}
		took = time.Since(began)
	})
	return took
}

func TestSendSoonLeavesASilentMachine(t *testing.T) {
	expectSendToTake(t, 0, 2*time.Second, "silent", "working")
	expectSendToTake(t, 0, 5*time.Second, "silent", "silent", "working")
}

func TestSendStaysWithASlowNode(t *testing.T) {
	expectSendToTake(t, 4*time.Second, 4*time.Second, "busy", "working")
	expectSendToTake(t, 4*time.Second, 4*time.Second, "distant", "distant")
	expectSendToTake(t, 4*time.Second, 4*time.Second, "distant", "silent")
}

func TestSendGivesUpEarlyOnlyOnce(t *testing.T) {
	expectSendToTake(t, 4*time.Second, 6*time.Second, "distant", "refusing")
}

func TestACommandsFirstCallSoonLeavesSilentMachines(t *testing.T) {
	expectToTake(t, 0, 2*time.Second, []string{"silent", "working"}, (*Client).Ready)
	expectToTake(t, 0, 5*time.Second, []string{"silent", "silent", "working"}, (*Client).Ready)
	expectToTake(t, 4*time.Second, 4*time.Second, []string{"distant", "silent"}, (*Client).Ready)
}

var read = func(c *Client, ctx context.Context) error {
	_, err := c.Cluster(ctx)
	return err
}

func TestACommandsLaterCallSoonLeavesASilentMachine(t *testing.T) {
	expectToTake(t, 0, 2*time.Second, []string{"silent", "working"}, read)
	expectToTake(t, 0, 5*time.Second, []string{"silent", "silent", "working"}, read)
}

func TestAReadGetsTheAnswerOfASlowNodeIfNoOtherHasOne(t *testing.T) {
	expectToTake(t, 4*time.Second, 4*time.Second, []string{"distant", "silent"}, read)
	expectToTake(t, 4*time.Second, 6*time.Second, []string{"distant", "refusing"}, read)
	expectToTake(t, 4*time.Second, 6*time.Second, []string{"refusing", "distant"}, read)
}

func TestACommandsChangeSoonLeavesASilentMachine(t *testing.T) {
	took := timeCall(t, []string{"silent", "working"}, (*Client).StopMarking)
	var broken error
	if took > 2*time.Second {
		broken = fmt.Errorf("the call waited %v", took)
	}
	known.Bug(t, broken, "waited 7s")
}

// stalls delays two requests in three, so that each node seems silent in its turn while the other is ready.
type stalls struct{ requests atomic.Int32 }

func (s *stalls) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	if r.URL.Host = "distant"; s.requests.Add(1)%3 == 0 {
		r.URL.Host = "working"
	}
	return machines{}.RoundTrip(r)
}

func TestACommandStartsOnALinkThatStalls(t *testing.T) {
	timeCall(t, []string{"one", "other"}, func(c *Client, ctx context.Context) error {
		c.http.Transport = &stalls{}
		return c.Ready(ctx)
	})
}
