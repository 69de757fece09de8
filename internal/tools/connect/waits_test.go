package connect_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/localtest"
)

func TestNoAmountOfEventsWithNoRulesStopsASource(t *testing.T) {
	t.Parallel()
	const keys, steps = 50, 10
	cluster, kafka := localtest.Start(t, "{entity: gift, rules: [{name: none, never: sent}]}"), connecttest.StartKafka(t, 2)
	producer, want := kafka.Client(), map[string]string{}
	for i := range keys * steps {
		produce(t, producer, kgo.KeyStringRecord(fmt.Sprint(i%keys), fmt.Sprintf(`{"id":"%d","n":%d,"note":"%200000s"}`, i%keys, i/keys+1, "")))
		want[fmt.Sprint("gift", i%keys)] = "violated"
	}
	mapping := strings.Replace(stepsOf(kafka, "order: log"), "{n: value.n}", "value", 1)
	connecttest.Start(t, mapping+`    - {match: value.n == 10, entity: gift, key: '"gift" + value.id', type: '"sent"'}`, cluster.URLs()...)
	wantOutcomes(t, cluster, want)
	if kafka.Committed(0) > 0 || kafka.Committed(1) > 0 {
		t.Error("an offset has passed events that wait")
	}

	_, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte(countingRules))
	check(t, err)
	for key := range keys {
		produce(t, producer, step(fmt.Sprint(key), steps+1))
		want[fmt.Sprint(key)] = strings.Repeat("satisfied ", steps) + "satisfied"
	}
	kafka.AwaitCommitted()
	wantOutcomes(t, cluster, want)
}

func TestAConnectorGoesOnReadingWithNoLeader(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules), connecttest.StartKafka(t, 1)
	producer := kafka.Client()
	produce(t, producer, step("P", 1))
	c := connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.Nodes[0].URL)
	kafka.AwaitCommitted()
	for _, node := range cluster.Nodes[1:] {
		check(t, node.Signal(syscall.SIGSTOP))
		t.Cleanup(func() { check(t, node.Signal(syscall.SIGCONT)) })
	}
	produce(t, producer, step("P", 2))
	await(t, "the record to be read", func() bool { return c.Metric("records_total") == 2 })
}

// Reading a partition's past would hold up the answers in all the others.
func TestARestartAfterABreakDoesNotReadThePastAgain(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules), connecttest.StartKafka(t, 1)
	mapping, last := stepsOf(kafka, "order: log, starts: [first]"), step("P", 3)
	produce(t, kafka.Client(), kgo.StringRecord("a break"), step("P", 1), step("P", 2), last)
	first := connecttest.Start(t, mapping, cluster.URLs()...)
	kafka.AwaitCommitted()
	first.Stop()

	var wentBack atomic.Bool
	kafka.ControlKey(kmsg.Fetch.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		for _, topic := range request.(*kmsg.FetchRequest).Topics {
			for _, p := range topic.Partitions {
				if p.FetchOffset < last.Offset {
					wentBack.Store(true)
				}
			}
		}
		return nil, nil, false
	})
	produce(t, kafka.Client(), step("P", 4))
	connecttest.Start(t, mapping, cluster.URLs()...)
	if kafka.AwaitCommitted(); wentBack.Load() {
		t.Error("records before the last committed one were fetched")
	}
}

func TestARestartSendsAgainOnlyTheEventsThatWaitForRules(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules), connecttest.StartKafka(t, 1)
	mapping := stepsOf(kafka, "order: log") + `    - {match: value.n == 1, entity: gift, key: '"gift"', type: '"sent"'}`
	for n := range 2 {
		produce(t, kafka.Client(), step("P", n+1))
		c := connecttest.Start(t, mapping, cluster.URLs()...)
		await(t, "the step to be acknowledged", func() bool { return c.Metric("events_total") > 0 })
		c.Stop()
	}

	_, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte(countingRules+"\n---\n{entity: gift, rules: [{name: none, never: sent}]}"))
	check(t, err)
	produce(t, kafka.Client(), step("P", 3))
	c := connecttest.Start(t, mapping, cluster.URLs()...)
	kafka.AwaitCommitted()
	if sent := c.Metric("events_total"); sent != 2 {
		t.Errorf("%v events were sent for one gift and one new step", sent)
	}
	wantOutcomes(t, cluster, map[string]string{"P": "satisfied satisfied satisfied", "gift": "violated"})
}

