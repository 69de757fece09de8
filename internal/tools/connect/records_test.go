package connect_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
)

// withItem adds some fields to the item of stepsOf.
func withItem(mapping, fields string) string {
	return strings.Replace(mapping, "{entity:", "{"+fields+", entity:", 1)
}

// starveLookups has the first fetch outside a session at each offset bring no records, as a slow remote tier does, and the second no topic, as a quota does.
func starveLookups(kafka *connecttest.Kafka) {
	var mu sync.Mutex
	tries, ends := map[[2]int64]int{}, map[int32]int64{}
	for _, p := range kafka.PartitionInfos(connecttest.Topic) {
		ends[p.Partition] = p.HighWatermark
	}
	kafka.ControlKey(kmsg.Fetch.Int16(), func(r kmsg.Request) (kmsg.Response, error, bool) {
		kafka.KeepControl()
		request := r.(*kmsg.FetchRequest)
		if request.SessionEpoch > 0 || len(request.Topics) != 1 || len(request.Topics[0].Partitions) != 1 {
			return nil, nil, false
		}
		asked, answer := request.Topics[0].Partitions[0], request.ResponseKind().(*kmsg.FetchResponse)
		mu.Lock()
		defer mu.Unlock()
		place := [2]int64{int64(asked.Partition), asked.FetchOffset}
		switch tries[place]++; tries[place] % 3 {
		case 1:
			p := kmsg.NewFetchResponseTopicPartition()
			p.Partition, p.HighWatermark, p.LastStableOffset, p.LogStartOffset = asked.Partition, ends[asked.Partition], ends[asked.Partition], 0
			answer.Topics = []kmsg.FetchResponseTopic{{Topic: connecttest.Topic, TopicID: request.Topics[0].TopicID, Partitions: []kmsg.FetchResponseTopicPartition{p}}}
		case 2:
			answer.ThrottleMillis = 20
		default:
			return nil, nil, false
		}
		return answer, nil, true
	})
}

func TestAnEmptyFetchHidesNoKeyInTwoPartitions(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules+"    unordered: ignore"), connecttest.StartKafka(t, 2)
	second := step("P", 2)
	second.Partition = 1
	produce(t, kafka.Client(kgo.RecordPartitioner(kgo.ManualPartitioner())), step("P", 1), second)
	starveLookups(kafka)
	connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.URLs()...)
	wantOutcomes(t, cluster, map[string]string{"P": "inconclusive inconclusive"})
}

func TestAnEmptyFetchIsNoBreakAndHidesNoNamedRecord(t *testing.T) {
	t.Parallel()
	cluster, kafka, named := localtest.Start(t, mixedRules), connecttest.StartKafka(t, 1), step("P", 1)
	producer := kafka.Client(kgo.TransactionalID("shop"))
	for _, r := range []*kgo.Record{step("old", 1), step("aborted", 1), named} {
		check(t, producer.BeginTransaction())
		produce(t, producer, r)
		check(t, producer.EndTransaction(t.Context(), string(r.Key) != "aborted"))
	}
	starveLookups(kafka)
	c := connecttest.Start(t, typedStepsOf(kafka, "order: log, followed: true"), cluster.URLs()...)
	kafka.AwaitCommitted()
	rove := service(t, cluster)
	rove.Emit(rove.Import(t.Context(), nameOf(named)), "parcel", "P", "handled")
	if wantOutcomes(t, cluster, map[string]string{"P": "satisfied"}); c.Metric("breaks_total") > 0 {
		t.Error("a break was found")
	}
}

