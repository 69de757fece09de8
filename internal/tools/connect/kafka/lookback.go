package kafka

import (
	"context"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
)

// These are how many offsets a new spell looks back for keys' starts, and an answer for a key's latest event.
const startsWithin, latestWithin = 1 << 14, 1 << 10

// eachCommittedIn visits the records between two offsets that have happened.
func eachCommittedIn(ctx context.Context, log partitionLog, from, end int64, visit func(*kgo.Record)) error {
	var ends markers
	for from < end {
		records, err := log.from(ctx, from)
		if err != nil || len(records) == 0 {
			return err
		}
		deciding, err := ends.deciding(ctx, log, records)
		if err != nil {
			return err
		}
		for i, r := range records {
			if from = r.Offset + 1; r.Offset < end && happened(r, deciding[i]) {
				visit(r)
			}
		}
	}
	return nil
}

func happened(r, deciding *kgo.Record) bool {
	return !r.Attrs.IsControl() && deciding != nil && !aborts(deciding)
}

// recallStarts has a new spell learn which keys the earlier ones saw start after the last break. It sends nothing.
func (t *translator) recallStarts(ctx context.Context, p *partition) error {
	if p.recalled || p.Unbroken == nil || len(t.starts) == 0 || !p.inDoubt(&kgo.Record{Offset: p.next}, t.doubtFor) {
		p.recalled = true
		return nil
	}
	err := eachCommittedIn(ctx, p.log, max(*p.Unbroken, p.next-startsWithin), p.next, func(r *kgo.Record) {
		_, _ = t.translate(r, p, func(*event.Event) {}) // its first reader has kept any reject
	})
	p.recalled = err == nil
	return err
}

// latestBefore returns, for each of some consecutive records, the latest earlier event of each key that it is about but gives no event.
func (t *translator) latestBefore(ctx context.Context, p *partition, records, deciding []*kgo.Record) (map[int64][]causal.Clock, error) {
	type entityKey struct{ entity, key string }
	found, latest, lacking := map[int64][]causal.Clock{}, map[entityKey]causal.Clock{}, false
	see := func(r *kgo.Record) {
		own := t.eventsOf(r, p)
		for _, c := range t.unmapped(own) {
			if earlier, known := latest[entityKey{c.Entity, c.Key}]; known {
				found[r.Offset] = append(found[r.Offset], earlier)
			} else {
				lacking = true
			}
		}
		for _, c := range own.Clocks {
			latest[entityKey{c.Entity, c.Key}] = c
		}
	}
	seeAll := func() {
		clear(found)
		for i, r := range records {
			if happened(r, deciding[i]) {
				see(r)
			}
		}
	}
	if seeAll(); !lacking {
		return found, nil
	}
	clear(latest)
	err := eachCommittedIn(ctx, p.log, max(records[0].Offset-latestWithin, 0), records[0].Offset, see)
	seeAll()
	return found, err
}

// eventsOf returns the token of a record's own events.
func (t *translator) eventsOf(r *kgo.Record, p *partition) (token causal.Token) {
	token.Lossy, _ = t.translate(r, p, func(e *event.Event) {
		token.Set(causal.Clock{Entity: e.Entity, Key: strings.Clone(e.Key), Latest: []event.ID{{Source: strings.Clone(e.Source), Seq: e.Seq}}})
	})
	return token
}

// unmapped returns an empty clock for each key that the record in hand is about, but that its token lacks.
func (t *translator) unmapped(own causal.Token) (keys []causal.Clock) {
	for _, entry := range t.entries {
		if key, err := t.mapper.Key(entry, t.inputs.get); err == nil && !own.Has(entry.Entity, key) {
			keys = append(keys, causal.Clock{Entity: entry.Entity, Key: strings.Clone(key)})
		}
	}
	return keys
}
