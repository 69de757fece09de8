package forward_test

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/forward"
	"rove.example/rove/internal/verify/localtest"
)

const (
	briefRules     = "entity: parcel\nends: [released]\nrules:\n  - {name: not-seized, when: released, forbid: seized}\n" // an open verdict would be kept anyway
	releaseLine    = `{"entity":"parcel","key":"P1","type":"released","source":"depot","seq":1}`
	briefRetention = 4 * time.Second
)

// A follower is connected, but a verdict still waits in its socket when that verdict's retention ends. Then its stream breaks.
func TestAVerdictThatWaitsInAReadersBufferIsKept(t *testing.T) {
	t.Parallel()
	node := localtest.Start(t, briefRules, "--retain", briefRetention.String(), "--shards", "4").Nodes[0].Client()
	cursor, err := node.EachVerdict(t.Context(), apiclient.Query{}, func(*verdict.Verdict) {})
	if err != nil {
		t.Fatal(err)
	}
	stream, err := node.Verdicts(t.Context(), apiclient.Query{After: cursor, Follow: true})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	if _, err := node.Send(t.Context(), []byte(releaseLine)); err != nil {
		t.Fatal(err)
	}
	time.Sleep(briefRetention * 7 / 4)
	if _, err := node.EachVerdict(t.Context(), apiclient.Query{After: cursor}, func(*verdict.Verdict) {}); err != nil {
		t.Errorf("the reader's last cursor is refused: %v", err)
	}
}

// slowReceiver says what it was given, and accepts nothing.
type slowReceiver chan string

func (slowReceiver) BatchSize() int { return 1 }

func (r slowReceiver) Deliver(ctx context.Context, verdicts []verdict.Verdict) error {
	r <- verdicts[0].Key
	<-ctx.Done()
	return ctx.Err()
}

func (r slowReceiver) Notify(context.Context, forward.Notice) error {
	r <- "a notice of a loss"
	return nil
}

// The forwarder has read its stream to the end, but a restart takes it back to the cursor in its file.
func TestAVerdictThatWaitsForItsReceiverIsKept(t *testing.T) {
	t.Parallel()
	const retention = 2 * briefRetention
	node := localtest.Start(t, briefRules, "--retain", retention.String(), "--shards", "4").Nodes[0].Client()
	got := make(slowReceiver, 1)
	config := forward.Config{Cluster: node, Outcomes: verdict.AllOutcomes, CursorFile: filepath.Join(t.TempDir(), "cursor"), Receiver: got, Log: slog.New(slog.DiscardHandler)}
	if _, err := node.Send(t.Context(), []byte(releaseLine)); err != nil {
		t.Fatal(err)
	}
	for _, wait := range []time.Duration{retention * 3 / 2, 0} {
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			_ = forward.Run(ctx, config) // the receiver hears of a loss
		}()
		if first := <-got; first != "P1" {
			t.Errorf("the receiver got %s", first)
		}
		time.Sleep(wait)
		stop()
		<-ended
	}
}
