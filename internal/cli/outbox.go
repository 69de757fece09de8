package cli

import (
	"context"
	"errors"
	"io"

	"rove.example/rove/internal/tools/exporter"
	"rove.example/rove/internal/tools/outbox"
)

// OutboxCmd is `rove outbox`.
type OutboxCmd struct {
	Schema OutboxSchemaCmd `cmd:"" help:"Print the SQL that makes the outbox in a PostgreSQL database."`
	Relay  OutboxRelayCmd  `cmd:"" help:"Send the events that transactions commit to the cluster."`
}

// OutboxSchemaCmd is `rove outbox schema`.
type OutboxSchemaCmd struct{}

// Run prints the schema.
func (*OutboxSchemaCmd) Run(out *Output) error {
	_, err := io.WriteString(out.Stdout, outbox.Schema)
	return err
}

// OutboxRelayCmd is `rove outbox relay`.
type OutboxRelayCmd struct {
	Database string `required:"" env:"ROVE_OUTBOX_DATABASE" placeholder:"URL" help:"The database, such as postgres://relay@db/shop. Put a password in the variable or in PGPASSWORD: other users can see flags."`
	Metrics  string `env:"ROVE_OUTBOX_METRICS" placeholder:"HOST:PORT" help:"Serve /metrics here."`
	Logging
	Connection
}

// Help is the long part of the command's help.
func (*OutboxRelayCmd) Help() string {
	return "An event is deleted only once the cluster has acknowledged it. Relays may be killed at any time, and several may serve one database."
}

// Run relays until ctx ends.
func (c *OutboxRelayCmd) Run(ctx context.Context, out *Output) error {
	registry, stop, err := exporter.Serve(c.Metrics)
	if err != nil {
		return err
	}
	defer stop()
	err = outbox.Relay(ctx, outbox.Config{Database: c.Database, Cluster: c.apiConfig(), Metrics: registry, Log: c.Logger(out)})
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}
