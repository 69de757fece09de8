package node

import (
	"context"
	"time"

	"rove.example/rove/internal/storage/tracelog"
)

// followRetention keeps the node's files to the retention, which may change while it runs.
func (n *node) followRetention(ctx context.Context, trace *tracelog.Split) {
	tick := time.NewTicker(time.Second)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if view := n.Standing().View; view != nil {
			retain := view.ShortestRetention()
			trace.SetRetention(tracelog.Retention{Usual: view.UsualRetention(), Brief: retain, BriefEntities: view.BriefEntities()})
			n.store.EraseEvery(max(time.Second, retain/2))
		}
	}
}
