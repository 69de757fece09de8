package drain

import (
	"context"
	"errors"
	"sync"
	"time"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/model/clientproto"
)

const (
	// tick is how often a link that has work checks on its node, and resends what the node asked for again.
	tick = 250 * time.Millisecond
	// batchBytes is the size at which a batch is written without waiting for the rest.
	batchBytes = 128 << 10
	// deferrableItems is how many items may be unanswered while the node gathers answers.
	deferrableItems = 512
	// Stalled items may fill one of the window's stalledShare parts, so that other keys still have room.
	stalledShare = 4
)

var (
	errSilent    = errors.New("it has stopped acknowledging events")
	errReturning = errors.New("the first node is back")
)

// link is one stream to a node. The drainer's goroutine writes, another reads
// answers, and while anything is unanswered a timer watches for a stall.
type link struct {
	drainer   *Drainer
	conn      *clientproto.Conn
	index     int  // of the node
	relieving bool // it is the second link of a relief
	ctx       context.Context
	end       context.CancelCauseFunc
	tasks     sync.WaitGroup
	questions chan []clientproto.Question // nil until the first

	piped
	scratch

	writing sync.Mutex
	torn    bool // a write has failed within a frame

	mu            sync.Mutex
	sent          []*item // by number, from base; nil once answered
	base          uint64
	inFlight      int
	stalledItems  map[uint64]bool // the numbers of those in flight that came from the drainer's stalled
	later         queue           // answered with Retry
	retried       uint64          // how many those were, since the last tick's resending
	due           bool            // a tick has passed: time to send later
	waiting       bool            // the writer has more to send, and wants to hear of answers
	behind        bool            // the last batch left new items behind
	deferrable    bool            // what the node was last told
	acknowledged  bool            // something was
	named         bool            // the node knows whose ring this is
	name          uint8           // and by which of its names
	rolls         []roll
	batchInterval batchInterval
	lateness

	watch      *time.Timer
	watching   bool
	progressed bool          // since the last tick
	stalled    time.Duration // counted in ticks, so that a pause of this process blames no node
	head       uint64        // base at the last tick
	headAge    time.Duration // how long that item has been the oldest unanswered one
	returnAt   time.Duration
	leaving    bool // it looks for a successor
	successor  stream
}

// stream is a connection to one of the nodes, or only the node if conn is nil.
type stream struct {
	conn  *clientproto.Conn
	index int
}

func newLink(s *Drainer, conn *clientproto.Conn, index int) *link {
	return &link{drainer: s, conn: conn, index: index, due: true, returnAt: s.now() + s.returnAfter, stalledItems: map[uint64]bool{}}
}

// retainOf is how long the node recognises a repeat of an item.
func (l *link) retainOf(it *item) time.Duration {
	if len(l.conn.Brief) == 0 || it.kind != itemEvent {
		return l.conn.Retain
	}
	return l.conn.RetainOf(it.entity())
}

// run sends until the link ends, and leaves what is unanswered in the backlog.
// It returns the stream that is to take its place, if it has one.
func (l *link) run(ctx context.Context) (stream, error) {
	s, opened := l.drainer, l.drainer.now()
	s.linked.Store(true)
	defer s.linked.Store(false)
	s.ring.Greeted(&l.conn.Greeting)
	l.open(ctx)
	relief := relief{drainer: s, own: l, index: l.index}
	for ; l.ctx.Err() == nil; s.sleep(l.ctx) {
		if l.pipe != nil {
			l.pipe.AwaitRoom(l.ctx)
		}
		l.looking.Lock()
		l.look(relief.steer())
		if l.looking.Unlock(); l.pipe != nil {
			l.tryAnswers() // they may have waited for a round, which nobody does now
		}
	}
	s.pace.piped.Store(nil)
	l.looking.Lock() // a look in a round ends first
	defer l.looking.Unlock()
	s.recall(false)
	relief.close()
	l.close()
	if l.acknowledged {
		s.timeout = minTimeout
	}
	cause := context.Cause(l.ctx)
	if l.index == 0 && s.now()-opened > maxReturn {
		s.returnAfter = minReturn
	} else if errors.Is(cause, errReturning) {
		s.returnAfter = min(2*s.returnAfter, maxReturn)
	}
	return l.successor, cause
}

// open starts to read answers.
func (l *link) open(ctx context.Context) {
	s := l.drainer
	s.connects.Add(1)
	l.alarm, l.watch = stoppedTimer(s.Wake), stoppedTimer(l.check)
	l.ctx, l.end = context.WithCancelCause(ctx)
	l.tasks.Go(func() {
		<-l.ctx.Done()
		_ = l.conn.SetDeadline(time.Unix(1, 0))
	})
	if pipe, ok := l.conn.Conn.(Pipe); ok && s.config.Rounds != nil && len(s.config.Nodes) == 1 {
		l.pipe, l.come = pipe, make(chan struct{}, 1)
		s.pace.piped.Store(l)
	}
	l.tasks.Go(l.readAnswers)
}

