package node

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/migrate"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/server/access"
	"rove.example/rove/internal/server/httpapi"
	"rove.example/rove/internal/server/transport"
	"rove.example/rove/internal/storage/room"
	"rove.example/rove/internal/storage/store"
	"rove.example/rove/internal/storage/tracelog"
	"rove.example/rove/internal/sys/fdlimit"
	"rove.example/rove/internal/sys/poll"
)

// node is the core with its sockets and disk. It implements httpapi.Backend.
type node struct {
	framesUnread uint64 // used by the loop
	subscribers  subscribers

	cfg     Config
	secrets *access.Secrets
	began   time.Time
	loader  rules.Loader
	core    core.Timed // used on the loop's goroutine only
	store   *store.Store
	trace   *tracelog.Split
	peers   *transport.Transport
	poller  *poll.Poller
	inbox   inbox
	asks    asks
	copies  sync.Map // of backups, from id to *shardCopy

	tickCallers func(period time.Duration, at time.Time) // is given the beat

	runner    runner
	spreading spreading
	spread    bool

	standing    atomic.Pointer[httpapi.Standing]
	usage       atomic.Pointer[cluster.Usage]
	growth      atomic.Pointer[schema.Growth]
	noteRemoval func() // makes the node leave
	migration   *migration
	stopping    atomic.Bool // it has been told to leave or restart
	closing     atomic.Bool
	unticked    atomic.Int32 // the looks of watchLoop since the last tick
	refusals    []refusal    // that wait for the first view
	unnoted     atomic.Int64 // the events of NoteWaiting that it has yet to take
	detours     atomic.Bool  // some peer has one
	admitted    time.Time
	settled     bool // the shards were in order once, or settleTime has passed
	health      health
	checkedAt   time.Duration // its last round
	complain    rate.Sometimes
}

// Run runs a node until ctx ends, then hands its work over and stops.
func Run(ctx context.Context, cfg Config) error {
	cfg.fillDefaults()
	for {
		err := run(ctx, cfg)
		if !startsAgain(err) || ctx.Err() != nil {
			return err
		}
		cfg.Log.Warn("this node starts again", "cause", err)
		if errors.Is(err, control.ErrSecondCluster) {
			if err := discardStore(cfg.Dir); err != nil {
				return err
			}
		}
	}
}

func startsAgain(err error) bool {
	return errors.Is(err, control.ErrSecondCluster) || errors.Is(err, control.ErrStartAgain) || errors.Is(err, errMigrated)
}

// discardStore sets the store aside. It is kept, in case it is an early copy of a disk from a cluster that still matters.
func discardStore(dir string) error {
	discarded := filepath.Join(dir, "store.discarded")
	if err := os.RemoveAll(discarded); err != nil {
		return err
	}
	if err := os.Rename(filepath.Join(dir, "store"), discarded); err != nil {
		return err
	}
	return syncPath(dir)
}

