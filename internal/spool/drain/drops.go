package drain

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
)

// Errors that a ring's owner hears of. Any other is a failed connection.
var (
	ErrDropped = errors.New("events were dropped")
	ErrRefused = errors.New("the node refused an event")

	// ErrFull is an ErrDropped for want of room.
	ErrFull   = fmt.Errorf("%w: the buffer is full", ErrDropped)
	errTooOld = fmt.Errorf("%w: no node acknowledged them in time", ErrDropped)
)

// filterKeys is the most keys that one of the drainer's filters takes.
const filterKeys = 64 << 10

// tally is the drainer's count of its own drops, for the nodes' metric. The records of uncounted ones are not settled.
type tally struct {
	counted uint64 // how many a node has acknowledged, or is being told of
	// The first origin of the drops that no item counts yet, and of those that the item on its way does, or else noPosition.
	uncounted, counting uint64
}

const noPosition = math.MaxUint64

// takeTally returns an item for the drops that no node has counted, unless one is on its way. The caller holds mu.
func (s *Drainer) takeTally() *item {
	t, total := &s.tally, s.ledger.counts.Dropped
	if t.uncounted == noPosition || t.counting != noPosition {
		return nil
	}
	count := clientproto.DropCount{New: total - t.counted, Total: total, Process: s.config.Process + "/drainer"}
	*t = tally{counted: total, uncounted: noPosition, counting: t.uncounted}
	return &item{kind: itemTally, data: clientproto.AppendDrops(nil, count)}
}

// drop turns an event into the notice of its drop. The caller holds mu.
func (s *Drainer) drop(it *item, why outcome) {
	e := it.event()
	s.ledger.decide(it, why)
	s.ledger.rewrite(it, itemNotice, clientproto.AppendEvent(nil, &event.Event{Entity: e.Entity, Key: e.Key, ID: e.ID, Dropped: true}))
	s.tally.uncounted = min(s.tally.uncounted, it.origin)
	it.decides = false
}

// expire drops the item if it is an event that is too old to send.
func (s *Drainer) expire(it *item, now time.Duration) {
	if it.kind == itemEvent && now > it.expiry {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.drop(it, dropped)
		s.problem = errTooOld
		s.Wake()
	}
}

// shed makes stalled items smaller, to keep half of the buffer for other keys. Events become notices first, and notices go into filters next.
func (s *Drainer) shed(queues ...*queue) {
	s.mu.Lock()
	defer s.mu.Unlock()
	excess := func() int { return s.ledger.live - s.config.Buffer/2 }
	for _, q := range queues {
		for it := q.head; it != nil && excess() > 0; it = it.next {
			if it.kind == itemEvent {
				s.drop(it, dropped)
				s.problem = ErrFull
				s.Wake()
			}
		}
	}
	for _, q := range queues {
		var notices, others queue
		for left := excess(); left > 0 && !q.empty(); {
			if it := q.pop(); it.kind == itemNotice {
				notices.push(it)
				left -= it.size()
			} else {
				others.push(it)
			}
		}
		q.append(others)
		q.append(s.filter(notices))
	}
}

// filter replaces notices by filters of their keys. The caller holds mu.
func (s *Drainer) filter(notices queue) (filters queue) {
	if notices.empty() {
		return filters
	}
	s.changed = true
	s.Wake()
	byEntity := map[string][]*item{}
	for it := notices.pop(); it != nil; it = notices.pop() {
		e := it.event()
		if e.Entity == "" || e.Key == "" || len(e.Entity)+len(e.Key)+len(e.Source) > event.MaxBytes { // no monitor has such a name
			s.finish(it)
			continue
		}
		byEntity[e.Entity] = append(byEntity[e.Entity], it)
	}
	for entity, all := range byEntity {
		for some := range slices.Chunk(all, filterKeys) {
			var keys []string
			for _, it := range some {
				keys = append(keys, s.noteUnnamed(it))
			}
			filters.push(s.absorb(some, itemFilter, clientproto.AppendFilter(nil, clientproto.SplitFilter, entity, dropfilter.Of(entity, keys...))))
		}
	}
	return filters
}

// noteUnnamed remembers the key of a notice that only a filter stands for, and returns it. The caller holds mu.
func (s *Drainer) noteUnnamed(it *item) (key string) {
	e := it.event()
	s.unnamed.Add(dropfilter.MarkOf(e.Entity, e.Key))
	s.filtered++
	return e.Key
}

// hidesDrop reports whether an event that resumes its key may follow a drop that the monitor can't name. Its writer knows only of its own.
func (s *Drainer) hidesDrop(it *item) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.config.From.Filtered || s.filtered == 0 {
		return s.config.From.Filtered
	}
	e := it.event()
	return s.unnamed.Has(dropfilter.MarkOf(e.Entity, e.Key))
}
