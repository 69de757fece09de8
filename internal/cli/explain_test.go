package cli

import (
	"fmt"
	"strings"
	"testing"
)

const explainedRules = "entity: parcel\nrules:\n  - {name: paid-first, when: released, require: paid}\n"

func TestExplainKeepsEventTextFromSteeringTheTerminal(t *testing.T) {
	rules := saveFile(t, t.TempDir(), "rules.yaml", explainedRules)
	events := "\ufeff" + `{"entity":"parcel","key":"P1","type":"paid","source":"pay\u001b[2J\n\u009b\u202e","seq":1}` + "\r\n\r\n" +
		`{"entity":"parcel","key":"P1","type":"released","source":"depot","seq":1}`
	code, text, notes := runOnFiles(t, events, "explain", "parcel", "P1", "--rules", rules, "--events", "-", "--text")
	if code != 0 || strings.ContainsAny(text, "\x1b\u009b\u202e") || !strings.Contains(text, `missing from pay\x1b[2J\n\u009b\u202e to depot.`) {
		t.Errorf("exit %d:\n%s%s", code, text, notes)
	}
	_, line, _ := runOnFiles(t, events, "explain", "parcel", "P1", "--rules", rules, "--events", "-")
	if strings.ContainsAny(line, "\x1b\u009b\u202e") || !strings.Contains(line, `"source":"pay\u001b[2J\n\u009b\u202e"`) {
		t.Errorf("as JSON: %s", line)
	}
}

func TestExplainFoldsALongHistory(t *testing.T) {
	rules := saveFile(t, t.TempDir(), "rules.yaml", explainedRules)
	var events strings.Builder
	for seq := 1; seq <= 10_000; seq++ {
		eventType := map[bool]string{false: "scanned", true: "released"}[seq == 5000]
		fmt.Fprintf(&events, `{"entity":"parcel","key":"P1","type":%q,"source":"depot","seq":%d}`+"\n", eventType, seq)
	}
	args := []string{"explain", "parcel", "P1", "--rules", rules, "--events", "-", "--text"}
	_, short, _ := runOnFiles(t, events.String(), args...)
	_, long, _ := runOnFiles(t, events.String(), append(args, "--all")...)
	if strings.Count(short, "\n") > 25 || !strings.Contains(short, "<- trigger of paid-first") || strings.Count(long, "scanned") != 9999 {
		t.Errorf("%.2000s", short)
	}
}

func TestExplainShowsAViolationWithoutTheSatisfiedFindings(t *testing.T) {
	rules := saveFile(t, t.TempDir(), "rules.yaml", explainedRules)
	const good = `{"entity":"parcel","key":"P1","type":"paid","source":"depot","seq":1}
{"entity":"parcel","key":"P1","type":"released","source":"depot","seq":2}
`
	const mixed = good + `{"entity":"parcel","key":"P1","type":"released","source":"port","seq":1}`
	args := []string{"explain", "parcel", "P1", "--rules", rules, "--events", "-", "--text"}
	_, alone, _ := runOnFiles(t, good, args...)
	_, short, _ := runOnFiles(t, mixed, args...)
	_, long, _ := runOnFiles(t, mixed, append(args, "--all")...)
	if !strings.Contains(alone, "SATISFIED") || !strings.Contains(long, "SATISFIED") {
		t.Errorf("a satisfied finding is missing:\n%s\n%s", alone, long)
	}
	if strings.Contains(short, "SATISFIED") || !strings.Contains(short, "VIOLATED") || !strings.Contains(short, "1 more finding,") {
		t.Error(short)
	}
}

func TestExplainSaysWhatIsWrongWithItsInput(t *testing.T) {
	rules := saveFile(t, t.TempDir(), "rules.yaml", explainedRules)
	for _, c := range []struct {
		entity, events, want string
		code                 int
	}{
		{"parcel", "", "nothing is known", ExitFound},
		{"parcle", "", "no rules for entity", ExitFailure},
		{"parcel", "\n{}", "line 2", ExitFailure},
		{"parcel", strings.Repeat("x", 1<<20), "line 1: it is over the limit", ExitFailure},
	} {
		code, _, notes := runOnFiles(t, c.events, "explain", c.entity, "P1", "--rules", rules, "--events", "-")
		if code != c.code || !strings.Contains(notes, c.want) {
			t.Errorf("exit %d, want %d and %q: %s", code, c.code, c.want, notes)
		}
	}
}
