package e2e

import (
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/tools/local"
)

const labelledRules = dutyRules + `  - name: trial
    labels: {severity: none, team: customs}
    when: released
    forbid: cleared
`

func TestRuleIsLabelledCountedAndWithdrawn(t *testing.T) {
	u := newUser(t)
	cluster := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}})
	u.run(0, labelledRules, "rules", "put", "-")
	old := history("old", 5)
	u.run(0, histories("first", 1)+old[0]+old[1], "emit", "-")

	const labels = `"labels":{"severity":"none","team":"customs"}`
	rulesFile := filepath.Join(t.TempDir(), "rules.yaml")
	u.must(os.WriteFile(rulesFile, []byte(labelledRules), 0o600))
	u.contains(u.run(1, histories("first", 1), "check", "--rules", rulesFile, "-"), labels)

	u.run(0, strings.Replace(labelledRules, "none", "page", 1), "rules", "put", "-")
	u.contains(u.run(2, "", "rules", "withdraw", "parcel", "trail"), `no version of the rules has a rule "trail"`)
	u.contains(u.run(0, "", "rules", "withdraw", "parcel", "trial"), `{"version":4}`)
	cluster.Nodes[0].Kill()
	u.run(0, old[2]+histories("second", 1), "emit", "-")
	u.contains(u.run(0, "", "rules"), `"withdrawn":true`, `{"entity":"parcel","version":2,"monitors":2}`)

	u.run(0, strings.Replace(labelledRules, "none", "page", 1), "rules", "put", "-")
	u.run(0, histories("third", 1), "emit", "-")
	all := u.run(0, "", "verdicts")
	u.contains(all, labels, `"severity":"page"`, `"rule":"trial","entity":"parcel","key":"first0"`, `"rule":"trial","entity":"parcel","key":"third0"`)
	if strings.Count(all, `"rule":"trial"`) != 2 || strings.Count(all, `"rule":"duty-covered"`) != 4 {
		t.Errorf("the verdicts are:\n%s", all)
	}
	for _, path := range []string{"/v1/monitors/parcel/first0", "/v1/verdicts/newest?rule=trial"} {
		answer, err := cluster.Nodes[1].Client().Do(t.Context(), "GET", path, nil)
		u.must(err)
		u.contains(string(answer), labels)
	}
	if x, err := cluster.Nodes[1].Client().Explain(t.Context(), "parcel", "old"); err != nil || len(x.Findings) != 1 {
		t.Errorf("want no finding for the withdrawn rule: %+v, %v", x.Findings, err)
	}
}

func TestReplayOnAClusterEndsAsCheckDoes(t *testing.T) {
	u := newUser(t)
	u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16", "--pending-timeout", "3s"}})
	u.run(0, dutyRules+"---\nentity: fine\nrules: [{name: paid, when: sent, expect: paid, within: 2160h}]\n", "rules", "put", "-")
	const log = "case,activity,time\nsoon,sent,2026-01-01T09:00:00Z\nlate,sent,2026-01-01T09:00:00Z\nnever,sent,2026-01-01T09:00:00Z\n" +
		"soon,paid,2026-03-01T09:00:00Z\nlate,paid,2026-06-01T09:00:00Z\n"
	u.run(0, log, "replay", "--entity", "fine", "--format", "csv", "--case", "case", "--activity", "activity", "--time", "time", "--send", "-")
	u.eventually("every fine has its verdict", func() bool { return strings.Count(u.run(0, "", "verdicts"), `"rule":"paid"`) == 3 })
	for key, reason := range map[string]string{"soon": `"satisfied","reason":"match"`, "late": `"inconclusive","reason":"overdue"`, "never": `"inconclusive","reason":"overdue"`} {
		u.contains(u.run(0, "", "verdicts"), fmt.Sprintf(`"key":%q,"trigger":{"source":"log","seq":1},"outcome":%s`, key, reason))
	}
}

func TestOpenStreamEndsWhenAnEntityShortensTheRetention(t *testing.T) {
	u := newUser(t)
	node := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}}).Nodes[0]
	dial := func() *clientproto.Conn {
		address, err := url.Parse(node.Client().URL())
		u.must(err)
		conn, err := clientproto.Dial(t.Context(), address, "", nil)
		u.must(err)
		t.Cleanup(func() { conn.Close() })
		u.must(conn.SetDeadline(time.Now().Add(time.Minute)))
		return conn
	}
	before := dial()
	u.run(0, "retain: 90s\n"+dutyRules, "rules", "put", "-")
	if _, err := io.Copy(io.Discard, before.Reader); err != nil {
		t.Fatalf("the stream was not ended: %v", err)
	}
	state, err := node.Client().Cluster(t.Context())
	if after := dial(); err != nil || before.Retain != 24*time.Hour || after.Retain != 90*time.Second || state.RetainMS != 90_000 {
		t.Errorf("clients were told %v, then %v and %d ms: %v", before.Retain, after.Retain, state.RetainMS, err)
	}
}
