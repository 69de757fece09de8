package ruletest

import (
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
)

func TestLintSaysWhichRulesNeedAllOldValues(t *testing.T) {
	for rule, want := range map[string]bool{
		"require: a as x, where: x.id == t.id":                                   true,
		"require: a as x, where: x.id == t.id, since: b":                         false,
		"require: a as x, where: x.id == t.id, window: {last: 1h, by: attrs.at}": false,
		"forbid: 'a as x -> not b[attrs.id == x.id]'":                            false,
		"forbid: 'a -> not b[attrs.id == t.id]'":                                 true,
		"given: a as x, expect: b, within: 1h, where: x.id == t.id":              true,
		"expect: b as x, within: 1h, where: x.id == t.id":                        false,
		`assert: 'sum("a", attrs.n) < t.n'`:                                      false,
		`assert: 'count("a", attrs.n == t.n) < 3'`:                               true,
		`assert: 'distinct("a", attrs.n) < 3'`:                                   true,
	} {
		set, err := rules.Parse([]byte("entity: e\nrules:\n  - {name: r, when: c as t, " + rule + "}\n"))
		if err != nil {
			t.Fatal(err)
		}
		if got := Lint(set); slices.ContainsFunc(got, func(w Warning) bool { return strings.Contains(w.Message, "every different value") }) != want {
			t.Errorf("%s: %v", rule, got)
		}
	}
}
