// Package drain delivers one ring to a cluster. It alone batches, retries, fails over and gives up, for the libraries of all languages.
//
// Its invariant is that the ring and the last progress always suffice for another drainer to deliver every record that has no final answer.
package drain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/ring"
)

const (
	// A node gets minTimeout to connect or to acknowledge something. Each
	// failed round of the nodes doubles that, so a slow cluster is still used.
	minTimeout = limits.ClientSilence
	// loneTimeout is the least that an only node gets. A new stream may reach
	// another node behind a load balancer, but may also reach the same busy one.
	loneTimeout = 2 * time.Second
	// answerLimit is the longest that a link waits for its oldest item. Nodes answer within 4 s of reading one.
	answerLimit = limits.Answer
	// unwellAfter is how long a drainer may get no acknowledgement before it lets its writer look elsewhere.
	unwellAfter = 2 * tick

	minPause, maxPause   = 20 * time.Millisecond, time.Second // between failed rounds
	minReturn, maxReturn = 2 * time.Second, time.Minute       // between attempts to go back to the first node
)

// Ring is a ring and its writer, as a drainer sees them. No method may wait for the writer, or call the drainer's while Next or Remains runs.
type Ring interface {
	// Look precedes each run of Next, and returns the writer's clock.
	Look() Clock
	// Next returns the next record. Its payload is valid until the next call.
	Next() (ring.Record, bool)
	// Remains follows a Next that has found nothing. It returns nil unless the writer was dead at the last Look.
	Remains() *Remains
	// Sleep says that the drainer will look once more, and then not until Alert or Wake.
	Sleep()
	// Again has the writer append bodies from ring.Record.AppendMoved.
	Again(bodies [][]byte)
	// Tail may call found, now or later, with a position by which all events so far are in the ring, or else the reports of their drops.
	Tail(found func(position uint64))

	// Greeted tells of the node that now gets the events.
	Greeted(*clientproto.Greeting)
	// Ask may call reply, for any of the questions and at any time.
	Ask(questions []clientproto.Question, reply func([]clientproto.Reply))
	// Acked gets each acknowledged event and notice if the header asks for that. It must not keep the bytes.
	Acked(event []byte)
	Report(error)
	// Progressed says that Progress or Delivered may have changed.
	Progressed()
}

// Clock is what a drainer knows of a writer's clock: it shows Now, or up to Span more.
type Clock struct {
	Now, Span time.Duration
	Known     bool
}

// Remains is what a dead writer has left outside its records.
type Remains struct {
	Lossy      bool     // records may be missing
	Unreported []string // as in the header
}

// Node is a way to a stream.
type Node struct {
	Name string
	Dial func(context.Context) (*clientproto.Conn, error)
}

// Config describes a ring and its cluster.
type Config struct {
	ring.Identity
	// From is where an earlier drainer has stopped, and Drained is as in the header.
	From    ring.Progress
	Drained bool
	// Nodes has at least one. The others serve only while the first is late or does not work.
	Nodes []Node
	// Pool, if set, bounds the memory that it shares with other drainers.
	Pool *Pool
	// Linger is as the Go library's option.
	Linger time.Duration
	// Rounds, if set, is shared with the process's other drainers.
	Rounds *Rounds
	// Borrower is optional. Prompt says that this drainer is one, whose lender waits for the answers to a batch that can decide something.
	Borrower Borrower
	Prompt   bool
}

// Stats counts what is not in a ring.Progress.
type Stats struct{ Filtered, Resent, Connects uint64 }

