package ruletest

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
)

func parseRules(t *testing.T, text string) *rules.Set {
	t.Helper()
	set, err := rules.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return set
}

func example(t *testing.T, name string) string {
	t.Helper()
	text, err := os.ReadFile("../../../examples/rules/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestTheExamplePasses(t *testing.T) {
	passes(t, "parcel")
}

func TestTheCookbookPasses(t *testing.T) {
	passes(t, "cookbook")
}

func passes(t *testing.T, name string) {
	t.Helper()
	set := parseRules(t, example(t, name+".yaml"))
	if warnings := Lint(set); len(warnings) > 0 {
		t.Errorf("warnings: %v", warnings)
	}
	file, err := Parse([]byte("\ufeff" + strings.ReplaceAll(example(t, name+".test.yaml"), "\n", "\r\n")))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range file.Tests {
		if result, err := test.Run(set); err != nil || !result.Passed || result.Orders <= shuffles {
			t.Errorf("%+v, %v", result, err)
		}
	}
}

func TestFailuresSayWhy(t *testing.T) {
	set := parseRules(t, example(t, "parcel.yaml"))
	const race = `events: [{source: c, type: cleared}, {source: p, type: paid, after: [cleared]},
    {source: d, type: released, after: cleared, attrs: {route: home}}], `
	for test, want := range map[string]string{
		race + `expect: {release-order: satisfied}`:                                `not linked to it by a source or "after": paid (p:1)`,
		race + `expect: {not-seized: satisfied}`:                                   "Want:satisfied or none Got:violated",
		race + `expect: {release-order: none}`:                                     "Want:none Got:violated",
		race + `expect: {release-order: {paid: violated}}`:                         "Trigger:paid (p:1) Want:violated Got:no verdict",
		race + `expect: {one-delivery: satisfied}`:                                 "a never rule that holds gives no verdict",
		race + `expect: {release-ordr: violated}`:                                  `no rule "release-ordr"`,
		race + `expect: {release-order: pending}`:                                  "pending is not satisfied",
		race + `expected: {}`:                                                      `unknown field "expected"`,
		race + `entity: loan`:                                                      "must be one of parcel",
		race + `entity: parcel`:                                                    `no "expect"`,
		`events: [{source: a, type: x, after: y}]`:                                 `none is called "y"`,
		`events: [{source: d, type: released}], expect: {release-order: violated}`: "attrs.route is missing",
		`events: [{type: x}]`:                                                      `event 1: "source" is missing`,
		`events: [&x {source: a, type: x}, *x, {source: b, type: y, after: x}]`:    `several are called "x"`,
		`events: [{source: a, type: x, dropped: true}], expect: {"*": conflict}`:   "Got:inconclusive (dropped)",
	} {
		var result Result
		file, err := Parse([]byte("tests: [{name: t, " + test + "}]"))
		if err == nil {
			result, err = file.Tests[0].Run(set)
		}
		if got := fmt.Sprintf("%+v %v", result, err); result.Passed || !strings.Contains(got, want) {
			t.Errorf("%s:\ngot %s\nwant %s", test, got, want)
		}
	}
}

func TestSmallHistoriesRunInEveryOrder(t *testing.T) {
	seen := map[string]bool{}
	for order := range orders(5) {
		if len(order) == 5 {
			seen[fmt.Sprint(order)] = true
		}
	}
	if len(seen) != 120 {
		t.Errorf("%d different orders", len(seen))
	}
}

func expectWarnings(t *testing.T, got []Warning, want ...string) {
	t.Helper()
	for _, w := range want {
		if !strings.Contains(fmt.Sprint(got), w) {
			t.Errorf("no warning says %s", w)
		}
	}
	if len(got) != len(want) {
		t.Errorf("want %d warnings, got %q", len(want), got)
	}
}

func TestLint(t *testing.T) {
	expectWarnings(t, Lint(parseRules(t, `
entity: order
ends: [shippd]
rules:
  - {name: a, when: shipped, require: paid}
  - {name: b, when: shipped, require: paid}
  - {name: c, when: shipped, forbid: piad -> step1 -> step2}
  - {name: d, when: asked, require: asked}
  - {name: e, when: asked, forbid: asked}
---
entity: loan
rules:
  - {name: a, never: "x, y"}
`)), `"ends" has shippd, which is almost shipped`, `line 7: rule "c": type piad is almost paid`, `the same as rule "a"`,
		"first asked can never satisfy it", `the opposite of rule "d"`, `entity "loan": it has no "ends"`)
}

func TestLintTellsRulesApartByEveryField(t *testing.T) {
	expectWarnings(t, Lint(parseRules(t, `
entity: order
starts: [plaecd]
ends: [closed]
rules:
  - {name: a, when: placed, expect: paid, within: 366d}
  - {name: b, when: placed, expect: paid, within: 366d, order: any}
  - {name: c, when: placed, expect: paid, within: {expr: attrs.seconds}}
  - {name: d, when: paid, require: placed}
  - {name: e, when: paid, require: placed, unlinked: {wait: 1s}}
  - {name: f, when: paid, forbid: placed, given: gift}
  - {name: g, when: paid, require: paid, given: split}
`)), `"starts" has plaecd, which is almost placed`)
}

func TestSurvey(t *testing.T) {
	set := parseRules(t, `
entity: order
ends: [closed]
rules:
  - {name: a, when: shippd, require: paid as p, where: p.sum > p.fee}
  - {name: b, when: "paid[attrs.late && !has(attrs.waived)]", forbid: seized}
`)
	var lines string
	for _, e := range [][3]string{{"order", "shipped", "{}"}, {"order", "paid", "{}"}, {"order", "paid", `{"sum":1}`}, {"loan", "x", "{}"}} {
		lines += fmt.Sprintf(`{"entity":%q,"key":"k","type":%q,"source":"s","seq":1,"attrs":%s}`+"\r\n\n", e[0], e[1], e[2])
	}
	got, err := Survey(set, strings.NewReader(lines), nil)
	if err != nil {
		t.Fatal(err)
	}
	expectWarnings(t, got, `its trigger shippd is never seen; the events have "shipped"`,
		`no paid event has the attribute "fee"`, `rule "b": no paid event has the attribute "late"`,
		`closed of "ends"`, `entity "loan": it has events but no rules`)
	if _, err := Survey(set, strings.NewReader(lines+"{"), nil); err == nil || !strings.HasPrefix(err.Error(), "line 9:") {
		t.Errorf("got %v", err)
	}
}

func TestUnorderedTotalsAndTimes(t *testing.T) {
	set := parseRules(t, `entity: order
rules:
  - {name: open, when: shipped, forbid: cancelled}
  - {name: cap, when: refunded, assert: 'sum("refunded", attrs.n) <= sum("paid", attrs.n)'}
  - {name: soon, when: placed, expect: paid, within: 1h}`)
	const race = "events: [{source: a, type: cancelled}, {source: b, type: shipped}], "
	const refund = "events: [{source: a, type: paid, attrs: {n: 0.1}}, {source: a, type: paid, attrs: {n: 0.2}}, {source: a, type: refunded, attrs: {n: 0.3}}], "
	for test, failure := range map[string]string{
		race + "expect: {open: unordered}":                                    "",
		race + "expect: {open: {shipped: satisfied, unordered: true}}":        "",
		race + "expect: {open: satisfied}":                                    "matched cancelled (a:1), which no context links to shipped (b:1)",
		refund + "expect: {cap: satisfied}":                                   "",
		refund + "expect: {cap: unordered}":                                   "is concurrent with a trigger",
		strings.Replace(refund, "0.3", "0.4", 1) + "expect: {cap: satisfied}": `sum("paid", attrs.n) is 0.3, over 2 events`,
		"events: [{source: a, type: placed, time: 2026-02-02T09:00:00Z}, {source: a, type: paid, time: 2026-02-02T10:00:01Z}], expect: {soon: overdue}": "",
	} {
		file, err := Parse([]byte("tests: [{name: t, " + test + "}]"))
		if err != nil {
			t.Fatal(err)
		}
		result, err := file.Tests[0].Run(set)
		if got := fmt.Sprintf("%+v", result); err != nil || result.Passed != (failure == "") || !strings.Contains(got, failure) {
			t.Errorf("%s:\ngot %s, %v\nwant %s", test, got, err, failure)
		}
	}
}
