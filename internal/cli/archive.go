package cli

import (
	"context"
	"errors"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/tools/archive"
	"rove.example/rove/internal/tools/exporter"
)

// ArchiveCmd is `rove archive`.
type ArchiveCmd struct {
	Dir     string       `arg:"" help:"Where the files go."`
	Entity  string       `help:"Keep only this entity's events and verdicts."`
	Part    cluster.Part `placeholder:"I/N" help:"Keep only this share of the keys, so that several archivers can divide the work."`
	Metrics string       `env:"ROVE_ARCHIVE_METRICS" placeholder:"HOST:PORT" help:"Serve /metrics here."`
	Logging
	Connection
}

// Help is the long part of the command's help.
func (*ArchiveCmd) Help() string {
	return "It keeps each event with all its attributes, each verdict and each change of the rules, in hourly files of gzipped JSON lines. " +
		"`rove check DIR` and `rove explain --events DIR` read them. It needs a token to archive or to administer.\n\n" +
		"It may be killed at any time. Checking never waits for it, and the files say what it has missed."
}

// Run archives until ctx ends.
func (c *ArchiveCmd) Run(ctx context.Context, out *Output) error {
	if c.Dir == "" {
		return errors.New("the directory's name is empty")
	}
	client, err := c.Client()
	if err != nil {
		return err
	}
	client.MoveTo(c.Part.Index % len(c.URL)) // all of a part's events pass through one node
	registry, stop, err := exporter.Serve(c.Metrics)
	if err != nil {
		return err
	}
	defer stop()
	return archive.Run(ctx, archive.Config{Cluster: client, Dir: c.Dir, Entity: c.Entity, Part: c.Part, Metrics: registry, Log: c.Logger(out)})
}
