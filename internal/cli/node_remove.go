package cli

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
)

// RemoveCmd is `rove node remove`.
type RemoveCmd struct {
	Nodes   []string      `arg:"" name:"name" help:"The nodes, by their --id."`
	Timeout time.Duration `default:"1h" help:"How long to wait. The cluster goes on with a removal that it has accepted."`
	Connection
}

// Help is the long part of the command's help.
func (*RemoveCmd) Help() string {
	return "A running node hands its shards over, and exits with code 3. One that is down is no longer awaited, so its shards are copied at once. " +
		"The command ends when the cluster needs the nodes' disks no more. Give --url a node that stays."
}

// joinRemove makes one argument of the command's two words, since the parser lets no command have both flags to run with and commands below it.
func joinRemove(args []string) []string {
	if i := slices.Index(args, "node"); i >= 0 && i+1 < len(args) && args[i+1] == "remove" && !slices.ContainsFunc(args[:i], func(a string) bool { return a != "--json" }) {
		return slices.Concat(args[:i], []string{"node remove"}, args[i+2:])
	}
	return args
}

// Run removes the nodes, and waits until they have left.
func (c *RemoveCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	for _, name := range c.Nodes {
		if err := client.RemoveNode(ctx, name); err != nil {
			return err
		}
		out.Notef("The cluster is removing %s.", Text(name))
	}
	for _, name := range c.Nodes {
		if err := awaitRemoval(ctx, client, name); err != nil {
			return err
		}
		out.Notef("%s has left.", Text(name))
	}
	return nil
}

// silencePatience is how long the command waits while nothing answers at its URLs, which may be those of the removed nodes.
const silencePatience = 15 * time.Second

func watchRemoval(ctx context.Context, client *apiclient.Client, name string) (schema.Cluster, error) {
	for {
		short, cancel := context.WithTimeout(ctx, silencePatience)
		state, err := apiclient.Retry(short, func() (schema.Cluster, error) { return client.Cluster(short) })
		cancel()
		if err != nil && apiclient.StatusOf(err) == 0 {
			return state, fmt.Errorf("%w\nThe removal goes on. To learn when the disk of %s may go, run this again with the --url of a node that stays", err, name)
		}
		if !apiclient.Temporary(err) || ctx.Err() != nil {
			return state, err
		}
	}
}

func awaitRemoval(ctx context.Context, client *apiclient.Client, name string) error {
	for {
		state, err := watchRemoval(ctx, client, name)
		i := slices.IndexFunc(state.Nodes, func(n schema.Node) bool { return n.ID == name })
		switch {
		case err != nil || i < 0 || state.Nodes[i].State == "left" && state.Nodes[i].Seats == 0 && !state.Nodes[i].DiskNeeded:
			return err
		case state.Lost > 0:
			return fmt.Errorf("keep the disk of %s. %s", name, state.Problem)
		case state.Nodes[i].Strays && (state.Nodes[i].State == "down" || state.Nodes[i].State == "left"):
			return fmt.Errorf("keep the disk of %s, and start the node again: it may have monitors and verdicts that the cluster went on without", name)
		case !state.Nodes[i].Removed: // it has started again
			if err := client.RemoveNode(ctx, name); err != nil {
				return err
			}
		}
		select {
		case <-time.After(time.Second / 2):
		case <-ctx.Done():
			return fmt.Errorf("the cluster still needs %s, which has %d seats, so keep its disk. %s", name, state.Nodes[i].Seats, state.Problem)
		}
	}
}
