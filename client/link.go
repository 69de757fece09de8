package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

const (
	// tick is how often a link that has work checks on its node, and resends what the node asked for again.
	tick = 250 * time.Millisecond
	// batchBytes is the size at which a batch is written without waiting for the rest.
	batchBytes = 128 << 10
	// patientItems is how many items may be unanswered while the node gathers answers.
	patientItems = 32
)

var (
	errSilent    = errors.New("it has stopped acknowledging events")
	errReturning = errors.New("the first node is back")
)

// link is one stream to a node. The sender's goroutine writes, another reads
// answers, and while anything is unanswered a timer watches for a stall.
type link struct {
	sender *sender
	conn   *clientproto.Conn
	index  int // of the node
	ctx    context.Context
	end    context.CancelCauseFunc
	tasks  sync.WaitGroup

	mu       sync.Mutex
	sent     []*item // by number, from base; nil once answered
	base     uint64
	inFlight int
	later    queue  // answered with Retry
	retried  uint64 // how many those were, since the last tick's resending
	due      bool   // a tick has passed: time to send later, and the drop filter
	waiting  bool   // the writer has more to send, and wants to hear of answers
	patient  bool   // what the node was last told
	counting bool   // a count of drops is in flight
	heard    bool   // something was acknowledged since the last batch
	fruitful bool   // or at any time
	pace     pace

	watch      *time.Timer
	watching   bool
	progressed bool          // since the last tick
	stalled    time.Duration // counted in ticks, so that a pause of this process blames no node
	head       uint64        // base at the last tick
	stuck      time.Duration // how long that item has been the oldest unanswered one
	returnAt   time.Duration
	first      *clientproto.Conn // a stream to the first node, once that is back
}

func newLink(s *sender, conn *clientproto.Conn, index int) *link {
	return &link{sender: s, conn: conn, index: index, due: true, returnAt: s.now() + s.returnAfter}
}

// run sends until the link ends, and leaves what is unanswered in the backlog.
// It returns a stream to the first node if that is why it ended.
func (l *link) run(ctx context.Context) (*clientproto.Conn, error) {
	s, opened := l.sender, l.sender.now()
	s.node.Store(l.conn.Node)
	s.mu.Lock()
	s.stats.Connects++
	s.mu.Unlock()
	l.ctx, l.end = context.WithCancelCause(ctx)
	context.AfterFunc(l.ctx, func() { _ = l.conn.SetDeadline(time.Unix(1, 0)) })
	l.tasks.Go(func() { l.end(l.readAnswers()) })
	for l.ctx.Err() == nil {
		if err := l.write(); err != nil {
			l.end(err)
			break
		}
		s.sleep(l.ctx)
	}
	l.mu.Lock() // a tick that is under way ends first, and later ones do nothing
	if l.watch != nil {
		l.watch.Stop()
	}
	l.mu.Unlock()
	l.tasks.Wait()
	l.conn.Close()
	l.requeue()
	if l.fruitful {
		s.patience = minPatience
	}
	if l.index == 0 && s.now()-opened > maxReturn {
		s.returnAfter = minReturn
	} else if l.first != nil {
		s.returnAfter = min(2*s.returnAfter, maxReturn)
	}
	return l.first, context.Cause(l.ctx)
}

func (l *link) requeue() {
	s, again := l.sender, queue{}
	for _, it := range l.sent {
		if it != nil {
			again.push(s.intake.arenaOf(it).moveOut(it))
		}
	}
	again.append(l.later)
	again.append(s.backlog.take())
	for it := again.pop(); it != nil; it = again.pop() {
		if it.sentAt = 0; it.kind != itemCount { // a count is made afresh
			s.backlog.push(it)
		}
	}
	s.mu.Lock()
	s.stats.Resent += uint64(l.inFlight) + l.retried
	s.mu.Unlock()
}

// write sends all that the window has room for.
func (l *link) write() error {
	l.mu.Lock()
	gap := l.pace.gap()
	l.mu.Unlock()
	unreported := l.sender.collect(gap)
	buffer := buffers.Get().(*[]byte)
	defer recycleBuffer(buffer)
	for {
		if *buffer = l.batch((*buffer)[:0], unreported); len(*buffer) == 0 {
			return nil
		}
		if _, err := l.conn.Write(*buffer); err != nil || len(*buffer) < batchBytes {
			return err
		}
	}
}

