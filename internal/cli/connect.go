package cli

import (
	"context"
	"errors"

	"rove.example/rove/internal/tools/connect"
)

// ConnectCmd is `rove connect`.
type ConnectCmd struct {
	File    string `arg:"" help:"The mapping file."`
	Preview bool   `help:"Print the events of the first records. It sends and commits nothing."`
	Limit   int    `default:"20" help:"How many records of each source a preview reads."`
	Rejects string `default:"rove-rejects.jsonl" env:"ROVE_CONNECT_REJECTS" placeholder:"FILE" help:"Where to keep the records that can't be mapped. The default is ${default}"`
	Metrics string `env:"ROVE_CONNECT_METRICS" placeholder:"HOST:PORT" help:"Serve /metrics here."`
	Logging
	Connection
}

// Help is the long part of the command's help.
func (*ConnectCmd) Help() string {
	return "An offset or a slot advances only once the cluster has acknowledged its events. Connectors may be killed at any time, and several may share a topic."
}

// Run reads the sources until ctx ends.
func (c *ConnectCmd) Run(ctx context.Context, out *Output) error {
	_, sources, err := compileFile(out, c.File, connect.Parse)
	if err != nil {
		return err
	}
	if c.Preview {
		err = connect.Preview(ctx, sources, c.Limit, out.Stdout, c.Logger(out))
	} else {
		err = connect.Run(ctx, sources, connect.Config{Cluster: c.apiConfig(), Rejects: c.Rejects, Metrics: c.Metrics, Log: c.Logger(out)})
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
