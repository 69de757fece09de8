package e2e

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"rove.example/rove/internal/tools/local"
)

const riskRules = `entity: parcel
rules:
  - {name: scanned, when: released, require: scanned, annotations: {runbook: "https://wiki.example/scans", description: Ask the depot.}}
  - {name: trial, mode: shadow, never: 'paid[attrs.country == "XX"]'}
---
entity: card
labels: {team: risk}
rules: []
`

func TestATeamOwnsItsRuleSet(t *testing.T) {
	admin, tokens := newUser(t), filepath.Join(t.TempDir(), "tokens")
	admin.must(os.WriteFile(tokens, []byte("# teams\nrisk token-of-risk\n"), 0o600))
	cluster := admin.cluster(local.Options{Nodes: 3, Token: "token-of-admin", Args: []string{"--shards", "16", "--set-token-file", tokens}})
	team := &user{T: t, binary: admin.binary, env: append(slices.Clone(admin.env), "ROVE_TOKEN=token-of-risk")}
	own := func(code int, stdin string, args ...string) string {
		t.Helper()
		return team.run(code, stdin, slices.Concat([]string{"rules"}, args, []string{"--set", "risk"})...)
	}
	team.contains(team.run(2, riskRules, "rules", "put", "-"), "another rule set")
	team.contains(own(1, riskRules, "diff", "-"), `"rule":"scanned"`, "--if-version 0")
	own(0, riskRules, "put", "-", "--if-version", "0")
	own(0, riskRules, "diff", "-")
	team.contains(own(2, strings.Replace(riskRules, "name: trial", "name: misspelled", 1), "put", "-"), "line 4", `the set "default"`, "hint")

	renamed := strings.Replace(riskRules, "name: scanned", "name: weighed", 1)
	team.contains(own(2, renamed, "put", "-", "--if-version", "0"), "is at version 2")
	team.contains(own(0, renamed, "put", "-"), `"removed":[{"entity":"parcel","rule":"scanned"`)
	cluster.Nodes[0].Kill()
	team.contains(own(0, "", "rollback"), `"added":[{"entity":"parcel","rule":"scanned"`)
	team.contains(own(2, "", "delete"), `"card"`)
	own(0, "", "delete", "--remove-entities")
	own(0, "", "rollback")
	if own(0, "", "get") != riskRules || admin.run(0, "", "rules", "get") != dutyRules || strings.Count(own(0, "", "history"), "\n") != 5 {
		t.Error("a set or its history is not as it was put")
	}

	admin.run(0, histories("P", 1)+`{"entity":"card","key":"C","source":"s","seq":1,"dropped":true}`, "emit", "-")
	admin.eventually("the trial has a verdict", func() bool {
		return strings.Contains(admin.run(0, "", "verdicts", "--shadow", "--set", "risk"), `"set":"risk","shadow":true`)
	})
	for _, args := range [][]string{{"verdicts"}, {"verdicts", "--newest", "9"}, {"explain", "parcel", "P0"}} {
		admin.contains(admin.run(0, "", append(args, "--shadow")...), `"trial"`, "rule_error")
		if shown := admin.run(0, "", args...); strings.Contains(shown, "rule_error") || !strings.Contains(shown, "wiki.example") {
			t.Errorf("%v shows %s", args, shown)
		}
	}
	admin.contains(admin.run(0, "", "status", "parcel", "P0"), `"status":"live"`)

	var mu sync.Mutex
	var alerts strings.Builder
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		_, _ = io.Copy(&alerts, r.Body)
	}))
	defer receiver.Close()
	admin.background("forward", "--alertmanager", receiver.URL, "--page", "https://me:secret@rove.example/ui/", "--cursor", filepath.Join(t.TempDir(), "cursor"))
	var raised string
	admin.eventually("three alerts are raised", func() bool {
		mu.Lock()
		defer mu.Unlock()
		raised = alerts.String()
		return strings.Count(raised, "alertname") >= 3
	})
	admin.contains(raised, `"runbook":"https://wiki.example/scans"`, `"description":"Ask the depot."`, `"message":"no scanned in its past"`,
		`"generatorURL":"https://rove.example/ui/#at=`, `"rule":"*","severity":"warning","team":"risk"`)
	if strings.Contains(raised, "trial") {
		t.Errorf("the trial raised an alert: %s", raised)
	}
}

func TestCheckCountsNoShadowVerdict(t *testing.T) {
	u, file := newUser(t), filepath.Join(t.TempDir(), "rules.yaml")
	u.must(os.WriteFile(file, []byte(strings.Replace(riskRules, "name: scanned,", "name: scanned, mode: shadow,", 1)), 0o600))
	if shown := u.run(0, histories("P", 1), "check", "--rules", file, "-"); strings.Contains(shown, `"rule"`) || !strings.Contains(shown, "2 verdicts of rules on trial") {
		t.Errorf("it printed %s", shown)
	}
	u.contains(u.run(0, histories("P", 1), "check", "--shadow", "--rules", file, "-"), `"outcome":"violated"`, `"reason":"rule_error"`, `"shadow":true`)
}
