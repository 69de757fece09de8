package agent

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"rove.example/rove/internal/spool/drain"
)

const (
	// A ring takes up to so many descriptors: its file, its line, and an agent's two streams.
	ringDescriptors = 4
	// ownDescriptors is more than rove agent has besides those of its rings.
	ownDescriptors = 16
	// There are turns for an eighth of the descriptors, within these bounds.
	leastTurns, mostTurns = 4, 64
	// A turn ends after so long if another ring waits.
	livingTurn, deadTurn = time.Second, 10 * time.Second
)

var errNoSeat = errors.New("too many files are open")

// seats keeps rings within the limit on open files. A living writer's ring gets a lasting seat while there are any.
// After that its pump dials, or if it has no address, it takes turns with the rings of the dead, of which a few are open at once.
type seats struct {
	agent  *Agent
	turns  chan struct{}
	door   sync.Mutex // lets one ring at a time have descriptors and no seat
	report func(error)

	mu         sync.Mutex
	lasting    int
	retract    context.CancelFunc // is set while the cluster knows that rings wait
	announcing sync.WaitGroup
}

// seat is none if it is zero.
type seat struct {
	of     *seats
	isTurn bool
}

func newSeats(a *Agent) *seats {
	limit, _, _ := a.files()
	turns := min(max(limit/8/ringDescriptors, leastTurns), mostTurns)
	return &seats{agent: a, turns: make(chan struct{}, turns), report: a.reporter("")}
}

// take reports whether a ring whose file has a descriptor may stay open, and gives it a seat unless it has one.
// A needy ring has no other way to the cluster, so a quarter of the lasting seats are for such.
func (s *seats) take(have *seat, descriptor int, dead, needy bool) bool {
	limit, lasting, brief := s.agent.files()
	most := limit / 2 / ringDescriptors
	if s.agent.alone {
		brief = limit - ownDescriptors
		lasting = brief - cap(s.turns)*ringDescriptors
		most = lasting / ringDescriptors
	}
	if !needy {
		most -= most / 4
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case !dead && s.lasting < most && descriptor < lasting:
		if have.isTurn {
			<-s.turns
		}
		*have, s.lasting = seat{of: s}, s.lasting+1
		return true
	case !needy || descriptor >= brief:
		return false
	case !dead:
		s.report(errors.New("the rings of programs with no URL are drained in turns, and late: raise the limit on open files"))
	}
	if !have.isTurn {
		select {
		case s.turns <- struct{}{}:
			*have = seat{s, true}
		default:
		}
	}
	return have.isTurn
}

func (t seat) leave() {
	if s := t.of; t.isTurn {
		<-s.turns
	} else if s != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.lasting--
	}
}

// awaitTurn returns no seat if ctx ends first. The cluster may not know of the ring, so a presence keeps doubts from settling without its events.
func (s *seats) awaitTurn(ctx context.Context, nodes []drain.Node) seat {
	a := s.agent
	s.mu.Lock()
	if a.waiting.Add(1); s.retract == nil {
		var announced context.Context
		announced, s.retract = context.WithCancel(a.ctx)
		s.announcing.Go(func() { a.Announce(announced, "rings "+rand.Text(), nodes, func() bool { return true }) })
	}
	s.mu.Unlock()
	defer a.waiting.Add(-1)
	select {
	case s.turns <- struct{}{}:
		return seat{s, true}
	case <-ctx.Done():
		return seat{}
	}
}

// review ends the presence once no ring waits.
func (s *seats) review() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.retract != nil && s.agent.waiting.Load() == 0 {
		s.retract()
		s.retract = nil
	}
}

// limit calls yield whenever a turn is over and another ring waits, until ctx ends.
func (s *seats) limit(ctx context.Context, dead bool, yield func()) {
	turn := livingTurn
	if dead {
		turn = deadTurn
	}
	for ; sleep(ctx, turn); turn = livingTurn {
		if s.agent.waiting.Load() > 0 {
			yield()
		}
	}
}
