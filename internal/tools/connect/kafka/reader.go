package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/time/rate"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/tools/connect/delivery"
)

const (
	// startTimeout bounds the first questions to the brokers.
	startTimeout = 15 * time.Second
	// fetchBytes bounds a fetch from one broker, before it is decompressed.
	fetchBytes = 2 << 20
	// shapeInterval is the least time between two questions about the topic's shape, while polls bring under busyPoll records.
	shapeInterval = 50 * time.Millisecond
	busyPoll      = 500
	// previewPatience is how long a preview waits for more records.
	previewPatience = 3 * time.Second
)

// reader is the loop that polls, maps and sends.
type reader struct {
	translator
	out     *delivery.Outlet
	client  *kgo.Client
	members *membership
	shape   shape
	askedAt time.Time // about the shape

	breaks, lost   prometheus.Counter
	warned, broken rate.Sometimes
}

// Run reads the topic until ctx ends, or an error needs an operator.
func (s *Source) Run(ctx context.Context, out *delivery.Outlet) error {
	r := &reader{
		translator: translator{Source: s}, out: out,
		warned: rate.Sometimes{Interval: delivery.WarnInterval}, broken: rate.Sometimes{First: 100, Interval: delivery.WarnInterval},
		breaks: out.Counter("breaks_total", "Places in a partition where any key may lack an event."),
		lost:   out.Counter("lost_records_total", "Offsets that the broker deleted before they were read."),
	}
	remadeAt, err := r.announce(ctx)
	if err != nil {
		return err
	}
	if r.sealer, err = out.Sealer(ctx); err != nil {
		return err
	}
	r.members = &membership{
		Source: s, out: out, first: r.shape, remadeAt: remadeAt, assigned: map[int32]*partition{}, warned: rate.Sometimes{Interval: delivery.WarnInterval},
		lag: out.Gauge("lag_records", "Offsets of this process's partitions that are not yet acknowledged, as of their latest fetch."),
	}
	// Transactions' markers take offsets too, and only with them does a reader reach the end of the log.
	options := slices.Concat(s.connection, []kgo.Opt{
		kgo.ConsumeTopics(s.topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords(), kgo.FetchMaxBytes(fetchBytes),
		kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), // the default may skip what was written after a truncation
	})
	if out.Preview == 0 {
		options = append(options, r.members.options()...)
	}
	if r.client, err = kgo.NewClient(options...); err != nil {
		return err
	}
	defer r.client.CloseAllowingRebalance()
	if out.Preview > 0 {
		return r.preview(ctx)
	}
	return r.consume(ctx)
}

// announce returns when the topic was last found to be made anew. Only rove's cluster can tell, since brokers delete a topic's offsets with it.
func (r *reader) announce(ctx context.Context) (remadeAt int64, err error) {
	var cluster string
	if r.shape, cluster, err = r.examine(ctx); err != nil {
		return 0, fmt.Errorf("the topic %s: %w", r.topic, err)
	}
	stored, err := r.out.Announce(ctx, r.announcement(r.shape, cluster))
	if slices.ContainsFunc(stored.Unnamed, func(u rulebook.Unnamed) bool { return u.Type == rulebook.AnyType }) && !r.byLog {
		r.out.Log.Warn("an item may give any type, so no rule of its entity can find a step missing: list the item's types")
	}
	if at := time.Unix(int64(stored.RemadeAt), 0); stored.RemadeAt != 0 && time.Since(at) < r.doubtFor {
		r.out.Log.Warn("the topic was made anew, so older keys may lack events", "noticed", at)
	}
	return int64(stored.RemadeAt), err
}

// examine fails early for wrong settings.
func (s *Source) examine(ctx context.Context) (found shape, cluster string, err error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	client, err := kgo.NewClient(append(slices.Clip(s.connection), kgo.RetryTimeout(startTimeout/5))...)
	if err != nil {
		return shape{}, "", err
	}
	defer client.Close()
	if found, err = fetchShape(ctx, client, s.topic); err == nil {
		cluster, err = fetchCluster(ctx, client)
	}
	if err == nil && s.byLog {
		err = checkNotCompacted(ctx, client, s.topic)
	}
	if errors.Is(err, io.EOF) {
		err = fmt.Errorf("a broker closed the connection, as it does if tls or sasl is missing or wrong: %w", err)
	}
	return found, cluster, err
}

func (r *reader) consume(ctx context.Context) error {
	var committer sync.WaitGroup
	defer committer.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	committer.Go(func() { r.members.commitUntilDone(ctx, r.client) })
	lookups, err := kgo.NewClient(r.connection...) // the other's fetches wait for new records, and would hold these up
	if err != nil {
		return err
	}
	defer lookups.Close()
	r.serve(ctx, lookups, r.logOf(r.shape), func(err error) {
		r.warned.Do(func() { r.out.Log.Warn("a record that a program follows can't be fetched", "cause", err) })
	})
	r.out.Log.Info("reading a topic", "topic", r.topic, "partitions", r.shape.Partitions, "group", r.group)
	for {
		fetches := r.client.PollFetches(ctx)
		// These are the spells that the records belong to. From here on, a rebalance need not wait for the cluster.
		partitions := r.members.partitions()
		r.client.AllowRebalance()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err := r.take(ctx, fetches, partitions); err != nil {
			return err
		}
	}
}

