package drain

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/spool/ring"
)

const (
	// A buffer under leastOnBeat might fill within one beat.
	leastOnBeat = 4 << 20
	// readAhead is how many items are read before a link takes them.
	readAhead = 2048
	// clockSlack is how far a record's time may be ahead of its writer's clock as the drainer knows it.
	clockSlack = time.Second
	// movePatience is how long a writer gets to move records, before it is asked again.
	movePatience = time.Second
)

var (
	errDamaged = errors.New("the ring has a record that makes no sense")
	errLacking = errors.New("its process has died with events that its ring's file does not have")
	errSkipped = errors.New("some of the ring's records are damaged or missing")
)

// collect moves the ring's new records to the backlog. The next batch is due on the beat if the link is patient, and otherwise after the gap.
func (s *Drainer) collect(gap time.Duration, patient bool) {
	p := &s.pace
	s.urgent = p.flushing.Load() || s.unread || s.liveBytes() > s.config.Buffer/hurryShare
	if s.urgent {
		gap = minGap
	}
	count := s.readRing()
	p.onBeat.Store(patient && !s.urgent && !s.unread && s.config.Buffer >= leastOnBeat)
	wait, onBeat := s.untilBeat()
	if s.keepBeat(onBeat); onBeat {
		gap = s.beat.Period()
	} else {
		wait = gap
	}
	if s.looksAgain(count, gap, onBeat) {
		p.armed.Store(true)
		s.lookAfter(wait)
	} else {
		p.armed.Store(false) // whatever the next look misses sets the timer again
		s.ring.Sleep()
		count += s.readRing()
	}
	if count > 0 && !onBeat {
		p.nextBatch.Store(int64(s.now() + gap))
	}
	s.compact()
	s.gatherOwn()
}

func (s *Drainer) liveBytes() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ledger.live
}

// readRing returns how many records it has read.
func (s *Drainer) readRing() (count int) {
	clock := s.ring.Look()
	now := s.now()
	s.mu.Lock()
	free := s.ledger.free()
	for s.unread = true; s.backlog.count < readAhead && s.charge(); count++ {
		r, ok := s.ring.Next()
		if !ok {
			s.unread = false
			break
		}
		s.take(&r, now, clock)
		s.ledger.read = r.End
	}
	if !s.unread && s.remains == nil {
		s.takeRemains()
	}
	if s.horizon > 0 && (s.ledger.read >= s.horizon || s.remains != nil || !s.charge()) {
		s.admitInherited()
	}
	progressed := s.ledger.free() != free || s.changed
	s.changed = false
	s.mu.Unlock()
	if progressed {
		s.progressed()
	}
	return count
}

// take enters a record in the ledger. The caller holds mu.
func (s *Drainer) take(r *ring.Record, now time.Duration, clock Clock) {
	l := &s.ledger
	if r.At != l.read { // a scan has skipped what was damaged, or in memory
		s.lose(errSkipped)
	}
	s.atEnd = r.Kind == clientproto.Farewell || s.atEnd && r.Origin != r.At
	if s.end != nil { // the writer has gone on
		s.finish(s.end)
	}
	if r.Origin != r.At {
		if it := l.find(r.Origin); it != nil {
			if !it.isReport() || bytes.Equal(it.record().Payload, r.Payload) { // a report may have absorbed others since
				l.move(it, r.At)
			}
			return
		}
		if r.At >= s.config.From.Horizon { // it was answered while its copy was on the way
			return
		}
	}
	it := s.itemOf(r)
	if it == nil {
		s.lose(errDamaged)
		return
	}
	age := clock.Now - r.Time
	if it.emitted, it.dated = now, clock.Known && age+clock.Span > -clockSlack; it.dated {
		it.emitted, it.earlier = now-max(age, 0), clock.Span+min(age, 0)
	}
	it.unordered = r.At < s.unorderedTo
	it.expiry = it.emitted + min(s.config.GiveUp, math.MaxInt64-max(it.emitted, 0))
	it.inherited = s.config.Drained && it.emitted < 0
	s.loan.date(it, s.beat.Period(), now)
	s.open(it, r.At)
}

