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

func TestEventsWithNoRulesThatFillHalfTheDiskStopNoSource(t *testing.T) {
	cluster := localtest.Start(t, "{entity: parcel, rules: [{name: r, when: b, require: a}]}")
	e := event.Event{Entity: "other", Key: "k", Type: "a", ID: event.ID{Source: "s", Seq: 1}, Attrs: fmt.Appendf(nil, `{"text":"%50000s"}`, "")}
	if err := e.Seal(); err != nil {
		t.Fatal(err)
	}
	// The spool only counts the bytes that it is said to have, so no real disk is filled.
	sendBehind := func(spooled int64, patience time.Duration) error {
		sender, err := NewSender(apiclient.Config{URLs: cluster.URLs()}, slog.New(slog.DiscardHandler), NewCounters(prometheus.NewRegistry(), ""))
		if err != nil {
			t.Fatal(err)
		}
		ruleless := NewBatch()
		sender.SpoolDir, ruleless.Track = t.TempDir(), 1
		for ruleless.bytes < heldBytes {
			ruleless.Add(&e, true)
		}
		sender.noteRules(&item{Event: e, batch: ruleless}, true)
		sender.sidings[e.Entity].size = spooled
		running, stop := context.WithCancel(t.Context())
		ended := make(chan struct{})
		go func() { defer close(ended); _ = sender.Run(running, nil) }()
		defer func() { stop(); <-ended }()
		if err := sender.Send(running, ruleless); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(running, patience)
		defer cancel()
		return sender.Send(ctx, NewBatch())
	}
	if err := sendBehind(0, time.Minute); err != nil {
		t.Fatalf("with room on the disk: %v", err)
	}
	known.Bug(t, sendBehind(1<<60, time.Second), "deadline exceeded")
}
