package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
)

// StatusCmd is `rove status`.
type StatusCmd struct {
	Entity string `arg:"" optional:"" help:"With a key: show that monitor."`
	Key    string `arg:"" optional:""`
	Events bool   `help:"Show the key's raw events, from the nodes where they arrived."`
	Connection
}

// Run shows the cluster or one monitor.
func (c *StatusCmd) Run(ctx context.Context, out *Output) error {
	if c.Key == "" && (c.Entity != "" || c.Events) {
		return errors.New("a monitor is named by an entity and a key, as in: rove status parcel P1")
	}
	client, err := c.Reach(ctx)
	switch {
	case err != nil:
		return err
	case c.Key == "":
		return showCluster(ctx, out, client)
	case c.Events:
		return c.showEvents(ctx, out, client)
	}
	return c.showMonitor(ctx, out, client)
}

func showCluster(ctx context.Context, out *Output, client *apiclient.Client) error {
	state, err := client.Cluster(ctx)
	if err != nil {
		return err
	}
	var drops schema.DropFilters
	if state.Ready && state.RulesVersion > 0 {
		if drops, err = client.DropFilters(ctx); err != nil {
			out.Notef("The drop filters are not shown: %v", err)
		} else if drops.ShardsMissing > 0 && len(drops.Filters) > 0 {
			out.Notef("The drop filters' figures leave out %d shards that did not answer.", drops.ShardsMissing)
		}
	}
	stats, _ := client.Stats(ctx) // without them the table has dashes
	doubts, vanished := recentDoubts(ctx, client, &state), recentlyVanished(ctx, client, &state)
	if out.Terminal {
		err = errors.Join(printCluster(out, &state, stats), printDropFilters(out, drops.Filters), printDoubts(out, doubts))
		printVanished(out, vanished)
	} else {
		err = out.JSON(struct {
			schema.Cluster
			DropFilters []schema.DropFilter     `json:"drop_filters,omitempty"`
			Disks       map[string]*schema.Disk `json:"disks,omitempty"`
			Doubts      []doubtCount            `json:"doubts,omitempty"`
			Vanished    []vanishedProcess       `json:"vanished,omitempty"`
		}{state, drops.Filters, disksOf(&state, stats), doubts, vanished})
	}
	if err == nil && (state.Problem != "" || state.Marking > 0 || len(state.Unconfirmed) > 0) {
		return ExitError{Code: ExitFound}
	}
	return err
}

func printCluster(out *Output, state *schema.Cluster, all schema.ClusterStats) error {
	stats := map[string]*schema.Stats{}
	for _, n := range all.Nodes {
		stats[n.ID] = n.Stats
	}
	table := out.Table("NODE", "STATE", "ZONE", "ROLE", "PEER ADDRESS", "HOMES", "SEATS", "MONITORS", "EVENTS", "HOPS")
	slices.SortFunc(state.Nodes, func(a, b schema.Node) int { // by length first, so that n10 comes after n9
		return cmp.Or(cmp.Compare(len(a.ID), len(b.ID)), cmp.Compare(a.ID, b.ID))
	})
	for _, n := range state.Nodes {
		role := "-"
		if n.ID == state.Leader {
			role = "leader"
		} else if n.Voter {
			role = "voter"
		}
		counters := []any{"-", "-", "-"}
		if s := stats[n.ID]; s != nil {
			counters = []any{s.Resident, s.EventsAcked, s.Hops}
		}
		table.Row(append([]any{n.ID, describeState(n), cmp.Or(n.Zone, "-"), role, n.Addr, n.Homes, n.Seats}, counters...)...)
	}
	err := errors.Join(table.Flush(), printDisks(out, state.Nodes, disksOf(state, all)))
	out.Printf("\n%s\n", cmp.Or(state.Problem, fmt.Sprintf("All %d shards are fully copied.", state.Shards)))
	if len(state.Unconfirmed) > 0 {
		out.Printf("%s\n", confirmAdvice(state.Unconfirmed))
	}
	if state.Marking > 0 {
		out.Printf("%d shards may have lost keys. %s\n", state.Marking, markingAdvice)
	}
	for _, n := range state.Nodes {
		if n.Slow != "" && n.State == "up" {
			out.Printf("The %s of %s is far slower than the others', so the cluster works around it.\n", n.Slow, n.ID)
		}
		if s := stats[n.ID]; s != nil && s.BrokenOff > 0 {
			out.Printf("%d streams to %s have ended with no farewell since it started. Their processes may have died with events unsent.\n", s.BrokenOff, n.ID)
		}
		if n.Cramped && n.State == "up" {
			out.Printf("The disk of %s has too little room for its share, so larger disks take its seats.\n", n.ID)
		} else if n.Room == "low" && n.State == "up" {
			out.Printf("The disk of %s is low on room. %s\n", n.ID, schema.RoomAdvice)
		}
	}
	if advice := upgradeAdvice(state); advice != "" {
		out.Printf("%s\n", advice)
	}
	if state.RulesVersion == 0 {
		out.Printf("There are no rules yet: `rove rules put FILE` stores some.\n")
	}
	return err
}

