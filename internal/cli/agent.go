package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/sys/fdlimit"
)

// AgentCmd is `rove agent`.
type AgentCmd struct {
	Spool string `required:"" env:"ROVE_SPOOL" placeholder:"DIR" help:"The directory, on tmpfs, in which programs have their rings."`
	Logging
	Connection
}

// Help is the long part of the command's help.
func (*AgentCmd) Help() string {
	return "Give the programs the same ROVE_SPOOL, and the same ROVE_TOKEN if the cluster has tokens. " +
		"The agent delivers what they emit, also after they have died. A node does the same for its own machine.\n\n" +
		"At SIGTERM it first delivers the rings of programs that have ended, for up to " + agent.LastRingsTime.String() + ". What is left stays in the directory."
}

// Run drains until ctx ends.
func (c *AgentCmd) Run(ctx context.Context, out *Output) error {
	if c.Spool == ring.Off || c.Spool == "" {
		return errors.New("--spool or ROVE_SPOOL must name a directory")
	}
	config := c.apiConfig()
	urls, err := config.ParseURLs()
	if err != nil {
		return err
	}
	trust, err := config.TLS()
	if err != nil {
		return err
	}
	if err := agent.Provide(c.Spool); err != nil {
		return fmt.Errorf("--spool: %w", err)
	}
	log, token := c.Logger(out), strings.TrimSpace(c.Token)
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	rings := agent.Within(running, log, agent.Budget{Files: fdlimit.ForRings, Alone: true})
	places, nodes := []agent.Place{{Prefix: c.Spool + "/", Provide: agent.Provide}}, drain.NodesAt(urls, token, trust)
	wait, err := rings.Watch(places, agent.WithToken(token, nodes))
	if err != nil {
		return err
	}
	log.Info("agent started", "spool", c.Spool)
	host, _ := os.Hostname() // the directory is a name too
	var left error
	rings.Announce(ctx, "spool "+host+" "+c.Spool, nodes, func() bool {
		left = agent.AwaitDeadRings(running, places, nil)
		return left == nil
	})
	stop()
	if wait(); left != nil {
		return ExitError{Code: ExitFound, Err: left}
	}
	return nil
}