func TestATimeThatCannotBeTrueLetsNoAnswerPass(t *testing.T) {
	t.Parallel()
	const rules = "{entity: parcel, rules: [{name: soon, when: first, expect: step, within: 2s}]}"
	now := time.Now()
	spoilers := map[string]func(time.Time) time.Time{
		"none":         func(time.Time) time.Time { return time.UnixMilli(-1) },
		"seconds":      func(at time.Time) time.Time { return time.UnixMilli(at.Unix()) },
		"microseconds": func(at time.Time) time.Time { return time.UnixMilli(at.UnixMicro()) },
		"a wrong zone": func(at time.Time) time.Time { return at.Add(2 * time.Hour) },
	}
	cluster, kafka, want := localtest.Start(t, rules), connecttest.StartKafka(t, 1), map[string]string{}
	for name, spoil := range spoilers {
		for _, spoilt := range []string{"1", "2", "12"} {
			key := name + spoilt
			want[key] = "inconclusive"
			for n, ago := range []time.Duration{11 * time.Minute, time.Minute} {
				r := step(key, n+1)
				if r.Timestamp = now.Add(-ago); strings.Contains(spoilt, fmt.Sprint(n+1)) {
					r.Timestamp = spoil(r.Timestamp)
				}
				produce(t, kafka.Client(kgo.ProducerLinger(0)), r)
			}
		}
	}
	connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.URLs()...)
	wantOutcomes(t, cluster, want)
}

// The records come together, as when a database's changes are copied after an outage.
func TestAnItemMayNameItsRecordsTime(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, "{entity: parcel, rules: [{name: soon, when: first, expect: step, within: 2s}]}"), connecttest.StartKafka(t, 1)
	connecttest.Start(t, withItem(stepsOf(kafka, "order: log"), "time: value.at"), cluster.URLs()...)
	began, producer := time.Now().Add(-time.Hour), kafka.Client()
	for key, took := range map[string]time.Duration{"timely": time.Second, "late": 3 * time.Second} {
		produce(t, producer, kgo.KeyStringRecord(key, fmt.Sprintf(`{"id":%q,"n":1,"at":%d}`, key, began.UnixMicro())),
			kgo.KeyStringRecord(key, fmt.Sprintf(`{"id":%q,"n":2,"at":%q}`, key, began.Add(took).Format(time.RFC3339Nano))))
	}
	produce(t, producer, step("undated", 1))
	wantOutcomes(t, cluster, map[string]string{"timely": "satisfied", "late": "inconclusive", "undated": "inconclusive"})
}

// The ids fall, so only the offsets give the order. A second connector meets the repeats.
func TestARecordWithItsOwnIDCountsOnce(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules), connecttest.StartKafka(t, 1)
	for _, steps := range [][]int{{1, 2, 3, 2, 3}, {2, 3, 4}} {
		for _, n := range steps {
			produce(t, kafka.Client(), step("P", n))
		}
		c := connecttest.Start(t, withItem(stepsOf(kafka, "order: log"), `id: '[9 - value.n, "#"]'`), cluster.URLs()...)
		kafka.AwaitCommitted()
		c.Stop()
	}
	wantOutcomes(t, cluster, map[string]string{"P": "satisfied satisfied satisfied satisfied"})
}

// No break costs a whole key its verdicts, and a key that lacks a record gets no wrong one.
func TestARecordsOwnSeqGivesItsOrder(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules, "--pending-timeout", "5s"), connecttest.StartKafka(t, 2)
	producer := kafka.Client(kgo.RecordPartitioner(kgo.RoundRobinPartitioner()))
	for _, r := range []*kgo.Record{kgo.StringRecord("a break"), step("P", 2), step("P", 1), step("P", 3), step("P", 2), step("gap", 1), step("gap", 3)} {
		produce(t, producer, r)
	}
	connecttest.Start(t, withItem(stepsOf(kafka, "order: log"), "seq: value.n"), cluster.URLs()...)
	wantOutcomes(t, cluster, map[string]string{"P": "satisfied satisfied satisfied", "gap": "inconclusive inconclusive satisfied"})
}

func TestAKeyStaysWholeThroughARebalance(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules+"    unordered: ignore"), connecttest.StartKafka(t, 1)
	for _, records := range [][]*kgo.Record{
		{step("old", 1), kgo.StringRecord("a break"), step("new", 1), step("broken", 1)},
		{step("old", 3), step("new", 2), step("new", 4), kgo.StringRecord("a break"), step("newer", 1)},
		{step("broken", 3), step("newer", 2)},
	} {
		produce(t, kafka.Client(), records...)
		c := connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...)
		kafka.AwaitCommitted()
		c.Stop()
	}
	wantOutcomes(t, cluster, map[string]string{
		"old": "inconclusive satisfied", "new": "satisfied satisfied violated", "broken": "inconclusive satisfied", "newer": "satisfied satisfied",
	})
}

