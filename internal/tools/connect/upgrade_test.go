package connect_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/localtest"
)

// afterUpgrade judges the second step of the key P, which must not follow a first one.
// It starts from what release 4e200e32 has left of a source of some entity, to which the first step of some key gave no event.
func afterUpgrade(t *testing.T, entity, skipped string) verdict.Outcome {
	cluster, kafka := localtest.Start(t, "{entity: parcel, rules: [{name: r, when: step, forbid: first}]}"), connecttest.StartKafka(t, 1)
	client := kafka.Client()
	produce(t, client, step(skipped, 1), step("P", 2))
	brokers, err := kmsg.NewPtrMetadataRequest().RequestWith(t.Context(), client)
	check(t, err)
	id := fmt.Sprintf("%x", brokers.Topics[0].TopicID[:4])
	_, err = cluster.Nodes[0].Client().Announce(t.Context(), schema.Announcement{Connector: rulebook.Connector{
		Name: "rove/orders@" + *brokers.ClusterID, Log: "orders." + id + "/", Ordered: true,
		Unnamed: []rulebook.Unnamed{{Entity: entity, Type: "first"}, {Entity: entity, Type: "step"}},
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

func TestOnlyAnUpgradeThatChangesTheTypesIsABreak(t *testing.T) {
	t.Parallel()
	for entity, want := range map[string]verdict.Outcome{"parcel": verdict.Satisfied, "invoice": verdict.Inconclusive} {
		if got := afterUpgrade(t, entity, "other"); got != want {
			t.Errorf("after a source of the entity %s, the verdict is %v", entity, got)
		}
	}
}

func TestAMatchThatIsWidenedInAnUpgradeIsABreak(t *testing.T) {
	t.Parallel()
	var broken error
	if afterUpgrade(t, "parcel", "P") == verdict.Satisfied {
		broken = errors.New("a violation has passed")
	}
	known.Bug(t, broken, "has passed")
}
