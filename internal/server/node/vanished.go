package node

import (
	"context"
	"errors"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/notes"
)

// vanishedPause is the time between two tries to store the notice of a process that has vanished.
const vanishedPause = time.Second

// noteVanished gives a process its verdict, once the cluster has given its ring up. It runs on the loop.
func (n *node) noteVanished(name string, seen time.Time) {
	if strings.HasPrefix(name, "?") { // it sends from a store that loses nothing
		return
	}
	if standing := n.Standing(); standing.Rules == nil || standing.View.Format < cluster.SixthFormat {
		return
	}
	notice := event.Vanished(strings.ToValidUTF8(name, "?"), seen)
	go func() {
		sink := resultSink{result: make(chan request.Result, 1)}
		for ; !n.closing.Load(); time.Sleep(vanishedPause) {
			if _, err := n.Monitor(context.Background(), event.NotesEntity, notes.EndKey(name)); err == nil {
				return // the node that was told so has died before it could tell others
			} else if !errors.Is(err, request.ErrNotFound) {
				continue
			}
			n.Submit(request.Batch{Events: []event.Event{notice}, Sink: sink, Arrived: time.Now()})
			if <-sink.result != request.Retry {
				return
			}
		}
	}()
}

// resultSink has room for the result of its one event.
type resultSink struct {
	request.Unpaced
	result chan request.Result
}

// Done implements request.Sink.
func (s resultSink) Done(_ int, result request.Result) { s.result <- result }
