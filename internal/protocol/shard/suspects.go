package shard

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// suspects is a home's walks over the entities that have a new drop filter, to mark the monitors in it.
type suspects struct {
	entities []string // the first is being walked; "" stands for all
	cursor   string
	after    uint64 // a walk sees only the tables, so it waits until they hold the log through this index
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
	if len(w.entities) == 0 || w.cursor == "" && h.replica.Applied() < w.after || !h.mayWalk() {
		return
	}
	prefix := ""
	if w.entities[0] != "" {
		prefix = string(cluster.AppendKey(nil, w.entities[0], ""))
	}
	w.cursor = h.walk(max(prefix, w.cursor), prefix, 1)
	if w.cursor == "" {
		w.entities = slices.Delete(w.entities, 0, 1)
	}
}
