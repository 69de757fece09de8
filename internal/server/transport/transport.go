// Package transport carries frames between nodes over TCP.
//
// A peer is named by its advertised address and dialled on first use. One
// connection serves both directions. Frames arrive whole, at most once, and in
// order within a connection; any may be lost when a connection breaks, and
// frames of an old connection may arrive after those of a new one.
// SendUrgent is the exception.
package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/sys/fdlimit"
	"rove.example/rove/internal/sys/poll"
)

const (
	// MaxFrameBytes is the size of the largest frame.
	MaxFrameBytes = limits.FrameBytes
	// maxQueueBytes may wait for one peer, besides the largest frame among them.
	maxQueueBytes = limits.PeerQueueBytes
	// maxHandshakes bounds the memory that strangers can take.
	maxHandshakes = 1024
	// ackTimeout ends a connection whose data goes unacknowledged, or whose peer reads none of a full window.
	// A new one is quicker than TCP's backoff, whose gaps pass a second from here on.
	ackTimeout = 2 * time.Second
	// keepAlive is under the four minutes after which some networks forget a connection. Each costs two packets.
	keepAlive  = 2 * time.Minute
	predialGap = 10 * time.Millisecond
)

// Config configures a Transport.
type Config struct {
	// Listen is the host and port to listen on.
	Listen string
	// Advertise is the address that peers send to. By default it is the one listened on.
	Advertise string
	// Keys, if there are any, make peers prove that they have one of them too, and encrypt the traffic.
	Keys []string
	// BulkBytes is the size from which a frame is bulk: MaxFrameBytes unless set.
	BulkBytes int
	// Ceiling bounds the connections' descriptors.
	Ceiling fdlimit.Ceiling
	// Poller reads the connections.
	Poller *poll.Poller
	// Deliver is called for each frame, on the poller's goroutine. The frame is valid only during the call.
	Deliver func(frame []byte)
	// Unreachable, if set, is called on another goroutine each time a dial is
	// refused or reset. A connection that the peer closes or resets is dialled
	// again at once, so a dead process is reported within a round trip, and a
	// live one that only dropped a connection is not.
	Unreachable func(addr string)
	// Format is that of the node's disk: see UseFormat.
	Format uint64
	// About, if set, returns a few bytes that each handshake tells the other end, which gives them to its Greeted.
	About   func() []byte
	Greeted func(Greeting)
	Log     *slog.Logger

	lookup     lookupFunc    // the system's resolver, but for tests
	ackTimeout time.Duration // that constant, but for tests
}

// Stats counts a Transport's work since it began.
type Stats struct {
	SentBytes  uint64 // written to sockets, with framing and encryption
	SentFrames uint64
	// DroppedFrames never reached a connection. Those lost with one are not counted.
	DroppedFrames uint64
	Connections   int
}

// Transport is one node's end of all its peer connections. It is safe for concurrent use.
type Transport struct {
	config      Config
	keys        atomic.Pointer[keyring] // nil without a key
	incarnation uint64                  // tells this process from others that had its address
	listener    net.Listener
	log         *quietLog
	ctx         context.Context
	cancel      context.CancelFunc

	mu          sync.RWMutex
	peers       map[string]*peer
	stopPredial context.CancelFunc

	mismatches mismatches
	format     atomic.Uint64 // see UseFormat

	links sync.Map // has each open *link as a key

	sentBytes, sentFrames, dropped atomic.Uint64
	connections                    atomic.Int64
}

