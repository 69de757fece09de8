package rules

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

const example = `# parcels
entity: parcel
ends: [delivered, returned]     # still checked
rules:
  - name: duty-covered
    when: &import released[attrs.route == "import"]
    require: >-
      cleared as c->not (revoked|"Send Fine")
      -> paid as p
    where: p.amount >= c.duty
  - {name: 7, never: "rerouted || order.loaded-v2"}
  - name: hold-resolved
    when: *import
    expect: ('W_Completeren aanvraag')[attrs.tags[0] in ["]", r'\', """a"]"""]]
    within: 1h30m
---
---
# nothing here
---
entity: empty
rules: []
...
`

func describe(s *Set) string {
	var b strings.Builder
	for _, e := range s.Entities() {
		fmt.Fprintln(&b, e.Name, e.Ends)
		for _, r := range e.Rules {
			fmt.Fprintln(&b, r.Line, r.Name, r.When, r.Kind, r.Pattern, r.Within)
		}
	}
	return b.String()
}

func TestParse(t *testing.T) {
	const want = `parcel [delivered returned]
5 duty-covered released[attrs.route == "import"] require cleared as c -> not (revoked | "Send Fine") -> paid as p 0s
11 7 <nil> never rerouted || order.loaded-v2 0s
12 hold-resolved released[attrs.route == "import"] expect "W_Completeren aanvraag"[attrs.tags[0] in ["]", r'\', """a"]"""]] 1h30m0s
empty []
`
	for name, text := range map[string]string{"clean": example, "BOM and CRLF": "\ufeff" + strings.ReplaceAll(example, "\n", "\r\n")} {
		set, err := Parse([]byte(text))
		if err != nil {
			t.Fatal(name, err)
		}
		if got := describe(set); got != want {
			t.Errorf("%s:\n%s", name, got)
		}
		parcel := set.Entity("parcel")
		if got := fmt.Sprint(parcel.Type("paid").Paths, parcel.Type("released").Paths, parcel.Rules[0].When.Guard.Paths()); got != "[{[amount] false}] [] [{[route] false}]" {
			t.Errorf("paths: %s", got)
		}
		if parcel.Rules[2].Within != 90*time.Minute || !parcel.Type("returned").Ends || parcel.Type("other") != nil || set.Entity("other") != nil {
			t.Errorf("%+v", parcel)
		}
	}
	if none := (*Set)(nil); none.Entity("parcel") != nil || none.Entities() != nil {
		t.Error("a nil set has entities")
	}
}

func TestLabelsAndRetention(t *testing.T) {
	set, err := Parse([]byte("entity: e\nretain: 1h\nretain-idle: 48h\nrules: [{name: r, never: a, labels: {severity: page, tier: 1}}]"))
	if err != nil {
		t.Fatal(err)
	}
	if e := set.Entity("e"); fmt.Sprint(e.Retain, e.RetainIdle, e.Rules[0].Labels.Map()) != "1h0m0s 48h0m0s map[severity:page tier:1]" {
		t.Errorf("%+v, %v", e, e.Rules[0].Labels)
	}
}

func errorsOf(t *testing.T, text string) Errors {
	t.Helper()
	var found Errors
	if _, err := Parse([]byte(text)); !errors.As(err, &found) {
		t.Errorf("no error for:\n%s", text)
	}
	return found
}

