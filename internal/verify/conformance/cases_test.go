package conformance

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

type testCase struct {
	name, dir     string
	rules, events []byte
	want          []verdict.Verdict
	// listsUnordered is false for cases from outside, which leave those verdicts out.
	listsUnordered bool
}

func loadCases(t *testing.T) (cases []testCase) {
	t.Helper()
	for _, root := range []string{"testdata", os.Getenv("ROVE_CONFORMANCE")} {
		if root == "" {
			continue
		}
		found, err := filepath.Glob(filepath.Join(root, "*", "expected.jsonl"))
		if err != nil || len(found) == 0 {
			t.Fatalf("no cases in %s (%v)", root, err)
		}
		for _, path := range found {
			dir := filepath.Dir(path)
			read := func(name string) []byte {
				text, err := os.ReadFile(filepath.Join(dir, name))
				if err != nil {
					t.Fatal(err)
				}
				return text
			}
			cases = append(cases, testCase{
				name: filepath.Base(dir), dir: dir,
				listsUnordered: root == "testdata",
				rules:          read("rules.yaml"), events: read("events.jsonl"), want: readVerdicts(t, read("expected.jsonl")),
			})
		}
	}
	return cases
}

func readVerdicts(t *testing.T, lines []byte) (verdicts []verdict.Verdict) {
	t.Helper()
	for n, line := range event.Lines(lines) {
		var v verdict.Verdict
		if err := json.Unmarshal(line, &v); err != nil {
			t.Fatalf("verdict on line %d: %v", n, err)
		}
		verdicts = append(verdicts, v)
	}
	return verdicts
}

func (c testCase) lines() (lines [][]byte) {
	for _, line := range event.Lines(c.events) {
		lines = append(lines, line)
	}
	return lines
}

// dependsOnArrival reports whether the first of two arrivals counts anywhere in the case.
func (c testCase) dependsOnArrival() bool {
	return slices.ContainsFunc(c.want, func(v verdict.Verdict) bool {
		return v.Reason == verdict.Conflict || v.Reason == verdict.Dropped
	})
}

func describe(verdicts []verdict.Verdict) string {
	var lines []string
	for _, v := range verdicts {
		line := fmt.Sprintf("%s on %s at %v: %v", v.Rule, v.Key, v.Trigger, v.Outcome)
		if v.Outcome == verdict.Inconclusive {
			line += ", " + v.Reason.String()
		}
		lines = append(lines, line)
	}
	slices.Sort(lines)
	return strings.Join(lines, "\n")
}

func (c testCase) compare(t *testing.T, got []verdict.Verdict) {
	t.Helper()
	if !c.listsUnordered {
		got = slices.DeleteFunc(slices.Clone(got), func(v verdict.Verdict) bool { return v.Reason == verdict.Unordered })
	}
	if got, want := describe(got), describe(c.want); got != want {
		t.Fatalf("got:\n%s\nwant:\n%s", got, want)
	}
}
