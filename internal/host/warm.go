package host

import (
	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/event"
	"rove.example/rove/internal/hashindex"
	"rove.example/rove/internal/wire"
)

// warmEvents is how many events' stays are brought into the processor's cache together.
const warmEvents = 32

// warming is the memory for that.
type warming struct {
	hashes []uint32
	ids    []stayID
	stays  []*stay
	sum    byte
}

// Warm brings what some messages will need into the processor's cache. It changes nothing.
func (h *Host) Warm(messages [][]byte) {
	w := &h.warming
	for _, message := range messages {
		switch r := codec.NewReader(message[1:]); message[0] {
		case wire.KindCall, wire.KindGrant, wire.KindMoved:
			w.hashes = append(w.hashes, hashKey(r.View()))
		case wire.KindDone:
			w.ids = append(w.ids, stayID(r.Below(int(h.stays.places()))))
		}
	}
	h.warm()
}

func (h *Host) warmFor(events []event.Event) {
	for i := range events {
		h.name = cluster.AppendKey(h.name[:0], events[i].Entity, events[i].Key)
		h.warming.hashes = append(h.warming.hashes, hashKey(codec.View(h.name)))
	}
	h.warm()
}

// warm goes from the index to stays to their contents, one step for all at a time.
func (h *Host) warm() {
	w := &h.warming
	w.ids = h.stays.index.Guess(w.ids, w.hashes)
	for _, id := range w.ids {
		if id != 0 && len(h.stays.at(id).bytes) > 0 {
			w.stays = append(w.stays, h.stays.at(id))
		}
	}
	for _, s := range w.stays {
		if w.sum += byte(s.idleSince); s.visit == nil {
			w.sum += hashindex.Touch(s.bytes)
		} else if len(s.events) > 0 {
			w.sum += byte(s.events[0].index) + byte(s.commit.Version) + byte(s.commit.Ticket)
		}
	}
	w.hashes, w.ids, w.stays = w.hashes[:0], w.ids[:0], w.stays[:0]
}