// open enters a new item, and queues it unless it has to wait for others. The caller holds mu.
func (s *Drainer) open(it *item, at uint64) {
	s.ledger.add(it, at)
	s.finished = false
	switch {
	case it.kind == itemEnd:
		s.end = it
	case it.kind == itemNotes:
		s.gather(it)
	case it.isReport():
		s.backlog.push(it)
	case s.horizon > 0:
		s.inherited = append(s.inherited, it)
	default:
		s.order.admit(it, &s.backlog)
	}
}

// admitInherited puts the records that an earlier drainer has had moved back in their first order, as far as it has had room to read them. The caller holds mu.
func (s *Drainer) admitInherited() {
	if s.ledger.read < s.horizon && s.remains == nil {
		s.unorderedTo = s.horizon
	}
	slices.SortFunc(s.inherited, func(a, b *item) int { return cmp.Compare(a.origin, b.origin) })
	for _, it := range s.inherited {
		it.unordered = s.unorderedTo > 0
		s.order.admit(it, &s.backlog)
	}
	s.inherited, s.horizon = nil, 0
}

// takeRemains writes a dead writer's last records for it. The caller holds mu.
func (s *Drainer) takeRemains() {
	if s.remains = s.ring.Remains(); s.remains == nil {
		return
	}
	if s.remains.Lossy && !s.atEnd || s.ledger.read < max(s.horizon, s.unorderedTo) {
		s.lose(errLacking)
	}
	if s.end != nil {
		s.finish(s.end)
	}
	at := s.ledger.read
	for _, entity := range s.remains.Unreported {
		s.open(&item{kind: itemFilter, origin: at, data: clientproto.AppendFilter(nil, clientproto.Filter, entity, dropfilter.Everything)}, at)
	}
	s.open(&item{kind: itemEnd, origin: at}, at)
}

// gatherOwn queues the items that answers have released, and those that the drainer makes itself.
func (s *Drainer) gatherOwn() {
	s.mu.Lock()
	s.backlog.append(s.released.take())
	s.backlog.append(s.mergeNotes())
	if it := s.takeTally(); it != nil {
		s.backlog.push(it)
	}
	if it := s.end; it != nil && s.settled() == it.origin && s.ledger.entries[0].open == it {
		notes := []clientproto.Note{{First: clientproto.EndCall, Count: 1}}
		if s.naming.reading > 0 { // notes may be missing too
			notes = nil
		}
		s.ledger.rewrite(it, itemEnd, clientproto.AppendNotes(nil, s.config.Process, notes))
		s.end = nil
		s.backlog.push(it)
	}
	s.noteWaiting()
	problem := s.problem
	s.problem = nil
	s.mu.Unlock()
	if problem != nil {
		s.ring.Report(problem)
	}
}

// compact has the writer copy the oldest open records to the ring's end, once they hold back the room of many that are answered.
// A drainer that has no room would not come to the copies.
func (s *Drainer) compact() {
	s.mu.Lock()
	l, buffer, now := &s.ledger, uint64(s.config.Buffer), s.now()
	span := l.read - l.free()
	var bodies [][]byte
	if span > buffer/2+buffer/8 && span > uint64(l.live)+buffer/8 && s.remains == nil && s.charge() && (l.free() > s.movingUpTo || now > s.movingSince+movePatience) {
		size := 0
		for i := 0; i < len(l.entries) && size <= s.config.Buffer/16; i++ {
			if it := l.entries[i].open; it != nil && it.kind < itemEnd {
				r := it.record()
				bodies, size = append(bodies, r.AppendMoved(nil)), size+it.size()
				s.movingUpTo, s.movingSince = l.entries[i].at, now
			}
		}
	}
	s.mu.Unlock()
	if len(bodies) > 0 {
		s.ring.Again(bodies)
	}
}
