package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/short"
)

// edge is a key whose events are as large as the promise allows, in one way. Every tenth is a trigger.
type edge struct {
	name, where string
	// appendEvent appends the nth event. All others follow the first.
	appendEvent func(b []byte, n int) []byte
}

func typeAt(n int) string {
	if n%triggerEvery == 0 {
		return "t"
	}
	return "x"
}

// edges returns them for a key of so many events, which has a tenth as many sources.
func edges(events int) []edge {
	var prefix, name []byte
	for i := range 3750 {
		prefix = fmt.Appendf(prefix, "%x", listID(0, i))
	}
	name, sources := prefix[:31_000], events/10
	return []edge{
		{"lists", "t.id in x.ids", func(b []byte, n int) []byte { return appendLargeEvent(b, 0, n) }},
		{"prefixes", "x.v > t.v", func(b []byte, n int) []byte {
			rank := n
			if n%(2*triggerEvery) == triggerEvery {
				rank = n / 2
			}
			return fmt.Appendf(b, `{"entity":"f","key":"large-0","type":%q,"source":"s","seq":%d,"attrs":{"v":"%s%05d"}}`+"\n", typeAt(n), n, prefix, rank)
		}},
		{"names", "x.v == t.v", func(b []byte, n int) []byte {
			b = fmt.Appendf(b, `{"entity":"f","key":"large-0","type":%q,"source":"%s%d","seq":%d,`, typeAt(n), name, n%sources, (n-1)/sources+1)
			if n > 1 {
				b = fmt.Appendf(b, `"after":{"%s%d":%d},`, name, (n-1)%sources, (n-2)/sources+1)
			}
			return fmt.Appendf(b, `"attrs":{"v":%d}}`+"\n", n/(2*triggerEvery))
		}},
	}
}

// With -v, the test says what each case cost.
func TestAClusterAgreesWithCheckOnLargeKeys(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, e := range edges(*largeEvents) {
		t.Run(e.name+"/ready", func(t *testing.T) { e.test(newUser(t), 0) })
		t.Run(e.name+"/unready", func(t *testing.T) { e.test(newUser(t), 1) })
	}
}

// test sends the first late events last, and the second half of all to another node.
func (e edge) test(u *user, late int) {
	rules := "entity: f\nrules:\n- {name: r, when: t as t, require: x as x, where: " + e.where + "}\n"
	rulesFile, eventsFile := u.TempDir()+"/rules.yaml", u.TempDir()+"/events.jsonl"
	u.must(os.WriteFile(rulesFile, []byte(rules), 0o600))
	c := u.cluster(local.Options{Nodes: 5, Args: []string{"--pending-timeout", "10m"}})
	u.run(0, rules, "rules", "put", "--remove-entities", "-")
	client, err := c.Client()
	u.must(err)
	file, err := os.Create(eventsFile)
	u.must(err)
	defer file.Close()

	ctx, cancel := context.WithTimeout(u.Context(), 5*time.Minute)
	defer cancel()
	stopProbe, began, body := probe(u, client), time.Now(), []byte(nil)
	for i := 1; i <= *largeEvents; i++ {
		if body = e.appendEvent(body, (i-1+late)%*largeEvents+1); i%16 == 0 || i == *largeEvents {
			_, err = file.Write(body)
			u.must(err)
			_, err = c.Nodes[2*(i-1) / *largeEvents].Client().Send(ctx, body)
			u.must(err)
			body = nil
		}
	}
	u.Logf("the cluster took %v; seen down: %v", time.Since(began).Round(time.Millisecond), stopProbe())
	for _, n := range c.Nodes {
		u.Logf("%s: %s", n.Name, peakMemory(n))
	}
	m, err := client.Monitor(ctx, "f", "large-0")
	u.must(err)

	got, began := outcomesByID(u, u.run(0, "", "verdicts")), time.Now()
	want := outcomesByID(u, u.run(1, "", "check", "--rules", rulesFile, eventsFile))
	u.Logf("rove check took %v", time.Since(began).Round(time.Millisecond))
	counts, each := map[string]int{}, *largeEvents/triggerEvery/2
	for _, outcome := range got {
		counts[outcome]++
	}
	if !maps.Equal(counts, map[string]int{"satisfied match": each, "violated no_match": each}) || !maps.Equal(got, want) || len(m.Verdicts) != 2*each {
		u.Errorf("got %v, want %d of each; the monitor lists %d; rove check agrees: %t", counts, each, len(m.Verdicts), maps.Equal(got, want))
	}
}

func outcomesByID(u *user, output string) map[string]string {
	outcomes := map[string]string{}
	for line := range strings.Lines(output) {
		var v struct{ ID, Outcome, Reason string }
		if strings.HasPrefix(line, "{") {
			u.must(json.Unmarshal([]byte(line), &v))
			outcomes[v.ID] = v.Outcome + " " + v.Reason
		}
	}
	return outcomes
}