// Drainer chooses a node and keeps a link to it. It sleeps while there is nothing to send.
type Drainer struct {
	config  Config
	ring    Ring
	started time.Time
	timer   *time.Timer   // fires when the next batch is due
	wakeup  chan struct{} // ends a sleep at once
	pace    pace
	loan    loan
	beat    *clientproto.Metronome

	resent, connects atomic.Uint64
	linked           atomic.Bool
	claims           atomic.Pointer[[]string]
	stall            stall
	answerTimes      answerTimes

	// These belong to the goroutine in Run, or to the one that looks in its place.
	backlog     queue // read, and not on a link
	stalled     queue // the same for items that a node did not answer in time, perhaps because of their keys
	unread      bool  // the ring has more
	urgent      bool  // somebody waits, or the buffer is filling
	ids         []event.ID
	pollCredit  pollCredit
	foundAt     time.Duration // of the last record
	claimed     *link         // where questions come
	claimedUpTo int
	timeout     time.Duration
	returnAfter time.Duration
	movingUpTo  uint64 // the last position that the writer was asked to move, and when
	movingSince time.Duration

	mu           sync.Mutex // comes after a link's
	ledger       ledger
	order        keyOrder
	released     queue // for the backlog
	notes        queue // wait for others
	notesDue     time.Duration
	notesTimer   *time.Timer
	unnamed      dropfilter.Shared
	filtered     uint64
	tally        tally
	horizon      uint64  // how far to read before any event is sent, or 0
	inherited    []*item // those events
	unorderedTo  uint64  // the horizon, if there was no room to read so far
	end          *item   // waits for all others
	atEnd        bool    // the last record is the writer's end
	finished     bool    // a node was told so, and no record has come since
	changed      bool    // items have ended with no answer, and the ring has not been told
	naming       naming
	charged      int64 // to the pool
	remains      *Remains
	wanted       uint64        // somebody waits for this position to be settled
	waitingSince time.Duration // when it last had an acknowledgement, or began to wait for one, or 0
	problem      error         // to report
}

// New returns a drainer whose ring is to give the records from config.From.Free on.
func New(r Ring, config Config) *Drainer {
	from := &config.From
	s := &Drainer{
		config: config, ring: r, started: time.Now(), timer: time.NewTimer(0), wakeup: make(chan struct{}, 1),
		beat: &cmp.Or(config.Rounds, new(Rounds)).beat, timeout: minTimeout, returnAfter: minReturn, movingSince: -movePatience,
		naming: naming{sending: from.Losses, reading: from.Losses},
		ledger: ledger{read: from.Free, counts: from.Freed, freed: from.Freed, losses: from.Losses},
		tally:  tally{counted: from.Freed.Dropped, uncounted: noPosition, counting: noPosition},
	}
	s.notesTimer = stoppedTimer(s.Wake)
	if from.Settled < from.Free && from.Free < from.Horizon {
		s.horizon = from.Horizon
	}
	return s
}

func (s *Drainer) now() time.Duration { return time.Since(s.started) }

// Run delivers until ctx ends.
func (s *Drainer) Run(ctx context.Context) {
	defer s.leavePool()
	defer s.timer.Stop()
	defer func() {
		if c := s.pace.chime.Load(); c != nil {
			c.Close()
		}
	}()
	defer s.notesTimer.Stop()
	var next stream
	for failures, nodes := 0, s.config.Nodes; ctx.Err() == nil; {
		var err error
		tried := next.index
		if next.conn == nil {
			next, err = s.dialFrom(ctx, tried)
			tried = next.index
		}
		if err == nil {
			l := newLink(s, next.conn, tried)
			next, err = l.run(ctx)
			if l.acknowledged {
				failures = 0
			}
		}
		if ctx.Err() != nil || errors.Is(err, errReturning) {
			continue
		}
		s.ring.Report(fmt.Errorf("node %s: %w", nodes[tried].Name, err))
		failures++
		roundFailed := failures%len(nodes) == 0
		if roundFailed {
			s.timeout = min(2*s.timeout, answerLimit)
		}
		if next.conn != nil {
			continue
		}
		next.index = (tried + 1) % len(nodes)
		if roundFailed { // even an idle ring needs a node, or the cluster would take its process for dead
			s.rest(ctx, failures/len(nodes))
		}
	}
	if next.conn != nil {
		next.conn.HangUp()
	}
}

// rest follows the given number of failed rounds of all the nodes.
func (s *Drainer) rest(ctx context.Context, rounds int) {
	pause := min(minPause<<min(rounds-1, 10), maxPause)
	select {
	case <-time.After(pause/2 + rand.N(pause/2)):
	case <-ctx.Done():
	}
	s.collect(minGap, false)
	now := s.now()
	for _, q := range [...]*queue{&s.stalled, &s.backlog} {
		for it := q.head; it != nil; it = it.next {
			s.expire(it, now)
		}
	}
}

