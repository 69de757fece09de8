package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

// holders returns the two nodes that hold the first monitor. While its shard moves there are more, and it waits.
func holders(ctx context.Context, cluster *local.Cluster) ([]*local.Node, error) {
	for ; ; time.Sleep(time.Second) {
		first, err := cluster.Nodes[0].Client().Monitor(ctx, "parcel", keyOf(0))
		if err != nil {
			return nil, err
		}
		if len(first.Holders) == 2 {
			return slices.DeleteFunc(cluster.All(), func(n *local.Node) bool { return !slices.Contains(first.Holders, n.Name) }), nil
		}
	}
}

// pauseHolders freezes both holders of some shards for a while, and prints how long the cluster
// then takes to be whole. It fails if any monitor has become inconclusive.
func pauseHolders(ctx context.Context, cluster *local.Cluster, length time.Duration) error {
	pair, err := holders(ctx, cluster)
	if err != nil {
		return err
	}
	signal := func(s os.Signal) error { return errors.Join(pair[0].Signal(s), pair[1].Signal(s)) }
	if err := signal(syscall.SIGSTOP); err != nil {
		return err
	}
	time.Sleep(length)
	resumed := time.Now()
	if err := errors.Join(signal(syscall.SIGCONT), cluster.WaitHealthy(ctx)); err != nil {
		return err
	}
	fmt.Printf("whole %v after a pause of %v; %d MiB in the largest node\n", time.Since(resumed).Round(time.Second), length, largestRSS(cluster))
	marked, err := countVerdicts(ctx, cluster.Nodes[0].Client(), apiclient.Query{Outcomes: 1 << verdict.Inconclusive})
	if err == nil && marked > 0 {
		err = fmt.Errorf("%d verdicts are inconclusive", marked)
	}
	return err
}