// Listen starts a Transport.
func Listen(c Config) (*Transport, error) {
	if c.Deliver == nil || c.Poller == nil {
		return nil, errors.New("transport: Config.Deliver or Config.Poller is not set")
	}
	t := &Transport{
		incarnation: rand.Uint64(),
		log:         newQuietLog(cmp.Or(c.Log, slog.New(slog.DiscardHandler))),
		peers:       map[string]*peer{},
		stopPredial: func() {},
	}
	if len(c.Keys) > 0 {
		if err := t.useKeys(c.Keys); err != nil {
			return nil, err
		}
	}
	var err error
	listen := net.ListenConfig{KeepAlive: keepAlive}
	listen.SetMultipathTCP(false) // it lacks the option that ackTimeout needs
	if t.listener, err = listen.Listen(context.Background(), "tcp", c.Listen); err != nil {
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	c.Advertise = cmp.Or(c.Advertise, t.listener.Addr().String())
	c.BulkBytes = cmp.Or(c.BulkBytes, MaxFrameBytes)
	c.ackTimeout = cmp.Or(c.ackTimeout, ackTimeout)
	if c.lookup == nil {
		c.lookup = net.DefaultResolver.LookupHost
	}
	t.config = c
	t.UseFormat(c.Format)
	t.ctx, t.cancel = context.WithCancel(context.Background())
	go t.accept()
	return t, nil
}

// Addr is the advertised address.
func (t *Transport) Addr() string { return t.config.Advertise }

// Send copies a frame and sends it to the peer at addr. It never blocks, and may drop the frame.
func (t *Transport) Send(addr string, frame []byte) {
	if len(frame) > MaxFrameBytes {
		t.dropped.Add(1)
		t.log.warn("dropped a frame", addr, errTooLarge(len(frame)))
		return
	}
	t.peer(addr).send(frame)
}

// SendUrgent is Send. While other frames are in the way, a copy goes over a second connection too,
// so the frame may arrive twice, and out of order.
func (t *Transport) SendUrgent(addr string, frame []byte) {
	if bypass := t.peer(addr).wayRound(); bypass != nil && len(frame) <= largestUrgent {
		bypass.send(frame)
	}
	t.Send(addr, frame)
}

// SendingBulk reports whether a bulk frame for the peer at addr has yet to reach the kernel.
func (t *Transport) SendingBulk(addr string) bool { return t.peer(addr).sendingBulk() }

// Progress returns how many bytes have been taken for the peer at addr, and how many of those are through: delivered or lost.
func (t *Transport) Progress(addr string) (taken, through uint64) { return t.peer(addr).progress() }

func (t *Transport) peer(addr string) *peer {
	t.mu.RLock()
	p := t.peers[addr]
	t.mu.RUnlock()
	if p != nil {
		return p
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	p = t.peers[addr]
	if p == nil {
		p = newPeer(t, addr)
		t.peers[p.addr] = p
	}
	return p
}

// Predial dials these peers gradually, in the background, so that first frames need
// not wait for a handshake. It replaces the previous list, and forgets
// unconnected peers that are not on it.
func (t *Transport) Predial(addrs []string) {
	addrs = slices.Clone(addrs)
	ctx, cancel := context.WithCancel(t.ctx)
	t.mu.Lock()
	t.stopPredial()
	t.stopPredial = cancel
	t.mu.Unlock()
	go func() {
		t.forgetAllBut(addrs)
		// In random order, two nodes seldom dial each other at once.
		for _, i := range rand.Perm(len(addrs)) {
			if addrs[i] != t.Addr() && t.peer(addrs[i]).predial() && !sleep(ctx, predialGap) {
				return
			}
		}
	}()
}

func (t *Transport) forgetAllBut(addrs []string) {
	slices.Sort(addrs)
	t.mu.Lock()
	defer t.mu.Unlock()
	for addr, p := range t.peers {
		if _, listed := slices.BinarySearch(addrs, addr); !listed && p.idle() {
			delete(t.peers, addr)
		}
	}
}

// Stats returns the counters.
func (t *Transport) Stats() Stats {
	return Stats{t.sentBytes.Load(), t.sentFrames.Load(), t.dropped.Load(), int(t.connections.Load())}
}

// Close stops listening and closes all connections. It does not wait for calls
// of Deliver or Unreachable that are under way.
func (t *Transport) Close() error {
	err := t.listener.Close()
	t.cancel()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

func (t *Transport) accept() {
	handshakes := make(chan struct{}, maxHandshakes)
	for {
		handshakes <- struct{}{}
		conn, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && !t.config.Ceiling.Admits(conn.(*net.TCPConn)) {
			err = errors.Join(fdlimit.ErrFull, conn.Close())
		}
		if err != nil {
			t.log.warn("can't accept a peer", t.config.Listen, err)
			sleep(t.ctx, 50*time.Millisecond)
			<-handshakes
			continue
		}
		go func() {
			defer func() { <-handshakes }()
			t.admit(conn)
		}()
	}
}

func (t *Transport) admit(conn net.Conn) {
	l, err := t.handshake(conn, "")
	switch {
	case err != nil && hungUp(err):
	case err != nil:
		host, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
		t.log.warn("refused a peer", host, err)
		if isRefusal(err) {
			t.noteMismatch(host, err)
		}
	case l.remote.dialled == t.Addr():
		t.peer(l.remote.addr).attach(l)
	default:
		// The peer knows this node by another name too, and may hold a connection for each.
		l.serve(func(error) {})
	}
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
