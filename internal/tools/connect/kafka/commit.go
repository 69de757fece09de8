package kafka

import (
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/tools/connect/delivery"
	"rove.example/rove/internal/tools/connect/progress"
)

const (
	commitInterval = time.Second
	// commitTimeout leaves a revocation time for two commits.
	commitTimeout = rebalanceTimeout * 2 / 5
)

// commit stores the cursors, and then has the group's offsets show them. It may fail, since that only causes repeats.
func (m *membership) commit(ctx context.Context, client *kgo.Client) {
	m.committing.Lock()
	defer m.committing.Unlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commitTimeout)
	defer cancel()
	partitions, lag := m.partitions(), int64(0)
	for number, p := range partitions {
		if seen := m.ends.of(number); len(seen) > 0 {
			lag += max(seen[len(seen)-1].end-p.progress().Offset, 0)
		}
	}
	m.lag.Set(float64(lag))
	cursors, _, err := m.store(ctx, partitions)
	if err == nil {
		err = m.commitOffsets(ctx, client, partitions, cursors)
	}
	if errors.Is(err, delivery.ErrSuperseded) {
		m.fail(err)
	} else if err != nil {
		m.warned.Do(func() { m.out.Log.Warn("offsets were not committed, so some records may be read again", "cause", err) })
	}
}

// store returns the cursors of some partitions once the cluster has them, and all that it then has, if any has changed.
func (m *membership) store(ctx context.Context, partitions map[int32]*partition) (map[int32]*cursor, []cluster.Cursor, error) {
	cursors, contents := map[int32]*cursor{}, map[*cluster.Cursor]delivery.Content{}
	for number, p := range partitions {
		cursors[number] = p.progress()
		contents[&p.stored] = delivery.Content{Text: cursors[number].String(), Gate: m.gateOf(cursors[number], p.process, p.now())}
	}
	all, err := m.out.StoreCursors(ctx, m.topic, contents)
	return cursors, all, err
}

// gateOf returns what a key must have for doubt towards a partition to settle. Where no gate vouches for a key, a loss leaves none whole.
func (s *Source) gateOf(c *cursor, process string, now time.Time) string {
	if s.mapping.IsGated() && len(c.Later) == 0 {
		return c.OpenGate(process, now, s.doubtFor)
	}
	lost := progress.Breaks{BrokeAt: c.LostAt}
	if s.mapping.IsGated() {
		lost.BrokeAt = max(c.LostAt, c.BrokeAt)
	}
	return lost.OpenGate(process+"lost", now, s.doubtFor)
}

func (m *membership) commitOffsets(ctx context.Context, client *kgo.Client, partitions map[int32]*partition, cursors map[int32]*cursor) (failure error) {
	offsets := map[int32]kgo.EpochOffset{}
	for number, c := range cursors {
		if c.metadata() != partitions[number].committed {
			offsets[number] = kgo.EpochOffset{Epoch: -1, Offset: c.Offset}
		}
	}
	if len(offsets) == 0 {
		return nil
	}
	ctx = kgo.PreCommitFnContext(ctx, func(request *kmsg.OffsetCommitRequest) error {
		for _, t := range request.Topics {
			for i, p := range t.Partitions {
				t.Partitions[i].Metadata = new(cursors[p.Partition].metadata())
			}
		}
		return nil
	})
	client.CommitOffsetsSync(ctx, map[string]map[int32]kgo.EpochOffset{m.topic: offsets},
		func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, response *kmsg.OffsetCommitResponse, err error) {
			if failure = err; err == nil {
				failure = eachCommitted(response, func(number int32) { partitions[number].committed = cursors[number].metadata() })
			}
		})
	return failure
}

func eachCommitted(response *kmsg.OffsetCommitResponse, visit func(partition int32)) (failures error) {
	for _, t := range response.Topics {
		for _, p := range t.Partitions {
			if err := kerr.ErrorForCode(p.ErrorCode); err == nil {
				visit(p.Partition)
			} else if !errors.Is(failures, err) {
				failures = errors.Join(failures, err)
			}
		}
	}
	return failures
}
