package cli

import (
	"cmp"
	"context"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

// doubtCount is how many verdicts of the last hour a doubt with some cause has made inconclusive.
type doubtCount struct {
	Cause        string `json:"cause"`
	Inconclusive uint64 `json:"inconclusive"`
}

// recentDoubts returns the most frequent causes. A cluster that is in trouble has more urgent things to show, and gives none.
func recentDoubts(ctx context.Context, client *apiclient.Client, state *schema.Cluster) (doubts []doubtCount) {
	const most, patience = 10, 2 * time.Second
	if state.Problem != "" || state.RulesVersion == 0 || state.Format < cluster.SixthFormat {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	filter := request.Filter{Outcomes: 1 << verdict.Inconclusive, Causes: 1 << verdict.Doubt, Since: time.Now().Add(-time.Hour).Truncate(time.Minute).UnixMilli()}
	summary, _ := client.Summary(ctx, filter, request.ByCause, 0)
	for _, g := range summary.Groups[:min(most, len(summary.Groups))] {
		doubts = append(doubts, doubtCount{cmp.Or(g.Step, "unknown"), g.Inconclusive})
	}
	return doubts
}

func printDoubts(out *Output, doubts []doubtCount) error {
	if len(doubts) == 0 {
		return nil
	}
	out.Printf("\nIn the last hour, doubt has made verdicts inconclusive. `rove explain` on one of their keys says what to do.\n")
	table := out.Table("DOUBT BEGAN AT", "VERDICTS")
	for _, d := range doubts {
		table.Row(d.Cause, d.Inconclusive)
	}
	return table.Flush()
}
