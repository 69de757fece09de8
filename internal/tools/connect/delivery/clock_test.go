package delivery

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/apiclient"
)

// A node counts from its hello, and takes whatever a Clock frame lacks of that for a wait of the events.
func TestAStreamsClockCountsTheCheckOfReceipts(t *testing.T) {
	t.Parallel()
	const stall = time.Second
	clocks, node := make(chan time.Duration, 1), http.NewServeMux()
	node.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "{}") })
	node.HandleFunc("/v1/cluster", func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(stall)
		fmt.Fprint(w, `{"id":"known"}`)
	})
	node.HandleFunc("/v1/stream", func(w http.ResponseWriter, r *http.Request) {
		conn, err := clientproto.Accept(w, r, clientproto.Greeting{Node: 1})
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		for {
			kind, payload, err := clientproto.ReadFrame(conn.Reader, nil)
			if err != nil {
				return
			}
			if ms, err := clientproto.ReadNumber(payload); kind == clientproto.Clock && err == nil {
				select {
				case clocks <- time.Duration(ms) * time.Millisecond:
				default:
				}
			}
		}
	})
	server := httptest.NewServer(node)
	defer server.Close()

	sender, err := NewSender(apiclient.Config{URLs: []string{server.URL}}, slog.New(slog.NewTextHandler(t.Output(), nil)), NewCounters(prometheus.NewRegistry(), ""))
	if err != nil {
		t.Fatal(err)
	}
	sender.receipts.cluster = "known"
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	ended := make(chan struct{})
	go func() { defer close(ended); _ = sender.Run(ctx, nil) }()
	defer func() { stop(); <-ended }()
	batch := NewBatch()
	batch.Add(&event.Event{Entity: "parcel", Key: "P", Type: "paid", ID: event.ID{Source: "s", Seq: 1}}, false)
	if err := sender.Send(ctx, batch); err != nil {
		t.Fatal(err)
	}
	select {
	case clock := <-clocks:
		if clock < stall {
			t.Errorf("the first clock shows %v, after a check of %v", clock, stall)
		}
	case <-ctx.Done():
		t.Error("no clock came")
	}
}
