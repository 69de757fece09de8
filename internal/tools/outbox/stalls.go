package outbox

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
)

// stalls holds the keys or the entities for which a node last took no event. Each has one row at a time sent as
// a probe, until that is taken. So however much waits for them, it takes no room from others.
type stalls struct {
	by  column
	all map[string]stall
}

// column is one of the outbox's that names a key or an entity.
type column string

const (
	bySource column = "source"
	byEntity column = "entity"
)

func (c column) of(r row) string {
	if c == byEntity {
		return r.Entity
	}
	return r.Source
}

func newStalls(by column) stalls { return stalls{by, map[string]stall{}} }

func (s stalls) names() []string { return slices.Collect(maps.Keys(s.all)) }

func (s stalls) has(r row) bool {
	_, ok := s.all[s.by.of(r)]
	return ok
}

func (s stalls) remove(r row) { delete(s.all, s.by.of(r)) }

type stall struct {
	since    time.Time
	failures int // of probes, up to manyFailures
	probing  bool
	// The cluster has taken so many stand-ins for the events up to one.
	stoodIn   uint64
	standsFor event.ID
	pace      uint64 // how many it would take in runTime, if that is known
}

// manyFailures is the number from which stalled keys take turns. Those with fewer go first, since they may only have met a failover.
const manyFailures = 3

// add notes that a row was not taken.
func (s stalls) add(r row) {
	known, ok := s.all[s.by.of(r)]
	switch {
	case ok && r.Probe:
		s.all[s.by.of(r)] = stall{since: time.Now(), failures: min(known.failures+1, manyFailures), stoodIn: r.stoodIn, standsFor: r.Forgotten}
	case !ok && len(s.all) < window: // every query names them all
		s.all[s.by.of(r)] = stall{since: time.Now()}
	}
}

// endProbes notes that no answer will come, also to the probes that were read and never sent.
func (s stalls) endProbes() {
	for name, known := range s.all {
		known.probing = false
		s.all[name] = known
	}
}

// probes returns a batch of the rows that are due. The caller must send them, or call endProbes.
func (s stalls) probes(ctx context.Context, t *table) ([]row, error) {
	var due []string
	for name, stall := range s.all {
		if !stall.probing && time.Since(stall.since) > retryInterval {
			due = append(due, name)
		}
	}
	if len(due) == 0 {
		return nil, nil
	}
	slices.SortFunc(due, func(a, b string) int {
		return cmp.Or(s.all[a].failures-s.all[b].failures, s.all[a].since.Compare(s.all[b].since))
	})
	due = due[:min(len(due), batchRows)]
	rows, err := t.firstOfEach(ctx, s.by, due)
	if err != nil {
		return nil, err
	}
	size := 0
	for i, r := range rows {
		rows[i].Probe = true
		known := s.all[s.by.of(r)]
		known.probing = true
		s.all[s.by.of(r)] = known
		size += r.size
	}
	if size >= batchBytes {
		due = due[:slices.Index(due, s.by.of(rows[len(rows)-1]))]
	}
	for _, name := range due {
		if !s.all[name].probing { // another relay has sent its rows
			delete(s.all, name)
		}
	}
	return rows, nil
}
