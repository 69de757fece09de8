package host

import (
	"slices"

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
	ids, done []residentID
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
				w.done = append(w.done, residentID(id))
			}
		}
	}
	h.prefetch()
	h.prefetchDone()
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
	for _, v := range h.spare[max(0, len(h.spare)-len(events)):] {
		prefetch.Value(&v.events)
	}
	for _, id := range h.residents.free[max(0, len(h.residents.free)-len(events)/2):] {
		prefetch.Value(h.residents.at(id))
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
		prefetch.Value(h.stalls.of(s.shard))
	}
	active = slices.DeleteFunc(active, func(s *resident) bool { return len(s.events) == 0 })
	for _, s := range active {
		prefetch.Value(s.events[0].event())
	}
	for _, s := range active {
		e := s.events[0].event()
		prefetch.Slice(codec.Unview(e.Source)) // its type and the sources in its past follow
		prefetch.Slice(e.After)
	}
	w.hashes, w.ids, w.residents = w.hashes[:0], w.ids[:0], w.residents[:0]
}

// prefetchDone is for operations that are about to end, and so need neither their states nor their events.
func (h *Host) prefetchDone() {
	w := &h.prefetching
	for _, id := range w.done {
		prefetch.Value(h.residents.at(id))
	}
	for _, id := range w.done {
		if s := h.residents.at(id); s.operation != nil {
			prefetch.Value(s.operation)
			prefetch.Value(&h.residents.busy[s.place])
			w.residents = append(w.residents, s)
		}
	}
	for _, s := range w.residents {
		prefetch.Slice(s.events)
		prefetch.Value(h.stalls.of(s.shard))
		h.env.Witnessed.Prefetch(s.shard)
	}
	for _, s := range w.residents {
		if len(s.events) > 0 {
			prefetch.Value(s.events[0].batch)
		}
	}
	w.done, w.residents = w.done[:0], w.residents[:0]
}
