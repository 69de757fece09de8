package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"rove.example/rove/internal/tools/connect/delivery"
)

const (
	lookupBytes   = 256 << 10
	lookupTimeout = 3 * time.Second
	// remoteWait is how long a broker may take to read from its remote tier.
	remoteWait = 2 * time.Second
	// leaderAge is for how long a lookup trusts what it knows of a partition's leader.
	leaderAge = time.Second
	// In a request for offsets, these times stand for a log's end and its start.
	latest, earliest = -1, -2
)

// partitionLog is a partition as the brokers have it now, with its aborted records and its markers.
type partitionLog interface {
	// from returns some records from an offset on, or none if the log ends before it.
	from(ctx context.Context, offset int64) ([]*kgo.Record, error)
	// at returns the record at an offset, or nil.
	at(ctx context.Context, offset int64) (*kgo.Record, error)
	start(ctx context.Context) (int64, error)
	end(ctx context.Context) (int64, error)
}

// brokerLog is the partitionLog that asks a partition's leader.
type brokerLog struct {
	client    *kgo.Client
	topic     string
	partition int32
}

func (l brokerLog) from(ctx context.Context, offset int64) ([]*kgo.Record, error) {
	for {
		records, next, err := l.fetch(ctx, offset, lookupBytes)
		if errors.Is(err, kerr.OffsetOutOfRange) {
			next, err = l.start(ctx)
		} else if err == nil && next <= offset { // a new leader's fetches may end early, but it gives no end until it is sure
			var end int64
			if end, err = l.end(ctx); err == nil && end > offset && delivery.Rest(ctx, checkInterval) {
				continue
			}
			err = cmp.Or(err, ctx.Err())
		}
		if err != nil || len(records) > 0 || next <= offset {
			return records, err
		}
		offset = next // past deleted records, or batches that compaction has emptied
	}
}

func (l brokerLog) at(ctx context.Context, offset int64) (record *kgo.Record, err error) {
	records, _, err := l.fetch(ctx, offset, 1) // which gives one batch
	if len(records) > 0 && records[0].Offset == offset {
		record = records[0]
	} else if errors.Is(err, kerr.OffsetOutOfRange) {
		err = nil
	}
	return record, err
}

func (l brokerLog) start(ctx context.Context) (int64, error) {
	found, err := fetchOffsets(ctx, l.client, l.topic, earliest, l.partition)
	return found[l.partition], err
}

func (l brokerLog) end(ctx context.Context) (int64, error) {
	found, err := fetchOffsets(ctx, l.client, l.topic, latest, l.partition)
	return found[l.partition], err
}

// fetch gives no records only at the log's end, or past batches that are empty. A broker also gives none to a client
// that is over its quota, and when a read from its remote tier times out.
func (l brokerLog) fetch(ctx context.Context, offset int64, bytes int32) (_ []*kgo.Record, next int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout+remoteWait)
	defer cancel()
	id, leader, err := l.findLeader(ctx)
	if err != nil {
		return nil, 0, err
	}
	request, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	partition.Partition, partition.FetchOffset, partition.PartitionMaxBytes = l.partition, offset, bytes
	request.Topics = []kmsg.FetchRequestTopic{{Topic: l.topic, TopicID: id, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	request.MaxWaitMillis = int32(remoteWait.Milliseconds()) // it asks for no least size, so only a remote tier waits
	options := kgo.ProcessFetchPartitionOpts{Topic: l.topic, Partition: l.partition, Offset: offset, KeepControlRecords: true}
	for {
		response, err := request.RequestWith(ctx, l.client.Broker(int(leader)))
		if err == nil {
			err = kerr.ErrorForCode(response.ErrorCode)
		}
		if err != nil {
			return nil, 0, err
		}
		if len(response.Topics) == 1 && len(response.Topics[0].Partitions) == 1 {
			fetched, next := kgo.ProcessFetchPartition(options, &response.Topics[0].Partitions[0], decompressor, nil)
			if fetched.Err != nil || next > offset || fetched.HighWatermark <= offset {
				return fetched.Records, next, fetched.Err
			}
		}
		if !delivery.Rest(ctx, max(time.Duration(response.ThrottleMillis)*time.Millisecond, checkInterval)) {
			return nil, 0, fmt.Errorf("the broker gives no records at %s/%d@%d, as when it throttles this client or its remote tier is slow", l.topic, l.partition, offset)
		}
	}
}

var decompressor = kgo.DefaultDecompressor()

func (l brokerLog) findLeader(ctx context.Context) (topicID [16]byte, leader int32, err error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &l.topic}}
	response, err := l.client.RequestCachedMetadata(ctx, request, leaderAge)
	if err != nil {
		return topicID, 0, err
	}
	for _, t := range response.Topics {
		if i := slices.IndexFunc(t.Partitions, func(p kmsg.MetadataResponseTopicPartition) bool { return p.Partition == l.partition }); i >= 0 {
			return t.TopicID, t.Partitions[i].Leader, nil
		}
	}
	return topicID, 0, kerr.UnknownTopicOrPartition
}

// fetchOffsets returns the latest or earliest offsets of some partitions. With an error it lacks some.
func fetchOffsets(ctx context.Context, client *kgo.Client, topic string, which int64, partitions ...int32) (map[int32]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: topic}}
	for _, number := range partitions {
		partition := kmsg.NewListOffsetsRequestTopicPartition()
		partition.Partition, partition.Timestamp = number, which
		request.Topics[0].Partitions = append(request.Topics[0].Partitions, partition)
	}
	response, err := request.RequestWith(ctx, client)
	if response == nil {
		return nil, err
	}
	found := map[int32]int64{}
	for _, t := range response.Topics {
		for _, p := range t.Partitions {
			if err = cmp.Or(err, kerr.ErrorForCode(p.ErrorCode)); p.ErrorCode == 0 {
				found[p.Partition] = p.Offset
			}
		}
	}
	if err == nil && len(found) < len(partitions) {
		err = kerr.UnknownTopicOrPartition
	}
	return found, err
}
