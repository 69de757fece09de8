package cli

import (
	"context"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

// vanishedProcess is one whose ring nobody has delivered.
type vanishedProcess struct {
	Process string `json:"process"`
	Message string `json:"message"`
}

// recentlyVanished returns the latest few that are not resolved. A cluster that is in trouble has more urgent things to show, and gives none.
func recentlyVanished(ctx context.Context, client *apiclient.Client, state *schema.Cluster) (processes []vanishedProcess) {
	const most, patience = 10, 2 * time.Second
	if state.Problem != "" || state.RulesVersion == 0 || state.Format < cluster.SixthFormat {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	newest, _ := client.Search(ctx, request.Filter{Entity: event.ProcessEntity, Outcomes: 1 << verdict.Inconclusive, Open: true}, "", most)
	for _, v := range newest.Verdicts {
		processes = append(processes, vanishedProcess{v.Key, v.Message})
	}
	return processes
}

func printVanished(out *Output, processes []vanishedProcess) {
	if len(processes) > 0 {
		out.Printf("\nProcesses have vanished with their rings. A node on their machine, or `rove agent`, would have kept their events.\n")
	}
	for _, p := range processes {
		out.Printf("%s: %s\n", p.Process, p.Message)
	}
}
