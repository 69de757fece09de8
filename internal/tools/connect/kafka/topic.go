package kafka

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// shape is what decides where a key's records are.
type shape struct {
	// Topic is the start of the topic's id, which tells it from others of its name.
	Topic      string `json:"topic"`
	Partitions int    `json:"partitions"`
}

func (s shape) numbers() (all []int32) {
	for number := range int32(s.Partitions) {
		all = append(all, number)
	}
	return all
}

// description is what the brokers say of a topic.
type description struct {
	shape
	epochs map[int32]int32 // of the leaders, by partition
	copies int             // the fewest that a partition has
}

// describe asks a broker, and no cache.
func describe(ctx context.Context, client *kgo.Client, topic string) (description, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &topic}}
	response, err := request.RequestWith(ctx, client)
	if err != nil {
		return description{}, err
	}
	if len(response.Topics) != 1 {
		return description{}, kerr.UnknownTopicOrPartition
	}
	t := &response.Topics[0]
	d := description{shape{hex.EncodeToString(t.TopicID[:4]), len(t.Partitions)}, map[int32]int32{}, math.MaxInt}
	for _, p := range t.Partitions {
		d.epochs[p.Partition], d.copies = p.LeaderEpoch, min(d.copies, len(p.Replicas))
	}
	return d, kerr.ErrorForCode(t.ErrorCode)
}

// fetchCluster returns the id of the brokers' cluster.
func fetchCluster(ctx context.Context, client *kgo.Client) (string, error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{}
	response, err := request.RequestWith(ctx, client)
	if err != nil || response.ClusterID == nil {
		return "", err
	}
	return *response.ClusterID, nil
}

// checkSettings refuses a topic from the middle of which records can vanish unseen. It reports whether an election may lose a log's end.
func checkSettings(ctx context.Context, client *kgo.Client, topic string, copies int) (fragile bool, _ error) {
	const policy, inSync, unclean = "cleanup.policy", "min.insync.replicas", "unclean.leader.election.enable"
	request := kmsg.NewPtrDescribeConfigsRequest()
	request.Resources = []kmsg.DescribeConfigsRequestResource{{ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic, ConfigNames: []string{policy, inSync, unclean}}}
	response, err := request.RequestWith(ctx, client)
	if err != nil {
		return false, err
	}
	settings := map[string]string{}
	for _, resource := range response.Resources {
		if err := kerr.ErrorForCode(resource.ErrorCode); err != nil {
			return false, fmt.Errorf("order: log needs the right to read its %s (DescribeConfigs): %w", policy, err)
		}
		for _, config := range resource.Configs {
			settings[config.Name] = *cmp.Or(config.Value, new(string))
		}
	}
	if strings.Contains(settings[policy], "compact") {
		return false, errors.New("it is compacted, so its log is not each key's whole history: use order: tokens, or a topic with cleanup.policy=delete")
	}
	return copies < 2 || settings[inSync] == "1" || settings[unclean] == "true", nil
}

// committed is what a group has for a partition.
type committed struct {
	// offset is negative if it has none.
	offset int64
	// ours says that a connector has set it.
	ours bool
}

func committedIn(response *kmsg.OffsetFetchResponse, topic string) map[int32]committed {
	all := map[int32]committed{}
	for _, t := range response.Topics {
		for _, p := range t.Partitions {
			if t.Topic == topic {
				c := parseCursor(*cmp.Or(p.Metadata, new(string)))
				all[p.Partition] = committed{p.Offset, c != nil && c.Offset == p.Offset}
			}
		}
	}
	return all
}
