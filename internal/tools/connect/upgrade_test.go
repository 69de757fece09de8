package connect_test

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
)

// afterUpgrade judges the second step of the key P, which must not follow a first one.
// It starts from what release 4e200e32 has left of a source to which P's first step gave no event.
func afterUpgrade(t *testing.T) verdict.Outcome {
	cluster, kafka := localtest.Start(t, "{entity: parcel, rules: [{name: r, when: step, forbid: first}]}"), connecttest.StartKafka(t, 1)
	client := kafka.Client()
	produce(t, client, step("P", 1), step("P", 2))
	brokers, err := kmsg.NewPtrMetadataRequest().RequestWith(t.Context(), client)
	check(t, err)
	id := fmt.Sprintf("%x", brokers.Topics[0].TopicID[:4])
	_, err = cluster.Nodes[0].Client().Announce(t.Context(), schema.Announcement{Connector: rulebook.Connector{
		Name: "rove/orders@" + *brokers.ClusterID, Log: "orders." + id + "/", Ordered: true,
		Unnamed: []rulebook.Unnamed{{Entity: "parcel", Type: "first"}, {Entity: "parcel", Type: "step"}},
	}})
	check(t, err)
	commit := kmsg.NewPtrOffsetCommitRequest()
	commit.Group, commit.Topics = "rove", []kmsg.OffsetCommitRequestTopic{{
		Topic: connecttest.Topic, TopicID: brokers.Topics[0].TopicID,
		Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 1, Metadata: new(`{"offset":1,"topic":"` + id + `","partitions":1}`)}},
	}}
	_, err = commit.RequestWith(t.Context(), client)
	check(t, err)
	connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.URLs()...)
	return connecttest.Verdicts(t, cluster, 1)[0].Outcome
}

// That release left no word of its mapping, so any might have been widened.
func TestAMatchThatIsWidenedInAnUpgradeIsABreak(t *testing.T) {
	t.Parallel()
	if got := afterUpgrade(t); got != verdict.Inconclusive {
		t.Errorf("the verdict is %v", got)
	}
}
