package watermark

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

// A node that stops on plan turns senders away in its last moments, so its silence holds all keys for limits.DeadlineGrace.
// Its heirs spare the others that wait: they repeat its last word, which names only the keys that it has refused.
// Those keep limits.RefusedLease from their arrival, of which its next process knows nothing.

// Farewell is due once this node refuses no more events, since no sender can reach it.
func (n *Node) Farewell(m Moment) {
	if m.View.Format < cluster.SixthFormat {
		return
	}
	if m.View.Format >= cluster.SeventhFormat { // a sender may have finished since Bequeathed
		n.deposit(m)
	}
	w := newWord(m.Now, m.View)
	w.nodes = []cluster.NodeID{m.Self}
	n.Speak(w)
	n.speak(w, m.Now)
	w.shorten(usualRoom)
	n.send(w, lastWord, n.heirsOf(m)...)
}

func (r *rounds) keepLastWord(from cluster.NodeID, w *Word) {
	if w.through > w.round {
		w.through = never
	}
	if w.unread > w.round {
		w.unread = never
	}
	if w.due = never; r.lastWords == nil {
		r.lastWords = map[cluster.NodeID]*Word{}
	}
	r.lastWords[from] = w
}

// repeatLastWords adds them to this node's own. One stands for its node while that is awaited, and then only holds what it names.
func (r *rounds) repeatLastWords(w *Word, m Moment) {
	for _, id := range slices.Sorted(maps.Keys(r.lastWords)) {
		switch last := r.lastWords[id]; {
		case m.Now-last.round > limits.RefusedLease:
			delete(r.lastWords, id)
		case m.Now-last.round <= limits.DeadlineGrace && !m.View.Node(id).Working():
			w.merge(last)
		default:
			holdSince(&w.shards, last.shards, m.Now-limits.RefusedLease)
			holdSince(&w.keys, last.keys, m.Now-limits.RefusedLease)
		}
	}
}

// holdSince adds the holds whose events arrived after a horizon.
func holdSince[K comparable](to *map[K]time.Duration, holds map[K]time.Duration, horizon time.Duration) {
	for k, since := range holds {
		if since >= horizon {
			lower(to, k, since)
		}
	}
}
