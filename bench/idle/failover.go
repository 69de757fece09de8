package main

import (
	"context"
	"fmt"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

const (
	// gaps is how many monitors wait for an event when a node is killed.
	gaps = 3000
	// gapTimeout is the nodes' --pending-timeout.
	gapTimeout = time.Second
)

// failOver leaves a gap in some new monitors, kills a node, and prints how long their verdicts take.
func failOver(ctx context.Context, cluster *local.Cluster) error {
	client, query := cluster.Nodes[0].Client(), apiclient.Query{Outcomes: 1 << verdict.Inconclusive}
	query.OnCursor = func(cursor string) { query.After = cursor }
	if _, err := countVerdicts(ctx, client, query); err != nil { // skips those of earlier runs
		return err
	}
	query.Follow = true
	marks, err := client.Verdicts(ctx, query)
	if err != nil {
		return err
	}
	defer marks.Close()
	firstMonitor := int(time.Now().UnixMilli()) // beyond those of any earlier run
	_, err = send(ctx, cluster, gaps, func(b []byte, i int) []byte { return appendEvent(b, firstMonitor+i, "scanned", 2) })
	if err != nil {
		return err
	}
	cluster.Nodes[len(cluster.Nodes)-1].Kill()
	killed := time.Now()
	for range gaps {
		if _, err := marks.Next(); err != nil {
			return err
		}
	}
	fmt.Printf("the last of %d timeouts of %v was reported %v after the kill\n", gaps, gapTimeout, time.Since(killed).Round(10*time.Millisecond))
	return nil
}

// countVerdicts reads a listing to its end.
func countVerdicts(ctx context.Context, client *apiclient.Client, query apiclient.Query) (n int, err error) {
	_, err = client.EachVerdict(ctx, query, func(*verdict.Verdict) { n++ })
	return n, err
}
