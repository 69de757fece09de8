// Package poll reads many sockets on one goroutine, in turns.
//
// With a goroutine for each socket, every small frame wakes a thread and is then
// handed to another, which costs many times the work on the frame. Here the
// goroutine that reads a frame also acts on it, and a busy poller rests between
// turns, so that each turn has more to do and senders need wake nobody.
package poll

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// readBytes is the most that one socket is read in a turn.
	readBytes = 256 << 10
	// A poller that had busyInputs or more in the last busyWindow is busy.
	busyInputs = 60
	busyWindow = 20 * time.Millisecond
)

// Poller owns a set of connections. Run calls their handlers. Its other methods are for any goroutine.
type Poller struct {
	watch    *watcher
	wakeUp   [2]int // a pipe
	sleeping atomic.Bool
	woken    atomic.Bool

	mu      sync.Mutex
	posted  []func()
	stopped bool

	// These belong to Run.
	conns      map[int]*Conn
	running    []func()
	raw, plain []byte
}

// New returns a poller, which Run starts.
func New() (*Poller, error) {
	p := &Poller{conns: map[int]*Conn{}, raw: make([]byte, readBytes)}
	var err error
	if p.watch, err = newWatcher(); err == nil {
		err = unix.Pipe(p.wakeUp[:])
	}
	if err != nil {
		return nil, fmt.Errorf("make a poller: %w", err)
	}
	for _, fd := range p.wakeUp {
		unix.CloseOnExec(fd)
		err = errors.Join(err, unix.SetNonblock(fd, true))
	}
	return p, errors.Join(err, p.watch.set(p.wakeUp[0], 0, readable))
}

// Start returns a poller that runs on a new goroutine until ctx ends. It holds no thread while it waits, and never rests.
func Start(ctx context.Context) (*Poller, error) {
	p, err := New()
	if err == nil {
		err = p.watch.share()
	}
	if err == nil {
		go func() { _ = p.Run(ctx, Turns{Tick: time.Second}) }() // only Turns.End can fail it
	}
	return p, err
}

// Wake makes sure that another turn begins.
func (p *Poller) Wake() {
	p.woken.Store(true)
	if p.sleeping.Load() && p.sleeping.CompareAndSwap(true, false) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if !p.stopped {
			_, _ = writePipe(p.wakeUp[1]) // a full pipe wakes it too
		}
	}
}

// Post has Run call f in the next turn. It returns false once Run has ended.
func (p *Poller) Post(f func()) bool {
	p.mu.Lock()
	open := !p.stopped
	if open {
		p.posted = append(p.posted, f)
	}
	p.mu.Unlock()
	p.Wake()
	return open
}

// Turns is what Run does round the handlers.
type Turns struct {
	// Begin and End are optional. An error from End ends Run.
	Begin func()
	End   func(tick bool) error
	// Tick is how often End is called with tick set.
	Tick time.Duration
	// Dedicated says that the program has a processor (in GOMAXPROCS) to spare
	// for Run. It then keeps that while it waits, which saves the scheduler much work.
	Dedicated bool
	// Pace, if set, gives the least time from the start of a busy poller's turn to the next.
	Pace func() time.Duration
}

// Run takes turns until ctx ends, and then closes all connections.
func (p *Poller) Run(ctx context.Context, turns Turns) error {
	defer p.stop()
	defer context.AfterFunc(ctx, p.Wake)()
	began := time.Now()
	var tickAt, windowAt, turnAt time.Duration
	inputs, busy := 0, false
	for ctx.Err() == nil {
		now := time.Since(began)
		if busy && turns.Pace != nil {
			if rest := turnAt + turns.Pace() - now; rest > 0 {
				nap(rest, turns.Dedicated)
				now += rest
			}
		}
		ready := p.wait(tickAt-now, turns.Dedicated)
		if turns.Begin != nil {
			turns.Begin()
		}
		turnAt = time.Since(began)
		p.dispatch(ready)

		if inputs += len(ready); turnAt >= windowAt {
			busy, inputs, windowAt = inputs >= busyInputs, 0, turnAt+busyWindow
		}
		tick := turnAt >= tickAt
		if tick {
			tickAt = turnAt + turns.Tick
		}
		if turns.End != nil {
			if err := turns.End(tick); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *Poller) wait(limit time.Duration, dedicated bool) []readiness {
	if p.sleeping.Store(true); p.woken.Load() {
		limit = 0
	}
	ready := p.watch.wait(int((max(limit, 0)+time.Millisecond-1)/time.Millisecond), dedicated)
	p.sleeping.Store(false)
	return ready
}

func (p *Poller) dispatch(ready []readiness) {
	for _, r := range ready {
		if c := p.conns[r.fd]; c != nil {
			c.ready(r.interest)
		} else if r.fd == p.wakeUp[0] {
			_, _ = readPipe(r.fd, p.raw)
		}
	}
	p.woken.Store(false) // the rest of this turn sees whatever the wakers brought
	p.runPosted()
}

func (p *Poller) runPosted() {
	p.mu.Lock()
	p.running, p.posted = p.posted, p.running[:0]
	p.mu.Unlock()
	for _, f := range p.running {
		f()
	}
	clear(p.running)
}

func (p *Poller) stop() {
	p.mu.Lock()
	p.stopped = true
	p.mu.Unlock()
	p.runPosted()
	for _, c := range p.conns {
		c.Close(nil)
		c.finish()
	}
	p.watch.close()
	_, _ = unix.Close(p.wakeUp[0]), unix.Close(p.wakeUp[1])
}

// interest is what a socket is watched for, or is ready for.
type interest uint8

const (
	readable interest = 1 << iota
	writable
)

type readiness struct {
	fd int
	interest
}
