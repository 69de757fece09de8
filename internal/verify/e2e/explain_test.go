package e2e

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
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

func TestAViolationIsExplainedAfterTheTraceLogHasTurnedOver(t *testing.T) {
	u := newUser(t)
	c := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16", "--trace-size", "1MiB"}})
	_, err := c.Nodes[0].Client().PutRules(t.Context(), []byte(dutyRules))
	u.must(err)
	send := func(node int, lines string) {
		_, err := c.Nodes[node].Client().Send(t.Context(), []byte(lines))
		u.must(err)
	}
	traced := func(key string) int {
		x, err := c.Nodes[0].Client().Explain(t.Context(), "parcel", key)
		u.must(err)
		return len(x.Route)
	}
	for node := range c.Nodes {
		send(node, history("bad", 5)[node])
		send(node, history("good", 1_000_000)[node])
	}
	localtest.Want(t, c.Nodes[0], "bad", "duty-covered", verdict.Violated)
	noise := func() string { // which the log can't compress
		b := make([]byte, 48_000)
		rand.Read(b)
		return base64.StdEncoding.EncodeToString(b)
	}
	seq := 0
	fill := func(node, events int) {
		for range events {
			seq++
			send(node, fmt.Sprintf(`{"entity":"parcel","key":"filler","type":"noted","source":"s","seq":%d,"attrs":{"note":%q}}`, seq, noise()))
			traced("bad") // which writes the event out
		}
	}
	for node, n := range c.Nodes {
		fill(node, 15)
		u.eventually("the nearly full log is sifted", func() bool {
			kept, _ := filepath.Glob(filepath.Join(n.Dir, "trace", "kept", "*"))
			return len(kept) > 0
		})
		fill(node, 15)
	}
	if bad, good := traced("bad"), traced("good"); bad != 3 || good != 0 {
		t.Errorf("the violated key has %d of its 3 events, and the satisfied one %d", bad, good)
	}
}
