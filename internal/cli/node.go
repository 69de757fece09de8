package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"rove.example/rove/internal/base/memory"
	"rove.example/rove/internal/server/access"
	"rove.example/rove/internal/server/node"
)

// NodeCmd is `rove node`.
type NodeCmd struct {
	ID        string   `name:"id" required:"" placeholder:"NAME" help:"This node's name, the same at every start."`
	Data      string   `required:"" type:"path" placeholder:"DIR" help:"Where it keeps its data."`
	Listen    string   `required:"" placeholder:"HOST:PORT" help:"Where it listens for other nodes."`
	HTTP      string   `name:"http" required:"" placeholder:"HOST:PORT" help:"Where it serves the HTTP interface."`
	Seeds     []string `required:"" placeholder:"HOST:PORT" help:"The founding nodes' peer addresses: three or more, the same on every node."`
	Advertise string   `placeholder:"HOST:PORT" help:"Where other nodes reach it, if that is not --listen."`
	Zone      string   `xor:"zone" placeholder:"NAME" help:"The zone or rack whose machines fail together. A cluster with three or more outlives any one."`

	NoShards       bool          `help:"Hold no shards, as suits a short-lived machine."`
	Stays          bool          `help:"The machine and its disk are there to stay. It gets shards in a cluster of any size, or with --no-shards it may still vote."`
	Shards         int           `default:"${default_shards}" help:"The number of shards, which may be rounded up by a quarter. It counts only at founding."`
	PendingTimeout time.Duration `default:"30s" help:"How long a monitor waits for a missing event."`
	Retain         time.Duration `default:"24h" help:"How long an ended monitor is kept after its last event."`
	RetainIdle     time.Duration `default:"720h" help:"How long any other monitor is kept after its last event."`
	Beat           time.Duration `default:"${default_beat}" help:"How long an event may wait for others, unless its sender waits too. A longer beat costs less, and 0 turns it off. Give all nodes the same."`
	Lanes          int           `placeholder:"N" help:"How many cores may work on monitors at once. By default it is half of them up to 4, and then a fifth of them up to 8."`
	Memory         byteSize      `placeholder:"SIZE" help:"The memory that it sizes its caches for: 256MiB, or 64MiB with --no-shards. More makes events for sleeping monitors cheaper."`
	TraceSize      byteSize      `default:"1GiB" help:"The most disk that raw events may take."`
	Spool          string        `env:"ROVE_SPOOL" placeholder:"DIR" help:"One more directory whose rings it drains. With off it drains none."`

	TokenFile        string `env:"ROVE_TOKEN_FILE" placeholder:"FILE" help:"Tokens that allow everything, one to a line, beside ROVE_TOKEN."`
	EmitTokenFile    string `env:"ROVE_EMIT_TOKEN_FILE" placeholder:"FILE" help:"Tokens that only send events, beside ROVE_EMIT_TOKEN."`
	ReadTokenFile    string `env:"ROVE_READ_TOKEN_FILE" placeholder:"FILE" help:"Tokens that only read, beside ROVE_READ_TOKEN."`
	ResolveTokenFile string `env:"ROVE_RESOLVE_TOKEN_FILE" placeholder:"FILE" help:"Tokens that read and resolve verdicts, beside ROVE_RESOLVE_TOKEN."`
	ArchiveTokenFile string `env:"ROVE_ARCHIVE_TOKEN_FILE" placeholder:"FILE" help:"Tokens that read, and gather all raw events, beside ROVE_ARCHIVE_TOKEN."`
	SetTokenFile     string `env:"ROVE_SET_TOKEN_FILE" placeholder:"FILE" help:"Tokens that only read and change one rule set, as lines of NAME TOKEN."`
	ClusterKeyFile   string `env:"ROVE_CLUSTER_KEY_FILE" placeholder:"FILE" help:"Keys for the traffic between nodes, beside ROVE_CLUSTER_KEY."`

	TLSCert   string `name:"tls-cert" type:"path" placeholder:"FILE" help:"A PEM certificate chain, which turns on HTTPS."`
	TLSKey    string `name:"tls-key" type:"path" placeholder:"FILE" help:"Its PEM private key."`
	PlainHTTP bool   `name:"plain-http" env:"ROVE_PLAIN_HTTP" help:"Serve HTTP beyond loopback with no certificate, as behind a service mesh."`
	Logging
	PodFlags `group:"On Kubernetes"`

	Tethered bool `hidden:"" help:"Exit at once when standard input closes."`
}

