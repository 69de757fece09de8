package client_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/streamtest"
)

// growth returns an error if the last tenth of some steps allocates far more than the first.
func growth(steps int, step func(i int)) error {
	var bytes [10]uint64
	for part := range bytes {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for i := range steps / len(bytes) {
			step(part*steps/len(bytes) + i)
		}
		runtime.ReadMemStats(&after)
		bytes[part] = after.TotalAlloc - before.TotalAlloc
	}
	if bytes[9] > 4*min(bytes[0], bytes[1]) {
		return fmt.Errorf("the cost grows: %v", bytes)
	}
	return nil
}

func fetchIn(t *testing.T, c *tested, r *http.Request) {
	t.Helper()
	response, err := c.Transport(nil).RoundTrip(r)
	if err != nil {
		t.Fatal(err)
	}
	must(io.Copy(io.Discard, response.Body))
	response.Body.Close()
}

func TestAHandlersItemsCostTheSameHoweverManyCameBefore(t *testing.T) {
	c := start(t, client.Options{}, streamtest.Start(t, 1))
	records := httptest.NewServer(c.Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(make([]byte, 3000)) })))
	defer records.Close()
	handler := c.Import(t.Context(), "")
	known.Bug(t, growth(200, func(i int) {
		ctx := c.Import(handler, "")
		fetchIn(t, c, httptest.NewRequestWithContext(ctx, http.MethodGet, records.URL, nil))
		c.Emit(ctx, "parcel", fmt.Sprint("P", i), "paid")
	}), "the cost grows")
}

func TestAStreamsMessagesCostTheSameHoweverManyCameBefore(t *testing.T) {
	stream := start(t, client.Options{}, streamtest.Start(t, 1)).OpenStream(client.Fork(t.Context()))
	defer stream.Close()
	known.Bug(t, growth(2000, func(i int) {
		stream.Absorb(causal.Token{}.With("parcel", fmt.Sprint("P", i), client.ID{Source: "feed", Seq: 1}, 0).String())
	}), "the cost grows")
}
