package client

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// item is one thing to send until it is answered.
type item struct {
	next    *item
	slab    *slab         // where it lies, or nil if it is from the pools
	data    []byte        // an event's attributes and then its head, or a notice, or a report's whole frame
	key     *keyState     // held in the table until the item is finished; nil for reports
	order   uint64        // the count of events queued, up to this one
	expiry  time.Duration // when an event is given up; 0 until the sender first looks at it
	sentAt  time.Duration // when it was first sent on the current link, or 0
	head    uint32        // where the head starts in data
	steps   uint16        // the room that it was made with, in sizeSteps
	kind    itemKind
	decides bool // its type can decide a verdict
}

type itemKind uint8

const (
	itemEvent  itemKind = iota
	itemNotice          // names a dropped event
	itemCount           // reports how many events were dropped
	itemFilter          // reports the keys of drops that have no notice
	itemNotes           // stores the notes of ended calls
	itemProbe           // is a frame of no notes
)

const (
	itemOverhead = 80 // the size of an item without its data
	sizeStep     = 64
	minItemCost  = itemOverhead + sizeStep
)

// itemPools holds spare items by size, for all clients, so that an idle client keeps none.
// Each has room for twice what a client takes before it turns to slabs.
var itemPools = func() (pools [64]*spares[item]) {
	for class := range pools {
		pools[class] = newSpares[item](2 * busyBytes / (itemOverhead + class*sizeStep))
		pools[class].fresh = func() *item { return newItem(class) }
	}
	return pools
}()

func newItem(class int) *item { return &item{data: make([]byte, 0, class*sizeStep)} }

func stepsFor(size int) int { return (size + sizeStep - 1) / sizeStep }

// pooledItem returns an item with room for size bytes.
func pooledItem(size int) *item {
	class := stepsFor(size)
	if class < len(itemPools) {
		return itemPools[class].get()
	}
	return newItem(class)
}

// recycle gives an item back to the pools.
func (it *item) recycle() {
	if class := cap(it.data) / sizeStep; class < len(itemPools) {
		*it = item{data: it.data[:0]}
		itemPools[class].give(it)
	}
}

// itemWith returns an item that holds the attributes, and has room for a head of the given size, or else nil and the reason.
func (a *arena) itemWith(attrs []Attr, head int) (*item, problem) {
	size := attrsSize(attrs) + head
	it := a.newItem(size)
	if it != nil {
		it.data = appendAttrs(it.data, attrs)
		size = len(it.data) + head
		if size > sizeStep*int(it.steps) { // escapes made it longer
			small := it
			it = a.newItem(size)
			if it != nil {
				it.data = append(it.data, small.data...)
			}
			a.free(small)
		}
	}
	switch {
	case it != nil:
		it.head = uint32(len(it.data))
		return it, 0
	case size > event.MaxBytes:
		return nil, tooLarge
	}
	return nil, overflow
}

func (it *item) isReport() bool { return it.kind >= itemCount }

// appendTo appends the item as it is sent.
func (it *item) appendTo(b []byte) []byte {
	return append(append(b, it.data[it.head:]...), it.data[:it.head]...)
}

// entity returns that of an event or notice. The result aliases the item.
func (it *item) entity() string {
	r := codec.NewReader(it.data[it.head:])
	return clientproto.ReadEntity(&r)
}

// event decodes an event or notice, but for its attributes. The result does not alias the item.
func (it *item) event() (e event.Event) {
	r := codec.NewReader(slices.Clone(it.data[it.head:]))
	clientproto.ReadHead(&r, &e, nil)
	return e
}
