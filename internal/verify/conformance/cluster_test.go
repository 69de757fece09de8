package conformance

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

// timeout replaces every "within", and is the nodes' pending timeout. One case's events must be sent in less.
const timeout = 4 * time.Second

var within = regexp.MustCompile(`(?m)^(\s*within:)\s*\S+`)

// TestCluster sends each case's events one by one, each to the next node, so
// that monitors hop all the time. Cases share a cluster: their keys get a
// prefix, and a monitor keeps the rules that it was born under.
func TestCluster(t *testing.T) {
	cases := loadCases(t)
	cluster := local.StartTest(t, local.Options{Nodes: 5, Args: []string{"--pending-timeout", timeout.String()}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var clients []*apiclient.Client
	for _, node := range cluster.Nodes {
		clients = append(clients, node.Client())
	}
	wanted := 0
	for i, c := range cases {
		if _, err := clients[0].PutRules(ctx, within.ReplaceAll(c.rules, []byte("$1 "+timeout.String()))); err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		for n, line := range c.lines() {
			if _, err := clients[n%len(clients)].Send(ctx, prefixKey(t, line, fmt.Sprint(i, "/"))); err != nil {
				t.Fatalf("%s, event %d: %v", c.name, n+1, err)
			}
		}
		wanted += len(c.want)
	}

	time.Sleep(timeout + time.Second) // so that a verdict too many has its chance
	got := listVerdicts(ctx, t, clients[1])
	for deadline := time.Now().Add(15 * time.Second); len(got) < wanted && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
		got = listVerdicts(ctx, t, clients[1])
	}
	for i, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			var own []verdict.Verdict
			for _, v := range got {
				if key, ok := strings.CutPrefix(v.Key, fmt.Sprint(i, "/")); ok {
					v.Key = key
					own = append(own, v)
				}
			}
			c.compare(t, own)
		})
	}
}

// prefixKey changes a line's key, and leaves the spelling of its other values alone.
func prefixKey(t *testing.T, line []byte, prefix string) []byte {
	t.Helper()
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(line, &fields); err != nil {
		t.Fatal(err)
	}
	fields["key"] = append([]byte(`"`+prefix), fields["key"][1:]...)
	line, err := json.Marshal(fields)
	if err != nil {
		t.Fatal(err)
	}
	return line
}

func listVerdicts(ctx context.Context, t *testing.T, client *apiclient.Client) (all []verdict.Verdict) {
	t.Helper()
	if _, err := client.EachVerdict(ctx, apiclient.Query{}, func(v *verdict.Verdict) { all = append(all, *v) }); err != nil {
		t.Fatal(err)
	}
	return all
}
