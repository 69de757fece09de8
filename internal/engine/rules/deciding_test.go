package rules_test

import (
	"slices"
	"testing"

	"rove.example/rove/internal/engine/rules"
)

func TestDecidingTypes(t *testing.T) {
	for rule, want := range map[string][]string{
		"when: (a | b), require: c -> d":    {"a", "b"},
		"when: a, forbid: c":                {"a"},
		"when: a, expect: b, within: 1m":    {"b"},
		"when: a, assert: 'count(\"b\")>1'": {"a"},
		"never: 'a -> b, c'":                {"b", "c"},
		"never: a || b":                     {"a", "b"},
		"never: 'a -> *'":                   {"*"},
	} {
		set, err := rules.Parse([]byte("entity: parcel\nrules:\n  - {name: r, " + rule + "}\n"))
		if err != nil {
			t.Fatal(err)
		}
		if got := set.DecidingTypes(); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", rule, got, want)
		}
	}
}
