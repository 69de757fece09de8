package connect_test

import (
	"fmt"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/localtest"
)

func TestANewClusterReadsATopicFromItsStart(t *testing.T) {
	t.Parallel()
	kafka := connecttest.StartKafka(t, 1)
	for n, want := range []string{"satisfied", "satisfied satisfied"} {
		cluster := localtest.Start(t, countingRules)
		produce(t, kafka.Client(), step("P", n+1))
		c := connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.URLs()...)
		kafka.AwaitCommitted()
		c.Stop()
		if got := connecttest.Verdicts(t, cluster, 1); len(got) != n+1 {
			t.Fatalf("cluster %d has judged %d records", n+1, len(got))
		}
		wantOutcomes(t, cluster, map[string]string{"P": want})
	}
}

func TestATopicThatIsMadeAnewUnderAConnectorIsReadWhole(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"2.7", "3.0", "4.0"} {
		t.Run(release, func(t *testing.T) {
			cluster := localtest.Start(t, "{entity: parcel, rules: [{name: none, never: first}]}")
			kafka := connecttest.StartKafka(t, 1, kfake.MaxVersions(kversion.FromString(release)))
			produce(t, kafka.Client(), step("old", 1))
			c := connecttest.Start(t, stepsOf(kafka, "order: tokens"), cluster.URLs()...)
			kafka.AwaitCommitted()
			check(t, c.Signal(syscall.SIGSTOP))
			check(t, kafka.DeleteTopic(connecttest.Topic))
			check(t, kafka.CreateTopic(connecttest.Topic, 1, nil))
			produce(t, kafka.Client(), step("a", 1), step("b", 1))
			check(t, c.Signal(syscall.SIGCONT))
			wantOutcomes(t, cluster, map[string]string{"old": "violated", "a": "violated", "b": "violated"})
			if n := c.Metric("breaks_total"); n != 1 {
				t.Errorf("that counts as %v breaks", n)
			}
			c.Stop()
		})
	}
}

func TestEachTopicOfAGroupGetsItsNewPartitionRead(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, "{entity: parcel, rules: [{name: none, never: first}]}"), connecttest.StartKafka(t, 1)
	check(t, kafka.CreateTopic("returns", 1, nil))
	mapping, want := stepsOf(kafka, "order: tokens"), map[string]string{}
	connecttest.Start(t, mapping+strings.Replace(mapping, "orders", "returns", 1), cluster.URLs()...)
	for _, topic := range []string{"orders", "returns"} {
		await(t, "both sources to join", func() bool {
			g := kafka.GroupInfo("rove")
			return g != nil && g.State == "Stable" && len(g.Members) == 2
		})
		request := kmsg.NewPtrCreatePartitionsRequest()
		request.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: topic, Count: 2}}
		_, err := request.RequestWith(t.Context(), kafka.Client())
		check(t, err)
		r := step(topic, 1)
		r.Topic, r.Partition, want[topic] = topic, 1, "violated"
		produce(t, kafka.Client(kgo.RecordPartitioner(kgo.ManualPartitioner())), r)
		wantOutcomes(t, cluster, want)
	}
}

// In each case the cluster lacks the first step of P, or its edge to the second.
func TestARecordThatMayLackItsPastIsUnsure(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		order string
		spoil func(first, second *kgo.Record)
	}{
		"encoded twice":  {"log", func(first, _ *kgo.Record) { first.Value = []byte(strconv.Quote(string(first.Value))) }},
		"two partitions": {"log", func(_, second *kgo.Record) { second.Partition = 1 }},
		"empty keys":     {"log", func(first, second *kgo.Record) { first.Key, second.Key, second.Partition = []byte{}, []byte{}, 1 }},
		"a null token":   {"tokens, followed: true", func(_, second *kgo.Record) { withToken(second, "").Headers[0].Value = nil }},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, kafka := localtest.Start(t, "{entity: parcel, rules: [{name: r, when: step, require: first}]}"), connecttest.StartKafka(t, 2)
			first, second := step("P", 1), step("P", 2)
			c.spoil(first, second)
			produce(t, kafka.Client(kgo.RecordPartitioner(kgo.ManualPartitioner())), first, second)
			connecttest.Start(t, strings.Replace(stepsOf(kafka, "order: "+c.order), "{entity", "{match: has(value.id), entity", 1), cluster.URLs()...)
			wantOutcomes(t, cluster, map[string]string{"P": "inconclusive"})
		})
	}
}

func TestATypeStartsOnlyTheKeysOfItsOwnEntity(t *testing.T) {
	t.Parallel()
	kafka := connecttest.StartKafka(t, 1)
	produce(t, kafka.Client(), kgo.StringRecord("a break"), step("P", 1))
	for starts, sure := range map[string]string{"[first]": "", "{parcel: [first]}": "parcel"} {
		events, _, err := preview(t, stepsOf(kafka, "order: log, starts: "+starts)+`    - {entity: customer, key: value.id, type: '"first"'}`, 2)
		if check(t, err); strings.Count(events, "\n") != 2 {
			t.Fatal(events)
		}
		for line := range strings.Lines(events) {
			if strings.Contains(line, `"unsure":true`) == strings.Contains(line, `"entity":"`+sure+`"`) {
				t.Errorf("starts: %s gave %s", starts, line)
			}
		}
	}
}

