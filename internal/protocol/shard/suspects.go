package shard

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// Clients that overflow bring new filters all the time, and endless walks would take from an overloaded node the time that it
// needs to end the overflow. So a node rests firstWalkRests times as long as its walks took, and that doubles while more are wanted.
const firstWalkRests, mostWalkRests, longestWalkRest = 4, 32, time.Minute

// suspects is a home's walks over the entities that have a new drop filter, to mark the monitors in it.
type suspects struct {
	entities []string // the first is being walked; "" stands for all
	cursor   string
	after    uint64 // a walk sees only the tables, so it waits until they hold the log through this index

	// A round has a walk for each entity that waits as its first walk ends. Only a round is followed by a rest.
	left      int           // walks in the present round
	took      time.Duration // by that round
	rests     time.Duration // after the last
	restUntil time.Duration
}

// noticeDrops starts those walks in every shard. A walk under way is finished first, or a steady overflow would starve its end.
func (s *Set) noticeDrops() {
	for _, d := range s.env.View.Drops {
		if d.ID <= s.dropsID {
			continue
		}
		s.dropsID = d.ID
		for _, st := range s.seats {
			if st == nil || st.timers == nil {
				continue
			}
			w := &st.timers.suspects
			waiting := w.entities
			if w.cursor != "" {
				waiting = waiting[1:]
			}
			if !slices.Contains(waiting, d.Entity) {
				w.entities = append(w.entities, d.Entity)
			}
			w.after = st.replica.End()
		}
	}
}

// walkSuspects takes the first walk a little further.
func (h *home) walkSuspects() {
	w := &h.timers.suspects
	if len(w.entities) == 0 || w.cursor == "" && h.replica.Applied() < w.after || h.env.Now < w.restUntil || !h.mayWalk() {
		return
	}
	prefix := entityPrefix(w.entities[0])
	began := h.env.Wall()
	w.cursor = h.walk(max(prefix, w.cursor), prefix, 1)
	w.took += max(0, h.env.Wall().Sub(began))
	if w.cursor == "" {
		w.endWalk(len(h.set.homes), h.env.Now)
	}
}

// entityPrefix is what the names of the monitors in a filter of an entity begin with.
func entityPrefix(entity string) string {
	if entity == "" {
		return ""
	}
	return string(cluster.AppendKey(nil, entity, ""))
}

// unmarkedSuspect reports whether a filter owes a monitor its mark.
func (st *seat) unmarkedSuspect(key string, header *replica.Header) bool {
	return header.Flags&peerproto.Marked == 0 && st.set.env.View.Suspects(key)
}

func (w *suspects) endWalk(homes int, now time.Duration) {
	w.left = cmp.Or(w.left, len(w.entities)) - 1
	w.entities = slices.Delete(w.entities, 0, 1)
	if w.left == 0 {
		w.rest(homes, now)
	}
}

// rest follows a round. All of a node's homes walk for the same filters.
func (w *suspects) rest(homes int, now time.Duration) {
	if now-w.restUntil > longestWalkRest {
		w.rests = 0
	}
	w.rests = min(max(firstWalkRests, 2*w.rests), mostWalkRests)
	w.took, w.restUntil = 0, now+min(w.rests*w.took*time.Duration(homes), longestWalkRest)
}