// Help is the long part of the command's help.
func (*NodeCmd) Help() string {
	return "The same line founds a cluster, joins it, or comes back with a whole, old or empty disk. " +
		"SIGTERM first delivers the rings of programs that have ended and hands the node's work over, and the exit code is 1 if that could not be finished. " +
		"SIGUSR1 stops it for a restart, and nothing is copied.\n\n" +
		"ROVE_TOKEN guards the HTTP interface, and ROVE_CLUSTER_KEY (16 or more characters) the traffic between nodes. " +
		"A node listens beyond loopback only with both, and serves HTTP there only with --tls-cert or ROVE_PLAIN_HTTP=1. The files of tokens, keys and certificates are read again when they change, and at SIGHUP."
}

func (c *NodeCmd) budget() memory.Budget {
	if c.NoShards {
		return cmp.Or(memory.Budget(c.Memory), memory.Hosting)
	}
	return cmp.Or(memory.Budget(c.Memory), memory.Holding)
}

// Run runs the node until ctx ends.
func (c *NodeCmd) Run(ctx context.Context, out *Output) error {
	if min(c.PendingTimeout, c.Retain, c.RetainIdle) <= 0 || c.Shards <= 0 {
		return errors.New("--pending-timeout, --retain, --retain-idle and --shards must be above zero")
	}
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, syscall.SIGHUP)
	defer signal.Stop(reload)
	restart := make(chan os.Signal, 1)
	signal.Notify(restart, restartSignal)
	defer signal.Stop(restart)
	node.TuneRuntime(c.budget())
	if c.Tethered {
		go func() {
			_, _ = io.Copy(io.Discard, out.Stdin) // however it ends, the parent is gone
			os.Exit(ExitFailure)
		}()
	}
	log := c.Logger(out).With("node", c.ID)
	zone, err := c.zone(ctx, log)
	if err != nil {
		return err
	}
	if ctx, err = c.lifetime(ctx, restart, log); err != nil {
		return err
	}
	err = node.Run(ctx, node.Config{
		Name: c.ID, Zone: zone, Dir: c.Data, Listen: c.Listen, Advertise: c.Advertise, HTTP: c.HTTP, Seeds: c.Seeds, Spool: c.Spool,
		Access: c.access(), Reload: reload, Restart: restart,
		NoShards: c.NoShards, Stays: c.Stays, Shards: c.Shards, PendingTimeout: c.PendingTimeout, Retain: c.Retain, RetainIdle: c.RetainIdle,
		Beat: cmp.Or(c.Beat, node.NoBeat), Lanes: c.Lanes, Memory: c.budget(), TraceBytes: int64(c.TraceSize), Version: Version(), Log: log,
	})
	if errors.Is(err, node.ErrNotHandedOver) {
		return ExitError{Code: ExitFound, Err: err}
	}
	if errors.Is(err, node.ErrRemoved) {
		return ExitError{Code: ExitRemoved, Err: err}
	}
	return err
}

func (c *NodeCmd) access() access.Config {
	return access.Config{
		Token:        access.Source{Value: os.Getenv("ROVE_TOKEN"), File: c.TokenFile},
		EmitToken:    access.Source{Value: os.Getenv("ROVE_EMIT_TOKEN"), File: c.EmitTokenFile},
		ReadToken:    access.Source{Value: os.Getenv("ROVE_READ_TOKEN"), File: c.ReadTokenFile},
		ResolveToken: access.Source{Value: os.Getenv("ROVE_RESOLVE_TOKEN"), File: c.ResolveTokenFile},
		ArchiveToken: access.Source{Value: os.Getenv("ROVE_ARCHIVE_TOKEN"), File: c.ArchiveTokenFile},
		SetToken:     access.Source{File: c.SetTokenFile},
		ClusterKey:   access.Source{Value: os.Getenv("ROVE_CLUSTER_KEY"), File: c.ClusterKeyFile},
		TLSCert:      c.TLSCert, TLSKey: c.TLSKey, PlainHTTP: c.PlainHTTP,
	}
}
