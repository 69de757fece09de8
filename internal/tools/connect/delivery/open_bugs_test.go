package delivery

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/localtest"
)

func TestNoAmountOfEventsWithNoRulesStopsASource(t *testing.T) {
	cluster := localtest.Start(t, "{entity: parcel, rules: [{name: r, when: b, require: a}]}")
	sender, err := NewSender(apiclient.Config{URLs: cluster.URLs()}, slog.New(slog.DiscardHandler), NewCounters(prometheus.NewRegistry(), ""))
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = sender.Run(t.Context(), nil) }()
	ruleless := NewBatch()
	e := event.Event{Entity: "other", Key: "k", Type: "a", ID: event.ID{Source: "s", Seq: 1}, Attrs: fmt.Appendf(nil, `{"text":"%50000s"}`, "")}
	if err := e.Seal(); err != nil {
		t.Fatal(err)
	}
	for ruleless.bytes < heldBytes {
		ruleless.Add(&e, true)
	}
	if err := sender.Send(t.Context(), ruleless); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	known.Bug(t, sender.Send(ctx, NewBatch()), "deadline exceeded")
}
