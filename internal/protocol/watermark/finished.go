package watermark

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// A ring's end is stored in a shard, where any node can look it up. Any other sender may come back under its name, so its end has a date,
// and covers only the streams that opened before. All nodes are told of such an end, since any may have an old copy of the name.

// A node remembers up to maxFinished ends of senders, for finishedFor. Their former nodes may be away meanwhile.
const maxFinished, finishedFor = 1 << 16, time.Hour

// finished has the latest ends. A name may end more than once.
type finished struct {
	order  []end          // the oldest first
	last   map[uint64]end // by digest
	count  uint64
	untold ends // those that no result has had yet
}

type end struct {
	digest, number uint64
	at             time.Duration
	dated          bool
}

// ends has the dates of some, by digest.
type ends map[uint64]time.Duration

func (e *ends) add(digest uint64, at time.Duration) {
	if *e == nil {
		*e = ends{}
	}
	(*e)[digest] = max((*e)[digest], at)
}

func (e *ends) merge(other ends) {
	for digest, at := range other {
		e.add(digest, at)
	}
}

// shorten leaves the rest for later rounds.
func (e ends) shorten() {
	if len(e) > maxNames {
		for _, digest := range slices.Sorted(maps.Keys(e))[maxNames:] {
			delete(e, digest)
		}
	}
}

func (f *finished) add(digest uint64, at time.Duration, dated bool) {
	if f.last == nil {
		f.last = map[uint64]end{}
	}
	f.count++
	e := end{digest, f.count, at, dated}
	f.order, f.last[digest] = append(f.order, e), e
	for ; len(f.order) > maxFinished || at-f.order[0].at > finishedFor; f.order = f.order[1:] {
		if oldest := f.order[0]; f.last[oldest.digest] == oldest {
			delete(f.last, oldest.digest)
		}
	}
}

func (f *finished) has(digest uint64) bool { return f.covers(digest, 0) }

// covers reports whether a sender has finished since a time.
func (f *finished) covers(digest uint64, opened time.Duration) bool {
	e, ok := f.last[digest]
	return ok && e.at >= opened
}

func (f *finished) undo(digest uint64) { delete(f.last, digest) }

// SenderFinished says that a store is empty, and gets no more events.
func (n *Node) SenderFinished(name string, now time.Duration) {
	r, digest, view := &n.roster, keyDigest(name), n.rounds.tree.view
	if s := r.byDigest[digest]; s != nil {
		r.forget(s)
	}
	dated := mayReturn(name) && view != nil && view.Format >= cluster.SeventhFormat
	if r.finished.add(digest, now, dated); dated {
		r.finished.untold.add(digest, now)
		n.deposits.hurry()
	}
}

// takeEnds forgets the senders that they cover, in the roster and in the deposits.
func (n *Node) takeEnds(told ends) {
	if len(told) == 0 {
		return
	}
	r, k := &n.roster, &n.keeping
	for _, digest := range slices.Sorted(maps.Keys(told)) {
		s, at := r.byDigest[digest], told[digest]
		if s != nil && s.opened > at {
			continue
		}
		if !r.finished.covers(digest, at) {
			r.finished.add(digest, at, true)
		}
		if s != nil && n.isMissing(s) {
			r.letGo(s)
		}
	}
	for _, d := range k.held {
		had := len(d.entries)
		d.entries = slices.DeleteFunc(d.entries, func(e entry) bool { return mayReturn(e.name) && r.finished.covers(keyDigest(e.name), e.opened) })
		k.unsaved = k.unsaved || len(d.entries) < had
	}
}
