package kafka

import (
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/time/rate"

	"rove.example/rove/internal/tools/connect/delivery"
)

const (
	commitInterval = time.Second
	commitTimeout  = 5 * time.Second
	// sessionTimeout is how long a dead member's partitions wait, also if it dies in a rebalance. Brokers allow no less than 6 s, unless they are told to.
	sessionTimeout    = 10 * time.Second
	heartbeatInterval = time.Second
)

// membership keeps the partitions that the group has assigned, and commits what the cluster has acknowledged of them.
type membership struct {
	*Source
	out *delivery.Outlet
	lag prometheus.Gauge
	// first is the topic's shape when this process started.
	first shape
	// remadeAt is the Unix time at which the topic was last found to be made anew, or 0.
	remadeAt int64

	// committing is held through each commit, so that none outlasts the assignment of its partitions.
	committing sync.Mutex
	warned     rate.Sometimes

	mu       sync.Mutex
	assigned map[int32]*partition
}

func (m *membership) options() []kgo.Opt {
	return []kgo.Opt{
		kgo.ConsumerGroup(m.group), kgo.DisableAutoCommit(), kgo.BlockRebalanceOnPoll(),
		kgo.SessionTimeout(sessionTimeout), kgo.RebalanceTimeout(sessionTimeout), kgo.HeartbeatInterval(heartbeatInterval),
		kgo.OnOffsetsFetched(m.assign), kgo.AdjustFetchOffsetsFn(m.rewind), kgo.OnPartitionsLost(m.lose),
		kgo.OnPartitionsRevoked(func(ctx context.Context, client *kgo.Client, revoked map[string][]int32) {
			m.commit(ctx, client)
			m.lose(ctx, client, revoked)
		}),
	}
}

func (m *membership) assign(ctx context.Context, client *kgo.Client, offsets *kmsg.OffsetFetchResponse) error {
	spells := committedIn(offsets, m.topic)
	all := sync.OnceValues(func() (map[int32]*partition, error) { return fetchCommitted(ctx, client, m.group, m.topic) })
	for number, p := range spells {
		ofOldTopic := p.shape.Topic != "" && p.shape.Topic != m.first.Topic
		if p.brokeAt = max(p.brokeAt, m.remadeAt); p.next >= 0 && !ofOldTopic {
			continue
		}
		// A partition with no offset of its own may be a new one, whose keys had records in the others.
		others, err := all()
		if err != nil {
			return err
		}
		p = resume(0, nil)
		spells[number], p.shape, p.brokeAt = p, m.first, m.remadeAt
		for _, other := range others {
			p.grewAt = max(p.grewAt, other.grewAt)
			if p.brokeAt = max(p.brokeAt, other.brokeAt); other.shape.Partitions > 0 && other.shape != m.first {
				p.shape = other.shape
			}
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.Copy(m.assigned, spells)
	return nil
}

// rewind has those partitions read from their start whose offsets assign has set aside.
func (m *membership) rewind(_ context.Context, offsets map[string]map[int32]kgo.Offset) (map[string]map[int32]kgo.Offset, error) {
	partitions := m.partitions()
	for number := range offsets[m.topic] {
		if p := partitions[number]; p != nil && p.next == 0 {
			offsets[m.topic][number] = kgo.NewOffset().AtStart()
		}
	}
	return offsets, nil
}

func (m *membership) lose(_ context.Context, _ *kgo.Client, lost map[string][]int32) {
	m.committing.Lock()
	defer m.committing.Unlock()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, number := range lost[m.topic] {
		delete(m.assigned, number)
	}
}

func (m *membership) partitions() map[int32]*partition {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.assigned)
}

func (m *membership) commitUntilDone(ctx context.Context, client *kgo.Client) {
	for tick := time.Tick(commitInterval); ; {
		select {
		case <-tick:
			m.commit(ctx, client)
		case <-ctx.Done():
			return
		}
	}
}

// commit may fail, since that only causes repeats.
func (m *membership) commit(ctx context.Context, client *kgo.Client) {
	m.committing.Lock()
	defer m.committing.Unlock()
	partitions, offsets, memos, total := m.partitions(), map[int32]kgo.EpochOffset{}, map[int32]string{}, int64(0)
	for number, p := range partitions {
		acked, metadata, lag := p.progress()
		if total += lag; metadata != "" {
			offsets[number], memos[number] = acked, metadata
		}
	}
	if m.lag.Set(float64(total)); len(offsets) == 0 {
		return
	}
	m.out.SyncRejects()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), commitTimeout)
	defer cancel()
	ctx = kgo.PreCommitFnContext(ctx, func(request *kmsg.OffsetCommitRequest) error {
		for _, t := range request.Topics {
			for i, p := range t.Partitions {
				t.Partitions[i].Metadata = new(memos[p.Partition])
			}
		}
		return nil
	})
	client.CommitOffsetsSync(ctx, map[string]map[int32]kgo.EpochOffset{m.topic: offsets},
		func(_ *kgo.Client, _ *kmsg.OffsetCommitRequest, response *kmsg.OffsetCommitResponse, err error) {
			if err == nil {
				err = eachCommitted(response, func(number int32) { partitions[number].noteCommit(offsets[number].Offset) })
			}
			if err != nil {
				m.warned.Do(func() { m.out.Log.Warn("offsets were not committed, so some records may be read again", "cause", err) })
			}
		})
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
