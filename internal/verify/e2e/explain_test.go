package e2e

import (
	"strings"
	"testing"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
)

func TestExplanationGathersEventsAndUsesTheRulesOfTheBirth(t *testing.T) {
	cluster := localtest.Start(t, dutyRules)
	send := func(node int, line string) {
		t.Helper()
		if _, err := cluster.Nodes[node].Client().Send(t.Context(), []byte(line)); err != nil {
			t.Fatal(err)
		}
	}
	explain := func(want schema.CauseKind) schema.Explanation {
		t.Helper()
		x, err := cluster.Nodes[0].Client().Explain(t.Context(), "parcel", "P1")
		if err != nil || len(x.Findings) != 1 || x.Findings[0].Causes[0].Kind != want {
			t.Fatalf("want cause %s: %+v, %v", want, x, err)
		}
		return x
	}
	events := history("P1", 5)
	send(0, events[0])
	if _, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte(strings.Replace(dutyRules, ">=", "<", 1))); err != nil {
		t.Fatal(err)
	}
	send(2, events[2])
	if x := explain(schema.Awaiting); len(x.Awaited) != 1 || x.Events[x.Awaited[0].Event].Source != "bank" {
		t.Errorf("awaited: %+v", x.Awaited)
	}

	send(1, events[1])
	send(2, events[1])
	localtest.Want(t, cluster.Nodes[0], "P1", "duty-covered", verdict.Violated)
	x := explain(schema.WhereFailed)
	if !strings.Contains(x.Findings[0].Definition, ">=") || len(x.Gaps) != 0 || len(x.Events) != 3 || len(x.Route) != 4 {
		t.Errorf("%+v", x)
	}
}
