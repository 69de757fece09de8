package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/server/httpapi"
	rovenode "rove.example/rove/internal/server/node"
	"rove.example/rove/internal/server/transport"
	"rove.example/rove/internal/storage/store"
	"rove.example/rove/internal/storage/tracelog"
	"rove.example/rove/internal/sys/poll"
	"rove.example/rove/internal/verify/kestrel"
)

// nodeCmd takes the flags that the local package gives a node. The seeds are the whole cluster.
type nodeCmd struct {
	ID        string   `name:"id" required:""`
	Data      string   `required:""`
	Listen    string   `required:""`
	Advertise string   `required:""`
	HTTP      string   `name:"http" required:""`
	Seeds     []string `required:""`
	Tethered  bool     `required:"" help:"Exit when standard input closes."`
	Mode      string   `required:"" enum:"copy-events,copy-states"`
}

// node gives a collector its sockets and disk, in the way that a rove node does for its core.
type node struct {
	backend
	collector *collector
	peers     *transport.Transport
	store     *store.Store

	poller *poll.Poller
	synced atomic.Uint64
}

// Run serves until ctx ends, standard input closes or something fails.
func (c *nodeCmd) Run(ctx context.Context) error {
	self := slices.Index(c.Seeds, c.Advertise)
	if self < 0 || len(c.Seeds) < 3 {
		return errors.New("a collector node must be one of three or more seeds")
	}
	set, err := rules.Parse([]byte(kestrel.Rules))
	if err != nil {
		return err
	}
	rovenode.TuneRuntime(0)
	n := &node{}
	if n.poller, err = poll.New(); err != nil {
		return err
	}
	n.backend = backend{node: n, verdicts: make(chan []byte, 1<<16), standing: httpapi.Standing{
		Self: cluster.NodeID(self + 1), View: &cluster.View{Rules: []string{kestrel.Rules}}, Rules: set, Ready: true, Leader: 1,
	}}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	log := slog.Default()
	n.store, err = store.Open(filepath.Join(c.Data, "store"), store.Options{Log: log, Failed: fail, Synced: func(p disk.Position) {
		n.synced.Store(uint64(p))
		n.poller.Wake()
	}})
	if err != nil {
		return err
	}
	if err := n.store.Replay(func([]byte) error { return errors.New("a collector needs an empty disk") }); err != nil {
		return err
	}
	trace, err := tracelog.OpenSplit(filepath.Join(c.Data, "trace"), tracelog.Options{MaxBytes: 1 << 30, Retain: time.Hour, Log: log})
	if err != nil {
		return err
	}
	deliver := func(frame []byte) {
		if err := n.collector.receive(frame); err != nil {
			fail(fmt.Errorf("a peer's frame: %w", err))
		}
	}
	n.peers, err = transport.Listen(transport.Config{Listen: c.Listen, Advertise: c.Advertise, Log: log, Poller: n.poller, Deliver: deliver})
	if err != nil {
		return err
	}
	n.collector = newCollector(self, len(c.Seeds), c.Mode == "copy-events", set, n.store, n.publish)
	go func() { fail(n.loop(ctx, c.Seeds)) }()
	go func() {
		_, err := io.Copy(io.Discard, os.Stdin)
		fail(err)
	}()
	n.connect(ctx, self, c.Seeds)

	server := &http.Server{Addr: c.HTTP, Handler: httpapi.New(&n.backend, httpapi.Options{Poller: n.poller, Trace: trace, Log: log}), ReadHeaderTimeout: time.Minute}
	go func() { fail(server.ListenAndServe()) }()
	<-ctx.Done()
	return context.Cause(ctx)
}

// connect waits for a connection to every peer, dialled from one end only. When
// both ends dial at once frames can pass each other, and a collector needs their order.
func (n *node) connect(ctx context.Context, self int, addrs []string) {
	for ; n.peers.Stats().Connections < len(addrs)-1 && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for _, addr := range addrs[self+1:] {
			n.peers.Send(addr, []byte{byte(self)})
		}
	}
}

func (n *node) submit(b request.Batch) { n.poller.Post(func() { n.collector.submit(b) }) }

// loop gives the collector an iteration whenever something has arrived.
func (n *node) loop(ctx context.Context, addrs []string) error {
	send := func(to int, frame []byte) { n.peers.Send(addrs[to], frame) }
	return n.poller.Run(ctx, poll.Loop{Tick: env.TickEvery, Dedicated: true, End: func(bool) error {
		n.store.Flush()
		err := n.collector.endIteration(disk.Position(n.synced.Load()), send)
		n.store.Flush()
		if n.store.WantsCheckpoint() {
			n.store.Checkpoint()
		}
		return err
	}})
}
