package kafka

import (
	"cmp"
	"context"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A record in a transaction happens at the marker that commits it, or never.

// markers finds the ends of one partition's transactions. It keeps each that it had to seek, by producer, since a long transaction spans many fetches.
type markers map[int64]soughtMarker

// soughtMarker is a producer's first from some offset on.
type soughtMarker struct {
	*kgo.Record
	from int64
}

func inTransaction(r *kgo.Record) bool { return r.Attrs.IsTransactional() && !r.Attrs.IsControl() }

func aborts(marker *kgo.Record) bool {
	var key kmsg.ControlRecordKey
	return marker.Attrs.IsControl() && key.ReadFrom(marker.Key) == nil && key.Type == kmsg.ControlRecordKeyTypeAbort
}

// deciding returns for each of some consecutive records the one that decides it: itself, its transaction's marker, or nil if the log has none yet.
func (m *markers) deciding(ctx context.Context, log partitionLog, records []*kgo.Record) ([]*kgo.Record, error) {
	if !slices.ContainsFunc(records, inTransaction) {
		return records, nil
	}
	open := map[int64]bool{}
	for _, r := range records {
		if inTransaction(r) {
			open[r.ProducerID] = true
		} else {
			delete(open, r.ProducerID)
		}
	}
	if err := m.seek(ctx, log, records[len(records)-1].Offset+1, open); err != nil {
		return nil, err
	}
	deciding, nearer := slices.Clone(records), map[int64]*kgo.Record{}
	for i, r := range slices.Backward(records) {
		if r.Attrs.IsControl() {
			nearer[r.ProducerID] = r
		} else if inTransaction(r) {
			deciding[i] = cmp.Or(nearer[r.ProducerID], (*m)[r.ProducerID].Record)
		}
	}
	return deciding, nil
}

// seek leaves just the next markers of some producers, as far as the log has them.
func (m *markers) seek(ctx context.Context, log partitionLog, from int64, producers map[int64]bool) error {
	found := markers{}
	for producer, marker := range *m {
		if producers[producer] && marker.from <= from && from <= marker.Offset {
			found[producer] = marker
		}
	}
	for offset := from; len(found) < len(producers); {
		records, err := log.from(ctx, offset)
		if err != nil {
			return err
		} else if len(records) == 0 {
			break
		}
		for _, r := range records {
			if offset = r.Offset + 1; r.Attrs.IsControl() && producers[r.ProducerID] && found[r.ProducerID].Record == nil {
				found[r.ProducerID] = soughtMarker{r, from}
			}
		}
	}
	*m = found
	return nil
}
