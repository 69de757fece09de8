package cli

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/base/limits"
)

// runOnFiles runs a command that needs no cluster, and returns its exit code, Stdout and Stderr.
func runOnFiles(t *testing.T, stdin string, args ...string) (code int, stdout, stderr string) {
	t.Helper()
	var out, notes bytes.Buffer
	code = Main(t.Context(), args, NewOutput(strings.NewReader(stdin), &out, &notes))
	return code, out.String(), notes.String()
}

func saveFile(t *testing.T, dir, name, text string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

const fineRules = `entity: fine
rules:
  - {name: sent-first, when: paid, require: ("Send fine")}
  - {name: mistyped, when: piad, require: ("Send fine")}
`

func TestReplayFeedsCheck(t *testing.T) {
	dir := t.TempDir()
	rules := saveFile(t, dir, "fine.yaml", fineRules)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if _, err := packer.Write([]byte("case;activity\r\nA;Send fine\r\nB;paid\r\nA;paid\r\n")); err != nil || packer.Close() != nil {
		t.Fatal(err)
	}
	code, events, notes := runOnFiles(t, "", "replay", "--entity", "fine", saveFile(t, dir, "log.CSV.gz", packed.String()))
	if code != 0 || strings.Count(events, "\n") != 3 {
		t.Fatalf("exit %d: %s%s", code, events, notes)
	}
	code, verdicts, notes := runOnFiles(t, events, "check", "--rules", rules, "--outcome", "violated", "-")
	if code != ExitFound || strings.Count(verdicts, "\n") != 1 || !strings.Contains(verdicts, `"key":"B"`) ||
		!strings.Contains(notes, "1 satisfied, 1 violated") || !strings.Contains(notes, "no event triggered fine/mistyped") {
		t.Errorf("exit %d: %s%s", code, verdicts, notes)
	}
	code, warnings, _ := runOnFiles(t, events, "rules", "check", "--strict", rules, "--events", "-")
	if code != ExitFound || !strings.Contains(warnings, "its trigger piad is never seen") {
		t.Errorf("exit %d: %s", code, warnings)
	}

	cut := saveFile(t, dir, "cut.csv.gz", packed.String()[:packed.Len()-9])
	for want, args := range map[string][]string{
		"standard input: line 4: invalid JSON": {"check", "--rules", rules, "-"},
		"has 1 mistake:\n  line 2":             {"check", "--rules", saveFile(t, dir, "bad.yaml", "entity: a\nrulez: []\nrules: []"), "-"},
		"no such file":                         {"check", "--rules", rules, filepath.Join(dir, "none")},
		"unexpected EOF":                       {"replay", "--entity", "fine", cut},
		"--format":                             {"replay", "--entity", "fine", "-"},
		"for another one":                      {"replay", "--entity", "fine", "--key", "x", cut},
	} {
		if code, _, notes := runOnFiles(t, events+"{", args...); code != ExitFailure || !strings.Contains(notes, want) {
			t.Errorf("%v: exit %d, %s; want %q", args, code, notes, want)
		}
	}
}

func TestRulesTestFindsTestsBesideRules(t *testing.T) {
	if code, results, notes := runOnFiles(t, "", "rules", "test", "../../examples/rules"); code != 0 || results == "" {
		t.Errorf("the example: exit %d: %s%s", code, results, notes)
	}
	dir := t.TempDir()
	if code, _, _ := runOnFiles(t, "", "rules", "test", dir); code != ExitFailure {
		t.Errorf("no tests: exit %d", code)
	}
	rules := saveFile(t, dir, "fine.yml", fineRules)
	saveFile(t, dir, "fine.test.yml", "tests: [{name: unsent, events: [{source: a, type: paid}], expect: {sent-first: satisfied}}]")
	if code, results, _ := runOnFiles(t, "", "rules", "test", rules); code != ExitFound || !strings.Contains(results, `"got":"violated"`) {
		t.Errorf("a failing test: exit %d: %s", code, results)
	}
}

// A shell gives a pipeline the exit code of its last command.
func TestFailedReplayFailsTheCommandThatItFeeds(t *testing.T) {
	dir := t.TempDir()
	rules := saveFile(t, dir, "fine.yaml", fineRules)
	for _, log := range []string{filepath.Join(dir, "none.csv"), saveFile(t, dir, "bad.csv", "case,activity\nA,Send fine\nB\n")} {
		_, events, _ := runOnFiles(t, "", "replay", "--entity", "fine", log)
		if code, _, notes := runOnFiles(t, events, "check", "--rules", rules, "-"); code != ExitFailure || !strings.Contains(notes, "replay failed") {
			t.Errorf("%s: exit %d: %s", log, code, notes)
		}
	}
}

func TestRefusedLogGivesNoEventsAtAll(t *testing.T) {
	log := "case,activity,time\n" + strings.Repeat("A,paid,2026-02-02\n", 10_000)
	args := []string{"replay", "--entity", "fine", "--format", "csv", "-"}
	if code, events, _ := runOnFiles(t, log, args...); code != 0 || strings.Count(events, "}\n") != 10_000 {
		t.Errorf("exit %d, %d bytes", code, len(events))
	}
	if code, events, _ := runOnFiles(t, log+"A,Send fine,2026-02-01\n", args...); code != ExitFailure || events != "replay failed\n" {
		t.Errorf("exit %d, %d bytes", code, len(events))
	}
}

func TestRulesTestIgnoresTheSpellingOfExtensions(t *testing.T) {
	dir := t.TempDir()
	rules := saveFile(t, dir, "fine.yml", fineRules)
	tests := saveFile(t, dir, "fine.test.YAML", "tests: [{name: unsent, events: [{source: a, type: paid}], expect: {sent-first: violated}}]")
	for _, path := range []string{rules, tests, dir} {
		if code, _, notes := runOnFiles(t, "", "rules", "test", path); code != 0 {
			t.Errorf("%s: exit %d: %s", path, code, notes)
		}
	}
}

func TestRulesCheckHasTheSizeLimitOfACluster(t *testing.T) {
	largest := fineRules + strings.Repeat("#", limits.RulesBytes-len(fineRules))
	if code, _, notes := runOnFiles(t, largest, "rules", "check", "-"); code != 0 {
		t.Errorf("at the limit: exit %d: %s", code, notes)
	}
	code, _, notes := runOnFiles(t, largest+"#", "rules", "check", "-")
	if code != ExitFailure || !strings.Contains(notes, "over the limit of 1048576 bytes") {
		t.Errorf("past the limit: exit %d: %s", code, notes)
	}
}

func TestNoBreakSpaceInYAMLIsNamed(t *testing.T) {
	dir := t.TempDir()
	for _, args := range [][]string{
		{"rules", "check", saveFile(t, dir, "a.yaml", strings.Replace(fineRules, ": ", ":\u00a0", 1))},
		{"rules", "test", saveFile(t, dir, "c.test.yaml", "tests:\n  - name:\u00a0t\n    events: []\n")},
	} {
		if code, _, notes := runOnFiles(t, "", args...); code != ExitFailure || !strings.Contains(notes, "no-break space") {
			t.Errorf("%v: exit %d: %s", args, code, notes)
		}
	}
}

func TestDeadlineIsMeasuredByTheLogsTimes(t *testing.T) {
	rules := saveFile(t, t.TempDir(), "fine.yaml", `entity: fine
rules:
  - {name: paid-soon, when: sent, expect: paid, within: 48h}
  - {name: read, when: paid as p, require: sent as s, where: 'timestamp(p.time) - timestamp(s.time) <= duration("48h")'}
`)
	const log = "case,activity,date\nsoon,sent,01/02/2026\nsoon,paid,02/02/2026\nlate,sent,01/02/2026\nlate,paid,13/02/2026\n"
	_, events, _ := runOnFiles(t, log, "replay", "--entity", "fine", "--format", "csv", "-")
	_, verdicts, notes := runOnFiles(t, events, "check", "--rules", rules, "--outcome", "violated,inconclusive", "-")
	if strings.Count(verdicts, `"key":"late"`) != 2 || !strings.Contains(notes, "2 satisfied, 1 violated, 1 inconclusive") {
		t.Errorf("%s%s", verdicts, notes)
	}
}
