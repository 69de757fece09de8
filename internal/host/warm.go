package host

import (
	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/event"
	"rove.example/rove/internal/prefetch"
	"rove.example/rove/internal/wire"
)

// warmEvents is how many events' stays are brought into the processor's cache together.
const warmEvents = 32

// warming is the memory for that.
type warming struct {
	hashes []uint32
	ids    []stayID
	names  []name
	keys   []byte // what names alias
}

// Warm brings what some messages will need into the processor's cache. It changes nothing.
func (h *Host) Warm(messages [][]byte) {
	w := &h.warming
	for _, message := range messages {
		switch r := codec.NewReader(message[1:]); message[0] {
		case wire.KindCall, wire.KindGrant, wire.KindMoved:
			w.hashes = append(w.hashes, hashKey(r.View()))
		case wire.KindDone:
			if id := r.Below(int(h.stays.places())); id != 0 {
				w.ids = append(w.ids, stayID(id))
			}
		}
	}
	h.warm()
}

// warmFor returns the names of some events' monitors, valid until the next call, and warms their stays.
func (h *Host) warmFor(events []event.Event) []name {
	w := &h.warming
	w.names, w.keys = w.names[:0], w.keys[:0]
	for i := range events {
		start := len(w.keys)
		w.keys = cluster.AppendKey(w.keys, events[i].Entity, events[i].Key)
		w.names = append(w.names, name{key: codec.View(w.keys[start:])})
	}
	for i := range w.names {
		w.names[i].hash = hashKey(w.names[i].key)
		w.hashes = append(w.hashes, w.names[i].hash)
	}
	h.warm()
	return w.names
}

// warm goes from the index to stays to their contents, one step for all at a time.
func (h *Host) warm() {
	w := &h.warming
	w.ids = h.stays.index.Guess(w.ids, w.hashes)
	for _, id := range w.ids {
		prefetch.Value(h.stays.at(id))
	}
	for _, id := range w.ids {
		s := h.stays.at(id)
		prefetch.Slice(s.bytes)
		if s.visit != nil {
			prefetch.Value(s.visit)
			prefetch.Value(&h.stays.busy[s.place])
		}
	}
	for _, id := range w.ids {
		if s := h.stays.at(id); s.visit != nil {
			prefetch.Slice(s.events)
		}
	}
	w.hashes, w.ids = w.hashes[:0], w.ids[:0]
}
