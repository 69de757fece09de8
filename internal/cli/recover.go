package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/node"
	"rove.example/rove/internal/tools/apiclient"
)

// recoveryTimeout is how long the command watches a recovery, which goes on without it.
const recoveryTimeout = 2 * time.Minute

// foundingTimeout is how long the command waits for a leader, once a node has failed to confirm a recovery in time.
const foundingTimeout = 15 * time.Second

const markingAdvice = "Each new key there is marked inconclusive and still judged, but no timed rule is satisfied. " +
	"Once no lost key can get another event, run `rove recover --stop-marking`."

func confirmAdvice(sets []string) string {
	return fmt.Sprintf("The cluster takes no events until you confirm the rules, since later ones may have been lost. "+
		"Put each of these sets, or run `rove rules confirm`: %s.", strings.Join(sets, ", "))
}

// RulesConfirmCmd is `rove rules confirm`.
type RulesConfirmCmd struct{ Connection }

// Run confirms every set.
func (c *RulesConfirmCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, putRulesTimeout)
	defer cancel()
	if err := client.ConfirmRules(ctx); err != nil {
		return err
	}
	out.Notef("The rules are confirmed, and the cluster takes events.")
	return nil
}

// RecoverCmd is `rove recover`.
type RecoverCmd struct {
	Yes         bool     `help:"Do it. Without this the command only says what is wrong."`
	Restored    bool     `xor:"what" help:"Declare that several disks were put back from a backup."`
	Data        []string `type:"path" sep:"none" placeholder:"DIR" help:"With --restored: mark this stopped node's data directory, so that the node founds a new cluster from it."`
	StopMarking bool     `xor:"what" help:"Stop marking new keys as inconclusive, since no key that was lost can get another event."`
	Connection
}

// Help is the long part of the command's help.
func (*RecoverCmd) Help() string {
	return "Use this only when `rove status` asks for it and the missing machines are gone for good. " +
		"The cluster goes on from the best disks that it has, and what only the missing machines stored is lost. " +
		"If it had no leader, it gets a new identity, which those machines can join only with empty data directories.\n\n" +
		"After restoring a backup, run `rove recover --restored --data DIR --yes` on each machine before starting its node. " +
		"If the nodes have started already, leave out --data and run it once."
}

// Run gives the operator's word to the first node that answers.
func (c *RecoverCmd) Run(ctx context.Context, out *Output) error {
	if c.Restored {
		return c.declareRestore(ctx, out)
	}
	if len(c.Data) > 0 {
		return errors.New("--data goes only with --restored")
	}
	if c.StopMarking {
		return c.stopMarking(ctx, out)
	}
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	state, err := client.Cluster(ctx)
	switch {
	case err != nil:
		out.Notef("%v", err)
	case serving(&state):
		return errors.New("there is nothing to recover: the cluster has a leader, and every shard is serving")
	default:
		out.Notef("%s", state.Problem)
	}
	if !c.Yes {
		return errors.New("nothing was changed: add --yes to give up for good whatever only the missing machines stored")
	}
	if err := beginRecovery(ctx, client); err != nil {
		return err
	}
	if err := awaitRecovery(ctx, out, client, true); err != nil {
		return err
	}
	out.Notef("Every shard is serving again. `rove status` shows what is left to copy.\nSome shards may have lost keys. %s", markingAdvice)
	return nil
}

func (c *RecoverCmd) declareRestore(ctx context.Context, out *Output) error {
	if !c.Yes {
		return errors.New("nothing was changed: add --yes to mark every monitor as one that may have lost events")
	}
	for _, dir := range c.Data {
		if err := node.MarkRestored(dir); err != nil {
			return fmt.Errorf("--data %s: %w", dir, err)
		}
		out.Notef("%s is marked. Start every seed from this backup, or with an empty data directory.", dir)
	}
	if len(c.Data) > 0 {
		return nil
	}
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	if err := client.DeclareRestore(ctx); err != nil {
		return err
	}
	if err := awaitRecovery(ctx, out, client, false); err != nil {
		return err
	}
	out.Notef("The restore is declared, and every shard is serving again.\nAny shard may have lost keys. %s", markingAdvice)
	return nil
}

func (c *RecoverCmd) stopMarking(ctx context.Context, out *Output) error {
	if !c.Yes {
		return errors.New("nothing was changed: add --yes to have a lost key judged as a new one, should it get another event")
	}
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	if err := client.StopMarking(ctx); err != nil {
		return err
	}
	out.Notef("New keys are no longer marked.")
	return nil
}

// beginRecovery gives the operator's word once. A slow node answers 503 while it
// is still founding the control group, so that is a failure only if no leader follows.
func beginRecovery(ctx context.Context, client *apiclient.Client) error {
	unconfirmed := client.Recover(ctx)
	if apiclient.StatusOf(unconfirmed) != http.StatusServiceUnavailable {
		return unconfirmed
	}
	ctx, cancel := context.WithTimeout(ctx, foundingTimeout)
	defer cancel()
	for tick := time.Tick(time.Second); ; {
		if state, err := client.Cluster(ctx); err == nil && state.Leader != "" {
			return nil
		}
		select {
		case <-tick:
		case <-ctx.Done():
			return unconfirmed
		}
	}
}

// awaitRecovery waits until every shard serves. A cluster that had no leader
// finds its lost shards only once it has one, and needs the word again for them.
func awaitRecovery(ctx context.Context, out *Output, client *apiclient.Client, acceptLoss bool) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var last schema.Cluster
	for tick := time.Tick(time.Second); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return fmt.Errorf("recovery has begun, but is not finished. %s", last.Problem)
		}
		state, err := client.Cluster(ctx)
		if err != nil {
			continue
		}
		last = state
		if serving(&state) {
			if len(state.Unconfirmed) > 0 {
				out.Notef("%s", confirmAdvice(state.Unconfirmed))
			}
			return nil
		}
		out.Progress("%d of %d shards are not serving yet", state.Unavailable, state.Shards)
		if acceptLoss && state.Leader != "" && state.Lost > 0 {
			_ = client.Recover(ctx) // a failure shows as shards that stay lost
		}
	}
}

func serving(state *schema.Cluster) bool { return state.Leader != "" && state.Unavailable == 0 }
