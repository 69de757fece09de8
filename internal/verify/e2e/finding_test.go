package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/local"
)

const incidentRules = `entity: order
rules:
  - {name: paid-first, when: shipped, require: placed -> paid, labels: {team: payments}, record: {cents: attrs.cents}}
  - {name: placed-first, when: shipped, require: placed, labels: {team: shop}}
`

// orders returns the events of orders in which, by turns, the payment is right, absent, reversed and unlinked.
func orders(from, to int) string {
	var lines strings.Builder
	for i := from; i < to; i++ {
		source := func(service string) string { return fmt.Sprintf("%s.replica%d#1", service, i%3) }
		emit := func(typ, service string, follows ...string) {
			after := map[string]int{}
			for _, earlier := range follows {
				after[source(earlier)] = 1
			}
			edges, _ := json.Marshal(after)
			fmt.Fprintf(&lines, `{"entity":"order","key":"o%d","type":%q,"source":%q,"seq":1,"after":%s,"attrs":{"cents":%d,"card":"private"}}`+"\n",
				i, typ, source(service), edges, i)
		}
		emit("placed", "shop", [][]string{2: {"bank"}, 3: nil}[i%4]...)
		emit([]string{"paid", "declined", "paid", "paid"}[i%4], "bank", [][]string{{"shop"}, 3: nil}[i%4]...)
		emit("shipped", "depot", "shop", "bank")
	}
	return lines.String()
}

func TestAnIncidentIsFoundFromTheCommandLine(t *testing.T) {
	u := newUser(t)
	u.cluster(local.Options{Nodes: 3})
	u.run(0, incidentRules, "rules", "put", "--set", "orders", "-")
	u.run(0, orders(0, 400), "emit", "-")
	time.Sleep(2 * time.Millisecond)
	between := time.Now().Format(time.RFC3339Nano)
	_, followed := u.background("verdicts", "--follow", "--cause", "reversed", "--label", "team=payments", "--since", between)
	time.Sleep(2 * time.Millisecond)
	u.run(0, orders(400, 1200), "emit", "-")

	rules := filepath.Join(t.TempDir(), "rules.yaml")
	u.must(os.WriteFile(rules, []byte(incidentRules), 0o600))
	sorted := func(lines string) []string {
		lines = regexp.MustCompile(`,"set":.*}`).ReplaceAllString(lines, "}")
		return slices.Sorted(slices.Values(regexp.MustCompile(`(?m)^\{.*`).FindAllString(lines, -1)))
	}
	paged := u.run(0, "", "verdicts", "--since", "1h")
	if want := sorted(u.run(1, orders(0, 1200), "check", "--rules", rules, "-")); len(want) != 2400 || !slices.Equal(sorted(paged), want) {
		t.Errorf("the %d verdicts of all pages are not the %d of rove check", len(sorted(paged)), len(want))
	}
	if strings.Contains(paged, "private") {
		t.Error("a verdict has an attribute that its rule does not record")
	}
	u.contains(u.run(0, "", "verdicts", "--record", "cents=7"), `"cause":"unlinked","step":"placed -> paid","services":["shop","bank"],"record":{"cents":7}`)
	u.contains(u.run(0, "", "verdicts", "--newest", "1001", "--set", "orders")[200_000:], "These are the newest 1001.")

	for flags, want := range map[string]string{
		"cause,link --outcome violated --until " + between: "absent paid depot 100/0; reversed placed -> paid shop -> bank 100/0; unlinked placed -> paid shop -> bank 100/0",
		"rule --since " + between:                          "paid-first 600/200; placed-first 0/800",
		"reason --label team=shop":                         "match 0/1200",
		"rule --service bank --reason no_match":            "paid-first 600/0",
		"rule --link depot --step paid":                    "paid-first 300/0",
		"cause --record cents=6":                           "reversed placed -> paid 1/0",
		"rule --set default":                               "",
	} {
		var got []string
		for line := range strings.Lines(u.run(0, "", strings.Fields("verdicts --group-by "+flags)...)) {
			var g schema.Group
			u.must(json.Unmarshal([]byte(line), &g))
			got = append(got, fmt.Sprintf("%s %d/%d", strings.TrimSpace(g.Rule+g.Reason+g.Cause+" "+g.Step+" "+g.Link), g.Violated, g.Satisfied))
		}
		if strings.Join(got, "; ") != want {
			t.Errorf("--group-by %s gives %q, not %q", flags, got, want)
		}
	}
	u.eventually("the follower has its verdicts", func() bool { return strings.Count(followed(), "\n") >= 200 })
	if lines := followed(); strings.Count(lines, "\n") != 200 || strings.Count(lines, `"cause":"reversed"`) != 200 {
		t.Errorf("the follower got %.2000s", lines)
	}
}
