package cli

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/tools/local"
)

// peerPortOffset is how far above its HTTP port a node of `rove up` listens for peers.
const peerPortOffset = 1000

// UpCmd is `rove up`.
type UpCmd struct {
	Nodes    int      `default:"5" help:"How many nodes to start."`
	Rules    string   `placeholder:"FILE" help:"Rules to put once the cluster is ready."`
	Data     string   `type:"path" placeholder:"DIR" help:"Keep data and logs here, and go on from what is there. Without it they are removed at the end."`
	Port     int      `default:"7701" help:"The first node's HTTP port. The others count up from it, and peer ports are 1000 higher. 0 picks free ports."`
	TLSCert  string   `name:"tls-cert" and:"tls" type:"path" placeholder:"FILE" help:"A PEM certificate for 127.0.0.1, which turns on HTTPS."`
	TLSKey   string   `name:"tls-key" and:"tls" type:"path" placeholder:"FILE" help:"Its PEM private key."`
	NodeArgs []string `arg:"" optional:"" help:"Flags for every node, after --."`
}

// upReport is the one line that `rove up` prints when piped.
type upReport struct {
	Dir   string   `json:"dir"`
	Nodes []upNode `json:"nodes"`
}

type upNode struct {
	ID  string `json:"id"`
	URL string `json:"url"`
	PID int    `json:"pid"`
}

// Run keeps the cluster running until ctx ends.
func (c *UpCmd) Run(ctx context.Context, out *Output) (err error) {
	options := local.Options{
		Dir: c.Data, Nodes: c.Nodes, Args: c.NodeArgs, Token: os.Getenv("ROVE_TOKEN"), ClusterKey: os.Getenv("ROVE_CLUSTER_KEY"),
		TLSCert: c.TLSCert, TLSKey: c.TLSKey,
	}
	if slices.ContainsFunc(c.NodeArgs, func(arg string) bool { return strings.HasPrefix(arg, "--tls-") }) {
		return errors.New("put --tls-cert and --tls-key before the --, since this command calls the nodes too")
	}
	if c.Port != 0 {
		options.HTTPPort, options.PeerPort = c.Port, c.Port+peerPortOffset
	} else if c.Data != "" {
		return errors.New("--data needs a fixed --port, so that the nodes find each other at the next start")
	}
	var text []byte
	if c.Rules != "" {
		if text, _, err = readRules(out, c.Rules); err != nil {
			return err
		}
	}
	out.Progress("starting %d nodes", c.Nodes)
	cluster, err := local.Start(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	if text != nil {
		if _, err := putRules(ctx, cluster.Nodes[0].Client(), text); err != nil {
			return err
		}
	}
	if err := printNodes(out, cluster); err != nil {
		return err
	}
	out.Notef("The cluster is ready. Data and logs are in %s. Ctrl-C stops it.", cluster.Dir())
	if url := cluster.Nodes[0].URL; url != DefaultURL {
		out.Notef("For the other commands: export ROVE_URL=%s", url)
	}
	return watchNodes(ctx, out, cluster.Nodes)
}

func printNodes(out *Output, cluster *local.Cluster) error {
	report := upReport{Dir: cluster.Dir()}
	for _, n := range cluster.Nodes {
		report.Nodes = append(report.Nodes, upNode{n.Name, n.URL, n.PID()})
	}
	if !out.Terminal {
		return out.JSON(report)
	}
	table := out.Table("NODE", "URL", "PID")
	for _, n := range report.Nodes {
		table.Row(n.ID, n.URL, n.PID)
	}
	return table.Flush()
}

// watchNodes reports the nodes that end, and leaves them down: users kill them to see what happens.
func watchNodes(ctx context.Context, out *Output, nodes []*local.Node) error {
	ended := map[*local.Node]bool{}
	for tick := time.Tick(250 * time.Millisecond); len(ended) < len(nodes); {
		select {
		case <-ctx.Done():
			return nil
		case <-tick:
		}
		for _, n := range nodes {
			if !ended[n] && !n.Running() {
				ended[n] = true
				out.Notef("%s has ended. Its log is %s.", n.Name, n.LogFile)
			}
		}
	}
	return errors.New("every node has ended")
}
