package rules

import (
	"strings"
	"testing"
)

func TestMistakesInARecord(t *testing.T) {
	const rule = "when: c as c, require: a as a, record: "
	for text, want := range map[string]string{
		"never: a, record: {n: attrs.n}": "never takes no record",
		rule + "[n]":                     "must be a mapping",
		rule + "{a: c.a, b: c.a, c: c.a, d: c.a, e: c.a}": "at most 4",
		rule + "{a-b: c.n}":   "cannot name",
		rule + "{n: c.n + 1}": "no expression",
		rule + "{n: attrs}":   "no expression",
		rule + "{n: a.n}":     `"a"`,
	} {
		if _, err := Parse([]byte("entity: e\nrules:\n  - {name: r, " + text + "}\n")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: the error is %v, and lacks %q", text, err, want)
		}
	}
}
