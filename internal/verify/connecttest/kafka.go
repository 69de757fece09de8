package connecttest

import (
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
)

// Topic is the one that Kafka starts with.
const Topic = "orders"

// Kafka is franz-go's imitation of three brokers.
type Kafka struct {
	*kfake.Cluster
	// Brokers has their addresses, with commas between.
	Brokers string
	t       testing.TB
}

// StartKafka runs the brokers until the test ends.
func StartKafka(t testing.TB, partitions int32, options ...kfake.Opt) *Kafka {
	t.Helper()
	cluster, err := kfake.NewCluster(append(options, kfake.SeedTopics(partitions, Topic))...)
	Check(t, err)
	t.Cleanup(cluster.Close)
	return &Kafka{cluster, strings.Join(cluster.ListenAddrs(), ","), t}
}

// Client returns a client that produces to Topic.
func (k *Kafka) Client(options ...kgo.Opt) *kgo.Client {
	k.t.Helper()
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(k.ListenAddrs()...), kgo.DefaultProduceTopic(Topic))...)
	Check(k.t, err)
	k.t.Cleanup(client.Close)
	return client
}

// Committed returns the default group's offset in a partition of Topic.
func (k *Kafka) Committed(partition int32) int64 {
	if group := k.GroupInfo("rove"); group != nil {
		return group.Commits[Topic][partition].Offset
	}
	return 0
}

// AwaitCommitted waits until that group stands at the end of every partition.
func (k *Kafka) AwaitCommitted() {
	k.t.Helper()
	Await(k.t, "all offsets to be committed", func() bool {
		return !slices.ContainsFunc(k.PartitionInfos(Topic), func(p *kfake.PartitionInfo) bool { return k.Committed(p.Partition) != p.HighWatermark })
	})
}
