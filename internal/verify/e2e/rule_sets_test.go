package e2e

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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
	if said := own(0, riskRules, "put", "-", "--if-version", "0"); strings.Count(said, `no "ends"`) != 1 {
		t.Errorf("only the card has no ends in any set: %s", said)
	}
	own(0, riskRules, "diff", "-")
	team.contains(own(2, strings.Replace(riskRules, "name: trial", "name: misspelled", 1), "put", "-"), "line 4", `the set "default"`, "hint")

	renamed := strings.Replace(riskRules, "name: scanned", "name: weighed", 1)
	team.contains(own(2, renamed, "put", "-", "--if-version", "0"), "is at version 2")
	team.contains(own(0, renamed, "put", "-"), `"removed":[{"entity":"parcel","rule":"scanned"`)
	cluster.Nodes[0].Kill()
	team.contains(own(0, "", "rollback"), `"added":[{"entity":"parcel","rule":"scanned"`)
	team.contains(own(0, "", "rollback"), "is a rollback already", `"added":[]`)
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

func TestAFileThatSharesAnEntityNeedsNoEndsOfItsOwn(t *testing.T) {
	u, dir := newUser(t), t.TempDir()
	first, second := filepath.Join(dir, "first"), filepath.Join(dir, "second")
	u.must(os.WriteFile(first, []byte(dutyRules), 0o600))
	u.must(os.WriteFile(second, []byte("entity: parcel\nrules: [{name: scanned, when: released, require: scanned}]"), 0o600))
	u.run(1, "", "rules", "check", "--strict", second)
	u.run(0, "", "rules", "check", "--strict", second, "--beside", first)
}

func TestCheckCountsNoShadowVerdict(t *testing.T) {
	u, file := newUser(t), filepath.Join(t.TempDir(), "rules.yaml")
	u.must(os.WriteFile(file, []byte(strings.Replace(riskRules, "name: scanned,", "name: scanned, mode: shadow,", 1)), 0o600))
	if shown := u.run(0, histories("P", 1), "check", "--rules", file, "-"); strings.Contains(shown, `"rule"`) || !strings.Contains(shown, "2 verdicts of rules on trial") {
		t.Errorf("it printed %s", shown)
	}
	u.contains(u.run(0, histories("P", 1), "check", "--shadow", "--rules", file, "-"), `"outcome":"violated"`, `"reason":"rule_error"`, `"shadow":true`)
}

func TestExistingKeysTakeOneSetAndNoOther(t *testing.T) {
	u := newUser(t)
	cluster := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}})
	old, idle := history("old", 12), history("idle", 12)
	u.run(0, old[0]+old[1]+old[2]+idle[0], "emit", "-")
	const ours = "entity: parcel\nrules: [{name: was-paid, when: released, require: paid}, {name: not-seized, when: released, forbid: seized}]\n"
	u.contains(u.run(0, riskRules, "rules", "put", "--set", "risk", "-"), `"older_keys":2`, "--existing-keys")
	u.run(0, ours, "rules", "put", "--set", "ours", "-")
	u.contains(u.run(0, ours, "rules", "put", "--set", "ours", "--existing-keys", "-"), `"version":4`, "2 live keys with their next event")
	cluster.Nodes[0].Kill()

	release := func(seq string) { u.run(0, strings.Replace(old[2], `"seq":1`, `"seq":`+seq, 1), "emit", "-") }
	release("2")
	u.run(0, "", "rules", "withdraw", "parcel", "was-paid")
	release("3")
	u.run(0, strings.Replace(ours, "require: paid", "require: paid -> cleared", 1), "rules", "put", "--set", "ours", "--existing-keys", "-")
	release("4")

	client := cluster.Nodes[1].Client()
	x, err := client.Explain(t.Context(), "parcel", "old")
	u.must(err)
	var got []string
	for _, f := range x.Findings {
		if f.Rule != "duty-covered" || f.Outcome != "satisfied" {
			got = append(got, fmt.Sprint(f.Trigger.Seq, " ", f.Definition, ": ", f.Reason))
		}
	}
	want := []string{
		"2 when released, forbid seized: no_start", "2 when released, require paid: match", "3 when released, forbid seized: no_start",
		"4 when released, forbid seized: no_start", "4 when released, require paid -> cleared: no_match",
	}
	if slices.Sort(got); !slices.Equal(got, want) || len(x.Findings) != len(want)+4 || x.RulesVersion != 6 {
		t.Errorf("version %d has %d findings, among them %q", x.RulesVersion, len(x.Findings), got)
	}
	u.eventually("the rules show what they have judged and cover", func() bool {
		status, err := client.RulesStatus(t.Context())
		shown := map[string]string{}
		for _, r := range status.Rules {
			if r.KeysNotCovered != nil {
				shown[r.Rule] = fmt.Sprint(r.Judged, time.Since(r.LastJudged) < time.Hour, *r.KeysNotCovered, r.Seen)
			}
		}
		return err == nil && shown["duty-covered"] == "4 true 0 true" && shown["was-paid"] == "2 true 1 true" && shown["scanned"] == "0 false 2 false"
	})

	u.run(0, "", "rules", "rollback", "--set", "ours")
	release("5")
	u.contains(u.run(0, "", "verdicts", "--rule", "was-paid"), `"seq":5},"outcome":"satisfied"`)
}

func TestARollbackThatNamedItsVersionIsSafeToRepeat(t *testing.T) {
	u := &upgrade{user: newUser(t), link: filepath.Join(t.TempDir(), "rove")}
	u.start(u.binary)
	u.run(0, dutyRules, "rules", "put", "-")
	for _, first := range [][]string{{"rules", "rollback", "1"}, {"rules", "rollback"}} {
		u.run(0, dutyRules+"# bad\n", "rules", "put", "-")
		u.run(0, "", first...)
		u.run(0, "", "rules", "rollback")
		if u.run(0, "", "rules", "get") != dutyRules {
			t.Errorf("a rollback has undone %q", first)
		}
	}
}
