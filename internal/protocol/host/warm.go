package host

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/peerproto"
)

// warmEvents is how many events' stays are brought into the processor's cache together.
const warmEvents = 32

// warming is the memory for that.
type warming struct {
	hashes []uint32
	ids    []stayID
	stays  []*stay
	names  []name
	keys   []byte // what names alias
}

// Warm brings what some messages will need into the processor's cache. It changes nothing.
func (h *Host) Warm(messages [][]byte) {
	w := &h.warming
	for _, message := range messages {
		switch r := codec.NewReader(message[1:]); message[0] {
		case peerproto.KindCall, peerproto.KindGrant, peerproto.KindMoved:
			w.hashes = append(w.hashes, hashKey(r.View()))
		case peerproto.KindDone:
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

// warmStays warms the visits that are about to start.
func (h *Host) warmStays(stays []*stay) {
	h.warming.stays = append(h.warming.stays, stays...)
	h.warm()
}

// warm goes from the index to stays to their contents, one step for all at a time.
func (h *Host) warm() {
	w := &h.warming
	w.ids = h.stays.index.Guess(w.ids, w.hashes)
	for _, id := range w.ids {
		w.stays = append(w.stays, h.stays.at(id))
	}
	for _, s := range w.stays {
		prefetch.Value(s)
	}
	visited := w.stays[:0]
	for _, s := range w.stays {
		if prefetch.Slice(s.bytes); s.visit != nil {
			prefetch.Value(s.visit)
			prefetch.Value(&h.stays.busy[s.place])
			visited = append(visited, s)
		}
	}
	for _, s := range visited {
		prefetch.Slice(s.events)
		prefetch.Value(&h.env.Leaders()[s.shard])
	}
	for _, s := range visited {
		if len(s.events) > 0 && s.phase != committing {
			prefetch.Value(s.events[0].event())
		}
	}
	w.hashes, w.ids, w.stays = w.hashes[:0], w.ids[:0], w.stays[:0]
}