func TestOtherTrafficHidesNoWaitAtAPausedNode(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, "{entity: parcel, rules: [{name: soon, when: first, expect: step, within: 2s}]}"), connecttest.StartKafka(t, 1)
	producer, node := kafka.Client(), cluster.Nodes[0]
	produce(t, producer, step("other", 2))
	connecttest.Start(t, stepsOf(kafka, "order: log"), node.URL)
	kafka.AwaitCommitted()
	check(t, node.Signal(syscall.SIGSTOP))
	produce(t, producer, step("P", 1))
	for i := range 20 {
		time.Sleep(100 * time.Millisecond)
		produce(t, producer, step(fmt.Sprint(i), 2))
	}
	check(t, node.Signal(syscall.SIGCONT))
	time.Sleep(time.Second)
	produce(t, producer, step("P", 2))
	wantOutcomes(t, cluster, map[string]string{"P": "inconclusive"})
}

func TestANewMappingSendsNoOtherEntitysEventsAgain(t *testing.T) {
	t.Parallel()
	if sent := sentAfterCorrecting(t, "gift", map[string]string{"P": "satisfied satisfied", "waiting": "violated"}); sent != 1 {
		t.Errorf("%v events were sent for one gift", sent)
	}
}

// An entity reads a record once, so a new item begins where its entity stands.
func TestANewItemSendsNoneOfItsEntitysEventsAgain(t *testing.T) {
	t.Parallel()
	if sent := sentAfterCorrecting(t, "parcel", map[string]string{"P": "satisfied satisfied"}); sent != 0 {
		t.Errorf("%v events were sent again", sent)
	}
}

// sentAfterCorrecting mistypes an item's entity, so that its event waits while parcels pass it.
func sentAfterCorrecting(t *testing.T, entity string, want map[string]string) float64 {
	t.Helper()
	const never = "{name: none, never: sent}"
	cluster := localtest.Start(t, countingRules+"\n  - "+never+"\n---\n{entity: gift, rules: ["+never+"]}")
	kafka := connecttest.StartKafka(t, 1)
	start := func(entity string) *connecttest.Connector {
		item := fmt.Sprintf(`    - {match: value.n == 1, entity: %s, key: '"waiting"', type: '"sent"'}`, entity)
		return connecttest.Start(t, stepsOf(kafka, "order: log")+item, cluster.URLs()...)
	}
	produce(t, kafka.Client(), step("P", 1), step("P", 2))
	mistyped := start("mis" + entity)
	await(t, "the steps to be acknowledged", func() bool { return mistyped.Metric("events_total") == 2 })
	mistyped.Stop()

	corrected := start(entity)
	kafka.AwaitCommitted()
	wantOutcomes(t, cluster, want)
	return corrected.Metric("events_total")
}

func TestNoNumberOfEntitiesThatAreAheadOutgrowsAnOffsetsMetadata(t *testing.T) {
	t.Parallel()
	const entities, brokersLimit = 300, 4096
	cluster, kafka := localtest.Start(t, countingRules), connecttest.StartKafka(t, 1)
	var mapping strings.Builder
	mapping.WriteString(stepsOf(kafka, "order: log"))
	for i := range entities { // only the first gets an event, which waits
		fmt.Fprintf(&mapping, "    - {match: value.n == %d, entity: gift_of_kind_%d, key: value.id, type: '\"sent\"'}\n", 1+100*i, i)
	}
	produce(t, kafka.Client(), step("P", 1), step("P", 2))
	first := connecttest.Start(t, mapping.String(), cluster.URLs()...)
	await(t, "the steps to be acknowledged", func() bool { return first.Metric("events_total") == 2 })
	first.Stop()
	if size := len(kafka.GroupInfo("rove").Commits[connecttest.Topic][0].Metadata); size == 0 || size > brokersLimit {
		t.Errorf("the metadata has %d bytes", size)
	}

	produce(t, kafka.Client(), step("P", 3))
	second := connecttest.Start(t, mapping.String(), cluster.URLs()...)
	wantOutcomes(t, cluster, map[string]string{"P": "satisfied satisfied satisfied"})
	await(t, "the step to be acknowledged", func() bool { return second.Metric("events_total") > 0 })
	if sent := second.Metric("events_total"); sent != 1 {
		t.Errorf("%v events were sent for one new step", sent)
	}
}