// In each case, "^" stands before the place of the one error.
func TestOneError(t *testing.T) {
	const head = "entity: e\nrules:\n  - "
	for text, want := range map[string]string{
		"^": "no entity",
		head + "{name: r, when: t, assert: '1 < sum^(1, attrs.n)'}":       "an event type in quotes",
		head + `{name: r, when: t, assert: 'sum^("a") > 1'}`:              "an event type and an expression",
		head + `{name: r, when: t, assert: 'sum("a", count^("b")) > 1'}`:  "not inside another total",
		head + `{name: r, when: t, assert: '^attrs.n > 1'}`:               `unknown name "attrs"`,
		head + `{name: r, when: t, require: a, where: 'count^("a") > 1'}`: "only in assert",
		head + `{name: r, when: t as t, require: "a[^t.n > 1]"}`:          `unknown name "t"`,
		head + `{name: r, when: t, require: "a as x -> not b[^y.n > 1]"}`: `unknown name "y"`,
		head + `{name: r, when: t, require: a, ^unordered: ignore}`:       "only with forbid and assert",
		head + `{name: r, when: t, forbid: a, unordered: ^off}`:           "ignore or report",
		head + `{name: r, never: a, labels: {^on-call: us}}`:              "cannot name a label",
		head + `{name: r, never: a, labels: {^key: k}}`:                   "taken from the verdict",
		head + `{name: r, never: a, ^labels: [page]}`:                     "must be a mapping",
		"{entity: e, rules: [], retain: ^4w}":                             "retain must be a positive duration",
		"{entity: e, rules: [], retain: 2h, ^retain-idle: 1h}":            "shorter than retain",
		"^- a":                                "must be a mapping",
		"^rules: []":                          `missing field "entity"`,
		"^entity: e":                          `missing field "rules"`,
		"entity: e\n^rules: 3":                "must be a list",
		"entity: e\nrules: []\n^end: [a]":     `did you mean "ends"`,
		"entity: e\nrules: []\n^ends: a":      "must be a list",
		"entity: e\nrules: []\nends: [a, ^~]": "must be text",
		"entity: e\nrules: []\n^rules: []":    "appears twice",
		"entity: e\n^\xff":                    "not UTF-8",
		"entity: e\nrules: ^[":                "bad YAML",
		"entity: e\nrules: []\n---\n^entity: e\nrules: []":               `entity "e" appears twice`,
		"a: " + strings.Repeat("[", 32) + "^" + strings.Repeat("[", 1e5): "nested too deeply",

		"|^never: a":           `missing field "name"`,
		"|^name: '*'|never: a": `cannot be named "*"`,
		"|^name: r":            "nothing to check",
		"|name: r|never: a\n  - ^name: r|never: a":                          "another rule has this name",
		"|name: r|never: a|^whre: true":                                     `did you mean "where"`,
		"|^name: r|require: a":                                              `needs a "when"`,
		"|name: r|^when: t|never: a":                                        "never takes no when",
		"|name: r|when: t|require: a|^forbid: b":                            "both require and forbid",
		"|^name: r|when: t|expect: a":                                       `needs a "within"`,
		"|name: r|when: t|forbid: a|^within: 1s":                            "only with expect",
		"|name: r|when: t|expect: a|within: ^10":                            "positive duration",
		"|name: r|when: t|expect: a|within: ^0s":                            "positive duration",
		"|name: r|when: t|expect: ^a -> b|within: 1s":                       "one term",
		"|name: r|when: t|expect: a|within: ^1h2d":                          "positive duration",
		"|name: r|when: t|expect: a|within: ^999999d":                       "positive duration",
		"|name: r|when: t as t|expect: a|within: ^t.seconds":                "{expr: t.seconds}",
		"|name: r|when: t|expect: a|^within: {max: 1h}":                     `lacks the field "expr"`,
		"|name: r|when: t|expect: a|within: {^exp: 1}":                      `did you mean "expr"`,
		"|name: r|when: t|expect: a as x|within: {expr: ^x.n}":              `unknown name "x"`,
		"|name: r|when: t|expect: a|within: 1s|order: ^none":                "any or after",
		"|name: r|when: t|require: a|^order: any":                           "only with expect",
		"|name: r|when: t|forbid: a|^unlinked: {wait: 1s}":                  "only with require",
		"|name: r|when: t|require: a|^unlinked: 5s":                         "{wait: 5s}",
		"|name: r|never: a|^given: b":                                       "never takes no given",
		"|name: r|when: t|given: a as x|require: ^b as x":                   "bound twice",
		"|name: r|when: t|given: a as x|assert: ^x.n > 1":                   "only where can read",
		"|name: r|when: t|given: a as x|require: b as y|where: ^x.n == y.n": "both given and require",
		"|^name: r|when: t|until: count('a') > 1":                           `until needs a "within"`,
		"|name: r|when: t as t|until: ^t.n > 1|within: 1s":                  "needs a total",
		"|name: r|when: t|until: ^count('a') == 2|within: 1s":               "false again",
		"|name: r|when: t|expect: a|within: 1s|^since: b":                   "only with require, forbid, assert and given",
		"|name: r|when: t|require: a|since: ^b as x":                        "cannot have a name",
		"|name: r|when: t|require: a|^window: {last: 1h}":                   `lacks the field "by"`,
		"|name: r|when: t|require: a|window: {last: 1h, by: ^5}":            "reads no attribute",
		"|name: r|when: t ^-> u|forbid: a":                                  "when takes one term",
		"|name: r|^never:":                                                  "must be text",
		"|name: r|never: a ->^":                                             "found the end",
		"|name: r|never: ^not a":                                            "cannot start with",
		"|name: r|never: Send ^Fine":                                        `("Send Fine")`,
		"|name: r|never: 'é -> é ^é'":                                       `found "é"`,
		"|name: r|never: >\n      a ->\n      b ^c":                         `found "c"`,
		"|name: r|never: a ^¦ b":                                            "need parentheses",
		"|name: r|never: (a ¦ b^":                                           `expected "|" or ")"`,
		`|name: r|never: (^"a)`:                                             "matching quotes",
		"|name: r|never: a -> b ^¦¦ c":                                      "exactly two terms",
		"|name: r|never: a ¦¦ b^, c":                                        "exactly two terms",
		"|name: r|never: a -> not ^b":                                       `cannot end with "not"`,
		"|name: r|never: a -> not b -> ^not c -> d":                         `one "not" fits`,
		"|name: r|never: a -> not ^b as x -> c":                             "cannot have a name",
		"|name: r|when: t as x|forbid: ^a as x":                             "bound twice",
		"|name: r|never: a as ^in":                                          "a name after",
		"|name: r|never: a[attrs.n > 1^":                                    `expected "]"`,
		"|name: r|never: a[attrs.n ^= 1]":                                   "bad CEL",
		"|name: r|never: a[^]":                                              "bad CEL",
		"|name: r|never: a[^atrs.n > 1]":                                    `did you mean "attrs"`,
		"|name: r|never: a[attrs.s.lower^() == 'a']":                        `unknown function "lower"`,
		"|name: r|never: a[attrs.s.matches^('(')]":                          "bad CEL",
		"|name: r|never: a as x|where: x.n > ^other.n":                      `unknown name "other"`,
		"|name: r|never: a -> ^-> b as x|where: x.n":                        "expected an event type",
		"|name: r|never: ^a" + strings.Repeat(", a", MaxSteps):              "the limit is 64",
	} {
		if fields, ok := strings.CutPrefix(text, "|"); ok {
			text = head + strings.NewReplacer("|", "\n    ", "¦", "|").Replace(fields)
		}
		before, after, _ := strings.Cut(text, "^")
		line, column := 1+strings.Count(before, "\n"), 1+len([]rune(before[strings.LastIndex(before, "\n")+1:]))
		found := errorsOf(t, before+after)
		if len(found) != 1 || found[0].Line != line || found[0].Column != column || found[0].Hint == "" || !strings.Contains(found.Error(), want) {
			t.Errorf("%.200s\nwant %q at %d:%d, got: %v", text, want, line, column, found)
		}
	}
}

