package client_test

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/verify/streamtest"
)

func TestAClientWithNoURLSendsThroughItsDirectorysDrainer(t *testing.T) {
	t.Parallel()
	node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
	c := start(t, client.Options{Spool: spool})
	for i, eventType := range []string{"paid", "released"} {
		c.Emit(t.Context(), "parcel", "P1", eventType)
		stop := node.Drain(t, spool)
		if flush(c); len(node.Events()) != i+1 {
			t.Fatalf("the node has %+v", node.Events())
		}
		stop()
	}
}

func TestADrainerLeavesASilentNodeOnceAClientWithNoURLDoes(t *testing.T) {
	t.Parallel()
	node, spool, ended := streamtest.Start(t, 1), streamtest.Spool(t), make(chan error, 1)
	silent := drain.Node{Name: "silent", Dial: func(ctx context.Context) (*clientproto.Conn, error) {
		<-ctx.Done()
		select {
		case ended <- ctx.Err():
		default:
		}
		return nil, ctx.Err()
	}}
	route := agent.WithToken("", append([]drain.Node{silent}, node.Itself()...))
	t.Cleanup(must(agent.New(t.Context(), slog.New(slog.DiscardHandler)).Watch([]agent.Place{{Prefix: spool + "/"}}, route)))
	c := start(t, client.Options{Spool: spool})
	c.Emit(t.Context(), "parcel", "P1", "paid")
	if flush(c); len(node.Events()) != 1 {
		t.Fatalf("the second node has %+v", node.Events())
	}
	if err := <-ended; !errors.Is(err, context.Canceled) {
		t.Errorf("the drainer waited for longer than its client: %v", err)
	}
}

func TestACloseFinishesItsRingOrLeavesItToAnother(t *testing.T) {
	t.Parallel()
	node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	files := func() int { return len(must(filepath.Glob(spool + "/*"))) }
	finished := func() (count int) {
		for _, finished := range node.Senders() {
			if finished {
				count++
			}
		}
		return count
	}

	node.SetDown(true)
	if err := start(t, client.Options{Spool: spool}, node).Close(t.Context()); err != nil || files() > 0 {
		t.Errorf("a client with no events has left %d files: %v", files(), err)
	}
	c := start(t, client.Options{Spool: spool}, node)
	if c.Emit(t.Context(), "parcel", "P1", "paid"); c.Close(ended) == nil || files() == 0 {
		t.Fatal("an unanswered event has left no ring")
	}

	node.SetDown(false)
	next := start(t, client.Options{Spool: spool}, node)
	eventually(t, "the next start has delivered it", func() bool { return finished() == 1 && files() == 2 })
	if err := next.Close(t.Context()); err != nil || len(node.Events()) != 1 {
		t.Errorf("the node has %+v: %v", node.Events(), err)
	}
	eventually(t, "both have finished", func() bool { return finished() == 2 })
}
