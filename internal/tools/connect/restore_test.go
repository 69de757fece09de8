package connect_test

import (
	"slices"
	"strconv"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/short"
)

// The key gets its mark, but the topic has all of its records, from its start.
func TestANewKeysRecordsAreJudgedWhileARestoreMarksKeys(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	cluster := localtest.Start(t, "{entity: parcel, rules: [{name: r, when: step, require: first}]}", "--pending-timeout", "3s")
	kafka, node := connecttest.StartKafka(t, 1), cluster.Nodes[0].Client()
	check(t, cluster.WaitHealthy(t.Context()))
	check(t, node.DeclareRestore(t.Context()))
	await(t, "every shard to mark", func() bool {
		state, err := node.Cluster(t.Context())
		return err == nil && state.Unavailable == 0 && state.Marking == state.Shards
	})
	check(t, node.ConfirmRules(t.Context()))
	connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...)
	keys := 0
	await(t, "a new key to pass", func() bool { // the first may be too close to the reset to tell which came first
		keys++
		produce(t, kafka.Client(), step(strconv.Itoa(keys), 1), step(strconv.Itoa(keys), 2))
		return slices.ContainsFunc(connecttest.Verdicts(t, cluster, 1), func(v verdict.Verdict) bool { return v.Outcome == verdict.Satisfied })
	})
}
