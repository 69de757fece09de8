// Package cli holds the commands of the rove binary, one to a file.
package cli

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/alecthomas/kong"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

// root lists the commands.
type root struct {
	JSON bool `help:"Print JSON lines on a terminal too."`

	Check  CheckCmd  `cmd:"" help:"Check a file of events or an archive, with no cluster."`
	Replay ReplayCmd `cmd:"" help:"Turn a CSV, XES or vector-clock log, or traces, into events."`

	Up        UpCmd        `cmd:"" help:"Start a cluster on this machine."`
	Node      NodeCmd      `cmd:"" help:"Run one node."`
	Remove    RemoveCmd    `cmd:"" name:"node remove" help:"Take nodes out of a cluster, running or not."`
	Restart   RestartCmd   `cmd:"" help:"Stop a node for a restart, with nothing copied."`
	Upgrade   UpgradeCmd   `cmd:"" help:"End an upgrade."`
	Rules     RulesCmd     `cmd:"" help:"List, store, withdraw and test rules."`
	Emit      EmitCmd      `cmd:"" help:"Send events to a cluster."`
	Agent     AgentCmd     `cmd:"" help:"Deliver the events of programs that have no node on their machine."`
	Outbox    OutboxCmd    `cmd:"" help:"Send the events that PostgreSQL transactions commit."`
	Connect   ConnectCmd   `cmd:"" help:"Make events of Kafka's records, PostgreSQL's rows or OpenTelemetry's spans."`
	Verdicts  VerdictsCmd  `cmd:"" help:"Print a cluster's verdicts."`
	Status    StatusCmd    `cmd:"" help:"Show a cluster, or one monitor."`
	Explain   ExplainCmd   `cmd:"" help:"Say why a key got its verdicts, on a cluster or in a file."`
	Resolve   ResolveCmd   `cmd:"" help:"Mark verdicts as dealt with."`
	Token     TokenCmd     `cmd:"" help:"Print a token that follows all of a key's events, for its repair."`
	Forward   ForwardCmd   `cmd:"" help:"Deliver verdicts to a webhook or to Alertmanager."`
	Archive   ArchiveCmd   `cmd:"" help:"Keep all events, verdicts and changes of the rules in files."`
	Load      LoadCmd      `cmd:"" help:"Run the Kestrel Parcel workload, and check and time every verdict."`
	EndFilter EndFilterCmd `cmd:"" help:"End a filter of keys whose events were dropped."`
	Backup    BackupCmd    `cmd:"" help:"Copy a running cluster to a directory."`
	Restore   RestoreCmd   `cmd:"" help:"Prepare a node's data directory from such a backup."`
	Recover   RecoverCmd   `cmd:"" help:"Go on without machines that are gone for good, or declare a restore."`
	Salvage   SalvageCmd   `cmd:"" help:"Print the verdicts and open keys on a disk that missed a recovery."`

	Demo  DemoCmd  `cmd:"" help:"Start a cluster, run a workload, kill a node, and audit the verdicts."`
	Audit AuditCmd `cmd:"" help:"Check a cluster's promises from outside."`

	Completion CompletionCmd `cmd:"" help:"Print a shell's completion script."`
	Version    VersionCmd    `cmd:"" help:"Print the version."`
}

// flagDefaults are the values that flags' tags refer to.
var flagDefaults = kong.Vars{"default_url": DefaultURL, "default_beat": limits.Beat.String(), "default_shards": strconv.Itoa(cluster.DefaultShards)}

// Exit codes, beside 0.
const (
	ExitFound   = 1 // the command worked, and what it found is bad news
	ExitFailure = 2 // bad input, or the command could not do its job
	ExitRemoved = 3 // the node was removed, so its supervisor should not start it again
)

// ExitError ends the process with Code. Err, if there is one, is printed first.
// Any other error from a command ends it with ExitFailure.
type ExitError struct {
	Code int
	Err  error
}

func (e ExitError) Error() string {
	if e.Err != nil {
		return e.Err.Error()
	}
	return fmt.Sprintf("exit status %d", e.Code)
}

func (e ExitError) Unwrap() error { return e.Err }

// Main runs the command that args name, and returns the exit code.
func Main(ctx context.Context, args []string, out *Output) int {
	out.running = ctx
	err := run(ctx, args, out)
	out.EndProgress()
	if err == nil {
		return 0
	}
	exit := ExitError{Code: ExitFailure, Err: err}
	errors.As(err, &exit)
	if exit.Err != nil {
		out.Notef("rove: %v", exit.Err)
	}
	return exit.Code
}

func run(ctx context.Context, args []string, out *Output) error {
	var commands root
	helped := false
	parser, err := kong.New(&commands,
		kong.Name("rove"),
		kong.Description("Checks business rules on a live fleet with migrating monitors."),
		kong.Writers(out.Stdout, out.Stderr),
		kong.Exit(func(int) { helped = true }),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		flagDefaults,
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Bind(out))
	if err != nil {
		return err
	}
	if completeLine(parser) {
		return nil
	}
	if len(args) == 0 {
		args = []string{"--help"}
	}
	command, err := parser.Parse(joinRemove(args))
	if helped {
		return nil
	}
	if err != nil {
		return fmt.Errorf("%w (see --help)", err)
	}
	if commands.JSON {
		out.Terminal = false
	}
	return command.Run()
}
