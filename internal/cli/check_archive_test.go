package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// archiveOf writes an unpacked hour, in which the set parcels gives the entity its starts.
func archiveOf(t *testing.T, events ...string) string {
	const stem = "2025-01-01T00-00-00Z.1of1"
	dir := t.TempDir()
	for end, text := range map[string]string{
		".json": fmt.Sprintf(`{"format":1,"cluster":"7","part":"1/1","start":"2025-01-01T00:00:00Z","through":"2025-01-01T00:30:00Z",`+
			`"files":{"events":{"lines":%d},"in-force":{"lines":1}}}`, len(events)),
		".events.jsonl": strings.Join(events, "\n"),
		".in-force.jsonl": `{"sets":{"parcels":"{entity: parcel, starts: [opened], rules: [{name: weighed, when: sent, require: weighed}]}",` +
			`"payments":"{entity: parcel, rules: [{name: paid, when: released, require: paid}]}"}}`,
	} {
		if err := os.WriteFile(filepath.Join(dir, stem+end), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func checkOf(t *testing.T, dir, rules string, more ...string) (code int, text string) {
	var all strings.Builder
	code = Main(t.Context(), append([]string{"check", dir, "--rules", "-"}, more...), NewOutput(strings.NewReader(rules), &all, &all))
	return code, all.String()
}

const (
	released = `{"entity":"parcel","key":"P1","type":"released","source":"depot","seq":1,"arrived":"2025-01-01T00:10:00.000Z"}`
	paidRule = "{name: paid, when: released, require: paid}"
)

func TestOneSetsFileKeepsTheFieldsThatAnotherGives(t *testing.T) {
	t.Parallel()
	dir := archiveOf(t, released)
	for rules, want := range map[string]string{
		"{entity: parcel, rules: [" + paidRule + "]}":                                              `"reason":"no_start"`,
		"{entity: parcel, starts: [released], rules: [" + paidRule + "]}":                          `"outcome":"violated"`,
		"{entity: parcel, rules: [{name: weighed, when: sent, require: sized}, " + paidRule + "]}": `"outcome":"violated"`,
	} {
		if code, text := checkOf(t, dir, rules); code != ExitFound || !strings.Contains(text, want) {
			t.Errorf("%s: exit code %d, and %s", rules, code, text)
		}
	}
}

func TestABacktestThatJudgesNoEventFails(t *testing.T) {
	t.Parallel()
	const rules = "{entity: parcel, rules: []}"
	if code, text := checkOf(t, archiveOf(t), rules); code != ExitFailure || !strings.Contains(text, "has no events") {
		t.Errorf("exit code %d, and %s", code, text)
	}
	for since, want := range map[string]int{"2025-01-01T00:05:00Z": 0, "2025-01-01T00:15:00Z": ExitFailure} {
		if code, text := checkOf(t, archiveOf(t, released), rules, "--since", since); code != want {
			t.Errorf("since %s: exit code %d, and %s", since, code, text)
		}
	}
}
