package host

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/peerproto"
)

// prefetchEvents is how many events' residents are brought into the processor's cache together.
const prefetchEvents = 32

// prefetching is the memory for that.
type prefetching struct {
	hashes    []uint32
	ids       []residentID
	residents []*resident
	names     []name
	keys      []byte // what names alias
}

// Prefetch brings what some messages will need into the processor's cache. It changes nothing.
func (h *Host) Prefetch(messages [][]byte) {
	w := &h.prefetching
	for _, message := range messages {
		switch r := codec.NewReader(message[1:]); message[0] {
		case peerproto.KindGrant, peerproto.KindMoved:
			w.hashes = append(w.hashes, hashKey(r.View()))
		case peerproto.KindDone:
			if id := r.Below(int(h.residents.places())); id != 0 {
				w.ids = append(w.ids, residentID(id))
			}
		}
	}
	h.prefetch()
}

// prefetchFor returns the names of some events' monitors, valid until the next call, and prefetches their residents.
func (h *Host) prefetchFor(events []event.Event) []name {
	w := &h.prefetching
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
	h.prefetch()
	return w.names
}

// prefetchResidents prefetches the operations that are about to start.
func (h *Host) prefetchResidents(residents []*resident) {
	h.prefetching.residents = append(h.prefetching.residents, residents...)
	h.prefetch()
}

// prefetch goes from the index to residents to their contents, one step for all at a time.
func (h *Host) prefetch() {
	w := &h.prefetching
	w.ids = h.residents.index.Guess(w.ids, w.hashes)
	for _, id := range w.ids {
		w.residents = append(w.residents, h.residents.at(id))
	}
	for _, s := range w.residents {
		prefetch.Value(s)
	}
	active := w.residents[:0]
	for _, s := range w.residents {
		prefetch.Slice(s.bytes)
		if s.operation != nil {
			prefetch.Value(s.operation)
			prefetch.Value(&h.residents.busy[s.place])
			active = append(active, s)
		}
	}
	for _, s := range active {
		prefetch.Slice(s.events)
		prefetch.Value(&h.env.Leaders()[s.shard])
	}
	for _, s := range active {
		if len(s.events) > 0 && s.phase != committing {
			prefetch.Value(s.events[0].event())
		}
	}
	w.hashes, w.ids, w.residents = w.hashes[:0], w.ids[:0], w.residents[:0]
}