// The order is a program's, and its payment is in the topic in time, while no connector runs.
func TestATimelyAnswerCountsThoughItsConnectorDies(t *testing.T) {
	t.Parallel()
	wantOutcomes(t, answerDuringAnOutage(t, "time: value.at"), map[string]string{"timely": "satisfied", "late": "inconclusive", "never": "inconclusive"})
}

// Its timestamp looks like that of a late answer with a slow clock.
func TestATimelyAnswerWithNoMappedTimeCountsThoughItsConnectorDies(t *testing.T) {
	t.Parallel()
	var broken error
	if v := localtest.Verdict(t, answerDuringAnOutage(t, "attrs: {}").Nodes[0], "timely", "soon"); v.Outcome != verdict.Satisfied {
		broken = fmt.Errorf("it is %v", v.Reason)
	}
	known.Bug(t, broken, "overdue")
}

func answerDuringAnOutage(t *testing.T, field string) *local.Cluster {
	t.Helper()
	answer := func(key string) *kgo.Record {
		return kgo.KeyStringRecord(key, fmt.Sprintf(`{"id":%q,"n":1,"at":%q}`, key, time.Now().UTC().Format(time.RFC3339Nano)))
	}
	cluster := localtest.Start(t, "{entity: parcel, rules: [{name: soon, when: placed, expect: first, within: 2s}]}")
	kafka, rove := connecttest.StartKafka(t, 1), service(t, cluster)
	mapping, producer := strings.Replace(stepsOf(kafka, "order: log"), "attrs: {n: value.n}", field, 1), kafka.Client()
	produce(t, producer, answer("other"))
	c := connecttest.Start(t, mapping, cluster.URLs()...)
	kafka.AwaitCommitted()
	c.Stop()
	tokens := map[string]string{}
	for _, key := range []string{"timely", "late", "never"} {
		flow := rove.Import(t.Context())
		rove.Emit(flow, "parcel", key, "placed")
		tokens[key] = rove.Export(flow)
	}
	produce(t, producer, withToken(answer("timely"), tokens["timely"]))
	time.Sleep(3500 * time.Millisecond)
	produce(t, producer, withToken(answer("late"), tokens["late"]))
	connecttest.Start(t, mapping, cluster.URLs()...)
	return cluster
}

func TestASlowClockMakesNoAnswerTimelyWhileItsConnectorIsDown(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, "{entity: parcel, rules: [{name: soon, when: placed, expect: first, within: 1s}]}")
	kafka, rove := connecttest.StartKafka(t, 1), service(t, cluster)
	mapping, producer := stepsOf(kafka, "order: log"), kafka.Client()
	c := connecttest.Start(t, mapping, cluster.URLs()...)
	for i := range 5 { // so that it has seen only true timestamps
		produce(t, producer, step(fmt.Sprint(i), 1))
		kafka.AwaitCommitted()
	}
	c.Stop()
	flow := rove.Import(t.Context())
	rove.Emit(flow, "parcel", "late", "placed")
	time.Sleep(3 * time.Second)
	late := withToken(step("late", 1), rove.Export(flow))
	late.Timestamp = time.Now().Add(-3 * time.Second)
	produce(t, producer, late)
	connecttest.Start(t, mapping, cluster.URLs()...)
	wantOutcomes(t, cluster, map[string]string{"late": "inconclusive"})
}

func TestDoubtTowardsATopicSettlesOnceItsConnectorsAreHeard(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, "{entity: parcel, settle: 1s, rules: [{name: r, when: handled, require: first}]}")
	kafka, rove, address := connecttest.StartKafka(t, 3), service(t, cluster), connecttest.Address(t)
	mapping := stepsOf(kafka, "order: log") + fmt.Sprintf("- otlp: {listen: %q}\n  events: [{entity: other, key: span.id, type: '\"seen\"'}]", address)
	produce(t, kafka.Client(), step("other", 1))
	c := connecttest.Start(t, mapping, cluster.URLs()...)
	await(t, "the record to be acknowledged", func() bool { return c.Metric("events_total") > 0 })
	c.Stop()

	produce(t, kafka.Client(), step("unread", 1))
	for _, key := range []string{"unread", "skipped"} {
		rove.Emit(rove.Import(t.Context()), "parcel", key, "handled")
	}
	time.Sleep(3 * time.Second)
	connecttest.Start(t, mapping, cluster.URLs()[1:]...)
	wantOutcomes(t, cluster, map[string]string{"unread": "inconclusive", "skipped": "violated"})
}

