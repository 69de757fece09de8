package kafka

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"rove.example/rove/internal/model/causal"
)

const (
	lookupBytes   = 256 << 10
	lookupTimeout = 3 * time.Second
	// leaderAge is for how long a lookup trusts what it knows of a partition's leader.
	leaderAge = time.Second
)

// fetchFrom returns some records from an offset on, or none if the log does not have that offset.
func fetchFrom(ctx context.Context, client *kgo.Client, from causal.Record) ([]*kgo.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	id, leader, err := findLeader(ctx, client, from)
	if err != nil {
		return nil, err
	}
	request, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	partition.Partition, partition.FetchOffset, partition.PartitionMaxBytes = from.Partition, from.Offset, lookupBytes
	request.Topics = []kmsg.FetchRequestTopic{{Topic: from.Topic, TopicID: id, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	response, err := request.RequestWith(ctx, client.Broker(int(leader)))
	if err != nil {
		return nil, err
	}
	if len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
		return nil, errors.Join(kerr.UnknownTopicOrPartition, kerr.ErrorForCode(response.ErrorCode))
	}
	options := kgo.ProcessFetchPartitionOpts{Topic: from.Topic, Partition: from.Partition, Offset: from.Offset}
	fetched, _ := kgo.ProcessFetchPartition(options, &response.Topics[0].Partitions[0], decompressor, nil)
	if errors.Is(fetched.Err, kerr.OffsetOutOfRange) {
		return nil, nil
	}
	return fetched.Records, fetched.Err
}

var decompressor = kgo.DefaultDecompressor()

func findLeader(ctx context.Context, client *kgo.Client, r causal.Record) (topicID [16]byte, leader int32, err error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &r.Topic}}
	response, err := client.RequestCachedMetadata(ctx, request, leaderAge)
	if err != nil {
		return topicID, 0, err
	}
	for _, t := range response.Topics {
		if i := slices.IndexFunc(t.Partitions, func(p kmsg.MetadataResponseTopicPartition) bool { return p.Partition == r.Partition }); i >= 0 {
			return t.TopicID, t.Partitions[i].Leader, nil
		}
	}
	return topicID, 0, kerr.UnknownTopicOrPartition
}
