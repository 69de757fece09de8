package agent

import (
	"context"
	"io"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
)

const (
	// A progress is stored, and sent unasked, once it has come so many bytes further. It is also stored within storeWithin.
	progressBytes = 128 << 10
	storeWithin   = 250 * time.Millisecond
	// damagePatience is the least time between two searches for a whole record beyond the cursor.
	damagePatience = time.Second
)

// session delivers the ring of another process, from its file, from what its pump sends, or from both.
type session struct {
	nodes    []drain.Node
	agent    *Agent
	identity ring.Identity
	file     io.ReaderAt  // nil on a dialled line
	stored   ring.Storage // nil unless it is the writer's own file
	listen   func()       // has the next write to that wake the drainer
	sameBoot bool         // this process has the clock of the records, but for the lead
	lead     time.Duration
	borrowed bool           // its writer has a drainer of its own, which watches the stored progress
	adopted  *drain.Remains // nil unless it is a dead neighbour's file that a pump sends
	adopter  *line          // that pump's, if it stores the progress
	pumped   pumped
	clock    pumpClock
	dead     atomic.Bool
	line     atomic.Pointer[line]
	current  atomic.Pointer[attempt]
	report   func(error) // hears of problems while there is no line
	searched func()      // hears that the writer has looked for dead neighbours

	mu sync.Mutex
	conversation
	storedFree uint64
	storing    *time.Timer // is set while the stored progress is behind
}

func (a *Agent) newSession(id *ring.Identity, nodes []drain.Node, report func(error)) *session {
	s := &session{nodes: nodes, agent: a, identity: *id, report: report, searched: func() {}}
	s.pumped.eaten = make(chan struct{}, 1)
	s.nextQuestion = rand.Uint64N(1 << 48) // so that a reply to another drainer fits no question
	return s
}

// attempt is one drainer's reading of the ring. It implements drain.Ring, with the session.
type attempt struct {
	*session
	drainer *drain.Drainer
	stop    context.CancelFunc

	// These belong to the drainer's goroutine.
	cursor    ring.Cursor
	blocks    *ring.File // nil with no file
	wasDead   bool       // at the last Look
	waits     bool       // for the writer's clock, likewise
	overtaken bool
	skipped   bool // it has passed over a gap, and found no record since
	// What the pump had sent began at pumpedFrom at the last Look, and had had so many additions.
	pumpedFrom, additions uint64
	scanned               bool // it has searched the rest of the file
	// The cursor was at stoodAt at the last look for damage, or when it came there.
	stoodAt    uint64
	stoodSince time.Time
	rolls      []func(uint64)
	dry        atomic.Bool // the last Next found nothing
}

// start makes the drainer that goes on from a header.
func (s *session) start(ctx context.Context, h *ring.Header) (run func()) {
	ctx, stop := context.WithCancel(ctx)
	a := &attempt{session: s, stop: stop, cursor: ring.Cursor{At: h.Progress.Free, Salt: s.identity.Salt}}
	if s.file != nil {
		a.blocks = ring.NewFile(s.file)
	}
	s.pumped.consume(h.Progress.Free)
	a.drainer = drain.New(a, drain.Config{Identity: s.identity, From: h.Progress, Drained: h.Drained, Nodes: s.nodes, Pool: s.agent.pool, Rounds: &s.agent.rounds, Prompt: s.borrowed})
	s.mu.Lock()
	s.current.Store(a)
	a.drainer.Claim(s.claims)
	s.mu.Unlock()
	return func() {
		defer stop()
		a.drainer.Run(ctx)
	}
}

// drainFile runs until the writer is dead and its file is delivered, or ctx ends. started follows the start of the first drainer.
func (s *session) drainFile(ctx context.Context, h ring.Header, started func()) (delivered bool) {
	defer s.agent.enter(s)()
	for ctx.Err() == nil && !delivered {
		run := s.start(ctx, &h)
		s.store()
		started()
		started = func() {}
		run()
		s.store()
		delivered = s.current.Load().drainer.Delivered()
		if later, err := ring.NewFile(s.file).Header(); err == nil {
			h = later
		}
	}
	return delivered
}

// died follows the writer's end.
func (s *session) died() {
	s.dead.Store(true)
	s.hurry()
}

// hurry is for a ring that gets no more records, and whose room another may need.
func (s *session) hurry() { s.current.Load().drainer.Hurry(math.MaxUint64) }

func (s *session) wake() {
	if current := s.current.Load(); current != nil {
		current.drainer.Wake()
	}
}

// isOvertaken reports whether a pump has got further than this drainer has read, so that the next record may be overwritten.
func (a *attempt) isOvertaken(read uint64) bool {
	h, err := ring.NewFile(a.file).Header()
	return err == nil && h.Progress.Free > read
}

