package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/local"
)

// Each trigger states its time, so those that are to be satisfied can outwait any machine.
const loanRules = `entity: loan
starts: [lent]
rules:
  - {name: fee, when: fined as f, expect: banked as b, where: b.pence == f.pence, order: any, within: {expr: f.wait}}
  - {name: repair, when: returned as r, given: damaged -> not mended, expect: mended, within: {expr: r.wait}}
  - {name: volumes, when: recalled as r, until: 'distinct("shelved", attrs.volume) >= r.volumes', within: {expr: r.wait}}
  - {name: asked, when: renewed, require: requested, unlinked: {wait: 3s}}
  - {name: nagging, when: reminded, assert: count("reminded") <= 1, window: {last: 1d, by: attrs.at}, since: replied}
`

// A step is a source, a type and attributes. Only the events of one source are linked.
var loanCases = []struct{ before, after, want string }{
	{`desk lent {}; bank banked {"pence":5}`, `desk fined {"pence":5,"wait":3600}`, "fee match"},
	{`desk lent {}; desk fined {"pence":5,"wait":3600}`, `bank banked {"pence":5}`, "fee match"},
	{`desk lent {}; desk fined {"pence":5,"wait":3}`, `bank banked {"pence":4}`, "fee overdue"},
	{`desk fined {"pence":5,"wait":3}`, `bank banked {"pence":4}`, "fee no_start"},
	{`desk lent {}`, `desk fined {"pence":5}`, "fee rule_error"},
	{`desk lent {}; desk damaged {}; desk returned {"wait":3600}`, `desk mended {}; desk returned {"wait":1}`, "repair match"},
	{`desk lent {}; desk returned {"wait":1}; desk damaged {}`, `desk returned {"wait":3}`, "repair overdue"},
	{`desk lent {}; desk recalled {"volumes":2,"wait":3600}; desk shelved {"volume":1}`, `desk shelved {"volume":2}`, "volumes match"},
	{`desk lent {}; desk recalled {"volumes":2,"wait":3}; desk shelved {"volume":1}`, `desk shelved {"volume":1}; attic shelved {"volume":2}`, "volumes overdue"},
	{`desk lent {}; phone requested {}`, `desk renewed {}`, "asked unordered"},
	{`desk lent {}; desk renewed {}`, `desk requested {}`, "asked no_match"},
	{`desk renewed {}`, `desk requested {}; desk renewed {}`, "asked no_start, asked match"},
	{`desk lent {}; desk reminded {"at":0}`, `desk reminded {"at":9}; desk reminded {"at":99999}; desk replied {}; desk reminded {"at":99999}`,
		"nagging match, nagging no_match, nagging match, nagging match"},
}

// loans returns the two halves of many keys' events, and the verdicts that they should get.
func loans() (halves [2]string, want []string) {
	for n := range 10 * len(loanCases) {
		c, key, seqs := loanCases[n%len(loanCases)], fmt.Sprint("L", n), map[string]int{}
		for half, steps := range []string{c.before, c.after} {
			for step := range strings.SplitSeq(steps, "; ") {
				words := strings.Fields(step)
				seqs[words[0]]++
				halves[half] += fmt.Sprintf(`{"entity":"loan","key":%q,"source":%q,"seq":%d,"type":%q,"attrs":%s}`+"\n", key, words[0], seqs[words[0]], words[1], words[2])
			}
		}
		for v := range strings.SplitSeq(c.want, ", ") {
			want = append(want, key+" "+v)
		}
	}
	slices.Sort(want)
	return halves, want
}

func reasonsIn(output string) (lines []string) {
	for line := range strings.Lines(output) {
		var v struct{ Key, Rule, Reason string }
		if json.Unmarshal([]byte(line), &v) == nil && v.Rule != "" {
			lines = append(lines, v.Key+" "+v.Rule+" "+v.Reason)
		}
	}
	slices.Sort(lines)
	return lines
}

func TestEveryFormOfRuleOutlivesANode(t *testing.T) {
	u := newUser(t)
	cluster := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "16"}})
	u.run(0, loanRules, "rules", "put", "--remove-entities", "-")
	halves, want := loans()
	u.run(0, halves[0], "emit", "--url", cluster.URLs()[0], "-")
	cluster.Nodes[0].Kill()
	u.run(0, halves[1], "emit", "-")
	var got []string
	u.eventually("every instance has its verdict", func() bool {
		got = reasonsIn(u.run(0, "", "verdicts"))
		return len(got) >= len(want)
	})
	if !slices.Equal(got, want) {
		t.Errorf("the cluster gave %q\nwant %q", got, want)
	}

	file := filepath.Join(t.TempDir(), "rules.yaml")
	u.must(os.WriteFile(file, []byte(loanRules), 0o600))
	if got = reasonsIn(u.run(1, halves[1]+halves[0], "check", "--rules", file, "-")); !slices.Equal(got, want) {
		t.Errorf("rove check gave %q\nwant %q", got, want)
	}

	for key, cause := range map[string]string{"L2": "b.pence is 4", "L3": "follows no lent", "L6": "mended never happened", "L8": "is 1, over", "L9": "from phone to desk"} {
		x, err := cluster.Nodes[1].Client().Explain(t.Context(), "loan", key)
		if err != nil || len(x.Findings) != 1 {
			t.Errorf("without the first half of its events, %s has %+v, %v", key, x.Findings, err)
		}
		u.contains(u.run(0, halves[0]+halves[1], "explain", "loan", key, "--rules", file, "--events", "-"), cause)
	}
}
