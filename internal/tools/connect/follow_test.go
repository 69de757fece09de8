package connect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
)

func nameOf(r *kgo.Record) string {
	return client.KafkaRecord(r.Topic, r.Partition, r.Offset, r.Timestamp)
}

// The other languages' tests have the same text.
func TestTheTokenOfARecord(t *testing.T) {
	if got := client.KafkaRecord("orders", 3, 42, time.UnixMilli(1_700_000_000_000)); got != "r2.AgFAP2thZmthOm9yZGVycy8zLzE3MDAwMDAwMDAwMDA_NDIC6FgezQ" {
		t.Error(got)
	}
}

func TestAProgramFollowsTheRecordThatItNames(t *testing.T) {
	t.Parallel()
	for settings, absent := range map[string]string{"order: tokens": "inconclusive", "order: tokens, followed: true": "violated"} {
		t.Run(settings, func(t *testing.T) {
			cluster, kafka := localtest.Start(t, mixedRules), connecttest.StartKafka(t, 1)
			gone, named, silent, replaced := step("gone", 1), step("named", 1), step("silent", 0), step("replaced", 1)
			for _, r := range []*kgo.Record{gone, named, silent, replaced} {
				produce(t, kafka.Client(), withToken(r, ""))
			}
			check(t, kafka.DeleteRecords(connecttest.Topic, 0, 1))
			replaced.Timestamp = replaced.Timestamp.Add(-time.Hour)
			connecttest.Start(t, typedStepsOf(kafka, settings), cluster.URLs()...)
			kafka.AwaitCommitted()

			rove := service(t, cluster)
			for _, r := range []*kgo.Record{gone, named, silent, replaced} {
				rove.Emit(rove.Import(t.Context(), nameOf(r)), "parcel", string(r.Key), "handled")
			}
			flow := rove.Import(t.Context(), nameOf(named))
			rove.Emit(flow, "parcel", "other", "handled")
			produce(t, kafka.Client(), withToken(step("named", 2), rove.Export(flow)))
			wantOutcomes(t, cluster, map[string]string{
				"named": "satisfied satisfied", "silent": absent, "other": absent, "gone": "inconclusive", "replaced": "inconclusive",
			})
		})
	}
}

// Both connectors use one node, and the one that has claimed the topic's name last is killed.
func TestAnyConnectorAnswersForAnyRecord(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, mixedRules), connecttest.StartKafka(t, 6)
	var last *connecttest.Connector
	for members := 1; members <= 2; members++ {
		last = connecttest.Start(t, typedStepsOf(kafka, "order: tokens, followed: true"), cluster.URLs()[0])
		await(t, "a connector to join", func() bool { g := kafka.GroupInfo("rove"); return g != nil && len(g.Members) == members })
	}
	rove, producer, want := service(t, cluster), kafka.Client(), map[string]string{}
	for round := range 20 {
		var records []*kgo.Record
		for i := range 200 {
			records = append(records, withToken(step(fmt.Sprint(round, "-", i), 1), ""))
		}
		produce(t, producer, records...)
		for _, r := range records {
			want[string(r.Key)] = "satisfied"
			rove.Emit(rove.Import(t.Context(), nameOf(r)), "parcel", string(r.Key), "handled")
		}
		if check(t, rove.Flush(t.Context())); round == 10 {
			last.Crash()
			kafka.ShufflePartitionLeaders()
		}
	}
	wantOutcomes(t, cluster, want)
}

func TestNoMappingAnswersForARecordThatAnotherHasRead(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, mixedRules), connecttest.StartKafka(t, 1)
	mapping := stepsOf(kafka, "order: tokens, followed: true")
	before, after := withToken(step("before", 1), ""), withToken(step("after", 1), "")
	produce(t, kafka.Client(), before)
	first := connecttest.Start(t, mapping, cluster.URLs()...)
	kafka.AwaitCommitted()
	connecttest.Start(t, strings.Replace(mapping, "{entity:", `{match: 'key != "before"', entity:`, 1), cluster.URLs()...)
	first.Stop()
	produce(t, kafka.Client(), withToken(step("before", 2), ""))
	kafka.AwaitCommitted()
	produce(t, kafka.Client(), after)

	rove := service(t, cluster)
	for _, r := range []*kgo.Record{before, after} {
		rove.Emit(rove.Import(t.Context(), nameOf(r)), "parcel", string(r.Key), "handled")
	}
	wantOutcomes(t, cluster, map[string]string{"before": "inconclusive", "after": "satisfied"})
}

func TestAnAnswerNamesNoEventThatAnEarlierMappingLeftOut(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, "{entity: parcel, rules: [{name: kept, when: shipped, forbid: seized}]}"), connecttest.StartKafka(t, 1)
	mapping, silent := typedStepsOf(kafka, "order: log, followed: true"), step("P", 0)
	produce(t, kafka.Client(), step("P", 1))
	first := connecttest.Start(t, strings.Replace(mapping, "value.n == 1", "value.n < 0", 1), cluster.URLs()...)
	kafka.AwaitCommitted()
	first.Stop()
	produce(t, kafka.Client(), step("other", 0))
	connecttest.Start(t, mapping, cluster.URLs()...)
	kafka.AwaitCommitted()
	produce(t, kafka.Client(), silent)

	rove := service(t, cluster)
	flow := rove.Import(t.Context(), nameOf(silent))
	rove.Emit(flow, "parcel", "P", "seized")
	rove.Emit(flow, "parcel", "P", "shipped")
	wantOutcomes(t, cluster, map[string]string{"P": "violated"})
}
