package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/verify/streamtest"
)

func TestOneURLLeavesANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	cutOff, healthy := streamtest.Start(t, 1), streamtest.Start(t, 2)
	cutOff.SetPolicy(always(clientproto.Retry))
	var dials atomic.Int32
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if dials.Add(1) == 1 {
			cutOff.ServeHTTP(w, r)
		} else {
			healthy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(balancer.Close)
	c := start(t, client.Options{Nodes: []string{balancer.URL}})
	c.Emit(t.Context(), "parcel", "P1", "paid")
	flush(c)
	if got := healthy.Events(); len(got) != 1 {
		t.Fatalf("the healthy node has %+v", got)
	}
}