func (r *reader) preview(ctx context.Context) error {
	partitions := map[int32]*partition{}
	for number := range int32(r.shape.Partitions) {
		partitions[number] = resume(0, nil)
	}
	for left := r.out.Preview; left > 0; {
		patience, cancel := context.WithTimeout(ctx, previewPatience)
		fetches := r.client.PollRecords(patience, left)
		cancel()
		if ctx.Err() != nil || errors.Is(fetches.Err0(), context.DeadlineExceeded) {
			break
		}
		left -= fetches.NumRecords()
		if err := r.take(ctx, fetches, partitions); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (r *reader) take(ctx context.Context, fetches kgo.Fetches, partitions map[int32]*partition) (err error) {
	if n := fetches.NumRecords(); n > 0 && r.byLog {
		err = r.refreshShape(ctx, n >= busyPoll)
	}
	fetches.EachError(func(_ string, number int32, failure error) { err = cmp.Or(err, r.weigh(failure, partitions[number])) })
	fetches.EachPartition(func(fetched kgo.FetchTopicPartition) {
		switch p := partitions[fetched.Partition]; {
		case err != nil || len(fetched.Records) == 0:
		case p == nil:
			err = fmt.Errorf("records came from partition %d of %s, which is not assigned", fetched.Partition, r.topic)
		default:
			err = r.send(ctx, &fetched.FetchPartition, p)
		}
	})
	return err
}

// refreshShape asks after each fetch, so that no record from after a change of partitions is taken for one from before it.
func (r *reader) refreshShape(ctx context.Context, busy bool) error {
	for ; ctx.Err() == nil; busy = false {
		if !busy {
			time.Sleep(shapeInterval - time.Since(r.askedAt))
		}
		r.askedAt = time.Now()
		now, err := fetchShape(ctx, r.client, r.topic)
		switch {
		case err == nil && now.Topic != r.shape.Topic:
			err = kerr.UnknownTopicID
		case err == nil:
			if now != r.shape {
				r.client.ForceMetadataRefresh()
			}
			r.shape = now
			return nil
		}
		if err := r.weigh(err, nil); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// weigh returns a failure if it needs an operator. The client tries again after any other.
func (r *reader) weigh(failure error, p *partition) error {
	for _, final := range []error{kerr.TopicAuthorizationFailed, kerr.GroupAuthorizationFailed, kerr.SaslAuthenticationFailed, kerr.InvalidSessionTimeout, kerr.UnknownTopicID} {
		if errors.Is(failure, final) {
			return fmt.Errorf("the topic %s: %w", r.topic, failure)
		}
	}
	if _, truncated := errors.AsType[*kgo.ErrDataLoss](failure); truncated && p != nil {
		p.rereading = true
	}
	r.warned.Do(func() { r.out.Log.Warn("reading the topic failed, and goes on", "cause", failure) })
	return nil
}

func (r *reader) send(ctx context.Context, fetched *kgo.FetchPartition, p *partition) error {
	if cause, lost := p.findBreak(fetched, r.shape); cause != "" {
		r.lost.Add(float64(lost))
		r.reportBreak(fetched.Records[0], cause)
	}
	p.process = processOf(r.logOf(r.shape), fetched.Partition)
	batch, inDoubt := delivery.NewBatch(), p.inDoubt(r.doubtFor)
	add := func(e *event.Event) { batch.Add(e, r.byLog) }
	broke := func(at *kgo.Record, cause string) {
		p.noteBreak()
		r.reportBreak(at, cause)
		inDoubt = true
	}
	for i, record := range fetched.Records {
		if p.diverges(record) {
			broke(record, "the broker has lost the end of its log")
		}
		if !record.Attrs.IsControl() {
			r.out.Records.Inc()
			unmarked, failure := r.translate(record, p, inDoubt, add)
			if failure != nil {
				r.out.Reject(nameOf(record), failure, contentOf(record))
			}
			if unmarked {
				broke(record, "the key of a record can't be told")
			}
		}
		if batch.Full() || i == len(fetched.Records)-1 {
			p.sent(batch.Done(), record)
			if err := r.out.Send(ctx, batch); err != nil {
				return err
			}
			batch = delivery.NewBatch()
		}
	}
	return nil
}

func (r *reader) reportBreak(at *kgo.Record, cause string) {
	r.breaks.Inc()
	r.broken.Do(func() { r.out.Log.Warn("a partition's older keys may lack events", "at", nameOf(at), "cause", cause) })
}
