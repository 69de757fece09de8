package transport

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync"
	"syscall"
	"time"

	"rove.example/rove/internal/base/limits"
)

const (
	minBackoff = 5 * time.Millisecond
	maxBackoff = 200 * time.Millisecond
	// mismatchBackoff follows a failed handshake, which costs more and seldom mends by itself.
	mismatchBackoff = time.Second
	// Most dials give up quickly, so that a healed network is noticed soon. Every
	// fourth is patient enough for a distant peer.
	quickDial, longDial = 400 * time.Millisecond, 3 * time.Second
	// Connections made within crossing of each other are taken as dialled from both ends at once.
	crossing = time.Second
	// aliasLasts is how long a connection is used whose other end has another address than was dialled.
	// That may be a second name of the right node, or a stale name that points to the wrong one, which only a new dial can mend.
	aliasLasts = time.Second
	// queueLingers is how long after a queue was seen it may still be in the way, at the receiver or because it forms again.
	queueLingers = 2 * time.Second
	// largestUrgent is the largest frame that takes the bypass, where it would be in the way of others.
	largestUrgent = 64 << 10
	// bypassSuffix makes a dial name the peer otherwise, so that the peer only reads that connection.
	bypassSuffix = "/bypass"
)

// peer is the sending side for one address.
type peer struct {
	t    *Transport
	addr string
	name string // under which it is dialled
	ips  *addresses

	mu sync.Mutex
	// link carries frames. If both ends dialled at once, both choose the same
	// one, and go on reading from the spare.
	link, spare *link
	queue       [][]byte // frames that wait for a link
	queued      allowance
	dialling    bool
	attempts    int // dials since a link last proved stable
	nextDial    time.Time

	taken   uint64    // bytes of all frames so far
	queueAt time.Time // when a queue or a bulk frame was last known to wait
	bypass  *peer     // a second connection, for frames that must not wait behind one
}

func newPeer(t *Transport, addr string) *peer {
	addr = strings.Clone(addr)
	return &peer{t: t, addr: addr, name: addr, ips: &addresses{}}
}

// allowance bounds a queue, and yet lets a frame of any size through.
type allowance struct{ bytes, largest int }

func (a *allowance) admit(frameBytes int) bool {
	const overhead = 32
	a.bytes, a.largest = a.bytes+overhead+frameBytes, max(a.largest, frameBytes)
	return a.bytes-a.largest <= maxQueueBytes
}

func (p *peer) send(frame []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(frame) >= p.t.config.BulkBytes {
		p.queueAt = time.Now()
	}
	p.taken += uint64(len(frame))
	if l := p.link; l != nil && l.remote.addr != p.addr && time.Since(l.since) > aliasLasts && l.conn.Unsent() == 0 {
		l.abort(nil)
		p.link, p.attempts = nil, 0
	}
	if p.link != nil {
		p.taken += uint64(p.link.send(frame))
		return
	}
	if !p.queued.admit(len(frame)) {
		p.dropQueue() // the newest frames are the likeliest to matter still
		p.queued.admit(len(frame))
	}
	p.queue = append(p.queue, bytes.Clone(frame))
	p.startDial()
}

func (p *peer) sendingBulk() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.link != nil {
		return p.link.sendingBulk()
	}
	return p.queued.largest >= p.t.config.BulkBytes
}

func (p *peer) progress() (taken, through uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	waiting := p.queued.bytes
	if p.link != nil {
		waiting = p.link.undelivered()
	}
	return p.taken, p.taken - min(p.taken, uint64(waiting))
}

// wayRound returns the bypass while other frames may be in the way, and otherwise nil.
func (p *peer) wayRound() *peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.link; l != nil && l.mayWait >= limits.QueueBytes && l.undelivered() >= limits.QueueBytes {
		p.queueAt = time.Now()
	}
	if p.link == nil || time.Since(p.queueAt) > queueLingers {
		return nil
	}
	if p.bypass == nil {
		p.bypass = &peer{t: p.t, addr: p.addr, name: p.addr + bypassSuffix, ips: p.ips}
	}
	return p.bypass
}

