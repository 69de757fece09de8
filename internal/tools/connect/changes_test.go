package connect_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
)

// Producers learn of new partitions at different times, so for some minutes even a new key's records go to two.
func TestPartitionsThatAreAddedUnderAConnectorGiveNoWrongVerdict(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules+"    unordered: ignore"), connecttest.StartKafka(t, 1)
	connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...)
	write := func(key string, at time.Time, first int, partitions ...int32) {
		producer := kafka.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()))
		for i, partition := range partitions {
			r := step(key, first+i)
			r.Partition, r.Timestamp = partition, at
			produce(t, producer, r)
		}
		kafka.AwaitCommitted()
	}
	write("old", time.Now(), 1, 0)
	request := kmsg.NewPtrCreatePartitionsRequest()
	request.Topics = []kmsg.CreatePartitionsRequestTopic{{Topic: connecttest.Topic, Count: 2}}
	_, err := request.RequestWith(t.Context(), kafka.Client())
	check(t, err)
	write("split", time.Now(), 1, 0, 1, 0)
	write("split too", time.Now(), 1, 1, 0, 1)
	write("old", time.Now(), 2, 1)
	write("later", time.Now().Add(time.Hour), 1, 1, 1)
	wantOutcomes(t, cluster, map[string]string{
		"old": "inconclusive satisfied", "split": "inconclusive inconclusive satisfied", "split too": "inconclusive inconclusive satisfied", "later": "satisfied satisfied",
	})

	write("slow", time.Now().Add(time.Hour), 1, 0, 1, 0)
	for _, v := range connecttest.Verdicts(t, cluster, 13) {
		if v.Outcome == verdict.Violated {
			t.Errorf("a producer took an hour to learn of a partition, and %s is violated", v.Key)
		}
	}
}

func TestAKillAndAnElectionAreABreakOnlyIfTheTopicCanLoseRecords(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		inSync string
		kills  bool
		want   string
	}{
		"fragile": {"1", true, "inconclusive satisfied"}, "safe": {"2", true, "satisfied satisfied"}, "stopped": {"1", false, "satisfied satisfied"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := localtest.Start(t, countingRules+"    unordered: ignore")
			kafka := connecttest.StartKafka(t, 1, kfake.BrokerConfigs(map[string]string{"min.insync.replicas": c.inSync}))
			produce(t, kafka.Client(), step("P", 1))
			first := connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.URLs()...)
			if kafka.AwaitCommitted(); c.kills {
				first.Crash()
			} else {
				first.Stop()
			}
			kafka.ShufflePartitionLeaders()
			produce(t, kafka.Client(), step("P", 2))
			connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.URLs()...)
			wantOutcomes(t, cluster, map[string]string{"P": c.want})
		})
	}
}

// The producer has a scheme of its own, so nothing shows that the third partition is new.
func TestPartitionsThatWereAddedBeforeTheFirstStartGiveNoWrongVerdict(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules+"    unordered: ignore"), connecttest.StartKafka(t, 3)
	producer, want := kafka.Client(kgo.RecordPartitioner(kgo.ManualPartitioner())), map[string]string{}
	write := func(key string, n int, partition int32) {
		r := step(key, n)
		r.Partition = partition
		produce(t, producer, r)
	}
	for n := range int32(20) {
		write(fmt.Sprint(n), 1, n%2)
		want[fmt.Sprint(n)] = "satisfied"
	}
	connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...)
	wantOutcomes(t, cluster, want)
	write("0", 2, 2)
	write("1", 2, 1)
	write("3", 3, 1)
	want["0"], want["1"], want["3"] = "inconclusive satisfied", "satisfied satisfied", "satisfied violated"
	wantOutcomes(t, cluster, want)
}

// The imitation can't truncate a log. But where topics have no id, one that is made anew looks the same.
func TestALogThatWasTruncatedUnseenIsReadAgain(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, countingRules+"    unordered: ignore")
	kafka, first := connecttest.StartKafka(t, 1, kfake.MaxVersions(kversion.V2_7_0())), step("old", 1)
	produce(t, kafka.Client(), first, step("other", 1), step("old", 2))
	c := connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...)
	kafka.AwaitCommitted()
	c.Stop()
	check(t, kafka.DeleteTopic(connecttest.Topic))
	check(t, kafka.CreateTopic(connecttest.Topic, 1, nil))
	produce(t, kafka.Client(), first, step("old", 3))
	connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...)
	wantOutcomes(t, cluster, map[string]string{"old": "inconclusive satisfied satisfied", "other": "satisfied"})
}

func TestALoneConnectorAnswersForAllOfManyTypes(t *testing.T) {
	t.Parallel()
	var types []string
	want := map[string]string{}
	for i := range 40 {
		types, want[fmt.Sprint(i)] = append(types, fmt.Sprint("t", i)), "satisfied"
	}
	cluster, address := localtest.Start(t, "entity: parcel\nrules: [{name: r, when: ("+strings.Join(types, " | ")+"), require: paid}]"), connecttest.Address(t)
	connecttest.Start(t, fmt.Sprintf(`
- otlp: {listen: %q, wait: 3s}
  events: [{match: span.name != "work", entity: parcel, key: 'attrs["parcel.id"]', type: span.name, types: [paid, %s], at: start}]`,
		address, strings.Join(types, ", ")), cluster.URLs()...)
	awaitListeners(t, address)
	for key, last := range types {
		for i, name := range []string{"paid", last} {
			response, err := http.Post("http://"+address+"/v1/traces", "application/json", strings.NewReader(exportOf(fmt.Sprint(key), i+1, name)))
			if check(t, err); response.Body.Close() != nil || response.StatusCode != http.StatusOK {
				t.Fatal(response.Status)
			}
		}
	}
	wantOutcomes(t, cluster, want)
}

func TestAPeerThatDiesTakesOnlyItsOwnTracesOrder(t *testing.T) {
	t.Parallel()
	const keys = 60
	cluster, addresses := localtest.Start(t, spanRules), []string{connecttest.Address(t), connecttest.Address(t), connecttest.Address(t)}
	var last *connecttest.Connector
	for i, address := range addresses {
		last = connecttest.Start(t, fmt.Sprintf(`
- otlp: {listen: %q, wait: 3s, peers: ["%s"]}
  events: [{match: span.name != "work", entity: parcel, key: 'attrs["parcel.id"]', type: span.name, attrs: attrs, at: start}]`,
			address, strings.Join(addresses, `", "`)), cluster.Nodes[i].URL)
	}
	awaitListeners(t, addresses...)
	for key := range keys {
		for i, name := range []string{"paid", "released"} {
			response, err := http.Post("http://"+addresses[i]+"/v1/traces", "application/json", strings.NewReader(exportOf(fmt.Sprint(key), i+1, name)))
			if check(t, err); response.Body.Close() != nil || response.StatusCode != http.StatusOK {
				t.Fatal(response.Status)
			}
		}
		if key == 0 {
			last.Crash()
		}
	}
	counts := map[verdict.Outcome]int{}
	for _, v := range connecttest.Verdicts(t, cluster, 2*keys) {
		counts[v.Outcome]++
	}
	if t.Log(counts); counts[verdict.Violated] > 0 || counts[verdict.Satisfied] < keys/3 || counts[verdict.Satisfied] >= keys {
		t.Error("about two thirds of the keys should be satisfied, and none violated")
	}
}
