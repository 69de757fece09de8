package ruletest

import (
	"reflect"
	"strings"
	"testing"
)

func TestAFileReadsAsItsPlainestSpellingDoes(t *testing.T) {
	spellings := map[string]string{
		`events: [&a {type: a, source: s}, {type: b, <<: *a}, {<<: [*a, {source: t, lost: True}], type: c}]`: `events: [{type: a, source: s}, {type: b, source: s}, {type: c, source: s, lost: true}]`,
		`events: [{attrs: &a {n: 1, m: 1}}, {attrs: {n: 2, <<: *a}}]`:                                        `events: [{attrs: {n: 1, m: 1}}, {attrs: {n: 2, m: 1}}]`,
		`events: [{attrs: {n: &n 1.10, m: !!str 010}}, {type: *n}]`:                                          `events: [{attrs: {n: 1.10, m: "010"}}, {type: "1.10"}]`,
	}
	for _, name := range []string{"0420", "1.10", "0x1F", "1_000", "+1", "True", ".inf", "1770000000.50"} {
		const test = `events: [{type: X, source: X, as: X, after: X, time: X}, {after: [X]}], entity: X, expect: {X: {X: violated}}`
		spellings[strings.ReplaceAll(test, "X", name)] = strings.ReplaceAll(test, "X", `"`+name+`"`)
	}
	for written, plain := range spellings {
		got, err := Parse([]byte("tests: [{name: t, " + written + "}]"))
		if want, _ := Parse([]byte("tests: [{name: t, " + plain + "}]")); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s is read as %+v (%v)", written, got, err)
		}
	}
}