func (p *peer) dropQueue() {
	p.t.dropped.Add(uint64(len(p.queue)))
	p.queue, p.queued = nil, allowance{}
}

// predial reports whether it began a dial.
func (p *peer) predial() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.startDial()
}

func (p *peer) idle() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.link == nil && !p.dialling
}

func (p *peer) startDial() bool {
	if p.link != nil || p.dialling {
		return false
	}
	timeout := quickDial
	p.attempts++
	if p.attempts%4 == 0 {
		timeout = longDial
	}
	p.dialling = true
	go p.dial(time.Until(p.nextDial), timeout)
	return true
}

// dial makes one attempt. If it fails, the frames that waited for it are dropped.
func (p *peer) dial(wait, timeout time.Duration) {
	sleep(p.t.ctx, wait)
	p.mu.Lock()
	tried, connected := len(p.queue), p.link != nil
	p.nextDial = time.Now().Add(min(maxBackoff, minBackoff<<min(p.attempts-1, 10)))
	p.dialling = !connected
	p.mu.Unlock()
	if connected {
		return
	}

	l, err := p.connect(timeout)
	if err == nil {
		p.attach(l)
	}
	p.mu.Lock()
	p.dialling = false
	if errors.As(err, new(mismatchError)) {
		p.nextDial = time.Now().Add(mismatchBackoff)
	}
	failed := err != nil && p.link == nil
	if failed {
		later := p.queue[min(tried, len(p.queue)):]
		p.queue = p.queue[:len(p.queue)-len(later)]
		p.dropQueue()
		for _, frame := range later {
			p.queue = append(p.queue, frame)
			p.queued.admit(len(frame))
		}
	}
	if len(p.queue) > 0 || err == nil { // a link that has ended already found this dial still under way
		p.startDial()
	}
	p.mu.Unlock()
	if failed && p.t.ctx.Err() == nil {
		p.report(err)
	}
}

func (p *peer) connect(timeout time.Duration) (*link, error) {
	conn, err := p.dialTCP(timeout)
	if err != nil {
		return nil, err
	}
	return p.t.handshake(conn, p.name)
}

func (p *peer) report(err error) {
	if errors.As(err, new(mismatchError)) {
		p.t.log.warn("can't talk to a peer", p.addr, err)
		p.t.noteRefusal(p.addr, err)
		return
	}
	p.t.log.info("can't reach a peer", p.addr, err)
	if unreachable := p.t.config.Unreachable; unreachable != nil && hungUp(err) {
		unreachable(p.addr)
	}
}

// hungUp reports whether the other machine answered that nothing is there for us.
func hungUp(err error) bool {
	for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}

// attach starts using a new link.
func (p *peer) attach(l *link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	old := p.link
	p.spare.abort(nil)
	p.link, p.spare = l, nil
	if old != nil && old.outbound != l.outbound && old.remote.incarnation == l.remote.incarnation && time.Since(old.since) < crossing {
		p.spare = old
		if old.outbound == (p.t.Addr() < p.addr) {
			p.link, p.spare = old, l
		}
	} else {
		old.abort(nil) // the peer would not have dialled if it still had this one
	}
	for _, frame := range p.queue {
		p.taken += uint64(p.link.send(frame))
	}
	p.queue, p.queued = nil, allowance{}
	l.serve(func(cause error) { p.detach(l, cause) })
}

func (p *peer) detach(l *link, cause error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch l {
	case p.spare:
		p.spare = nil
	case p.link:
		p.link, p.spare = p.spare, nil
		if time.Since(l.since) > maxBackoff {
			p.attempts = 0
		}
		if errors.Is(cause, syscall.ETIMEDOUT) {
			p.link.abort(nil) // it takes the same path
			p.link = nil
		}
		if hungUp(cause) {
			p.startDial() // to learn whether the process is gone
		}
	}
}