// The record's entity has no rules while the first mapping tells a program of it, so only the second connector reads it.
func TestNoMappingAnswersForARecordThatAnotherMayYetRead(t *testing.T) {
	t.Parallel()
	const others = "{entity: other, rules: [{name: r, when: handled, require: first}]}"
	cluster, kafka, named := localtest.Start(t, others), connecttest.StartKafka(t, 1), withToken(step("P", 1), "")
	mapping := stepsOf(kafka, "order: tokens, followed: true")
	produce(t, kafka.Client(), named)
	first := connecttest.Start(t, mapping, cluster.URLs()...)
	rove := service(t, cluster)
	flow := rove.Import(t.Context(), nameOf(named))
	rove.Emit(flow, "other", "P", "handled")
	wantOutcomes(t, cluster, map[string]string{"P": "violated"})
	first.Stop()

	_, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte(others+"\n---\n{entity: parcel, rules: [{name: none, never: first}]}"))
	check(t, err)
	produce(t, kafka.Client(), withToken(step("later", 1), ""))
	connecttest.Start(t, withItem(mapping, `match: 'key != "P"'`), cluster.URLs()...)
	kafka.AwaitCommitted()
	wantOutcomes(t, cluster, map[string]string{"P": "violated violated", "later": "violated"})
}

func TestAnEntityThatCatchesUpLeavesOutAbortedRecordsAndFindsDeletedOnes(t *testing.T) {
	t.Parallel()
	const giftRules = "{entity: gift, rules: [{name: none, never: sent}]}"
	cluster, kafka := localtest.Start(t, giftRules), connecttest.StartKafka(t, 2)
	producer := kafka.Client(kgo.TransactionalID("shop"), kgo.RecordPartitioner(kgo.ManualPartitioner()))
	write := func(partition int32, key string, n int, commit bool) {
		r := step(key, n)
		r.Partition = partition
		check(t, producer.BeginTransaction())
		produce(t, producer, r)
		check(t, producer.EndTransaction(t.Context(), kgo.TransactionEndTry(commit)))
	}
	mapping := stepsOf(kafka, "order: log") + `    - {match: value.n == 3, entity: gift, key: '"gift" + key', type: '"sent"'}`
	first := connecttest.Start(t, mapping, cluster.URLs()...)
	await(t, "the connector to join", func() bool { g := kafka.GroupInfo("rove"); return g != nil && g.State == "Stable" })
	for partition, key := range []string{"whole", "cut"} {
		for i, n := range []int{1, 2, 2, 3} {
			write(int32(partition), key, n, i != 1)
		}
	}
	wantOutcomes(t, cluster, map[string]string{"giftwhole": "violated", "giftcut": "violated"})
	first.Stop()
	check(t, kafka.DeleteRecords(connecttest.Topic, 1, 5))

	// The first connector may have stopped before it heard that a gift was stored, so the next may send that again.
	_, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte(countingRules+"    unordered: ignore\n---\n"+giftRules))
	check(t, err)
	connecttest.Start(t, mapping, cluster.URLs()...)
	kafka.AwaitCommitted()
	wantOutcomes(t, cluster, map[string]string{"giftwhole": "violated", "giftcut": "violated", "whole": "satisfied satisfied satisfied", "cut": "inconclusive"})
}

// No wait brings the record that is gone.
func TestTheDoubtOfABreakNeverSettles(t *testing.T) {
	t.Parallel()
	for _, settings := range []string{"order: log", "order: log, starts: [first]"} {
		cluster, kafka := localtest.Start(t, "{entity: parcel, settle: 1s, rules: [{name: r, when: step, require: first}]}"), connecttest.StartKafka(t, 1)
		produce(t, kafka.Client(), step("P", 1), step("P", 2))
		check(t, kafka.DeleteRecords(connecttest.Topic, 0, 1))
		connecttest.Start(t, stepsOf(kafka, settings+", followed: true"), cluster.URLs()...)
		wantOutcomes(t, cluster, map[string]string{"P": "inconclusive"})
	}
}