// close follows the link's end, and leaves what is unanswered in the backlog.
func (l *link) close() {
	l.mu.Lock() // a tick that is under way ends first, and later ones do nothing
	l.watch.Stop()
	l.mu.Unlock()
	l.tasks.Wait()
	l.alarm.Stop()
	l.writing.Lock()
	if l.torn || l.pipe != nil && l.pipe.Put(clientproto.AppendFrame(nil, clientproto.Farewell, nil)) == nil {
		l.conn.Close()
	} else {
		l.conn.HangUp()
	}
	l.writing.Unlock()
	l.requeue()
}

func (l *link) requeue() {
	s, again, resent, now := l.drainer, queue{}, l.retried, l.drainer.now()
	for i, it := range l.sent {
		if it == nil || it == handedOver {
			continue
		}
		resent++
		to, number := &again, l.base+uint64(i)
		if l.stalledItems[number] || number < l.answeredUpTo && now-it.sentAt >= minTimeout {
			to = &s.stalled
		}
		to.push(it)
	}
	s.stalled.append(l.later)
	again.append(s.backlog)
	s.backlog = again
	for _, q := range [...]*queue{&s.stalled, &s.backlog} {
		for it := q.head; it != nil; it = it.next {
			it.sentAt = 0
		}
	}
	s.resent.Add(resent)
}

// write sends all that the window has room for.
func (l *link) write() error {
	l.mu.Lock()
	gap, patient := l.batchInterval.gap(), l.mayDefer()
	l.mu.Unlock()
	if !l.drainer.lends(l.index == 0 && !l.relieving, patient) {
		l.drainer.collect(gap, patient)
	}
	buffer := buffers.Get().(*[]byte)
	defer recycleBuffer(buffer)
	for {
		*buffer = l.batch(l.appendClaims((*buffer)[:0]))
		if len(*buffer) == 0 {
			return nil
		}
		err := l.send(*buffer)
		if err != nil || len(*buffer) < batchBytes {
			return err
		}
	}
}

// tell is write for the link that gets no new items now.
func (l *link) tell() {
	l.mu.Lock()
	b := l.appendHeard(nil)
	l.mu.Unlock()
	if len(b) > 0 {
		if err := l.send(b); err != nil {
			l.end(err)
		}
	}
}

// batch moves items from the backlog into the window, and appends their frames to b.
func (l *link) batch(b []byte) []byte {
	s, now := l.drainer, l.drainer.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.stall.proven.CompareAndSwap(true, false) && !l.behind { // other keys go through as fast as they come, and only they
		s.shed(&s.stalled, &l.later)
	}
	if l.due {
		s.stalled.append(l.later.take())
		s.resent.Add(l.retried)
		l.retried, l.due = 0, false
	}
	b = l.appendHeard(l.appendName(b))
	frame, clocked := -1, !l.conn.Ages // where the open Events frame starts
	// Only a prompt answer shows that no second node is needed. The other events stay deferrable, in frames of their own.
	all := s.config.WantsAcks || s.config.Prompt && l.mayDefer() && s.backlog.decides()
	if all && l.pipe != nil && !s.backlog.empty() {
		s.config.Rounds.awaited.Store(true)
	}
	marking, marked := len(s.config.Nodes) > 1 && l.mayDefer() || all, false
	for len(b) < batchBytes && l.inFlight < s.config.Window {
		from := &s.backlog
		if !s.stalled.empty() && stalledShare*len(l.stalledItems) < s.config.Window {
			from = &s.stalled
		}
		it := from.pop()
		if it == nil {
			break
		}
		retain := l.retainOf(it) // a later repeat might start a new monitor, and get a second verdict
		if retain > 0 && it.inherited {
			it.expiry = min(it.expiry, it.emitted+retain/2)
		}
		s.expire(it, now)
		if from == &s.stalled {
			l.stalledItems[l.base+uint64(len(l.sent))] = true
		}
		switch it.kind {
		case itemEnd:
			b = l.appendFinished(b)
		case itemLoss:
			b = l.appendLoss(b, it)
		}
		if it.isReport() {
			b, frame = append(b, it.data...), -1
		} else {
			if !clocked {
				b, clocked = l.conn.AppendClock(b, time.Now()), true
			}
			if awaited := marking && (it.decides || all); frame < 0 || awaited != marked {
				marked = awaited
				if awaited {
					b = clientproto.AppendFrame(b, clientproto.Awaited, nil)
				}
				frame, b = len(b), clientproto.Begin(b, clientproto.Events)
			}
			b = l.appendEvent(b, it, now)
			clientproto.End(b[frame:])
		}
		if it.sentAt == 0 {
			it.sentAt = now
		}
		if retain > 0 {
			it.expiry = min(it.expiry, now+retain/2)
		}
		l.batchInterval.sent(l.base+uint64(len(l.sent)), now)
		l.sent = append(l.sent, it)
		l.inFlight++
		if it.decides && !marking {
			l.awaitedFrom = l.base + uint64(len(l.sent))
		}
	}
	l.waiting, l.behind = s.hasUnsent(), !s.backlog.empty() || s.unread
	if s.unread && s.backlog.empty() && s.hasRoom() {
		s.Wake()
	}
	b = l.appendDeferrable(b, now)
	l.setAlarm(now)
	if l.deferrable {
		l.batchInterval = batchInterval{} // gathered answers say nothing of the node's speed
	}
	if !l.watching && (l.inFlight > 0 || l.waiting) {
		l.watching, l.progressed, l.stalled, l.headAge = true, false, 0, 0
		if l.pipe != nil {
			l.watch.Reset(aboutATick())
		} else {
			l.watch.Reset(tick)
		}
	}
	return b
}

