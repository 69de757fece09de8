package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
)

const (
	// A node gets minTimeout to connect or to acknowledge something. Each
	// failed round of the nodes doubles that, so a slow cluster is still used.
	minTimeout = limits.ClientSilence
	// loneTimeout is the least that a client's only URL gets. A new stream may reach
	// another node behind a load balancer, but may also reach the same busy one.
	loneTimeout = 2 * time.Second
	// answerLimit is the longest that a link waits for its oldest item. Nodes answer within 4 s of reading one.
	answerLimit = limits.Answer
	// Stalled events leave one of the buffer's reservedShare parts to the keys that are being acknowledged.
	reservedShare = 8

	minPause, maxPause   = 20 * time.Millisecond, time.Second // between failed rounds
	minReturn, maxReturn = 2 * time.Second, time.Minute       // between attempts to go back to the first node
)

// sender is the goroutine that chooses a node and keeps a link to it. It sleeps while there is nothing to send.
type sender struct {
	*Client
	nodes   []*url.URL
	backlog queue // taken from the client, and not on a link
	stalled queue // the same for items that a node did not answer in time, perhaps because of their keys
	stall   stall

	urgent     bool // a Flush waits, or the buffer is filling
	pollCredit pollCredit
	fillTime   fillTime

	counting    atomic.Bool // a count of drops is in flight
	answerTimes answerTimes
	claimed     *link // where questions come

	timeout     time.Duration
	returnAfter time.Duration
}

func newSender(c *Client, nodes []*url.URL) *sender {
	return &sender{Client: c, nodes: nodes, timeout: minTimeout, returnAfter: minReturn}
}

func (s *sender) run(ctx context.Context) {
	defer s.abandon()
	var next stream
	for failures := 0; ctx.Err() == nil; {
		var err error
		tried := next.index
		if next.conn == nil {
			next, err = s.dialFrom(ctx, tried)
			tried = next.index
		}
		if err == nil {
			s.takeSecret(next.conn.Secret)
			l := newLink(s, next.conn, tried)
			next, err = l.run(ctx)
			if l.acknowledged {
				failures = 0
			}
		}
		if ctx.Err() != nil || errors.Is(err, errReturning) {
			continue
		}
		s.report(fmt.Errorf("node %s: %w", s.nodes[tried].Host, err))
		failures++
		roundFailed := failures%len(s.nodes) == 0
		if roundFailed {
			s.timeout = min(2*s.timeout, answerLimit)
		}
		if next.conn != nil {
			continue
		}
		next.index = (tried + 1) % len(s.nodes)
		if roundFailed {
			s.rest(ctx, failures/len(s.nodes))
		}
		if !s.unopened.waits.Load() && s.awaitWork(ctx) { // until it has the secret, it dials even with nothing to send
			next.index, failures = 0, 0
		}
	}
	if next.conn != nil {
		hangUp(next.conn)
	}
}

// rest follows the given number of failed rounds of all the nodes.
func (s *sender) rest(ctx context.Context, rounds int) {
	pause := min(minPause<<min(rounds-1, 10), maxPause)
	select {
	case <-time.After(pause/2 + rand.N(pause/2)):
	case <-ctx.Done():
	}
	s.collect(minGap)
	now := s.now()
	s.keepUnsent(func(it *item) bool { return !s.expire(it, now) })
}

func (s *sender) hasUnsent() bool { return !s.backlog.empty() || !s.stalled.empty() }

// keepUnsent forgets the items that are on no link, unless keep wants them.
func (s *sender) keepUnsent(keep func(*item) bool) {
	for _, q := range [...]*queue{&s.stalled, &s.backlog} {
		all := q.take()
		for it := all.pop(); it != nil; it = all.pop() {
			if keep(it) {
				q.push(it)
			}
		}
	}
}

// awaitWork returns once there is something to send or to answer, and reports whether it had to wait.
func (s *sender) awaitWork(ctx context.Context) (waited bool) {
	for ; !s.collect(minGap) && !s.hasUnsent() && !s.notes.inUse() && ctx.Err() == nil; waited = true {
		s.sleep(ctx)
	}
	return waited
}

// collect moves the intake's items to the backlog, and reports whether some drops are not yet reported.
// The next batch is due after the gap.
func (s *sender) collect(gap time.Duration) (unreported bool) {
	in := &s.intake
	s.urgent = in.flushing.Load() || in.events.used.Load() > in.events.limit/8
	if s.urgent {
		gap = minGap
	}
	if in.rushed.Load() {
		in.nextRush.Store(int64(s.now() + max(gap, s.options.Linger)))
		in.rushed.Store(false)
	}
	items, count := in.take()
	s.fillTime.note(count, s.now())
	if s.options.Linger == 0 && in.linger.Load() == 0 && s.pollCredit.again(count, gap) {
		in.armed.Store(true)
		s.timer.Reset(gap)
	} else {
		in.armed.Store(false) // whatever this call misses sets the timer again
		last, _ := in.take()
		items.append(last)
	}
	if !items.empty() {
		in.nextBatch.Store(int64(s.now() + gap))
		s.backlog.append(items)
	}
	s.reportNoted()
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.reported.cover(s.dropCounts())
}

// expire drops the item if it is an event that is too old to send.
func (s *sender) expire(it *item, now time.Duration) bool {
	if it.expiry == 0 {
		it.expiry = now + min(s.options.GiveUp, math.MaxInt64-now)
	}
	if it.kind != itemEvent || now <= it.expiry {
		return false
	}
	s.intake.note(tooOld)
	s.giveUp(it, false)
	return true
}

// shed drops stalled events to keep a part of the buffer free for other keys.
func (s *sender) shed(stalled *queue) {
	var others queue
	for events := &s.intake.events; events.used.Load() > events.limit-events.limit/reservedShare && !stalled.empty(); {
		if it := stalled.pop(); it.kind == itemEvent {
			s.intake.note(overflow)
			s.giveUp(it, false)
		} else {
			others.push(it)
		}
	}
	stalled.append(others)
}

// takeFilters returns items for the drop filters, unless those are empty or earlier ones are on their way.
// The items' order is the number of drops that they account for together.
func (s *sender) takeFilters() (items queue) {
	filtered := s.intake.filtered.Load() // before the filters are taken, which then have them all
	s.mu.Lock()
	due := s.filters == 0 && filtered > s.reported.filtered
	s.mu.Unlock()
	if !due {
		return items
	}
	frames := s.unnamed.takeFrames()
	for _, frame := range frames {
		items.push(&item{kind: itemFilter, order: filtered, data: frame})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.filters = len(frames)
	if s.filters == 0 { // the last report had them, before they were counted
		s.reported.filtered = filtered
		s.endFlushes()
	}
	return items
}

// takeCount returns an item for the drops that no node has counted, if there are any.
func (s *sender) takeCount() *item {
	s.mu.Lock()
	defer s.mu.Unlock()
	dropped := s.intake.dropped.Load()
	count := dropped - s.reported.dropped
	if count == 0 {
		return nil
	}
	return &item{kind: itemCount, order: dropped, data: clientproto.AppendDrops(nil, clientproto.DropCount{New: count, Total: dropped, Process: s.process})}
}
