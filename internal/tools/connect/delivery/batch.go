package delivery

import (
	"hash/maphash"
	"strings"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

const (
	// A batch is full at either of these.
	batchEvents = 512
	batchBytes  = 512 << 10
	// maxAge is stated for any greater one. No deadline waits for so long, and a node can't tell the arrival from an age that is older than its cluster.
	maxAge = 30 * time.Second
)

// Batch is some events whose source wants to know when all are acknowledged.
type Batch struct {
	// MayWait says that its source sends no more events of an entity while that waits for rules, so these need not hold up others.
	MayWait bool
	// Awaited says that a caller gets no answer until it is done, so no node should hold it for the beat.
	Awaited bool
	// whole stays open until this part of it is done.
	whole *Batch
	// parts count each entity's events.
	parts map[string]*Batch
	// items is let go once a sender holds them, so that an event that waits keeps no other's memory.
	items       []*item
	bytes, left int
	date        Date
	done        chan struct{}
}

// Date is when a record was written, or zero.
type Date struct {
	At time.Time
	// Witnessed says that this process has seen that happen.
	Witnessed bool
	// Mapped says that the mapping names it. Any other that is not Witnessed may be early, and must not make an answer seem timely.
	Mapped bool
	// lead is how far the stated time was ahead of this process's clock, if that may be by a wrong clock or zone.
	lead time.Duration
}

// Stated returns the Date of a time that a span or a mapping states.
func Stated(at, now time.Time) Date {
	const wrongZone = 24 * time.Hour
	d := Date{At: Believe(at, now)}
	if lead := at.Sub(now); lead > 0 && lead <= wrongZone {
		d.lead = lead
	}
	return d
}

// asSent returns the time that a node is told. A lead is kept, since a trigger of the same clock may have hidden its own behind a delay.
// One that is not believed stays as large, however long its event waits here.
func (d Date) asSent(now time.Time) time.Time {
	if d.lead > limits.FastClock {
		return now.Add(d.lead)
	}
	return d.At.Add(d.lead)
}

// Believe returns a time that a record states, or event.UnknownTime if that can't be true, as when it is absent or in another unit.
func Believe(stated, now time.Time) time.Time {
	const firstYear = 1990
	switch {
	case stated.Year() < firstYear, stated.Sub(now) > limits.FastClock:
		return event.UnknownTime
	case stated.After(now):
		return now
	}
	return stated
}

// item is one event.
type item struct {
	event.Event
	date  Date
	batch *Batch
	// lane is the hash of its key if it must wait for the key's earlier events, and otherwise 0.
	lane uint64
	next *item // in its lane
}

func (it *item) size() int {
	const overhead = 320
	return it.Size() + overhead
}

// appendTo encodes the event as it is sent at a time. One that has waited, in its log or here, says since when.
// Its age lets it answer a program's trigger that is already waiting.
func (it *item) appendTo(frames []byte, now time.Time, to *clientproto.Conn) []byte {
	if d := it.date; !d.At.IsZero() && !it.Dropped {
		if !to.Leads {
			d.lead = 0
		}
		dated := it.Event
		if d.Witnessed && now.Sub(d.At) <= limits.LiveWithin {
			dated.NoteWait(d.At, now)
		} else {
			dated.Backdate(d.asSent(now), now)
		}
		longer := clientproto.AppendEvent(frames, &dated)
		if to.Ages && dated.Replayed && (d.Witnessed || d.Mapped) && !d.At.Equal(event.UnknownTime) {
			longer = clientproto.AddAge(longer, len(frames), min(now.Sub(d.At), maxAge))
		}
		if it.Begins && to.Leads {
			clientproto.MakeBegin(longer[len(frames):])
		}
		if len(longer)-len(frames) <= event.MaxBytes {
			return longer
		} else if dated.Replayed {
			return clientproto.AppendEvent(frames, &event.Event{Entity: it.Entity, Key: it.Key, ID: it.ID, Dropped: true})
		}
	}
	return clientproto.AppendEvent(frames, &it.Event)
}

// NewBatch returns an empty batch.
func NewBatch() *Batch { return &Batch{parts: map[string]*Batch{}, done: make(chan struct{})} }

var seed = maphash.MakeSeed()

// HashKey returns a number for an event's entity and key, which is never 0.
func HashKey(e *event.Event) uint64 {
	return (maphash.String(seed, e.Entity)*31 + maphash.String(seed, e.Key)) | 1
}

// Date says when the record of the next events was written.
func (b *Batch) Date(d Date) { b.date = d }

// Add copies a sealed event. One that is inOrder is sent only once all earlier such events of its key are acknowledged.
func (b *Batch) Add(e *event.Event, inOrder bool) {
	it := &item{Event: e.Clone(), date: b.date, batch: b.partOf(e.Entity)}
	it.batch.left++
	if inOrder {
		it.lane = HashKey(e)
	}
	b.items, b.bytes = append(b.items, it), b.bytes+it.size()
}

func (b *Batch) partOf(entity string) *Batch {
	part := b.parts[entity]
	if part == nil {
		part = &Batch{whole: b, done: make(chan struct{})}
		b.parts[strings.Clone(entity)] = part
		b.left++
	}
	return part
}

func (b *Batch) finishOne() {
	if b.left--; b.left == 0 {
		if close(b.done); b.whole != nil {
			b.whole.finishOne()
		}
	}
}

// Full reports whether the batch should be sent.
func (b *Batch) Full() bool { return len(b.items) >= batchEvents || b.bytes >= batchBytes }

// Done is closed once every event is acknowledged. It keeps none of the batch's memory.
func (b *Batch) Done() <-chan struct{} { return b.done }

// DoneOf is Done for one entity's events. It is nil if there are none.
func (b *Batch) DoneOf(entity string) <-chan struct{} {
	if part := b.parts[entity]; part != nil {
		return part.done
	}
	return nil
}
