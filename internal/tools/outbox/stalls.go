package outbox

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// stalls holds the keys, by their sources, for which a node last took no event. Each has one row at a time sent as
// a probe, until that is taken. So however much waits for them, it takes no room from other keys.
type stalls map[string]stall

type stall struct {
	since    time.Time
	failures int // of probes, up to manyFailures
	probing  bool
}

// manyFailures is the number from which stalled keys take turns. Those with fewer go first, since they may only have met a failover.
const manyFailures = 3

// add notes that a row was not taken.
func (s stalls) add(r row) {
	known, ok := s[r.Source]
	switch {
	case ok && r.Probe:
		s[r.Source] = stall{since: time.Now(), failures: min(known.failures+1, manyFailures)}
	case !ok && len(s) < window: // every query names them all
		s[r.Source] = stall{since: time.Now()}
	}
}

// probes returns a batch of the rows that are due, which the caller must send.
func (s stalls) probes(ctx context.Context, t *table) ([]row, error) {
	var due []string
	for source, stall := range s {
		if !stall.probing && time.Since(stall.since) > retryInterval {
			due = append(due, source)
		}
	}
	if len(due) == 0 {
		return nil, nil
	}
	slices.SortFunc(due, func(a, b string) int { return cmp.Or(s[a].failures-s[b].failures, s[a].since.Compare(s[b].since)) })
	due = due[:min(len(due), batchRows)]
	rows, err := t.firstOfEach(ctx, due)
	if err != nil {
		return nil, err
	}
	size := 0
	for i, r := range rows {
		rows[i].Probe = true
		s[r.Source] = stall{failures: s[r.Source].failures, probing: true}
		size += r.size
	}
	if size >= batchBytes {
		due = due[:slices.Index(due, rows[len(rows)-1].Source)]
	}
	for _, source := range due {
		if !s[source].probing { // another relay has sent its rows
			delete(s, source)
		}
	}
	return rows, nil
}
