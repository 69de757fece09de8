package localtest

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
)

// Node returns a node of the fleet's cluster.
func (f *Fleet) Node() *local.Node { return f.nodes[0] }

// WantAll waits until a key has as many verdicts of the rule as are wanted, and checks their outcomes, in any order.
func WantAll(t *testing.T, node *local.Node, entity, key, rule string, want ...verdict.Outcome) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(20 * time.Millisecond) {
		monitor, err := node.Client().Monitor(t.Context(), entity, key)
		var got []verdict.Outcome
		for _, v := range monitor.Verdicts {
			if v.Rule == rule {
				got = append(got, v.Outcome)
			}
		}
		if len(got) < len(want) && time.Now().Before(deadline) {
			continue
		}
		slices.Sort(got)
		if !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Errorf("%s for %s %s gave %v, want %v: %+v, %v", rule, entity, key, got, want, monitor, err)
		}
		return
	}
}
