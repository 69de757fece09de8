package apiclient

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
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
	case host == "refusing" && post:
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
	synctest.Test(t, func(t *testing.T) {
		client, err := New(Config{URLs: hosts})
		if err != nil {
			t.Fatal(err)
		}
		client.http.Transport = machines{}
		began := time.Now()
		_, err = client.Send(t.Context(), nil)
		if took := time.Since(began); err != nil || took < least || took > most {
			t.Errorf("the post to %v waited %v: %v", hosts, took, err)
		}
	})
}

func TestSendSoonLeavesASilentMachine(t *testing.T) {
	expectSendToTake(t, 0, 2*time.Second, "silent", "working")
}

func TestSendStaysWithASlowNode(t *testing.T) {
	expectSendToTake(t, 4*time.Second, 4*time.Second, "busy", "working")
	expectSendToTake(t, 4*time.Second, 4*time.Second, "distant", "distant")
	expectSendToTake(t, 4*time.Second, 4*time.Second, "distant", "silent")
}

func TestSendGivesUpEarlyOnlyOnce(t *testing.T) {
	expectSendToTake(t, 4*time.Second, 6*time.Second, "distant", "refusing")
}
