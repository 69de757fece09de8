// Package local runs a cluster of real `rove node` processes on loopback.
package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"rove.example/rove/internal/tools/apiclient"
)

const (
	defaultNodes = 5
	maxFounders  = 5
	readyTimeout = 2 * time.Minute
)

// Options describe a cluster.
type Options struct {
	// Binary is the rove executable. The default is the running program.
	Binary string
	// Dir holds each node's data directory and log. The default is a temporary one, which Close removes.
	Dir string
	// Nodes is at least 3, and 5 by default. The first five found the cluster.
	Nodes int
	// Args and Env (NAME=VALUE) are added for every node.
	Args, Env []string
	// Token and ClusterKey become ROVE_TOKEN and ROVE_CLUSTER_KEY. This process's values are not inherited.
	Token, ClusterKey string
	// TLSCert and TLSKey turn on HTTPS. The certificate must be valid for 127.0.0.1, and is its own CA.
	TLSCert, TLSKey string
	// Zones, if set, is how many zones the nodes are dealt out to.
	Zones int
	// HTTPPort and PeerPort, if set, are the first node's ports, and later nodes count up from them.
	HTTPPort, PeerPort int
	// Prepare is called once for each node, after its ports are chosen and before it starts.
	// It may set the node's Advertise, Args, Env and Wrap.
	Prepare func(*Node) error
}

// Cluster is a set of running nodes.
type Cluster struct {
	// Nodes only grows, by Add. Code that runs beside Add must use All.
	Nodes []*Node

	options   Options
	temporary bool
	seeds     string
	mu        sync.Mutex // guards Nodes and ports
	ports     []port
}

// Start starts the nodes, and returns once all of them take events and every shard is fully copied.
// The nodes outlive ctx, but not Close or this process.
func Start(ctx context.Context, o Options) (*Cluster, error) {
	c := &Cluster{options: o}
	err := c.launch()
	if err == nil {
		err = c.WaitHealthy(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) launch() (err error) {
	o := &c.options
	if o.Nodes == 0 {
		o.Nodes = defaultNodes
	}
	if o.Nodes < 3 {
		return fmt.Errorf("a cluster needs at least 3 nodes, not %d", o.Nodes)
	}
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	c.temporary = o.Dir == ""
	if c.temporary {
		o.Dir, err = os.MkdirTemp("", "rove-")
	} else {
		err = os.MkdirAll(o.Dir, 0o700)
	}
	if err != nil {
		return err
	}
	var seeds []string
	for range o.Nodes {
		n, err := c.newNode(nil)
		if err != nil {
			return err
		}
		if len(seeds) < maxFounders {
			seeds = append(seeds, n.Advertise)
		}
	}
	c.seeds = strings.Join(seeds, ",")
	for _, n := range c.Nodes {
		if err := n.Start(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) newNode(args []string) (*Node, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	o, index := &c.options, len(c.Nodes)
	name := fmt.Sprintf("n%d", index+1)
	n := &Node{Name: name, Dir: filepath.Join(o.Dir, name), LogFile: filepath.Join(o.Dir, name+".log"), Args: args, cluster: c}
	var err error
	if n.HTTPAddr, err = c.address(o.HTTPPort, index); err != nil {
		return nil, err
	}
	if n.PeerAddr, err = c.address(o.PeerPort, index); err != nil {
		return nil, err
	}
	n.Advertise, n.URL = n.PeerAddr, "http://"+n.HTTPAddr
	if o.Zones > 0 {
		n.Zone = fmt.Sprintf("z%d", index%o.Zones+1)
	}
	if o.TLSCert != "" {
		n.URL = "https://" + n.HTTPAddr
	}
	if n.client, err = c.clientFor(n.URL); err != nil {
		return nil, err
	}
	if o.Prepare != nil {
		if err := o.Prepare(n); err != nil {
			return nil, err
		}
	}
	c.Nodes = append(c.Nodes, n)
	return n, nil
}

// address reserves port first+index, or any port if first is 0, until Close.
func (c *Cluster) address(first, index int) (string, error) {
	reserve := reserveAny
	if first != 0 {
		reserve = func() (port, error) { return reservePort(first + index) }
	}
	p, err := reserve()
	if err != nil {
		return "", err
	}
	c.ports = append(c.ports, p)
	return p.addr, nil
}

func (c *Cluster) clientFor(urls ...string) (*apiclient.Client, error) {
	return apiclient.New(apiclient.Config{URLs: urls, Token: c.options.Token, CAFile: c.options.TLSCert})
}

// Add starts one more node, with extra arguments, and waits until it takes events.
func (c *Cluster) Add(ctx context.Context, args ...string) (*Node, error) {
	n, err := c.newNode(args)
	if err != nil {
		return nil, err
	}
	return n, n.Restart(ctx)
}

// All returns a copy of Nodes.
func (c *Cluster) All() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.Nodes)
}

// Dir is where the nodes' data and logs are.
func (c *Cluster) Dir() string { return c.options.Dir }

// URLs lists every node's URL, running or not.
func (c *Cluster) URLs() []string {
	var urls []string
	for _, n := range c.All() {
		urls = append(urls, n.URL)
	}
	return urls
}

// Client returns a new client that fails over between all present nodes.
func (c *Cluster) Client() (*apiclient.Client, error) { return c.clientFor(c.URLs()...) }

// WaitReady waits until every node that was started, and not killed or stopped, takes events.
func (c *Cluster) WaitReady(ctx context.Context) error { return c.await(ctx, (*Node).ready) }

// WaitHealthy is WaitReady, and also waits until those nodes see every shard fully copied.
func (c *Cluster) WaitHealthy(ctx context.Context) error { return c.await(ctx, (*Node).healthy) }

func (c *Cluster) await(ctx context.Context, check func(*Node, context.Context) error) error {
	return poll(ctx, c.All(), check)
}

// poll waits until each wanted node has passed the check. It fails early if one of them exits.
func poll(ctx context.Context, nodes []*Node, check func(*Node, context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	var last error
	for next := 0; next < len(nodes); {
		for _, n := range nodes {
			if err := n.Crashed(); err != nil {
				return err
			}
		}
		n := nodes[next]
		var err error
		if n.wanted() {
			err = check(n, ctx)
		}
		if err == nil {
			next, last = next+1, nil
			continue
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s (%w): %w\n%s", n.Name, ctx.Err(), last, n.LogTail())
		case <-time.After(25 * time.Millisecond):
		}
	}
	return nil
}

// Close kills every node, which loses nothing that was acknowledged, and removes a temporary Dir.
func (c *Cluster) Close() error {
	var wg sync.WaitGroup
	for _, n := range c.All() {
		wg.Go(func() {
			n.Kill()
			n.client.Close()
		})
	}
	wg.Wait()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.ports {
		p.release()
	}
	c.ports = nil
	if c.temporary {
		return os.RemoveAll(c.options.Dir)
	}
	return nil
}
