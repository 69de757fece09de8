package node

import (
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/request"
)

// A stream opens only on a node that has a view, which the core's notes need.

// Claim implements ingest.Notes.
func (n *node) Claim(name string, stream request.Writer, done func()) {
	n.poller.Post(func() {
		defer done()
		n.core.Enter().Notes().Claim(name, stream)
	})
}

// Release implements ingest.Notes.
func (n *node) Release(stream request.Writer) {
	n.poller.Post(func() { n.core.Enter().Notes().Release(stream) })
}

// Replied implements ingest.Notes.
func (n *node) Replied(stream request.Writer, payload []byte, done func()) {
	n.poller.Post(func() {
		defer done()
		n.core.Enter().Notes().Replied(stream, payload)
	})
}

// StoreNotes implements ingest.Notes. A writer that sends no notes asks whether questions can reach it here.
func (n *node) StoreNotes(writer string, notes []clientproto.Note, done func(error)) {
	store := func() {
		if len(notes) == 0 && n.health.apart {
			done(request.ErrUnavailable)
		} else {
			n.core.Enter().Notes().Store(writer, notes, done)
		}
	}
	if !n.poller.Post(store) {
		done(request.ErrUnavailable)
	}
}
