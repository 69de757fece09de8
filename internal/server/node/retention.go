package node

import (
	"context"
	"time"

	"rove.example/rove/internal/storage/tracelog"
)

// followRetention keeps the node's files to the cluster's retention, which may change while it runs.
func (n *node) followRetention(ctx context.Context, trace *tracelog.Log) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if view := n.Standing().View; view != nil {
			retain := min(view.Timeouts.Retain, view.Timeouts.RetainIdle)
			trace.SetRetain(retain)
			n.store.EraseEvery(max(time.Second, retain/2))
		}
	}
}