func (s *Drainer) hasUnsent() bool { return !s.backlog.empty() || !s.stalled.empty() || s.unread }

// settled is the ledger's, as far as the drainer knows all that is open. The caller holds mu.
func (s *Drainer) settled() uint64 {
	settled := min(s.ledger.settled(), s.tally.uncounted, s.tally.counting)
	if s.horizon > 0 || s.ledger.read < s.unorderedTo {
		return min(settled, s.config.From.Settled)
	}
	return settled
}

// finish ends the duty for an item. The caller holds mu.
func (s *Drainer) finish(it *item) {
	if it == s.end {
		s.end = nil
	}
	if !it.isReport() {
		s.order.release(it.key, &s.released)
	}
	s.ledger.close(it)
	it.recycle()
}

// absorb replaces some items by one report that stands for them all. The caller holds mu.
//
// The report takes the place of the item that lies first in the ring, so none of the others is free before the report is safe.
func (s *Drainer) absorb(all []*item, kind itemKind, data []byte) *item {
	first := slices.MinFunc(all, func(a, b *item) int { return cmp.Compare(a.entry, b.entry) })
	origin := first.origin
	for _, it := range all {
		if origin = min(origin, it.origin); it != first {
			s.finish(it)
		}
	}
	if !first.isReport() {
		s.order.release(first.key, &s.released)
	}
	s.ledger.rewrite(first, kind, data)
	s.ledger.forgetOrigin(first)
	s.ledger.setOrigin(first, origin)
	return first
}

// noteWaiting follows a change to the items that are sent, or are to be. The caller holds mu.
func (s *Drainer) noteWaiting() {
	if s.ledger.open == s.notes.count {
		s.waitingSince = 0
	} else if s.waitingSince == 0 {
		s.waitingSince = s.now()
	}
}

// progressed follows a change to the ledger.
func (s *Drainer) progressed() {
	s.mu.Lock()
	flushing := s.settled() < s.wanted
	ended := s.pace.flushing.Swap(flushing) && !flushing
	s.noteWaiting()
	s.charge()
	more := ended || !s.released.empty() || s.end != nil || s.tally.uncounted != noPosition || s.ledger.read-s.ledger.free() > uint64(s.config.Buffer/2)
	s.mu.Unlock()
	if more {
		s.Wake()
	}
	s.ring.Progressed()
}

// Progress says how far the drainer has come.
func (s *Drainer) Progress() ring.Progress {
	s.follow()
	s.mu.Lock()
	defer s.mu.Unlock()
	l := &s.ledger
	return ring.Progress{
		Free: l.free(), Settled: s.settled(), Read: l.read, Horizon: max(l.read, s.config.From.Horizon), Counts: l.counts, Freed: l.freed,
		Filtered: s.filtered > 0 || s.config.From.Filtered, Losses: l.losses,
	}
}

// Delivered reports whether the writer is dead, and the cluster has all that it left.
func (s *Drainer) Delivered() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.remains != nil && len(s.ledger.entries) == 0
}

// Finished reports whether the cluster knows that the ring has ended.
func (s *Drainer) Finished() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.finished && len(s.ledger.entries) == 0
}

// Well reports whether the drainer has a node that takes what it sends.
func (s *Drainer) Well() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.linked.Load() && (s.waitingSince == 0 || s.now()-s.waitingSince < unwellAfter)
}

// showLife follows a sign that the node works.
func (s *Drainer) showLife() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waitingSince != 0 {
		s.waitingSince = s.now()
	}
}

// Hurry says that somebody waits for a position to be settled.
func (s *Drainer) Hurry(position uint64) {
	s.mu.Lock()
	s.wanted = max(s.wanted, position)
	s.pace.flushing.Store(s.settled() < s.wanted)
	s.mu.Unlock()
	s.Wake()
}

// Stats returns the drainer's counters.
func (s *Drainer) Stats() Stats {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Stats{Filtered: s.filtered, Resent: s.resent.Load(), Connects: s.connects.Load()}
}
