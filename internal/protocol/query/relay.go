package query

import (
	"time"

	"rove.example/rove/internal/protocol/peerproto"
)

// relayEvery is the least time between two of a relay's frames to a reader's node.
const relayEvery = 2 * time.Millisecond

// relay is this node's part in other nodes' feeds: it gathers pages from many homes into few frames.
type relay struct {
	held   []peerproto.Relay
	items  []byte // of the held pages
	sendAt time.Duration
}

func (r *relay) hold(m peerproto.Relay) {
	start := len(r.items)
	r.items = append(r.items, m.Page.Items...)
	m.Page.Items = r.items[start:]
	r.held = append(r.held, m)
}

// pass sends the held pages on, unless it has only just sent some.
func (r *relay) pass(out *peerproto.Outbox, now time.Duration) {
	if len(r.held) == 0 || now < r.sendAt {
		return
	}
	for i := range r.held {
		out.Send(r.held[i].To, r.held[i].Page.Append(out.Scratch()))
	}
	clear(r.held)
	if r.held, r.items, r.sendAt = r.held[:0], r.items[:0], now+relayEvery; cap(r.items) > largePage {
		r.items = nil
	}
}
