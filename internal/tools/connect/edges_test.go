package connect_test

import (
	"cmp"
	"context"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
)

const mixedRules = `
entity: parcel
rules:
  - {name: record-first, when: (handled | step), require: first}
  - {name: paid-first, when: released, require: paid}
`

func typedStepsOf(kafka *connecttest.Kafka, settings string) string {
	return fmt.Sprintf(`
- kafka: {brokers: %q, topic: orders, %s}
  events:
    - {match: value.n == 1, entity: parcel, key: value.id, type: '"first"'}
    - {match: value.n > 1, entity: parcel, key: value.id, type: '"step"'}
`, kafka.Brokers, settings)
}

func withToken(r *kgo.Record, token string) *kgo.Record {
	r.Headers = []kgo.RecordHeader{{Key: client.HeaderName, Value: []byte(token)}}
	return r
}

func service(t *testing.T, cluster *local.Cluster) *client.Client {
	t.Helper()
	rove, err := client.New(client.Options{Nodes: cluster.URLs()})
	check(t, err)
	t.Cleanup(func() { _ = rove.Close(context.Background()) })
	return rove
}

func TestAnEdgeThatNoTokenHasGivesNoViolation(t *testing.T) {
	t.Parallel()
	for order, twoRecords := range map[string]string{"tokens": "inconclusive", "log": "satisfied"} {
		t.Run(order, func(t *testing.T) {
			cluster, kafka := localtest.Start(t, mixedRules), connecttest.StartKafka(t, 1)
			produce(t, kafka.Client(), withToken(step("records", 1), ""), withToken(step("records", 2), ""), withToken(step("after", 1), ""))
			c := connecttest.Start(t, typedStepsOf(kafka, "order: "+order), cluster.URLs()...)
			kafka.AwaitCommitted()
			c.Stop()

			// The doubt outlasts the connector, and holds for later rules.
			_, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte(mixedRules+"# again\n"))
			check(t, err)
			produce(t, kafka.Client(), withToken(step("ahead", 1), ""))
			rove := service(t, cluster)
			for key, eventType := range map[string]string{"after": "handled", "ahead": "handled", "unpaid": "released"} {
				rove.Emit(rove.Import(t.Context()), "parcel", key, eventType)
			}
			wantOutcomes(t, cluster, map[string]string{"records": twoRecords, "after": "inconclusive", "ahead": "inconclusive", "unpaid": "violated"})
		})
	}
}

func TestOnlyAConnectorsFirstStartBringsDoubtTowardsItsRecords(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, mixedRules), connecttest.StartKafka(t, 1)
	produce(t, kafka.Client(), step("P", 1))
	rove := service(t, cluster)
	rove.Emit(rove.Import(t.Context()), "parcel", "P", "handled")
	if early := connecttest.Verdicts(t, cluster, 1)[0]; early.Outcome != verdict.Violated {
		t.Errorf("with no connector yet, the verdict is %+v", early)
	}

	connecttest.Start(t, typedStepsOf(kafka, "order: log"), cluster.URLs()...)
	kafka.AwaitCommitted()
	rove.Emit(rove.Import(t.Context()), "parcel", "P", "handled")
	if later := connecttest.Verdicts(t, cluster, 2)[1]; later.Outcome != verdict.Inconclusive {
		t.Errorf("the same key's next verdict is %+v", later)
	}
}

func TestAnEventBeforeItsConnectorsFirstStartMisleadsNoLaterTrigger(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, "{entity: parcel, rules: [{name: direct, when: released, require: paid -> not first -> handled}]}")
	kafka, rove := connecttest.StartKafka(t, 1), service(t, cluster)
	ctx := rove.Import(t.Context())
	rove.Emit(ctx, "parcel", "P", "paid")
	produce(t, kafka.Client(), withToken(step("P", 1), rove.Export(ctx)))
	rove.Emit(ctx, "parcel", "P", "handled") // as the record's consumer
	check(t, rove.Flush(ctx))

	connecttest.Start(t, typedStepsOf(kafka, "order: tokens"), cluster.URLs()...)
	kafka.AwaitCommitted()
	rove.Emit(ctx, "parcel", "P", "released")
	wantOutcomes(t, cluster, map[string]string{"P": "inconclusive"})
}

func TestALibrarysEventMayFollowASpan(t *testing.T) {
	t.Parallel()
	cluster, address := localtest.Start(t, mixedRules), connecttest.Address(t)
	connecttest.Start(t, fmt.Sprintf(`[{otlp: {listen: %q}, events: [{entity: parcel, key: attrs.id, type: '"first"'}]}]`, address), cluster.URLs()...)
	awaitListeners(t, address)
	rove := service(t, cluster)
	rove.Emit(rove.Import(t.Context()), "parcel", "traced", "handled")
	rove.Emit(rove.Import(t.Context()), "parcel", "unpaid", "released")
	wantOutcomes(t, cluster, map[string]string{"traced": "inconclusive", "unpaid": "violated"})
}

// Brokers delete a topic's offsets with it, but may keep some for a while.
func TestATopicThatIsMadeAnewUnseenIsABreak(t *testing.T) {
	t.Parallel()
	for name, keeps := range map[string]bool{"with its offsets": true, "without them": false} {
		t.Run(name, func(t *testing.T) {
			cluster, kafka := localtest.Start(t, countingRules+"    unordered: ignore"), connecttest.StartKafka(t, 1)
			read := func(records ...*kgo.Record) {
				produce(t, kafka.Client(), records...)
				defer connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...).Stop()
				kafka.AwaitCommitted()
			}
			read(step("old", 1))
			old := kafka.GroupInfo("rove").Commits[connecttest.Topic][0]
			remakeTopic(t, kafka)
			if keeps {
				commit(t, kafka, old.Offset, &old.Metadata)
			}
			read(step("new", 1), step("old", 2), step("new", 2), step("new", 4))
			wantOutcomes(t, cluster, map[string]string{"old": "inconclusive satisfied", "new": "satisfied satisfied violated"})
		})
	}
}

func remakeTopic(t *testing.T, kafka *connecttest.Kafka) {
	t.Helper()
	group, deletion, creation := kmsg.NewPtrDeleteGroupsRequest(), kmsg.NewPtrDeleteTopicsRequest(), kmsg.NewPtrCreateTopicsRequest()
	group.Groups, deletion.Topics = []string{"rove"}, []kmsg.DeleteTopicsRequestTopic{{Topic: new(connecttest.Topic)}}
	creation.Topics = []kmsg.CreateTopicsRequestTopic{{Topic: connecttest.Topic, NumPartitions: 1, ReplicationFactor: 1}}
	var failure error
	for _, request := range []kmsg.Request{group, deletion, creation} {
		_, err := kafka.Client().Request(t.Context(), request)
		failure = cmp.Or(failure, err)
	}
	check(t, failure)
}

func commit(t *testing.T, kafka *connecttest.Kafka, offset int64, metadata *string) {
	t.Helper()
	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group, request.Topics = "rove", []kmsg.OffsetCommitRequestTopic{{
		Topic: connecttest.Topic, TopicID: kafka.TopicInfo(connecttest.Topic).TopicID,
		Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset, LeaderEpoch: -1, Metadata: metadata}},
	}}
	_, err := request.RequestWith(t.Context(), kafka.Client())
	if check(t, err); kafka.Committed(0) != offset {
		t.Fatal("the offset was not committed")
	}
}