func run(ctx context.Context, cfg Config) error {
	if err := cfg.validate(); err != nil {
		return err
	}
	peerAddr, err := cfg.listenAddress("--listen", cfg.Listen)
	if err != nil {
		return err
	}
	if err := cfg.checkReachable(peerAddr, net.LookupIP); err != nil {
		return err
	}
	secrets, err := access.Load(cfg.Access)
	if err != nil {
		return err
	}
	descriptors := fdlimit.OfProcess()
	if descriptors.Limit < fdlimit.Least {
		return fmt.Errorf("the limit on open files (ulimit -n) is %d, and a node needs %d or more", descriptors.Limit, fdlimit.Least)
	}
	// A port that is taken must show before the disk is touched. But opening a slow disk takes many
	// seconds, in which callers had better be refused, and go to another node, than be left waiting.
	listener, err := listenHTTP(&cfg, secrets, descriptors.Callers)
	if err != nil {
		return err
	}
	if err := listener.Close(); err != nil {
		return err
	}

	n := &node{cfg: cfg, secrets: secrets, began: time.Now(), migration: newMigration(), complain: rate.Sometimes{Interval: 5 * time.Second}}
	removed := make(chan struct{})
	n.noteRemoval = sync.OnceFunc(func() { close(removed) })
	if n.poller, err = poll.New(); err != nil {
		return err
	}
	streams, err := n.poller.Guest(readers(cfg.Lanes))
	if err != nil {
		return err
	}
	n.inbox.poller = n.poller
	n.asks.answering = make(chan struct{}, maxAnswering)
	n.Handle(backupTopic, n.answerBackup)
	n.standing.Store(&httpapi.Standing{Why: "this node is starting"})
	failed := make(chan error, 3)
	reserve := room.NewReserve(cfg.Dir)
	defer reserve.Close()
	parted := partingOf(cfg.Dir, partingPlaces)
	last := parted.take()
	if n.migration.disk, err = migrate.Prepare(ctx, filepath.Join(cfg.Dir, "store"), migrate.Options{FamilyOf: replica.FamilyOf, Log: cfg.Log}); err != nil {
		return err
	}
	defer n.migration.disk.Close()
	n.store, err = store.Open(n.migration.disk.Dir, store.Options{
		Synced: n.inbox.addSynced, MakeRoom: reserve.Release, Log: cfg.Log, FamilyOf: replica.FamilyOf,
		CacheBytes: cfg.Memory.Rows(), TableBytes: cfg.Memory.Tables(),
		Lanes: cfg.Lanes, LaneOf: func(space disk.Space, key string) int { return core.LaneOfRow(space, key, cfg.Lanes) },
		Failed: func(err error) { failed <- fmt.Errorf("the disk has failed: %w", err) },
	})
	if err != nil {
		return err
	}
	n.trace, err = tracelog.OpenSplit(filepath.Join(cfg.Dir, "trace"), tracelog.Options{MaxBytes: cfg.TraceBytes, Log: cfg.Log})
	if err != nil {
		return errors.Join(err, n.store.Close())
	}
	defer n.trace.Close()
	if err := n.connect(peerAddr.String(), descriptors.Peers, last); err != nil {
		return errors.Join(err, n.store.Close())
	}
	defer n.peers.Close()
	if listener, err = listenHTTP(&cfg, secrets, descriptors.Callers); err != nil {
		return errors.Join(err, n.store.Close())
	}
	defer listener.Close()

	loopCtx, stopLoop := context.WithCancel(context.Background())
	defer stopLoop()
	stopWatching := n.watchDisk(reserve)
	defer stopWatching()
	closeStore := func(how func() error) error {
		stopWatching()
		return how()
	}
	go secrets.Watch(loopCtx, cfg.Reload, cfg.Log, func() {
		if err := n.peers.SetKeys(secrets.ClusterKeys()); err != nil {
			cfg.Log.Error("kept the last cluster keys", "error", err)
		}
	})
	handler := httpapi.New(n, httpapi.Options{
		Tokens: secrets.Tokens, Secrets: secrets, Poller: streams, Trace: n.trace, Untraced: n.untraced, TraceSent: n.traceSent, Store: n.store, Usage: n.diskUsage, Disk: n.describeDisk,
		Log: cfg.Log, Version: cfg.Version, Retain: min(cfg.Retain, cfg.RetainIdle),
		Lasting: descriptors.Lasting, RingBytes: cfg.Memory.Rings(), Loader: &n.loader, Listen: cfg.HTTP,
	})
	n.tickCallers = handler.Tick
	drainRings(&cfg, listener.Addr().(*net.TCPAddr), handler)
	server := &http.Server{
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: maxHeaderBytes, ConnState: meterHeaders(),
		ErrorLog: slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug),
	}
	defer server.Close()
	callers, err := handler.Attach(server, listener)
	if err != nil {
		return err
	}
	go func() {
		if err := server.Serve(callers); !errors.Is(err, http.ErrServerClosed) {
			failed <- err
		}
	}()
	switch err := n.awaitMigration(ctx); { // the store is left open, since closing it would write
	case errors.Is(err, errRestartAsked):
		cfg.Log.Info("stopping for a restart: the node had not joined, and its disk is as it was")
		return nil
	case err != nil:
		return fmt.Errorf("the node had not joined, and its disk is as it was: %w", err)
	}
	moves := n.migration.disk.Pending() && !n.migration.forced
	if err := n.migration.end(); err != nil {
		return fmt.Errorf("put the migrated store in force: %w", err)
	} else if moves {
		handler.Close()
		return cmp.Or(closeStore(n.store.Close), errMigrated)
	}
	go func() { failed <- n.loop(loopCtx) }()
	go n.watchLoop(loopCtx)
	cfg.Log.Info("node started", "id", cfg.Name, "peer", cfg.Advertise, "http", listener.Addr().String())

	begin := (*control.Control).Restart
	var reason error
	select {
	case err := <-failed:
		if startsAgain(err) {
			handler.Close() // the process goes on, and so would the connections that the handler has taken over
			return errors.Join(err, closeStore(n.store.Close))
		}
		return err
	case <-removed:
		begin, reason = (*control.Control).Leave, ErrRemoved
	case <-cfg.Restart:
	case <-ctx.Done():
		if len(cfg.Restart) == 0 { // a supervisor may send both, one right after the other
			begin = (*control.Control).Leave
		}
	}
	n.stopping.Store(true)
	handedOver := make(chan error, 1)
	go func() { handedOver <- n.finishWork(loopCtx, begin, handler) }()
	select {
	case err := <-failed:
		return errors.Join(err, ErrNotHandedOver)
	case err = <-handedOver:
	}
	if n.stuck() { // it would never close its streams, or leave the store
		return err
	}
	n.stopServing(server, handler)
	stopLoop()
	if err := errors.Join(err, <-failed, closeStore(n.store.CloseForExit)); err != nil {
		return err
	}
	if err := parted.leave(n.core.Peek().Control().Parting()); err != nil {
		cfg.Log.Warn("the next process can't show that its disk is whole, so it may have to wait for a node that fails meanwhile", "cause", err)
	}
	return reason
}

