package connect_test

import (
	"slices"
	"strconv"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/short"
)

// startRestored starts a cluster that marks every key, with one rule r.
func startRestored(t *testing.T, rule string) *local.Cluster {
	cluster := localtest.Start(t, "{entity: parcel, rules: [{name: r, "+rule+"}]}", "--pending-timeout", "3s")
	node := cluster.Nodes[0].Client()
	check(t, cluster.WaitHealthy(t.Context()))
	check(t, node.DeclareRestore(t.Context()))
	await(t, "every shard to mark", func() bool {
		state, err := node.Cluster(t.Context())
		return err == nil && state.Unavailable == 0 && state.Marking == state.Shards
	})
	check(t, node.ConfirmRules(t.Context()))
	return cluster
}

// The key gets its mark, but the topic has all of its records, from its start.
func TestANewKeysRecordsAreJudgedWhileARestoreMarksKeys(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	cluster, kafka := startRestored(t, "when: step, require: first"), connecttest.StartKafka(t, 1)
	connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...)
	keys := 0
	await(t, "a new key to pass", func() bool { // the first may be too close to the reset to tell which came first
		keys++
		produce(t, kafka.Client(), step(strconv.Itoa(keys), 1), step(strconv.Itoa(keys), 2))
		return slices.ContainsFunc(connecttest.Verdicts(t, cluster, 1), func(v verdict.Verdict) bool { return v.Outcome == verdict.Satisfied })
	})
	produce(t, kafka.Client(), step("next", 1), step("next", 2))
	await(t, "the next key's verdict", func() bool {
		judged := false
		for _, v := range connecttest.Verdicts(t, cluster, 1) {
			isNext := v.Key == "next" && v.Rule == "r"
			if judged = judged || isNext; v.Outcome == verdict.Violated || isNext && v.Outcome != verdict.Satisfied {
				t.Fatalf("key %s is %v: %v", v.Key, v.Outcome, v.Reason)
			}
		}
		return judged
	})
}

// The topic has lost the key's first step too, so the restored cluster can't read it again.
func TestASecondStartBehindABreakHidesNoRestore(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	cluster, kafka := startRestored(t, `when: step as s, assert: count("step") == s.n - 1`), connecttest.StartKafka(t, 1)
	produce(t, kafka.Client(), step("P", 1), step("P", 2))
	check(t, kafka.DeleteRecords(connecttest.Topic, 0, 2))
	connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...)
	produce(t, kafka.Client(), step("other", 1))
	kafka.AwaitCommitted()
	produce(t, kafka.Client(), step("P", 1), step("P", 3))
	await(t, "the trigger's verdict", func() bool {
		all := connecttest.Verdicts(t, cluster, 1)
		i := slices.IndexFunc(all, func(v verdict.Verdict) bool { return v.Rule == "r" })
		if i >= 0 && all[i].Outcome != verdict.Inconclusive {
			t.Errorf("the second step is %v", all[i].Outcome)
		}
		return i >= 0
	})
}