func describeState(n schema.Node) string {
	switch {
	case n.Restarting:
		return "restarting"
	case n.Room != "" && n.State == "up":
		return "disk " + n.Room
	case n.Slow != "" && n.State == "up":
		return "slow"
	case n.Reserve && n.State == "up":
		return "reserve"
	}
	return n.State
}

func (c *StatusCmd) showMonitor(ctx context.Context, out *Output, client *apiclient.Client) error {
	m, err := client.Monitor(ctx, c.Entity, c.Key)
	if apiclient.StatusOf(err) == http.StatusNotFound {
		return ExitError{Code: ExitFound, Err: fmt.Errorf("there is no monitor for %q %q", c.Entity, c.Key)}
	} else if err != nil {
		return err
	}
	if m.VerdictsTruncated {
		defer out.Notef("Only the newest verdicts are shown. rove verdicts lists all.")
	}
	if !out.Terminal {
		return out.JSON(m)
	}
	table := out.Table()
	table.Row("monitor", m.Entity+"/"+m.Key)
	table.Row("status", m.Status)
	table.Row("host", cmp.Or(m.Host, "-"))
	table.Row("holders", strings.Join(m.Holders, ", "))
	table.Row("witnesses", cmp.Or(strings.Join(m.Witnesses, ", "), "-"))
	table.Row("spares", cmp.Or(strings.Join(m.Spares, ", "), "-"))
	table.Row("hops", m.Hops)
	table.Row("events", m.Events)
	table.Row("rules version", m.RulesVersion)
	for _, id := range m.WaitingFor {
		table.Row("waiting for", fmt.Sprintf("%s:%d", id.Source, id.Seq))
	}
	if err := table.Flush(); err != nil || len(m.Verdicts) == 0 {
		return err
	}
	out.Printf("\n")
	printer := out.Verdicts(out.Stdout)
	for i := range m.Verdicts {
		if err := printer.Print(&m.Verdicts[i]); err != nil {
			return err
		}
	}
	return nil
}

func (c *StatusCmd) showEvents(ctx context.Context, out *Output, client *apiclient.Client) error {
	trace, err := client.Trace(ctx, c.Entity, c.Key)
	if err != nil {
		return err
	}
	if len(trace.Unreachable) > 0 {
		defer out.Notef("No answer from %s: any events there are not shown.", strings.Join(trace.Unreachable, ", "))
	}
	if len(trace.Truncated) > 0 {
		defer out.Notef("%s had more events than are shown.", strings.Join(trace.Truncated, ", "))
	}
	if !out.Terminal {
		return jsonLines(out, trace.Events)
	}
	table := out.Table("ARRIVED", "NODE", "EVENT")
	for _, arrival := range trace.Events {
		table.Row(arrival.At.Local().Format("2006-01-02 15:04:05.000"), arrival.Node, string(arrival.Event))
	}
	return table.Flush()
}

func jsonLines[T any](out *Output, values []T) error {
	for _, value := range values {
		if err := out.JSON(value); err != nil {
			return err
		}
	}
	return nil
}