func listenHTTP(cfg *Config, secrets *access.Secrets, ceiling fdlimit.Ceiling) (net.Listener, error) {
	addr, err := cfg.httpAddress()
	if err != nil {
		return nil, err
	}
	var secure *tls.Config
	if secrets.Certificate() != nil {
		// HTTP/1.1 only: the client library's stream is a protocol upgrade.
		secure = &tls.Config{
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return secrets.Certificate(), nil },
			MinVersion:     tls.VersionTLS12, NextProtos: []string{"http/1.1"},
		}
	}
	tcp, err := net.ListenTCP("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("--http: %w", err)
	}
	complain := rate.Sometimes{Interval: time.Minute}
	listener := poll.Listener{TCPListener: tcp, Ceiling: ceiling, Refused: func() {
		complain.Do(func() { cfg.Log.Warn("refused a caller", "error", fdlimit.ErrFull) })
	}}
	if secure != nil {
		return tls.NewListener(listener, secure), nil
	}
	return listener, nil
}

// connect opens the peer port and recovers the core from the disk.
func (n *node) connect(listen string, ceiling fdlimit.Ceiling, parting uint64) (err error) {
	cfg := &n.cfg
	restored, err := cfg.pendingRestore()
	if err != nil {
		return err
	}
	n.peers, err = transport.Listen(transport.Config{
		Listen: listen, Advertise: cfg.Advertise, Keys: n.secrets.ClusterKeys(), Log: cfg.Log, Poller: n.poller, Deliver: n.deliver,
		BulkBytes: peerproto.BulkBytes, Ceiling: ceiling, Format: uint64(n.store.Format()), About: n.introduce, Greeted: n.migration.greeted,
		Unreachable: func(addr string) { n.poller.Post(func() { n.core.Enter().Control().Unreachable(addr) }) },
	})
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	n.core, err = core.NewTimed(core.Config{
		Name: cfg.Name, Addr: cfg.Advertise, Zone: cfg.Zone, Seeds: cfg.Seeds, Holds: !cfg.NoShards, Stays: cfg.Stays, Beat: max(cfg.Beat, 0), Shards: cluster.RoundShards(cfg.Shards),
		Timeouts: cluster.Timeouts{Pending: cfg.PendingTimeout, Retain: cfg.Retain, RetainIdle: cfg.RetainIdle},
		Disk:     n.store, StoredBytes: n.store.TableBytes, Usage: n.diskUsage, UseFormat: n.useFormat, Replay: n.store.Replay, Send: n.send, SendingBulk: n.peers.SendingBulk, Log: cfg.Log,
		Progress: n.peers.Progress, Asked: n.receiveAsk, Restored: restored, Parting: parting, RefusedPeer: n.peers.Mismatch, Wall: time.Now, Rand: newRand(), Aside: n.aside, Compile: n.loader.Load,
		Sizes: env.Sizes{Memory: cfg.Memory}, Lanes: n.coreLanes(), Runner: &n.runner, Refuses: n.peers.Refuses, ClusterKeys: n.secrets.ClusterKeys,
		Trace: n.trace.Append,
	}, func() time.Duration { return time.Since(n.began) })
	if err != nil {
		return errors.Join(fmt.Errorf("%s: %w", cfg.Dir, err), n.peers.Close())
	}
	n.core.Peek().Control().OfferContextSecret(cryptorand.Text())
	n.core.Peek().Control().OfferCursorSecret(cryptorand.Text())
	return nil
}
