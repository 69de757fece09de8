package connect_test

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
)

var check, await = connecttest.Check, connecttest.Await

const countingRules = `
entity: parcel
rules:
  - name: counted
    when: (first | step) as s
    assert: count("*") == s.n
`

func stepsOf(kafka *connecttest.Kafka, settings string) string {
	return fmt.Sprintf(`
- kafka: {brokers: %q, topic: orders, %s}
  events:
    - {entity: parcel, key: value.id, type: 'value.n == 1 ? "first" : "step"', attrs: {n: value.n}}
`, kafka.Brokers, settings)
}

func step(key string, n int) *kgo.Record {
	return kgo.KeyStringRecord(key, fmt.Sprintf(`{"id":%q,"n":%d}`, key, n))
}

func produce(t *testing.T, producer *kgo.Client, records ...*kgo.Record) {
	t.Helper()
	check(t, producer.ProduceSync(t.Context(), records...).FirstErr())
}

// wantOutcomes checks all of a cluster's verdicts. Each key has their outcomes, sorted and with spaces between.
func wantOutcomes(t *testing.T, cluster *local.Cluster, want map[string]string) {
	t.Helper()
	count, got := 0, map[string]string{}
	for _, outcomes := range want {
		count += len(strings.Fields(outcomes))
	}
	all := connecttest.Verdicts(t, cluster, count)
	slices.SortFunc(all, func(a, b verdict.Verdict) int { return cmp.Compare(a.Outcome.String(), b.Outcome.String()) })
	for _, v := range all {
		got[v.Key] = strings.TrimSpace(got[v.Key] + " " + v.Outcome.String())
	}
	if !maps.Equal(got, want) {
		t.Errorf("got  %q\nwant %q\n%+v", got, want, all)
	}
}

func TestARecordFollowsTheTokenInItsHeader(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, "entity: parcel\nrules: [{name: paid-first, when: first, require: paid}]"), connecttest.StartKafka(t, 1)
	rove, err := client.New(client.Options{Nodes: cluster.URLs()})
	check(t, err)
	carrying := func(key, token string) *kgo.Record {
		r := step(key, 1)
		r.Headers = []kgo.RecordHeader{{Key: "rove-context", Value: []byte(token)}}
		return r
	}
	paid := func(key string) string {
		flow := rove.Import(t.Context())
		rove.Emit(flow, "parcel", key, "paid")
		return rove.Export(flow)
	}
	paid("raced")
	produce(t, kafka.Client(), carrying("paid", paid("paid")), carrying("raced", ""), carrying("unpaid", paid("other")),
		carrying("damaged", paid("damaged")+"x"), step("bare", 1))
	check(t, rove.Close(t.Context()))
	connecttest.Start(t, stepsOf(kafka, "order: tokens"), cluster.URLs()...)
	kafka.AwaitCommitted()
	wantOutcomes(t, cluster, map[string]string{"paid": "satisfied", "raced": "violated", "unpaid": "violated", "damaged": "inconclusive", "bare": "inconclusive"})
}

func TestARecordThatCannotBeMappedIsKeptAndBlocksNothing(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules), connecttest.StartKafka(t, 1)
	produce(t, kafka.Client(),
		step("named", 1), step("spared", 1), kgo.KeyStringRecord("named", `{"id":"named"}`), step("named", 3), step("spared", 2),
		step("unnamed", 1), kgo.KeyStringRecord("unnamed", "\xff{"), step("unnamed", 3), step("later", 1), step("later", 3))
	c := connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...)
	kafka.AwaitCommitted()
	wantOutcomes(t, cluster, map[string]string{
		"named": "inconclusive inconclusive satisfied", "spared": "satisfied satisfied", "unnamed": "inconclusive satisfied", "later": "satisfied violated",
	})
	kept, err := os.ReadFile(filepath.Join(c.Dir, "rove-rejects.jsonl"))
	check(t, err)
	for _, want := range []string{`"orders/0@2","cause":"type: value.n has no value"`, `{\"id\":\"named\"}`, `"orders/0@6","cause":"the value is not JSON"`, `{"base64":"/3s="}`} {
		if !strings.Contains(string(kept), want) {
			t.Errorf("the rejects lack %s:\n%s", want, kept)
		}
	}
	if n := c.Metric("rejected_total"); n != 2 {
		t.Errorf("%v records count as rejected", n)
	}
}

