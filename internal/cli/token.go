package cli

import (
	"context"
	"fmt"
)

// TokenCmd is `rove token`.
type TokenCmd struct {
	Entity string `arg:"" help:"The key's entity."`
	Key    string `arg:"" help:"The key to repair."`
	After  bool   `help:"Print the \"after\" of an event as JSON, in place of the token."`
	Connection
}

// Help is the long part of the command's help.
func (*TokenCmd) Help() string {
	return "Give the token to the request or message that repairs the key, in place of the one that was lost. " +
		"It follows every event that the key has had, so it hides races, and is not for ordinary traffic."
}

// Run prints nothing unless it has the token.
func (c *TokenCmd) Run(ctx context.Context, out *Output) error {
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	token, err := client.Token(ctx, c.Entity, c.Key)
	switch {
	case err != nil:
		return fmt.Errorf("no token for %.80s %.80s: %w", c.Entity, c.Key, err)
	case c.After:
		return out.JSON(token.After)
	}
	_, err = fmt.Fprintln(out.Stdout, token.Token)
	return err
}
