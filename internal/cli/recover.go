package cli

import (
	"context"
	"errors"
)

// RecoverCmd is `rove recover`.
type RecoverCmd struct {
	Yes bool `help:"Do it. Without this the command only says what is wrong."`
	Connection
}

// Help is the long part of the command's help.
func (*RecoverCmd) Help() string {
	return "Use this only when `rove status` asks for it and the missing machines are gone for good. " +
		"The cluster goes on from the best disks that it has, and what only the missing machines stored is lost."
}

// Run gives the operator's word to the first node that answers.
func (c *RecoverCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	state, err := client.Cluster(ctx)
	switch {
	case err != nil:
		out.Notef("%v", err)
	case state.Leader != "" && state.Unavailable == 0:
		return errors.New("there is nothing to recover: the cluster has a leader, and every shard is serving")
	default:
		out.Notef("%s", state.Problem)
	}
	if !c.Yes {
		return errors.New("nothing was changed: add --yes to give up for good whatever only the missing machines stored")
	}
	if err := client.Recover(ctx); err != nil {
		return err
	}
	out.Notef("Recovery has begun. `rove status` shows its progress.")
	return nil
}