// The offset that is moved back stands for a cursor that trails what the cluster has taken, as it does after a kill.
func TestARecordKeepsItsIdentityWhenTheMappingChanges(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, "{entity: parcel, rules: [{name: once, never: 'first, first'}, {name: seen, when: first, assert: 'true'}]}"), connecttest.StartKafka(t, 1)
	client, want := kafka.Client(), map[string]string{}
	for i, fields := range []string{"match: 'true'", "id: value.id", "id: value.n", "seq: value.n", "match: 'true'"} {
		key := fmt.Sprint("P", i)
		want[key] = "satisfied"
		c := connecttest.Start(t, withItem(stepsOf(kafka, "order: log"), fields), cluster.URLs()...)
		kafka.AwaitCommitted()
		produce(t, client, step(key, 1))
		kafka.AwaitCommitted()
		c.Stop()
		rewind(t, client)
	}
	wantOutcomes(t, cluster, want)
}

func rewind(t *testing.T, client *kgo.Client) {
	t.Helper()
	topics, err := kmsg.NewPtrMetadataRequest().RequestWith(t.Context(), client)
	check(t, err)
	commit := kmsg.NewPtrOffsetCommitRequest()
	commit.Group, commit.Topics = "rove", []kmsg.OffsetCommitRequestTopic{{
		Topic: connecttest.Topic, TopicID: topics.Topics[0].TopicID, Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: 0}},
	}}
	_, err = commit.RequestWith(t.Context(), client)
	check(t, err)
}

// The wider match gives the key's first record its event when the cluster already has the second's.
func TestARecordWithAnIDNeverFollowsALaterOne(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, "{entity: parcel, settle: 1s, rules: [{name: a, when: first, require: step}]}")
	kafka := connecttest.StartKafka(t, 1)
	produce(t, kafka.Client(), step("P", 1), step("P", 2))
	for _, match := range []string{"value.n == 2", "value.n > 0"} {
		c := connecttest.Start(t, withItem(stepsOf(kafka, "order: log, starts: [first]"), "id: value.n, match: "+match), cluster.URLs()...)
		kafka.AwaitCommitted()
		if match == "value.n > 0" {
			wantOutcomes(t, cluster, map[string]string{"P": "inconclusive"})
		}
		c.Stop()
		rewind(t, kafka.Client())
	}
}

func TestARecordFollowsTheFirstOfTwoWithOneIDAndAnotherValueIsAConflict(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules+"    unordered: ignore"), connecttest.StartKafka(t, 2)
	connecttest.Start(t, withItem(stepsOf(kafka, "order: log"), "id: value.n % 10"), cluster.URLs()...)
	producer := kafka.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	write := func(partition int32, records ...*kgo.Record) {
		for _, r := range records {
			r.Partition = partition
		}
		produce(t, producer, records...)
		kafka.AwaitCommitted()
	}
	write(0, step("same", 1), step("same", 2), step("other", 1))
	write(1, step("same", 2), step("same", 3), step("other", 11))
	write(1, step("same", 2))
	wantOutcomes(t, cluster, map[string]string{"same": "satisfied satisfied satisfied", "other": "inconclusive satisfied"})
}

func TestARecordThatIsWrittenAgainToAnotherPartitionCountsOnce(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, "{entity: parcel, rules: [{name: seen, when: first, assert: 'true'}]}"), connecttest.StartKafka(t, 2)
	again := step("P", 1)
	again.Partition = 1
	produce(t, kafka.Client(kgo.RecordPartitioner(kgo.ManualPartitioner())), step("P", 1), again)
	connecttest.Start(t, withItem(stepsOf(kafka, "order: log"), "id: value.n"), cluster.URLs()...)
	kafka.AwaitCommitted()
	if verdicts := connecttest.Verdicts(t, cluster, 1); len(verdicts) > 1 {
		t.Errorf("one record has %d verdicts", len(verdicts))
	}
}
