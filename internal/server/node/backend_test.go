package node

import (
	"context"
	"testing"
	"time"

	"rove.example/rove/internal/sys/poll"
)

func TestACallThatWasGivenUpIsNeverRun(t *testing.T) {
	poller, err := poll.Start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	stuck, drained := make(chan struct{}), make(chan struct{})
	poller.Post(func() { <-stuck })
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if (&node{poller: poller}).command(ctx, func(func(error)) { t.Error("the command ran after it had failed") }) == nil {
		t.Error("the command has succeeded")
	}
	close(stuck)
	poller.Post(func() { close(drained) })
	<-drained
}