// Look implements drain.Ring.
func (a *attempt) Look() drain.Clock {
	a.wasDead = a.dead.Load()
	a.pumpedFrom, a.additions = a.pumped.consume(a.cursor.At)
	a.cursor.Look()
	a.mu.Lock()
	a.rolls, a.tails = append(a.rolls, a.tails...), nil
	a.mu.Unlock()
	if a.sameBoot {
		return drain.Clock{Now: ring.Now() + a.lead, Known: true}
	}
	clock, probing := a.clock.read(ring.Now())
	if a.waits = probing || !clock.Known && !a.wasDead; a.adopted != nil {
		clock.Now += a.lead
	}
	return clock
}

// Next implements drain.Ring.
func (a *attempt) Next() (r ring.Record, ok bool) {
	if a.dry.Store(false); a.waits {
		return r, false
	} else if a.adopted != nil {
		return a.nextAdopted()
	}
	if a.blocks != nil {
		r, ok = a.cursor.Next(a.blocks)
	}
	if !ok {
		r, ok = a.cursor.Next(&a.pumped)
	}
	if !ok && a.wasDead && !a.scanned {
		if a.overtaken = a.isOvertaken(a.cursor.At); a.overtaken {
			a.stop()
		} else if a.cursor.Scan(a.blocks) {
			return a.cursor.Next(a.blocks)
		}
		a.scanned = true
	}
	if !ok && !a.wasDead && a.passDamage() {
		return a.Next()
	}
	if !ok {
		a.dry.Store(true)
		if a.answerRolls(); a.pumped.starve(a.cursor.At, a.additions) {
			go a.Progressed()
		}
	}
	return r, ok
}

// passDamage moves the cursor to a whole record if a living writer has one beyond it. It looks once the cursor has stood for a while.
func (a *attempt) passDamage() bool {
	now := time.Now()
	if a.stoodAt != a.cursor.At || a.stoodSince.IsZero() {
		a.stoodAt, a.stoodSince = a.cursor.At, now
	}
	if now.Sub(a.stoodSince) < damagePatience {
		return false
	}
	a.stoodSince = now
	try := ring.Cursor{At: a.cursor.At, Salt: a.cursor.Salt}
	found := try.Scan(&a.pumped)
	if !found && a.blocks != nil && try.Scan(a.blocks) {
		h, err := a.blocks.Header()
		found = err == nil && !h.InMemory // or else the pump may yet bring the records between
	}
	if found = found && (a.blocks == nil || !a.isOvertaken(a.cursor.At)); found {
		a.cursor = try
	}
	return found
}

// answerRolls follows a reading of the file to its end. Only the writer knows of what is not in the file.
func (a *attempt) answerRolls() {
	if len(a.rolls) == 0 {
		return
	}
	h, err := a.blocks.Header()
	whole := err == nil && !h.InMemory && len(h.Unreported) == 0 && h.Progress.Free <= a.cursor.At
	for _, found := range a.rolls {
		if whole {
			go found(a.cursor.At)
		} else {
			go a.askForTail(found)
		}
	}
	a.rolls = nil
}

// Tail implements drain.Ring.
func (a *attempt) Tail(found func(uint64)) {
	if a.adopted != nil { // its end is the answer
		return
	} else if a.file == nil {
		a.askForTail(found)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.tails = append(a.tails[:min(len(a.tails), maxRolls)], found)
	a.drainer.Wake()
}

// Remains implements drain.Ring.
func (a *attempt) Remains() *drain.Remains {
	if !a.wasDead || a.overtaken || a.waits {
		return nil
	} else if a.adopted != nil {
		return &drain.Remains{Lossy: a.adopted.Lossy || a.skipped, Unreported: a.adopted.Unreported}
	}
	h, err := a.blocks.Header()
	return &drain.Remains{Lossy: err != nil || h.InMemory || a.blocks.Cut(), Unreported: h.Unreported}
}

// Sleep implements drain.Ring.
func (a *attempt) Sleep() {
	if a.stored != nil {
		ring.AskForBell(a.stored) // before it listens, or it would wake itself
		a.listen()
		ring.AskForBell(a.stored) // the writer may have rung unheard
	}
}

// Progressed implements drain.Ring.
func (a *attempt) Progressed() {
	if a.drainer.Delivered() {
		a.stop()
	}
	a.mu.Lock()
	p := a.progress()
	far := p.Free-a.storedFree >= a.step() || a.borrowed
	if !far && a.storing == nil && a.stored != nil {
		a.storing = time.AfterFunc(alarm.Together(storeWithin), a.store)
	}
	a.tellProgress(&p)
	a.mu.Unlock()
	if far {
		a.store()
	}
}

// step is how far the drainer comes before its writer needs to know.
func (s *session) step() uint64 { return uint64(max(min(progressBytes, s.identity.Buffer/16), 1)) }

func (s *session) progress() ring.Progress {
	p := s.current.Load().drainer.Progress()
	p.Room = s.pumped.grant(p.Read + s.agent.window())
	return p
}

// store writes the progress into the file.
func (s *session) store() {
	if s.stored == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.storing != nil {
		s.storing.Stop()
	}
	p := s.progress()
	s.storedFree, s.storing = p.Free, nil
	ring.StoreProgress(s.stored, &p)
}