// After each kind of break the key "old" lacks a step. That must not be a violation, for the next connector either.
func TestABreakInTheLogGivesNoWrongVerdict(t *testing.T) {
	t.Parallel()
	for name, cause := range map[string]func(*testing.T, *connecttest.Kafka) (partition int32){
		"deleted records": func(t *testing.T, kafka *connecttest.Kafka) int32 {
			produce(t, kafka.Client(), step("old", 2))
			check(t, kafka.DeleteRecords(connecttest.Topic, 0, 2))
			return 0
		},
		"a moved offset": func(t *testing.T, kafka *connecttest.Kafka) int32 {
			produce(t, kafka.Client(), step("old", 2))
			request := kmsg.NewPtrOffsetCommitRequest()
			request.Group, request.Topics = "rove", []kmsg.OffsetCommitRequestTopic{{
				Topic: connecttest.Topic, TopicID: kafka.TopicInfo(connecttest.Topic).TopicID, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 2, LeaderEpoch: -1}},
			}}
			_, err := request.RequestWith(t.Context(), kafka.Client())
			check(t, err)
			kafka.AwaitCommitted()
			return 0
		},
		"a new partition": func(t *testing.T, kafka *connecttest.Kafka) int32 {
			request := kmsg.NewPtrCreatePartitionsRequest()
			request.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: connecttest.Topic, Count: 2}}
			_, err := request.RequestWith(t.Context(), kafka.Client())
			check(t, err)
			return 1
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, kafka := localtest.Start(t, countingRules+"    unordered: ignore"), connecttest.StartKafka(t, 1)
			read := func(partition int32, records ...*kgo.Record) (breaks float64) {
				for _, r := range records {
					r.Partition = partition
				}
				produce(t, kafka.Client(kgo.RecordPartitioner(kgo.ManualPartitioner())), records...)
				c := connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...)
				defer c.Stop()
				kafka.AwaitCommitted()
				return c.Metric("breaks_total")
			}
			before := read(0, step("old", 1))
			partition := cause(t, kafka)
			at, after := read(partition, step("new", 1), step("new", 3)), read(partition, step("old", 3))
			if before != 0 || at != 1 || after != 0 {
				t.Errorf("the connectors found %v, %v and %v breaks", before, at, after)
			}
			connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...) // which shows that no other partition has "new"
			wantOutcomes(t, cluster, map[string]string{"old": "inconclusive satisfied", "new": "satisfied violated"})
		})
	}
}

func TestAnAbortedTransactionGivesNoEvent(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules), connecttest.StartKafka(t, 1)
	connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.URLs()...)
	producer := kafka.Client(kgo.TransactionalID("shop"))
	for i, n := range []int{1, 2, 2} {
		check(t, producer.BeginTransaction())
		produce(t, producer, step("P", n))
		check(t, producer.EndTransaction(t.Context(), i != 1))
	}
	kafka.AwaitCommitted()
	wantOutcomes(t, cluster, map[string]string{"P": "satisfied satisfied"})
}

func TestOnlyAcknowledgedOffsetsAreCommitted(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, "entity: other\nrules: []"), connecttest.StartKafka(t, 1)
	produce(t, kafka.Client(), step("P", 1), step("P", 2))
	c := connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.URLs()...)
	await(t, "the lag to show", func() bool { return c.Metric("lag_records") == 2 && c.Metric("waiting_events") == 2 })
	time.Sleep(time.Second)
	if offset := kafka.Committed(0); offset != 0 {
		t.Fatalf("offset %d is committed, though the entity has no rules", offset)
	}
	_, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte(countingRules))
	check(t, err)
	kafka.AwaitCommitted()
	wantOutcomes(t, cluster, map[string]string{"P": "satisfied satisfied"})
}
