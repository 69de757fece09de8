package kafka

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/tools/connect/delivery"
)

const (
	// endInterval is how often the brokers are asked where the partitions end.
	endInterval = 200 * time.Millisecond
	// witnessedWithin is how closely the reader must know when a record was written, to set its own clock above the producer's.
	witnessedWithin = 2 * time.Second
)

// ends tells when records were written, by the connector's own clock.
type ends struct {
	mu sync.Mutex
	// seen has each partition's latest sightings, oldest first.
	seen map[int32][]sighting
}

// sighting says that the records from end on were written after a time.
type sighting struct {
	end int64
	at  time.Time
}

// watch runs until ctx ends. A partition that gets no answer only has older sightings.
func (e *ends) watch(ctx context.Context, client *kgo.Client, topic string, all []int32) {
	delivery.Every(ctx, endInterval, nil, func() {
		at := time.Now()
		found, _ := fetchOffsets(ctx, client, topic, latest, all...)
		e.note(found, at)
	})
}

func (e *ends) note(found map[int32]int64, at time.Time) {
	const kept = int(witnessedWithin / endInterval)
	e.mu.Lock()
	defer e.mu.Unlock()
	for number, end := range found {
		earlier := e.seen[number]
		e.seen[number] = append(slices.Clone(earlier[max(0, len(earlier)-kept):]), sighting{end, at})
	}
}

func (e *ends) of(partition int32) []sighting {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.seen[partition]
}

// writtenAt returns a record's time, and whether the sightings vouch for it. They correct a producer's wrong clock.
func writtenAt(r *kgo.Record, seen []sighting, now time.Time) (at time.Time, witnessed bool) {
	stamp, before := delivery.Believe(r.Timestamp, now), now
	for _, s := range slices.Backward(seen) {
		switch {
		case s.end > r.Offset:
			before = s.at
		case now.Sub(s.at) > witnessedWithin:
			return stamp, false
		case !r.Timestamp.Before(s.at) && !r.Timestamp.After(now):
			return stamp, true
		case before.Sub(s.at) > limits.LiveWithin: // the sightings are too far apart to stand for its time
			return stamp, false
		default:
			return s.at, true
		}
	}
	return stamp, false
}
