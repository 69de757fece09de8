package rules

import (
	"fmt"
	"strings"
	"testing"
)

// Each loop makes 96 MB in all. Only what it keeps counts.
func TestAnExpressionHoldsBoundedMemory(t *testing.T) {
	attrs := fmt.Appendf(nil, `{"dir":%q,"names":[%s"z"]}`, strings.Repeat("d", 32_000), strings.Repeat(`"a",`, 3000))
	for want, texts := range map[Truth][]string{
		Unknown: {
			"size(attrs.names.map(n, attrs.dir + n)) > 0", "size(attrs.names.map(n, bytes(attrs.dir))) > 0",
			`size(attrs.names.map(n, {"k": [n == "" ? "" : attrs.dir + n]})) > 0`, "size(attrs.names.map(n, [1].map(i, attrs.dir + n)[0])) > 0",
			"[attrs.dir].all(d, size([" + strings.Repeat("d + d,", 1500) + "d]) > 0)",
		},
		True: {
			`attrs.names.exists(n, attrs.dir + n == attrs.dir + "z")`, "size(attrs.names.map(n, size(attrs.dir + n))) > 0",
			`size(attrs.names.filter(n, !("" in [attrs.dir + n]))) > 0`, "size(attrs.names.map(n, attrs.dir)) > 0",
			`attrs.names.exists(n, attrs.dir + n < 1 || attrs.dir + n == attrs.dir + "z")`,
		},
	} {
		for _, text := range texts {
			if got := new(Evaluator).Guard(compileGuard(t, text), attrs); got != want {
				t.Errorf("%.80s: got %d, want %d", text, got, want)
			}
		}
	}
}

func TestMatches(t *testing.T) {
	attrs := fmt.Appendf(nil, `{"s":"é%s@x","p":"a{2}@","bad":"(","huge":"(%s){1000}"}`, strings.Repeat("a", 60_000), strings.Repeat("a", 101))
	for want, texts := range map[Truth][]string{
		True:    {`attrs.s.matches("^é.*@x$")`, `matches(attrs.s, "a@")`, "attrs.s.matches(attrs.p)", `"aa@".matches(attrs.p)`},
		False:   {`attrs.s.matches("^a")`, `attrs.p.matches(attrs.p)`},
		Unknown: {"attrs.s.matches(attrs.bad)", `"a".matches(attrs.huge)`, "attrs.s.matches(1)", `attrs.gone.matches("a")`, `[1].matches("a")`},
	} {
		for _, text := range texts {
			if got := new(Evaluator).Guard(compileGuard(t, text), attrs); got != want {
				t.Errorf("%s: got %d, want %d", text, got, want)
			}
		}
	}
}

func TestAValueRemembersOnlySmallResults(t *testing.T) {
	set, err := Parse([]byte(ruleFile(50, func(i int) string {
		return fmt.Sprintf(`when: t as t; require: a as x; where: x.s + "%d" == t.s && size(x.s) > t.n`, i)
	})))
	if err != nil {
		t.Fatal(err)
	}
	var ev Evaluator
	text := strings.Repeat("a", 10_000)
	v := ParseValue([]byte(`"` + text + `"`))
	for i, rule := range set.Entity("e").Rules {
		for k, want := range []string{fmt.Sprint(text, i), "10000"} {
			if got := ev.Through(rule.Where.conditions[k].inputs[0].projection, &v, new(Value)); got.String() != want {
				t.Fatalf("rule %d: got %.20s", i, got.String())
			}
		}
	}
	if n := len(v.more.projections); n < 50 || n > 52 {
		t.Errorf("%d results are kept", n)
	}
}
