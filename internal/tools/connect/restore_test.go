package connect_test

import (
	"fmt"
	"slices"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/known"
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
	produce(t, kafka.Client(), step("P", 1), step("P", 2))
	connecttest.Start(t, stepsOf(kafka, "order: log, starts: [first]"), cluster.URLs()...)
	var broken error
	await(t, "the trigger's verdict", func() bool {
		all := connecttest.Verdicts(t, cluster, 1)
		i := slices.IndexFunc(all, func(v verdict.Verdict) bool { return v.Rule == "r" })
		if i >= 0 && all[i].Outcome != verdict.Satisfied {
			broken = fmt.Errorf("the trigger is %v: %v", all[i].Outcome, all[i].Reason)
		}
		return i >= 0
	})
	known.Bug(t, broken, "inconclusive: missing_event")
}
