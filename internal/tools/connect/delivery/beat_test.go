package delivery

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/nodestream"
)

func TestOnlyEventsThatNobodyAwaitsMayWaitForTheBeat(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, err := clientproto.Accept(w, r, clientproto.Greeting{Node: 1}); err == nil {
			conn.Close()
		}
	}))
	defer node.Close()
	s, err := NewSender(apiclient.Config{URLs: []string{node.URL}}, slog.New(slog.DiscardHandler), NewCounters(prometheus.NewRegistry(), ""))
	if err != nil {
		t.Fatal(err)
	}
	stream, err := nodestream.Dial[*item](t.Context(), s.nodes)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	for i, awaited := range []bool{false, true, false} {
		batch := NewBatch()
		batch.Add(&event.Event{Entity: "parcel", Key: "P", Type: "paid", ID: event.ID{Source: "s", Seq: uint64(i + 1)}}, false)
		it := batch.items[0]
		batch.Awaited, s.frames = awaited, nil
		s.hold(batch)
		s.frameReady(stream, time.Now())
		if want := clientproto.AppendFrame(nil, clientproto.Deferral, codec.Bool(nil, !awaited)); !bytes.HasPrefix(s.frames, want) {
			t.Errorf("batch %d begins with %x, not %x", i, s.frames, want)
		}
		s.settle(nodestream.Answer[*item]{Item: it, Result: clientproto.Acked})
	}
}
