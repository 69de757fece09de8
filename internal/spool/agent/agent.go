// Package agent finds the rings of other processes, and gives each a drainer. Nodes and rove agent run it.
//
// It trusts nothing in a ring's file or on its line.
package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

const (
	// openingTime is how long a dialled line may take to say what it is for, and to send each part of a file.
	openingTime = 10 * time.Second
	// lastBytesTime is how long a drainer goes on with what it has, after its dialled line has ended.
	lastBytesTime = 5 * time.Second
	// These stand in for what a Budget leaves out.
	defaultMemory, defaultFiles = 64 << 20, 1 << 16
	// logEvery is the least time between two lines of the log for one ring.
	logEvery = time.Minute
)

var errStopping = errors.New("the node is stopping")

// Agent serves rings until its context ends.
type Agent struct {
	ctx       context.Context
	log       *slog.Logger
	pool      *drain.Pool
	lines     atomic.Int64
	waiting   atomic.Int64 // rings, for a turn
	files     func() (limit, lasting, brief int)
	alone     bool
	largeFile chan struct{}
	rounds    drain.Rounds
	searches  searches

	mu       sync.Mutex
	sessions map[*session]bool // those of files
}

// New returns an agent with no rings.
func New(ctx context.Context, log *slog.Logger) *Agent { return Within(ctx, log, Budget{}) }

// Budget is what all of an agent's rings and lines may take together. All parts are optional.
type Budget struct {
	// Memory is for the records that are read and have no answer.
	Memory int
	// Files returns the limit on open files, and the first descriptors that a ring may not keep, and may not have at all.
	Files func() (limit, lasting, brief int)
	// Alone says that the process has no other use for descriptors, so that only the limit counts.
	Alone bool
}

// Within is New with a budget.
func Within(ctx context.Context, log *slog.Logger, b Budget) *Agent {
	if b.Files == nil {
		b.Files = func() (_, _, _ int) { return defaultFiles, defaultFiles, defaultFiles }
	}
	return &Agent{ctx: ctx, log: log, pool: drain.NewPool(cmp.Or(b.Memory, defaultMemory)), files: b.Files, alone: b.Alone, largeFile: make(chan struct{}, 1), searches: searches{byName: map[string]*neighbourhood{}}, sessions: map[*session]bool{}}
}

// SetBeat is that of drain.Rounds.
func (a *Agent) SetBeat(period time.Duration, at time.Time) { a.rounds.SetBeat(period, at) }

// reporter returns what logs the problems that a ring's writer can't be told of.
func (a *Agent) reporter(process string) func(error) {
	var mu sync.Mutex
	var last time.Time
	return func(err error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(last) > logEvery {
			last = time.Now()
			a.log.Warn("a ring has a problem", "process", process, "error", err)
		}
	}
}

// ServeLine serves a line that a pump has dialled, until that ends. Its events go to the given nodes. Ending ctx ends the line.
func (a *Agent) ServeLine(ctx context.Context, conn *clientproto.Conn, nodes []drain.Node) {
	l := &line{conn: conn.Conn}
	defer context.AfterFunc(ctx, func() {
		if cause := context.Cause(ctx); errors.Is(cause, context.Canceled) {
			l.close(errStopping)
		} else {
			l.close(cause)
		}
	})()
	_ = conn.SetReadDeadline(time.Now().Add(openingTime))
	kind, payload, err := clientproto.ReadLineFrame(conn.Reader, nil)
	switch {
	case err != nil:
	case kind == clientproto.Open:
		_ = conn.SetReadDeadline(time.Time{})
		err = a.servePump(ctx, l, conn, payload, nodes)
	case kind == clientproto.Poll:
		err = a.serveAdoption(ctx, l, conn, payload, nodes)
	default:
		err = fmt.Errorf("a line may not begin with a frame of kind %d", kind)
	}
	l.close(err)
}

func (a *Agent) servePump(ctx context.Context, l *line, conn *clientproto.Conn, header []byte, nodes []drain.Node) error {
	h, err := ring.ParseHeader(header)
	if err != nil {
		return err
	}
	s := a.newSession(&h.Identity, nodes, a.reporter(h.Process))
	s.line.Store(l)
	s.clock.heard(ring.Now() - time.Since(conn.Asked))
	defer a.countLine()()
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(s.start(ctx, &h))
	current := s.current.Load()
	defer current.stop()

	leave := func() {}
	if directory := header[ring.HeaderBytes:]; len(directory) > 0 {
		s.searched, leave = a.searches.join(fmt.Sprintf("%q %q %.100q", h.Boot, h.Address, directory), l)
	}
	l.close(s.converse(l, conn.Reader))
	s.line.Store(nil)
	leave()
	last, stop := context.WithTimeout(ctx, lastBytesTime)
	defer stop()
	if current.deliverRest(last); !current.drainer.Finished() {
		leave() // a dying process may close its line before its socket
	}
	return nil
}

// deliverRest waits for the answers to what a writer has given, which its death may have left nowhere else.
func (a *attempt) deliverRest(ctx context.Context) {
	a.dry.Store(false)
	for tick := time.Tick(10 * time.Millisecond); ; {
		a.drainer.Hurry(a.drainer.Progress().Read)
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if dry, p := a.dry.Load(), a.drainer.Progress(); dry && p.Settled == p.Read {
			return
		}
	}
}

// enter counts a session of a file until leave.
func (a *Agent) enter(s *session) (leave func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.sessions[s] = true
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.sessions, s)
	}
}

// countLine counts a line that may bring a ring's bytes, until ended.
func (a *Agent) countLine() (ended func()) {
	a.lines.Add(1)
	return func() { a.lines.Add(-1) }
}

// window is how far past its drainer a pump may send now.
func (a *Agent) window() uint64 {
	return uint64(min(max(a.pool.Size()/windowShare/int(max(a.lines.Load(), 1)), leastWindow), mostWindow))
}
