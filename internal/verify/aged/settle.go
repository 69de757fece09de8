package aged

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit/fault"
)

const (
	settleLimit = 10 * time.Minute
	// restingBytes is far more than idle nodes send each other in a second, and far less than one copy does.
	restingBytes = 200_000
	// restingGarbage is likewise for what they allocate, beside a walk through their tables.
	restingGarbage = 20 << 20
	restingSeconds = 2
)

// Settle waits until an idle cluster has stopped moving and reading shards. After a start it does
// so for a long while, though it is healthy, and that would count against whatever is measured next.
func Settle(ctx context.Context, cluster *local.Cluster) error {
	ctx, cancel := context.WithTimeout(ctx, settleLimit)
	defer cancel()
	var last activity
	for rested := 0; rested < restingSeconds; {
		now, err := readActivity(ctx, cluster)
		if err != nil {
			return fmt.Errorf("wait for the aged cluster to stop moving shards: %w", err)
		}
		rested++
		if now.epochs != last.epochs || now.sent-last.sent > restingBytes || now.allocated-last.allocated > restingGarbage {
			rested = 0
		}
		last = now
		fault.Wait(ctx, time.Second)
	}
	return cluster.WaitHealthy(ctx)
}

// activity is counters that grow while shards move, or nodes read through them.
type activity struct{ epochs, sent, allocated float64 }

func readActivity(ctx context.Context, cluster *local.Cluster) (activity, error) {
	running := slices.DeleteFunc(cluster.All(), func(n *local.Node) bool { return !n.Running() })
	if len(running) == 0 {
		return activity{}, errors.New("no node is running")
	}
	state, err := running[0].Client().Cluster(ctx)
	if err != nil {
		return activity{}, err
	}
	a := activity{epochs: float64(state.Epochs)}
	for _, n := range running {
		metrics, err := n.Client().Metrics(ctx)
		if err != nil {
			return a, err
		}
		a.sent += metrics["rove_peer_sent_bytes_total"]
		a.allocated += metrics["go_memstats_alloc_bytes_total"]
	}
	return a, nil
}
