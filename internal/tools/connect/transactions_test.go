package connect_test

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
)

func TestARecordHappensAtItsCommitOrNever(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, `
entity: parcel
rules:
  - {name: in-time, when: 'first[attrs.timed]', expect: next, within: 10m}
  - {name: follows, when: handled, require: first}`)
	kafka := connecttest.StartKafka(t, 1)
	producer, rove := kafka.Client(kgo.TransactionalID("shop")), service(t, cluster)
	transact := func(end kgo.TransactionEndTry, r *kgo.Record, meanwhile func()) {
		check(t, producer.BeginTransaction())
		produce(t, producer, r)
		meanwhile()
		check(t, producer.EndTransaction(t.Context(), end))
	}
	slow, aborted, again, undone := step("slow", 1), step("again", 1), step("again", 1), step("undone", 1)
	slow.Timestamp = time.Now().Add(-time.Hour)
	transact(kgo.TryCommit, slow, func() {})
	produce(t, kafka.Client(), step("slow", 2), step("undone", 1))
	transact(kgo.TryAbort, aborted, func() {})
	connecttest.Start(t, `
- kafka: {brokers: "`+kafka.Brokers+`", topic: orders, order: log, followed: true}
  events: [{entity: parcel, key: key, type: 'value.n == 1 ? "first" : "next"', attrs: {timed: key == "slow"}}]`, cluster.URLs()...)
	kafka.AwaitCommitted()
	handle := func(key string, names ...string) {
		rove.Emit(rove.Import(t.Context(), names...), "parcel", key, "handled")
		check(t, rove.Flush(t.Context()))
		time.Sleep(300 * time.Millisecond) // so that the connector is asked while the transaction is open
	}
	transact(kgo.TryCommit, again, func() { handle("again", nameOf(aborted), nameOf(again)) })
	transact(kgo.TryAbort, undone, func() { handle("undone", nameOf(undone)) })
	// A consumer of uncommitted records has read the key's first one too.
	wantOutcomes(t, cluster, map[string]string{"slow": "satisfied", "again": "satisfied", "undone": "inconclusive"})
}
