package cli

import (
	"context"
	"fmt"
	"strings"

	"rove.example/rove/internal/model/schema"
)

// UpgradeCmd is `rove upgrade`.
type UpgradeCmd struct {
	Finalize FinalizeCmd `cmd:"" help:"Let the cluster use the new release's format. No node can go back after that."`
}

// FinalizeCmd is `rove upgrade finalize`.
type FinalizeCmd struct{ Connection }

// Run raises the active format, unless a node that runs or is expected back lacks the new one.
func (c *FinalizeCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	state, err := client.FinalizeUpgrade(ctx)
	if err != nil {
		return err
	}
	if advice := upgradeAdvice(&state); advice != "" {
		return fmt.Errorf("the upgrade was not finalized. %s", advice)
	}
	out.Notef("The cluster works in format %d, the newest that its nodes have.", state.Format)
	return nil
}

// upgradeAdvice says how far an upgrade has got, or is "" if none is under way.
func upgradeAdvice(state *schema.Cluster) string {
	isUp := func(n schema.Node) bool { return n.State == "up" || n.State == "leaving" }
	newest := state.Format
	for _, n := range state.Nodes {
		if isUp(n) {
			newest = max(newest, n.Format)
		}
	}
	var behind []string
	for _, n := range state.Nodes {
		switch {
		case n.Format >= newest:
		case n.Awaited:
			behind = append(behind, n.ID+" (down)")
		case isUp(n):
			behind = append(behind, n.ID)
		}
	}
	switch {
	case newest == state.Format:
		return ""
	case len(behind) > 0:
		return fmt.Sprintf("An upgrade is under way, and these nodes still run the older release: %s.", strings.Join(behind, ", "))
	}
	return "Every running node has the new release, and can still go back. `rove upgrade finalize` ends that."
}
