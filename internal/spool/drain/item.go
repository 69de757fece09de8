package drain

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/ring"
)

// item is one thing to send until it is answered.
type item struct {
	next   *item
	data   []byte // an event or a notice, or a report's whole frames. It changes only under the drainer's lock
	entry  uint64 // its number in the ledger
	origin uint64 // where it first lay in the ring
	key    uint64 // a hash of an event's or a notice's entity and key

	stamp   time.Duration // its record's time
	emitted time.Duration // the same by the drainer's clock, at the latest
	earlier time.Duration // how much sooner it may have been
	expiry  time.Duration // when an event is given up
	sentAt  time.Duration // when it was first sent on the current link, or 0

	kind      itemKind
	abandons  uint8 // the name that a loss ends
	dated     bool  // emitted is known, and is not just when it was read
	inherited bool  // an earlier drainer may have sent it
	resumes   bool
	unordered bool // earlier events of its key may be unread
	decides   bool // its type can decide a verdict
}

type itemKind uint8

const (
	itemEvent  itemKind = iota
	itemNotice          // names a dropped event
	itemFilter          // reports the keys of drops that have no notice
	itemNotes           // stores the notes of ended calls
	itemProbe           // is a frame of no notes
	itemCount           // reports how many events the writer has dropped
	itemTally           // reports how many the drainer has, and has no record
	itemEnd             // says that the ring is delivered
	itemLoss            // says that records are missing
)

// pooledBytes is the most room that a spare item keeps.
const pooledBytes = 4 << 10

var (
	items    = sync.Pool{New: func() any { return new(item) }}
	hashSeed = maphash.MakeSeed()
)

func (it *item) recycle() {
	if cap(it.data) <= pooledBytes {
		*it = item{data: it.data[:0]}
		items.Put(it)
	}
}

// itemOf returns nil for a record that no writer makes, since a node would end the stream at it.
func (s *Drainer) itemOf(r *ring.Record) *item {
	it := items.Get().(*item)
	it.origin, it.stamp = r.Origin, r.Time
	var err error
	switch r.Kind {
	case clientproto.Events:
		var e event.Event
		in := codec.NewReader(r.Payload)
		s.ids = clientproto.ReadEvent(&in, &e, s.ids[:0])
		if in.Err() != nil || in.Len() > 0 || e.Age != 0 || len(r.Payload) > 2*event.MaxBytes {
			return nil
		}
		if e.Dropped {
			it.kind = itemNotice
		}
		it.key = maphash.String(hashSeed, e.Entity)*31 + maphash.String(hashSeed, e.Key)
		it.data, it.resumes, it.decides = append(it.data, r.Payload...), e.Resumes, s.pace.deciding.Load().Has(e.Type)
		return it
	case clientproto.Notes:
		var notes []clientproto.Note
		if _, notes, err = clientproto.ReadNotes(r.Payload); len(notes) > 0 {
			it.kind = itemNotes
		} else {
			it.kind = itemProbe
		}
	case clientproto.Drops:
		_, err = clientproto.ReadDrops(r.Payload)
		it.kind = itemCount
	case clientproto.Filter, clientproto.SplitFilter:
		_, err = clientproto.ReadFilter(r.Kind, r.Payload)
		it.kind = itemFilter
	case clientproto.Farewell:
		it.kind = itemEnd
	default:
		return nil
	}
	if err != nil {
		return nil
	}
	it.data = clientproto.AppendFrame(it.data, r.Kind, r.Payload)
	return it
}

// record returns what would give the item again. It aliases the item.
func (it *item) record() ring.Record {
	r := ring.Record{Origin: it.origin, Time: it.stamp, Kind: clientproto.Events, Payload: it.data}
	if it.isReport() {
		r.Kind, r.Payload = clientproto.Kind(it.data[clientproto.HeaderBytes-1]), it.data[clientproto.HeaderBytes:]
	}
	return r
}

// size is about that of its record.
func (it *item) size() int { return ring.Overhead + len(it.data) }

func (it *item) isReport() bool { return it.kind >= itemFilter }

// entity returns that of an event or notice. The result aliases the item.
func (it *item) entity() string {
	r := codec.NewReader(it.data)
	return clientproto.ReadEntity(&r)
}

// event decodes an event or notice, but for its attributes. The result does not alias the item.
func (it *item) event() (e event.Event) {
	r := codec.NewReader(slices.Clone(it.data))
	clientproto.ReadHead(&r, &e, nil)
	return e
}