func TestDays(t *testing.T) {
	for text, want := range map[string]time.Duration{"2d": 48 * time.Hour, "1.5d": 36 * time.Hour, "1d30m": day + 30*time.Minute, "d": 0, "-1d": 0, "1d-1h": 0, "1d5": 0, "1day": 0} {
		if got := parseDuration(text); got != want {
			t.Errorf("%s is %v, want %v", text, got, want)
		}
	}
}

func TestUntilTakesOnlyWhatStaysTrue(t *testing.T) {
	for until, taken := range map[string]bool{
		`count("a") + 2 * count("b") >= t.n / 2`:                         true,
		`max("a", attrs.n) - min("a", attrs.n) > 3 || !(count("b") < 1)`: true,
		`sum("a", has(attrs.n) && attrs.n > 0 ? attrs.n : 0) >= t.n`:     true,
		`sum("a", size(attrs.items)) >= t.n`:                             true,
		`sum("a", attrs.n) >= t.n`:                                       false,
		`sum("a", attrs.m > 0 ? attrs.n : 0) >= t.n`:                     false,
		`sum("a", attrs.n > -1 ? attrs.n : 0) >= t.n`:                    false,
		`count("a") >= count("b")`:                                       false,
		`count("a") * t.n >= 3`:                                          false,
		`count("a") * -1 >= -3`:                                          false,
		`6 / count("a") >= 3`:                                            false,
		`count("a") < 3`:                                                 false,
		`count("a") != 1`:                                                false,
	} {
		if _, err := Parse([]byte("entity: e\nrules: [{name: r, when: t as t, within: 1s, until: '" + until + "'}]")); taken != (err == nil) {
			t.Errorf("%s: %v", until, err)
		}
	}
}

func TestEveryErrorAtOnce(t *testing.T) {
	var got []string
	for _, e := range errorsOf(t, `entity: a
rules: [
---
entity: b
colour: red
rules:
  - when: t[x] as p
    name: one
    require: a[attrs.n >] -> b[y] as p
  - name: two
    never: a ->
    within: soon
`) {
		got = append(got, fmt.Sprint(e.Line, e.Rule))
	}
	if want := "[2 5 7one 9one 9one 9one 11two 12two 12two]"; fmt.Sprint(got) != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(example))
	f.Fuzz(func(t *testing.T, text []byte) {
		var found Errors
		if set, err := Parse(text); err == nil && len(set.Entities()) == 0 || err != nil && (!errors.As(err, &found) || found[0].Line < 1 || found[0].Column < 1) {
			t.Fatalf("%v, %v", set, err)
		}
	})
}

func FuzzPattern(f *testing.F) {
	f.Add(`(a | "b c")[attrs.n in [1, "]"]] as x -> not y -> z, w -> not 'v\n'`)
	f.Add(`a[attrs.l.all(i, i * 2 > -attrs["n"])] || b as y`)
	f.Fuzz(func(t *testing.T, text string) {
		p := newPatternParser(text, new(allowance))
		pattern := p.pattern()
		for _, m := range p.mistakes {
			if m.offset < 0 || m.offset > len(text) {
				t.Fatalf("%+v lies outside the text", m)
			}
		}
		if len(p.mistakes) > 0 {
			return
		}
		again := newPatternParser(pattern.String(), new(allowance))
		if got := again.pattern().String(); len(again.mistakes) > 0 || got != pattern.String() {
			t.Fatalf("%q reads back as %q, %v", pattern, got, again.mistakes)
		}
		new(Evaluator).Guard(pattern.Chains[0][0].Term.Guard, []byte(`{"n":1,"l":[1,2.5],"s":"x"}`))
	})
}
