package kafka

import (
	"context"
	"math"
	"sync"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/connect/delivery"
)

// readers tells from the cluster's cursors under which mappings a topic's records are read.
type readers struct {
	*Source
	cluster            delivery.Sink
	connector, topicID string

	mu      sync.Mutex
	cursors map[int32]*cursor
	askedAt time.Time
}

// alikeFrom returns the offset before which a partition's records may be read under another mapping than the source's.
func (r *readers) alikeFrom(ctx context.Context, partition int32) (int64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.askedAt) > retryInterval {
		ctx, cancel := context.WithTimeout(ctx, commitTimeout)
		defer cancel()
		known, err := r.cluster.Cursors(ctx, schema.CursorsCall{Topic: r.topic, Local: true})
		if err != nil {
			return 0, err
		}
		r.cursors, _ = believed(known.Cursors, nil, r.connector, "")
		r.askedAt = time.Now()
	}
	switch c := r.cursors[partition]; {
	case c == nil || c.Topic != r.topicID:
		return 0, nil
	case c.Mapping != r.mapping:
		return math.MaxInt64, nil
	default:
		return c.Patchy, nil
	}
}