// batch moves items from the backlog into the window, and appends their frames to b.
func (l *link) batch(b []byte, unreported bool) []byte {
	s, now := l.sender, l.sender.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.addExtras(unreported)
	frame := -1 // where the open Events frame starts
	for len(b) < batchBytes && l.inFlight < s.options.Window && !s.backlog.empty() {
		it := s.backlog.pop()
		if s.expire(it, now) {
			continue
		}
		if it.isReport() {
			b, frame = append(b, it.data...), -1
		} else {
			if frame < 0 {
				frame, b = len(b), clientproto.Begin(b, clientproto.Events)
			}
			b = it.appendTo(b)
			clientproto.End(b[frame:])
		}
		if it.sentAt == 0 {
			it.sentAt = now
		}
		if l.conn.Retain > 0 { // a later repeat might start a new monitor, and get a second verdict
			it.expiry = min(it.expiry, now+l.conn.Retain/2)
		}
		l.pace.sent(l.base+uint64(len(l.sent)), now)
		l.sent = append(l.sent, it)
		l.inFlight++
	}
	l.waiting = unreported || !s.backlog.empty()
	if b = l.appendPatience(b); l.patient {
		l.pace = pace{} // gathered answers say nothing of the node's speed
	}
	if !l.watching && (l.inFlight > 0 || l.waiting) {
		l.watching, l.progressed, l.stalled, l.stuck = true, false, 0, 0
		if l.watch == nil {
			l.watch = time.AfterFunc(tick, l.check)
		} else {
			l.watch.Reset(tick)
		}
	}
	return b
}

// appendPatience lets the node gather answers while nothing waits for them. A process with
// few events is otherwise woken once for each. The caller holds mu.
func (l *link) appendPatience(b []byte) []byte {
	o := &l.sender.options
	patient := !l.sender.hurried && !l.waiting && o.OnAck == nil && l.inFlight < min(patientItems, o.Window/4)
	if patient == l.patient || patient && len(b) == 0 {
		return b
	}
	if l.patient = patient; patient {
		return clientproto.AppendNumber(b, clientproto.Patience, 1)
	}
	return clientproto.AppendNumber(b, clientproto.Patience, 0)
}

// addExtras puts reports and retries at the front of the backlog. The caller holds mu.
func (l *link) addExtras(unreported bool) {
	s, extras := l.sender, queue{}
	// A count that waits in a frozen node's socket would be counted twice once
	// it is resent, so it goes only to a node that has just shown life.
	alive := l.heard || l.inFlight == 0 && s.backlog.empty() && l.later.empty()
	if unreported && alive && !l.counting && l.inFlight < s.options.Window {
		if it := s.takeCount(); it != nil {
			extras.push(it)
			l.counting = true
		}
	}
	if l.due {
		extras.append(s.takeFilters())
		extras.append(l.later.take())
		s.mu.Lock()
		s.stats.Resent += l.retried
		s.mu.Unlock()
		l.retried = 0
	}
	l.heard, l.due = false, false
	extras.append(s.backlog)
	s.backlog = extras
}

// check runs on each tick.
func (l *link) check() {
	s, now := l.sender, l.sender.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return
	}
	if l.index > 0 && now > l.returnAt {
		l.returnAt = now + s.returnAfter
		l.tasks.Go(l.tryFirst)
	}
	if l.stalled += tick; l.progressed {
		l.stalled, l.progressed = 0, false
	}
	if l.stuck += tick; l.head != l.base || l.inFlight == 0 {
		l.head, l.stuck = l.base, 0
	}
	if l.watching = l.inFlight > 0 || l.waiting || !l.later.empty(); !l.watching {
		s.intake.events.rest()
		s.intake.notices.rest()
		return
	}
	if l.hopeless(now) {
		l.end(errSilent)
		return
	}
	if l.due = true; l.waiting || !l.later.empty() {
		s.wake()
	}
	l.watch.Reset(tick)
}

// hopeless reports whether a new stream would do better. The caller holds mu.
func (l *link) hopeless(now time.Duration) bool {
	patience := l.sender.patience
	if l.fruitful {
		patience = minPatience
	}
	retrying := !l.later.empty()
	switch {
	case l.stuck >= answerLimit || retrying && now-l.later.head.sentAt > answerLimit:
		return true
	case len(l.sender.nodes) == 1:
		return l.stalled >= max(patience, loneTimeout)
	}
	return l.stalled >= patience || retrying && l.stalled > 0
}

// tryFirst ends the link if the first node takes streams again.
func (l *link) tryFirst() {
	conn, err := l.sender.dial(l.ctx, 0, minPatience)
	if err != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.first != nil {
		l.first.Close()
	}
	l.first = conn
	l.end(errReturning)
}

// buffers holds scratch space for encoding batches.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func recycleBuffer(b *[]byte) {
	if cap(*b) <= 1<<20 {
		buffers.Put(b)
	}
}
