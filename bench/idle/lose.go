package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

const (
	// pendingTimeout is the nodes' default.
	pendingTimeout = 30 * time.Second
	// Marking has ended when no mark has come for this long.
	marksQuiet = 15 * time.Second
	probeEvery = 20 * time.Millisecond
)

// loseHolders kills both holders of some shards for good. It prints when a subscriber has
// the marks of their monitors, and how long events for other keys take meanwhile.
func loseHolders(ctx context.Context, cluster *local.Cluster) error {
	pair, err := holders(ctx, cluster)
	if err != nil {
		return err
	}
	survivors := slices.DeleteFunc(cluster.All(), func(n *local.Node) bool { return slices.Contains(pair, n) })
	client := survivors[0].Client()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	marks, err := client.Verdicts(ctx, apiclient.Query{Outcomes: 1 << verdict.Inconclusive, Follow: true})
	if err != nil {
		return err
	}
	defer marks.Close()
	pair[0].Kill()
	pair[1].Kill()
	due := time.Now().Add(pendingTimeout)
	if _, err := marks.Next(); err != nil {
		return err
	}
	first, last, count := time.Now(), time.Now(), 1
	probes := make(chan []probe)
	go func() { probes <- probeUntilDone(ctx, client) }()
	published := make(chan time.Time)
	go func() { published <- lastPublished(ctx, survivors) }()
	quiet := time.AfterFunc(marksQuiet, stop)
	for _, err = marks.Next(); err == nil; _, err = marks.Next() {
		last, count = time.Now(), count+1
		quiet.Reset(marksQuiet)
	}
	if ctx.Err() != nil {
		err = nil
	}
	stop()
	var took []time.Duration
	for _, p := range <-probes {
		if len(took) == 0 || p.sent.Before(last) {
			took, err = append(took, p.took.Round(time.Millisecond)), errors.Join(err, p.err)
		}
	}
	slices.Sort(took)
	fmt.Printf("%d marks, given from %.1f to %.1f s after the timeout, and read by %.1f s; ",
		count, first.Sub(due).Seconds(), (<-published).Sub(due).Seconds(), last.Sub(due).Seconds())
	fmt.Printf("other events meanwhile: median %v, slowest %v; %d MiB in the largest node\n", took[len(took)/2], took[len(took)-1], largestRSS(cluster))
	return err
}

// lastPublished watches the nodes until ctx ends, and returns when their count of verdicts last grew.
func lastPublished(ctx context.Context, nodes []*local.Node) (at time.Time) {
	for most := 0.0; ctx.Err() == nil; time.Sleep(10 * probeEvery) {
		count := 0.0
		for _, n := range nodes {
			metrics, _ := n.Client().Metrics(ctx) // the next round makes up for it
			for name, value := range metrics {
				if strings.HasPrefix(name, "rove_verdicts_total") {
					count += value
				}
			}
		}
		if count > most {
			most, at = count, time.Now()
		}
	}
	return at
}

type probe struct {
	sent time.Time
	took time.Duration
	err  error
}

// probeUntilDone sends events for new keys, one at a time and at least one.
func probeUntilDone(ctx context.Context, client *apiclient.Client) (probes []probe) {
	for len(probes) == 0 || ctx.Err() == nil {
		sent := time.Now()
		_, err := client.Send(ctx, appendEvent(nil, int(sent.UnixMilli()), "scanned", 1))
		probes = append(probes, probe{sent, time.Since(sent), err})
		time.Sleep(probeEvery)
	}
	return probes
}