// No connector gives a gift any event, so the first doubt that settles there shows that the connector has been given up.
func TestDoubtTowardsATopicDoesNotSettleWhileItsConnectorStaysDown(t *testing.T) {
	t.Parallel()
	const rules = "settle: 1s, rules: [{name: r, when: handled, require: first}]}"
	cluster := localtest.Start(t, "{entity: parcel, "+rules+"\n---\n{entity: gift, "+rules, "--pending-timeout=3s")
	kafka, rove := connecttest.StartKafka(t, 1), service(t, cluster)
	produce(t, kafka.Client(), step("other", 1))
	c := connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.URLs()...)
	kafka.AwaitCommitted()
	c.Stop()

	// settles has several tries, since a doubt on a busy machine may time out.
	settles := func(entity string, keys ...string) bool {
		return slices.ContainsFunc(keys, func(key string) bool {
			rove.Emit(rove.Import(t.Context()), entity, key, "handled")
			var found []verdict.Verdict
			await(t, "a verdict", func() bool {
				monitor, _ := cluster.Nodes[0].Client().Monitor(t.Context(), entity, key)
				found = monitor.Verdicts
				return len(found) > 0
			})
			return found[0].Outcome == verdict.Violated
		})
	}
	if !settles("gift", "1", "2", "3", "4", "5") {
		t.Fatal("the connector holds up the doubt of an entity that it does not feed")
	}
	produce(t, kafka.Client(), step("A", 1), step("B", 1), step("C", 1))
	if settles("parcel", "A", "B", "C") {
		t.Fatal("a parcel is violated while its first step lies in the topic")
	}
	connecttest.Start(t, stepsOf(kafka, "order: log"), cluster.URLs()...)
	if !settles("parcel", "D", "E", "F", "G", "H") {
		t.Error("no doubt settles though the connector is back")
	}
}

// The killed connector's partition waits for its session's end, and its cursor is from when the entity had no rules.
func TestDoubtSettlesOnlyOnceAnEntityWithNewRulesHasCaughtUp(t *testing.T) {
	t.Parallel()
	const others = "{entity: other, rules: [{name: r, never: first}]}"
	cluster, kafka := localtest.Start(t, others), connecttest.StartKafka(t, 1)
	mapping := stepsOf(kafka, "order: log")
	produce(t, kafka.Client(), step("unread", 1))
	c := connecttest.Start(t, mapping, cluster.URLs()...)
	await(t, "the cursor to be stored", func() bool {
		known, err := cluster.Nodes[0].Client().Cursors(t.Context(), schema.CursorsCall{Topic: connecttest.Topic})
		return err == nil && len(known.Cursors) > 0 && strings.Contains(known.Cursors[0].Text, "landmarks")
	})
	c.Crash()
	connecttest.Start(t, mapping, cluster.URLs()...)
	_, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte("{entity: parcel, settle: 1s, rules: [{name: r, when: handled, require: first}]}"))
	check(t, err)
	rove := service(t, cluster)
	rove.Emit(rove.Import(t.Context()), "parcel", "unread", "handled")
	wantOutcomes(t, cluster, map[string]string{"unread": "inconclusive"})
}

// Each new reader finds again that the entity with no rules lacks the topic's first record.
func TestABreakBehindTheFrontLeavesOtherEntitiesSure(t *testing.T) {
	t.Parallel()
	cluster, kafka := localtest.Start(t, countingRules+"    unordered: ignore"), connecttest.StartKafka(t, 1)
	mapping := stepsOf(kafka, "order: log, starts: {parcel: [first]}") + `    - {entity: gift, key: '"gift"', type: '"sent"'}`
	produce(t, kafka.Client(), step("gone", 1))
	check(t, kafka.DeleteRecords(connecttest.Topic, 0, 1))
	for n := 1; n <= 3; n++ {
		c := connecttest.Start(t, mapping, cluster.URLs()...)
		if n > 1 {
			await(t, "the break to be found", func() bool { return c.Metric("breaks_total") > 0 })
		}
		produce(t, kafka.Client(), step("P", n))
		connecttest.Verdicts(t, cluster, n)
		c.Stop()
	}
	wantOutcomes(t, cluster, map[string]string{"P": "satisfied satisfied satisfied"})
}
