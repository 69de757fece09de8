package apiclient

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"rove.example/rove/internal/verify/known"
)

// besideASilentMachine answers for every host but "silent".
type besideASilentMachine struct{}

func (besideASilentMachine) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Host == "silent" {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"acked":0}`))}, nil
}

func TestSendSoonLeavesASilentMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := New(Config{URLs: []string{"silent", "working"}})
		if err != nil {
			t.Fatal(err)
		}
		client.http.Transport = besideASilentMachine{}
		began := time.Now()
		if _, err = client.Send(t.Context(), nil); err == nil && time.Since(began) > 2*time.Second {
			err = fmt.Errorf("the post waited %v", time.Since(began))
		}
		known.Bug(t, err, "the post waited 7")
	})
}
