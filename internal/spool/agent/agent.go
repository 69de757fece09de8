// Package agent finds the rings of other processes, and gives each a drainer. Nodes and rove agent run it.
//
// It trusts nothing in a ring's file or on its line.
package agent

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

const (
	// openingTime is how long a dialled line may take to say what it is for, and to send each part of a file.
	openingTime = 10 * time.Second
	// lastBytesTime is how long a drainer goes on with what it has, after its dialled line has ended.
	lastBytesTime = 5 * time.Second
	// So many adopted files are held at once, of so many bytes each.
	maxAdoptions, maxFileBytes = 4, 256 << 20
	// logEvery is the least time between two lines of the log for one ring.
	logEvery = time.Minute
)

var errStopping = errors.New("the node is stopping")

// Agent serves rings until its context ends.
type Agent struct {
	ctx       context.Context
	log       *slog.Logger
	adoptions chan struct{}
	rounds    drain.Rounds
	searches  searches

	mu       sync.Mutex
	sessions map[*session]bool // those of files
}

// New returns an agent with no rings.
func New(ctx context.Context, log *slog.Logger) *Agent {
	return &Agent{ctx: ctx, log: log, adoptions: make(chan struct{}, maxAdoptions), searches: searches{byName: map[string]*neighbourhood{}}, sessions: map[*session]bool{}}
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
func (a *Agent) ServeLine(ctx context.Context, conn net.Conn, from *bufio.Reader, nodes []drain.Node) {
	l := &line{conn: conn}
	defer context.AfterFunc(ctx, func() {
		if cause := context.Cause(ctx); errors.Is(cause, context.Canceled) {
			l.close(errStopping)
		} else {
			l.close(cause)
		}
	})()
	_ = conn.SetReadDeadline(time.Now().Add(openingTime))
	kind, payload, err := clientproto.ReadLineFrame(from, nil)
	switch {
	case err != nil:
	case kind == clientproto.Open:
		_ = conn.SetReadDeadline(time.Time{})
		err = a.servePump(ctx, l, from, payload, nodes)
	case kind == clientproto.Poll:
		err = a.serveAdoption(ctx, l, from, payload, nodes)
	default:
		err = fmt.Errorf("a line may not begin with a frame of kind %d", kind)
	}
	l.close(err)
}

func (a *Agent) servePump(ctx context.Context, l *line, from *bufio.Reader, header []byte, nodes []drain.Node) error {
	h, err := ring.ParseHeader(header)
	if err != nil {
		return err
	}
	s := a.newSession(&h.Identity, nodes, a.reporter(h.Process))
	s.line.Store(l)
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(s.start(ctx, &h))
	current := s.current.Load()
	defer current.stop()

	leave := func() {}
	if directory := header[ring.HeaderBytes:]; len(directory) > 0 {
		s.searched, leave = a.searches.join(fmt.Sprintf("%q %q %.100q", h.Boot, h.Address, directory), l)
	}
	l.close(s.converse(from))
	s.line.Store(nil)
	leave()
	if current.deliverRest(ctx); !current.drainer.Finished() {
		leave() // a dying process may close its line before its socket
	}
	return nil
}

// deliverRest waits for the answers to what a pump has sent, which its death may have left nowhere else.
func (a *attempt) deliverRest(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, lastBytesTime)
	defer cancel()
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

// serveAdoption delivers the file of a pump's dead neighbour, which has the pump's clock.
func (a *Agent) serveAdoption(ctx context.Context, l *line, from *bufio.Reader, poll []byte, nodes []drain.Node) error {
	s := a.newSession(new(ring.Identity), nodes, nil)
	r := codec.NewReader(poll)
	s.pumped.noteTime(r.Uint())
	select {
	case a.adoptions <- struct{}{}:
		defer func() { <-a.adoptions }()
	case <-ctx.Done():
		return nil
	}
	file, err := readFile(l.conn, from)
	if err != nil {
		return err
	}
	if len(file) == 0 { // a drainer has delivered it, and could not remove it
		l.send(clientproto.Delivered, nil)
		return nil
	}
	s.file = bytes.NewReader(file)
	h, err := ring.ParseHeader(file)
	if err != nil {
		return err
	}
	s.identity, s.report = h.Identity, a.reporter(h.Process)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_ = l.conn.SetReadDeadline(time.Time{})
	go func() {
		_, _ = io.Copy(io.Discard, from)
		time.AfterFunc(lastBytesTime, cancel)
	}()
	if s.dead.Store(true); a.deliverFile(ctx, s, h, func() {}) {
		l.send(clientproto.Delivered, nil)
	}
	return nil
}

func readFile(conn net.Conn, from *bufio.Reader) (file []byte, _ error) {
	for {
		_ = conn.SetReadDeadline(time.Now().Add(openingTime))
		kind, payload, err := clientproto.ReadLineFrame(from, nil)
		switch {
		case err != nil:
			return nil, err
		case kind != clientproto.FileBytes:
		case len(payload) == 0:
			return file, nil
		case len(file)+len(payload) > maxFileBytes:
			return nil, fmt.Errorf("a neighbour's ring may have %d MiB at most; rove agent takes any", maxFileBytes>>20)
		default:
			file = append(file, payload...)
		}
	}
}

func (a *Agent) deliverFile(ctx context.Context, s *session, h ring.Header, started func()) (delivered bool) {
	a.mu.Lock()
	a.sessions[s] = true
	a.mu.Unlock()
	delivered, lossy := s.drainFile(ctx, h, started)
	a.mu.Lock()
	delete(a.sessions, s)
	a.mu.Unlock()
	if delivered && lossy {
		a.log.Warn("a process has died with events that its ring's file does not have", "process", h.Process)
	}
	return delivered
}
