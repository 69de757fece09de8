package fault

import (
	"bytes"
	"math/rand/v2"
	"net"
	"time"
)

// Link is what happens to the bytes that one node sends to the others. The zero value is a sound link.
//
// A proxy can't drop a packet, so it stalls the connection as TCP would. Each read stands for one packet.
// A lost one is sent again a round trip after the next one shows the gap. If none follows, or if it is
// lost again, that takes the retransmission timeout. The congestion window never shrinks.
type Link struct {
	Delay time.Duration
	Loss  float64 // the share of packets, from 0 to 1
}

const (
	roundTrip       = 2 * time.Millisecond
	retransmission  = 200 * time.Millisecond // Linux's shortest timeout
	packetsInFlight = 1024
)

// Degrade sets the link on which the node sends.
func (n *Network) Degrade(node string, link Link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links[node] = link
}

// Separate sets the round trip between two nodes, on top of their links' delays. A new connection waits for one.
func (n *Network) Separate(a, b string, roundTrip time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.trips[[2]string{a, b}], n.trips[[2]string{b, a}] = roundTrip, roundTrip
}

func (n *Network) trip(from, to string) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.trips[[2]string{from, to}]
}

func (n *Network) link(from, to string) Link {
	n.mu.Lock()
	defer n.mu.Unlock()
	link := n.links[from]
	link.Delay += n.trips[[2]string{from, to}] / 2
	return link
}

// pump copies one direction. The end of the stream is held back like any byte.
// Once its link has been degraded, a connection goes through a queue for good, which keeps its order.
func (n *Network) pump(dst, src net.Conn, from, to string) {
	defer dst.Close()
	buf := make([]byte, 64<<10)
	for {
		size, readErr := src.Read(buf)
		n.await(from, to)
		if readErr == nil && n.link(from, to) != (Link{}) {
			n.pumpDegraded(dst, src, from, to, buf[:size])
			return
		}
		_, err := dst.Write(buf[:size])
		if err != nil || readErr != nil {
			return
		}
	}
}

// packet is the bytes of one read, on their way.
type packet struct {
	data []byte
	due  time.Time
	link Link
}

// pumpDegraded is pump with a queue. It starts with the bytes in buf, and reuses buf's memory.
func (n *Network) pumpDegraded(dst, src net.Conn, from, to string, buf []byte) {
	queue := make(chan packet, packetsInFlight)
	n.workers.Go(func() {
		defer close(queue)
		for size, err := len(buf), error(nil); err == nil; size, err = src.Read(buf[:cap(buf)]) {
			n.await(from, to)
			link := n.link(from, to)
			queue <- packet{bytes.Clone(buf[:size]), time.Now().Add(link.Delay), link}
		}
		n.await(from, to)
	})
	for p := range queue {
		time.Sleep(time.Until(p.due))
		if rand.Float64() < p.link.Loss {
			awaitResend(p, queue)
		}
		_, err := dst.Write(p.data)
		if err != nil {
			src.Close() // ends the reader, and so the queue
		}
	}
}

// awaitResend waits until a lost packet would have come again.
func awaitResend(p packet, following chan packet) {
	timeout := p.due.Add(retransmission)
	for len(following) == 0 && time.Now().Before(timeout) {
		time.Sleep(roundTrip / 2)
	}
	if time.Since(p.due) < retransmission { // else it was sent again while an earlier loss held it up
		time.Sleep(roundTrip)
	}
	if rand.Float64() < p.link.Loss {
		time.Sleep(time.Until(timeout))
	}
}