func TestANamedRecordWithNoEventLeavesItsKeyInDoubt(t *testing.T) {
	t.Parallel()
	cluster, kafka, silent := localtest.Start(t, mixedRules), connecttest.StartKafka(t, 1), step("P", 0)
	produce(t, kafka.Client(), step("P", 1), silent)
	connecttest.Start(t, typedStepsOf(kafka, "order: log, followed: true"), cluster.URLs()...)
	kafka.AwaitCommitted()
	rove := service(t, cluster)
	rove.Emit(rove.Import(t.Context(), nameOf(silent)), "parcel", "P", "handled")
	wantOutcomes(t, cluster, map[string]string{"P": "inconclusive"})
	var broken error // the record follows the key's first, so the true outcome is a pass
	if v := connecttest.Verdicts(t, cluster, 1)[0]; v.Outcome != verdict.Satisfied {
		broken = fmt.Errorf("the consumer's event is %v: %v", v.Outcome, v.Reason)
	}
	known.Bug(t, broken, "inconclusive: unsure")
}

func TestABacklogIsJudgedByItsOwnTimes(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, "{entity: parcel, rules: [{name: soon, when: first, expect: step, within: 1h}]}"), connecttest.StartKafka(t, 1)
	ago := func(minutes time.Duration, r *kgo.Record) *kgo.Record {
		r.Timestamp = time.Now().Add(-minutes * time.Minute)
		return r
	}
	produce(t, kafka.Client(), ago(200, step("late", 1)), ago(100, step("late", 2)), ago(200, step("timely", 1)), ago(190, step("timely", 2)),
		ago(100, step("late and live", 1)), ago(10, step("timely and live", 1)))
	connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.URLs()...)
	kafka.AwaitCommitted()
	produce(t, kafka.Client(), step("late and live", 2), step("timely and live", 2))
	kafka.AwaitCommitted()
	wantOutcomes(t, cluster, map[string]string{"timely": "satisfied", "timely and live": "satisfied"})
}

func TestEventsThatWaitForRulesHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, "{entity: parcel, rules: [{name: none, never: first}]}"), connecttest.StartKafka(t, 1)
	producer, want := kafka.Client(), map[string]string{}
	for i := range 400 {
		want[fmt.Sprint(i)] = "violated"
		produce(t, producer, kgo.StringRecord(fmt.Sprintf(`{"id":%d,"n":1,"note":%q}`, i, strings.Repeat("x", 200<<10))))
	}
	mapping := strings.Replace(stepsOf(kafka, "order: log"), "{n: value.n}", "value", 1)
	connecttest.Start(t, mapping+`    - {entity: gift, key: value.id, type: '"sent"'}`, cluster.URLs()...)
	wantOutcomes(t, cluster, want)
}

func TestAnIdleConnectorLeavesAFrozenNode(t *testing.T) {
	t.Parallel()
	cluster, kafka, record := localtest.Start(t, mixedRules), connecttest.StartKafka(t, 1), step("P", 1)
	produce(t, kafka.Client(), record)
	connecttest.Start(t, typedStepsOf(kafka, "order: log"), cluster.URLs()[:2]...)
	kafka.AwaitCommitted()
	check(t, cluster.Nodes[0].Signal(syscall.SIGSTOP))
	defer func() { check(t, cluster.Nodes[0].Signal(syscall.SIGCONT)) }()
	await(t, "a stream to the next node", func() bool {
		metrics, _ := cluster.Nodes[1].Client().Metrics(t.Context())
		return metrics["rove_client_streams"] > 0
	})
}

// Each key is shipped, and rove has no first step of any. That of "lost" may be in the record that can't be read.
func TestNoDoubtSettlesTowardsARecordThatABreakMayHaveLost(t *testing.T) {
	t.Parallel()
	const unsure, violated = "inconclusive", "violated"
	for settings, want := range map[string]map[string]string{
		"order: log, starts: [step]":   {"lost": unsure, "before": unsure, "after": violated, "beside": violated},
		"order: tokens":                {"lost": unsure, "before": unsure, "after": unsure, "beside": unsure},
		"order: tokens, doubt-for: 1s": {"lost": violated, "before": violated, "after": violated, "beside": violated},
	} {
		t.Run(settings, func(t *testing.T) {
			t.Parallel()
			cluster, kafka := localtest.Start(t, "{entity: parcel, settle: 3s, rules: [{name: r, when: shipped, require: first}]}"), connecttest.StartKafka(t, 2)
			connecttest.Start(t, stepsOf(kafka, settings), cluster.URLs()...)
			await(t, "the connector to join", func() bool { g := kafka.GroupInfo("rove"); return g != nil && g.State == "Stable" })
			beside := step("beside", 2)
			beside.Partition = 1
			produce(t, kafka.Client(kgo.RecordPartitioner(kgo.ManualPartitioner())), step("before", 2), kgo.KeyStringRecord("lost", "not JSON"), step("after", 2), beside)
			kafka.AwaitCommitted()
			rove, err := client.New(client.Options{Nodes: cluster.URLs()})
			check(t, err)
			for key := range want {
				rove.Emit(t.Context(), "parcel", key, "shipped")
			}
			check(t, rove.Close(t.Context()))
			wantOutcomes(t, cluster, want)
		})
	}
}

func TestNoDoubtSettlesTowardsAPartitionThatLostAllItsUnreadRecords(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, "{entity: parcel, settle: 1s, rules: [{name: r, when: shipped, require: first}]}"), connecttest.StartKafka(t, 1)
	mapping := stepsOf(kafka, "order: log")
	c := connecttest.Start(t, mapping, cluster.URLs()...)
	produce(t, kafka.Client(), step("read", 1))
	kafka.AwaitCommitted()
	c.Stop()
	produce(t, kafka.Client(), step("lost", 1))
	check(t, kafka.DeleteRecords(connecttest.Topic, 0, 2))
	connecttest.Start(t, mapping, cluster.URLs()...)
	service(t, cluster).Emit(t.Context(), "parcel", "lost", "shipped")
	wantOutcomes(t, cluster, map[string]string{"lost": "inconclusive"})
}
