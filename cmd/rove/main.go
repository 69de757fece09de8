// Command rove checks business rules on a live fleet with migrating monitors.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"rove.example/rove/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(cli.Main(ctx, os.Args[1:], cli.NewOutput(os.Stdin, os.Stdout, os.Stderr)))
}