// appendEvent appends an event or a notice, with what the drainer has to say of it.
func (l *link) appendEvent(b []byte, it *item, now time.Duration) []byte {
	start := len(b)
	b = append(b, it.data...)
	if it.kind == itemEvent && it.resumes && (it.unordered || l.drainer.hidesDrop(it)) {
		clientproto.MakeUnsure(b[start:])
	}
	if it.dated && l.conn.Ages {
		if b = clientproto.AddAge(b, start, now-it.emitted); it.earlier >= time.Millisecond {
			b = clientproto.AddEarlier(b, start, it.earlier)
		}
	}
	return b
}

// mayDefer reports whether nothing waits for answers. The caller holds mu.
func (l *link) mayDefer() bool {
	o := &l.drainer.config
	return !l.drainer.urgent && !l.waiting && o.Linger >= 0 && l.inFlight < min(deferrableItems, o.Window/4)
}

// appendDeferrable lets the node gather answers while nothing waits for them. A process with
// few events is otherwise woken once for each. The caller holds mu.
func (l *link) appendDeferrable(b []byte, now time.Duration) []byte {
	deferrable := l.mayDefer()
	if deferrable == l.deferrable || deferrable && len(b) == 0 {
		return b
	}
	l.deferrable = deferrable
	if deferrable {
		return clientproto.AppendNumber(b, clientproto.Deferral, 1)
	}
	l.excusedUntil = max(l.excusedUntil, now)
	return clientproto.AppendNumber(b, clientproto.Deferral, 0)
}

// check runs on each tick.
func (l *link) check() {
	s, now := l.drainer, l.drainer.now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ctx.Err() != nil {
		return
	}
	if l.index > 0 && !l.relieving && now > l.returnAt {
		l.returnAt = now + s.returnAfter
		l.tasks.Go(l.tryFirst)
	}
	l.stalled += tick
	if l.progressed {
		l.stalled, l.progressed = 0, false
	}
	l.headAge += tick
	if l.head != l.base || l.inFlight == 0 {
		l.head, l.headAge = l.base, 0
	}
	l.watching = l.inFlight > 0 || l.waiting || !l.later.empty()
	if !l.watching {
		return
	}
	if !l.leaving && l.shouldLeave(now) {
		l.leaving = true
		l.tasks.Go(l.leave)
	}
	l.due = true
	lateAt, owed := l.lateAt()
	if l.waiting || !l.later.empty() || owed && now >= lateAt {
		s.Wake()
	}
	wait := tick
	if l.stalled == 0 && l.headAge == 0 && l.later.empty() { // nothing counts against the node yet
		wait = aboutATick()
	}
	l.watch.Reset(wait)
}

// aboutATick is a wait that ends together with those of the process's other links.
func aboutATick() time.Duration { return (alarm.Together(tick)+tick/2)%tick + tick/2 }

// shouldLeave reports whether a new stream would do better. The caller holds mu.
func (l *link) shouldLeave(now time.Duration) bool {
	timeout := l.drainer.timeout
	if l.acknowledged {
		timeout = minTimeout
	}
	retrying := !l.later.empty()
	switch {
	case l.headAge >= answerLimit || retrying && now-l.later.head.sentAt > answerLimit:
		return true
	case len(l.drainer.config.Nodes) == 1:
		return l.stalled >= max(timeout, loneTimeout)
	}
	return l.stalled >= timeout || retrying && l.stalled > 0
}

// tryFirst ends the link if the first node takes streams again.
func (l *link) tryFirst() {
	if conn, err := l.drainer.dial(l.ctx, 0, minTimeout); err == nil {
		l.yield(stream{conn, 0}, errReturning)
	}
}

// leave ends the link once one of the next nodes has taken a stream, or none will.
// The link goes on meanwhile, since perhaps only some keys are stalled.
func (l *link) leave() {
	s := l.drainer
	for i := 1; i <= len(s.config.Nodes) && !l.relieving; i++ {
		if next, err := s.dialFrom(l.ctx, (l.index+i)%len(s.config.Nodes)); err == nil {
			l.yield(next, errSilent)
			return
		}
	}
	l.end(errSilent)
}

// yield ends the link in favour of another stream, unless it has a successor already.
func (l *link) yield(to stream, cause error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.successor.conn != nil {
		to.conn.HangUp()
		return
	}
	l.successor = to
	l.end(cause)
}

// buffers holds scratch space for encoding batches.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func recycleBuffer(b *[]byte) {
	if cap(*b) <= 1<<20 {
		buffers.Put(b)
	}
}
