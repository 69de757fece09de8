// Package fault breaks the network and the disks of a cluster on one machine.
package fault

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// ErrUnsupported means that this machine, or this user, cannot cause the fault.
var ErrUnsupported = errors.New("not possible here")

// Network carries the peer traffic of local nodes through a proxy in front of each one.
//
// A cut holds bytes back and closes nothing, as a pulled cable does. They arrive late once it heals.
type Network struct {
	processes func() map[string]int

	mu      sync.Mutex
	changed *sync.Cond
	mute    map[string]bool // nodes that nobody hears
	deaf    map[string]bool // nodes that hear nobody
	apart   map[string]bool // nodes that reach only each other
	severed [2]string       // nodes that reach all but each other
	links   map[string]Link // what happens to the bytes that a node sends
	trips   map[[2]string]time.Duration
	sockets map[io.Closer]struct{}
	closed  bool
	workers sync.WaitGroup
}

// NewNetwork returns a whole network. The function gives each running node's
// process id, by which the network tells who dialled a connection.
func NewNetwork(processes func() map[string]int) (*Network, error) {
	if _, err := socketInode(0, 0); errors.Is(err, ErrUnsupported) {
		return nil, err
	}
	n := &Network{
		processes: processes,
		mute:      map[string]bool{},
		deaf:      map[string]bool{},
		links:     map[string]Link{},
		trips:     map[[2]string]time.Duration{},
		sockets:   map[io.Closer]struct{}{},
	}
	n.changed = sync.NewCond(&n.mu)
	return n, nil
}

// Front starts the proxy for a node that listens on addr, and returns the address to advertise.
func (n *Network) Front(node, addr string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", fmt.Errorf("start the proxy for %s: %w", node, err)
	}
	n.track(listener)
	n.workers.Go(func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			n.workers.Go(func() { n.relay(caller, node, addr) })
		}
	})
	return listener.Addr().String(), nil
}

// Cut stops what the node sends, what it receives, or both.
func (n *Network) Cut(node string, sending, receiving bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.mute[node], n.deaf[node] = sending, receiving
	n.changed.Broadcast()
}

// Isolate cuts the nodes off from all others, but not from each other. It replaces the last call, so naming none ends it.
func (n *Network) Isolate(nodes ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.apart = map[string]bool{}
	for _, node := range nodes {
		n.apart[node] = true
	}
	n.changed.Broadcast()
}

// CutLink stops the traffic between two nodes. It replaces the last call.
func (n *Network) CutLink(a, b string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.severed = [2]string{a, b}
	n.changed.Broadcast()
}

// Heal ends the node's cut.
func (n *Network) Heal(node string) { n.Cut(node, false, false) }

// Close stops all proxies.
func (n *Network) Close() {
	n.mu.Lock()
	n.closed = true
	for socket := range n.sockets {
		socket.Close()
	}
	n.changed.Broadcast()
	n.mu.Unlock()
	n.workers.Wait()
}

func (n *Network) relay(caller net.Conn, to, addr string) {
	n.track(caller)
	defer n.release(caller)
	from := dialler(caller, n.processes())
	time.Sleep(n.trip(from, to))
	n.await(from, to)
	callee, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	n.track(callee)
	defer n.release(callee)
	n.workers.Go(func() { n.pump(caller, callee, to, from) })
	n.pump(callee, caller, from, to)
}

// await returns once traffic may pass from one node to the other.
func (n *Network) await(from, to string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for (n.mute[from] || n.deaf[to] || n.apart[from] != n.apart[to] || n.severed == [2]string{from, to} || n.severed == [2]string{to, from}) && !n.closed {
		n.changed.Wait()
	}
}

func (n *Network) track(socket io.Closer) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.closed {
		socket.Close()
	}
	n.sockets[socket] = struct{}{}
}

func (n *Network) release(conn net.Conn) {
	conn.Close()
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.sockets, conn)
}
