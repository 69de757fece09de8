package kafka

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/connect/delivery"
)

// catchUpTurn is for how long entities catch up between two polls.
const catchUpTurn = 50 * time.Millisecond

// stretch is some records of a partition, for the entities that should read an offset next.
type stretch struct {
	from, logStart int64
	// records lie between from and to, and deciding has the one that decides each.
	to                int64
	records, deciding []*kgo.Record
}

// sendFetched needs a partition that stands, so any record that comes again is one that it has sent.
func (r *reader) sendFetched(ctx context.Context, fetched *kgo.FetchPartition, p *partition) error {
	s := stretch{from: p.front(), logStart: fetched.LogStartOffset}
	if s.records = slices.DeleteFunc(fetched.Records, func(record *kgo.Record) bool { return record.Offset < s.from }); len(s.records) == 0 {
		return nil
	}
	s.to = s.records[len(s.records)-1].Offset + 1
	if err := r.persist(ctx, func() (err error) {
		if s.deciding, err = p.markers.deciding(ctx, p.log, s.records); err != nil {
			return err
		}
		return p.confirm(ctx, s.records[len(s.records)-1])
	}); err != nil {
		return err
	}
	return r.send(ctx, s, p)
}

// catchUp gives a turn to the entities that are behind, as after a wait for rules. It reports whether some still are.
// The log is their queue, so they hold up no other entity, and no failure holds up the front.
func (r *reader) catchUp(ctx context.Context, partitions map[int32]*partition) (lags bool, _ error) {
	began := time.Now()
	for _, p := range partitions {
		from, found, more := p.behind()
		for ; found && time.Since(began) < catchUpTurn; from, found, more = p.behind() {
			s, err := p.lookBack(ctx, from)
			if err == nil {
				err = r.send(ctx, s, p)
			} else if err = r.weigh(err); err == nil {
				break
			}
			if err != nil {
				return false, err
			}
		}
		lags = lags || more
	}
	return lags, nil
}

// lookBack returns some records from an offset on that the front has passed, without the aborted ones.
func (p *partition) lookBack(ctx context.Context, from int64) (s stretch, _ error) {
	s.from, s.to = from, p.front()
	records, err := p.log.from(ctx, from)
	if err != nil {
		return s, err
	}
	if past := slices.DeleteFunc(slices.Clone(records), func(r *kgo.Record) bool { return r.Offset >= s.to }); len(past) < len(records) {
		records = past
	} else if len(records) > 0 {
		s.to = records[len(records)-1].Offset + 1
	}
	deciding, err := p.pastMarkers.deciding(ctx, p.log, records)
	if err != nil {
		return s, err
	}
	for i, record := range records {
		if deciding[i] == nil || deciding[i] == record || !aborts(deciding[i]) {
			s.records, s.deciding = append(s.records, record), append(s.deciding, deciding[i])
		}
	}
	if len(records) == 0 || records[0].Offset > from {
		if s.logStart, err = p.log.start(ctx); err != nil {
			return s, err
		}
	}
	return s, p.check(ctx)
}

func (r *reader) send(ctx context.Context, s stretch, p *partition) error {
	var behind []string
	skip := func(next, offset int64) error {
		if next == offset {
			return nil
		}
		return r.persist(ctx, func() error { return p.skip(ctx, next, offset, s.logStart, r.mapping.ByLog, behind...) })
	}
	seen, now, atFront := r.ends.of(p.number), p.now(), s.from == p.front()
	p.heal(seen, r.doubtFor)
	for next := s.from; next < s.to; {
		batch, entities := delivery.NewBatch(), p.readersAt(next)
		if batch.MayWait = true; !atFront {
			behind = entities
		}
		var last *kgo.Record
		// An entity that is further on joins the others at its offset.
		for end := min(s.to, p.nextReader(next)); next < end && !batch.Full(); {
			if len(s.records) == 0 || s.records[0].Offset >= end {
				if err := skip(next, end); err != nil {
					return err
				}
				next = end
				break
			}
			last = s.records[0]
			if err := skip(next, last.Offset); err != nil {
				return err
			}
			if !last.Attrs.IsControl() && len(entities) > 0 {
				at, witnessed := writtenAt(cmp.Or(s.deciding[0], last), seen, now)
				if r.add(batch, last, p, entities, delivery.Date{At: at, Witnessed: witnessed}) {
					p.noteBreak(last.Offset+1, "the key of the record before it can't be told", 0, behind...)
				}
			}
			if !last.Attrs.IsControl() && atFront {
				r.out.Records.Inc()
			}
			next, s.records, s.deciding = last.Offset+1, s.records[1:], s.deciding[1:]
		}
		if !p.sent(entities, batch.DoneOf, next, last) {
			return nil
		} else if err := r.out.Send(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// add puts in a batch the events that a record, which was written at a time, gives some entities.
// It reports whether some key may lack one without a drop notice.
func (r *reader) add(batch *delivery.Batch, record *kgo.Record, p *partition, entities []string, written delivery.Date) bool {
	unmarked, failure := r.translator.translate(record, p, entities, func(e *event.Event, own time.Time) {
		r.filler.Add(batch, e, written, own, func() (string, time.Time) { return nameOf(record), record.Timestamp })
	})
	if failure != nil {
		r.out.Reject(nameOf(record), failure, contentOf(record))
	}
	r.filler.Mapped()
	return unmarked
}

// lastFields names those of the last record's value.
func (r *reader) lastFields() []string {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(r.translator.inputs.get("value"), &fields) // any other value has none
	return slices.Sorted(maps.Keys(fields))
}
