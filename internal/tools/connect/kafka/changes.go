package kafka

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"rove.example/rove/internal/tools/apiclient"
)

const (
	// checkInterval is the least time between two checks of the topic, while polls bring under busyPoll records.
	checkInterval = 50 * time.Millisecond
	busyPoll      = 500
	// sweepInterval is how often the partitions that bring no records are checked.
	sweepInterval = 2 * time.Second
	// maxChecking bounds the partitions that are checked at once.
	maxChecking   = 16
	retryInterval = 250 * time.Millisecond
)

// errChanged has the source start over. Its next spells then find out from the cursors what is lost.
var errChanged = errors.New("the topic has changed")

// check follows each poll, so that no record from after a change is taken for one from before it.
func (r *reader) check(ctx context.Context, fetches kgo.Fetches, partitions map[int32]*partition) error {
	if fetches.NumRecords() < busyPoll {
		time.Sleep(checkInterval - time.Since(r.checkedAt))
	}
	r.checkedAt = time.Now()
	fetched, sweep := map[int32]bool{}, time.Since(r.sweptAt) >= sweepInterval
	if sweep {
		r.sweptAt = r.checkedAt
	}
	fetches.EachPartition(func(f kgo.FetchTopicPartition) { fetched[f.Partition] = fetched[f.Partition] || len(f.Records) > 0 })
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxChecking)
	checks.Go(func() error {
		return r.persist(ctx, func() error {
			epochs, err := r.checkShape(ctx)
			for number, p := range partitions {
				p.noteEpoch(epochs[number])
			}
			return err
		})
	})
	for number, p := range partitions {
		// A partition with no leader has no new sightings, so it holds up no other.
		seen := r.ends.of(number)
		if fetched[number] {
			checks.Go(func() error { return r.persist(ctx, func() error { return p.check(ctx) }) })
		} else if sweep && len(seen) > 0 && time.Since(seen[len(seen)-1].at) < 2*endInterval {
			checks.Go(func() error { return r.weigh(p.check(ctx)) })
		}
	}
	return checks.Wait()
}

// passDeleted finds the break in each partition that has lost all its unread records, which no fetch shows until it gets another.
func (r *reader) passDeleted(ctx context.Context, partitions map[int32]*partition) error {
	var unread []int32
	for number, p := range partitions {
		// A partition with no leader has no new sightings.
		if seen := r.ends.of(number); len(seen) > 0 && seen[len(seen)-1].end > p.front() && time.Since(seen[len(seen)-1].at) < 2*endInterval {
			unread = append(unread, number)
		}
	}
	if len(unread) == 0 {
		return nil
	}
	starts, failure := fetchOffsets(ctx, r.lookups, r.topic, earliest, unread...)
	for number, start := range starts {
		p := partitions[number]
		if err := r.send(ctx, stretch{from: p.front(), logStart: start, to: start}, p); err != nil {
			return err
		}
	}
	return r.weigh(failure)
}

func (p *partition) check(ctx context.Context) error {
	stands, err := p.stands(ctx)
	if err == nil && !stands {
		return fmt.Errorf("%w: it has lost records that were read", errChanged)
	}
	return err
}

// confirm is due for the last of some fetched records. If that is of an earlier epoch than the cursor's, a former leader may have given it.
func (p *partition) confirm(ctx context.Context, last *kgo.Record) error {
	if open := p.progress().OpenIn; open == nil || last.LeaderEpoch >= *open {
		return nil
	}
	stands, err := p.has(ctx, landmarkOf(last))
	if err == nil && !stands {
		return fmt.Errorf("%w: it has lost records that were fetched", errChanged)
	}
	return err
}

// checkShape also returns the epochs of the partitions' leaders.
func (m *membership) checkShape(ctx context.Context) (epochs map[int32]int32, _ error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	now, err := describe(ctx, m.lookups, m.topic)
	if err == nil && now.shape != m.shape {
		return nil, fmt.Errorf("%w: it has other partitions, or was made anew", errChanged)
	}
	return now.epochs, err
}

// persist tries until it succeeds, or the source can't go on.
func (m *membership) persist(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil {
			return nil
		} else if ctx.Err() != nil {
			return ctx.Err()
		}
		if err = m.weigh(err); err == nil {
			time.Sleep(retryInterval)
			_, err = m.checkShape(ctx) // the partition may be gone for good
			err = m.weigh(err)
		}
		if err != nil {
			return err
		}
	}
}

// weigh returns a failure that no further try would mend, and logs any other.
func (m *membership) weigh(failure error) error {
	if failure == nil || errors.Is(failure, context.Canceled) || apiclient.StatusOf(failure) != 0 && !apiclient.Temporary(failure) {
		return failure
	}
	for _, final := range []error{errChanged, kerr.TopicAuthorizationFailed, kerr.GroupAuthorizationFailed, kerr.SaslAuthenticationFailed, kerr.InvalidSessionTimeout} {
		if errors.Is(failure, final) {
			return fmt.Errorf("the topic %s: %w", m.topic, failure)
		}
	}
	m.warned.Do(func() { m.out.Log.Warn("reading the topic failed, and goes on", "cause", failure) })
	return nil
}
