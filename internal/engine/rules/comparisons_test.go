package rules

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
)

// doubled takes a few kilobytes, and has 2^40 items.
func doubled(leaf, step string) string {
	return "[" + leaf + "]" + strings.Repeat(".map(x, "+step+")", 40)
}

// supervised runs test with an evaluator that is stopped after so much work, and returns what it gave.
func supervised(t *testing.T, text string, work int64, test func(*Evaluator) Truth) (got Truth, stopped bool) {
	t.Helper()
	ev, done := new(Evaluator), make(chan Truth, 1)
	ev.Stopped = func() bool { stopped = stopped || ev.Read > work; return stopped }
	go func() { done <- test(ev) }()
	select {
	case got = <-done:
	case <-time.After(time.Minute):
		t.Fatalf("%.200s can't be stopped", text)
	}
	return got, stopped
}

func TestWorkOnSharedPartsCanBeStopped(t *testing.T) {
	attrs := fmt.Appendf(nil, `{"n":1,"s":%q}`, strings.Repeat("s", 50_000))
	names := strings.NewReplacer(
		"LISTS", doubled("attrs.n", "[x, x]"), "MAPS", doubled("attrs.n", `{"a": x, "b": x}`), "JOINS", doubled("attrs.n", "[x] + [x]"),
		"LONG", "[[1]]"+strings.Repeat(".map(x, x + x)", 20), "TIMES", "["+strings.Repeat("1, ", 300)+"1]",
	)
	for _, text := range []string{
		"LISTS == LISTS", "LISTS != LISTS", "LISTS[0] in LISTS", "MAPS == MAPS", "MAPS[0] in MAPS", "JOINS == JOINS", "LONG.all(l, 2 in l)",
		"[attrs.s].all(s, TIMES.all(i, size(s) > 0))", `[{"s": attrs.s}].all(m, TIMES.all(i, !m.s.contains("t")))`,
		"[[attrs.s]].all(l, TIMES.all(i, l[0] <= l[0]))", "[attrs.s].all(s, TIMES.all(i, size({s: 1}) > 0))",
	} {
		guard := compileGuard(t, names.Replace(text))
		if _, stopped := supervised(t, text, 1_000_000, func(ev *Evaluator) Truth { return ev.Guard(guard, attrs) }); !stopped {
			t.Errorf("the work of %s was not counted", text)
		}
	}
	for want, texts := range map[Truth][]string{
		True:  {"size(V) == 1", "V != 1", "V != [1]", "type(V) == list", "size({V: 1, V: 2}) == 2", "size(dyn(attrs.n == 1 ? V : V)) == 1"},
		False: {"1 in V", `V in {"a": 1}`, `V in {}`, `{V: 1} == {V: 1}`},
		Unknown: {
			`{"a": 1}[V] == 1`, `{"a": 1}[V[0]] == 1`, "[1][V] == 1", "V.a == 1", "has(V.a)", "V[0].c == 1", "V < V", "V - V == 1", "-V == 1", "V ? true : false", "V || false", "!V",
			`string(V) == ""`, "int(V) == 1", "double(V) == 1", `bytes(V) == b""`, "bool(V)", "timestamp(V) == 1", "duration(V) == 1",
			`V.contains("a")`, `"a".startsWith(V)`, `V.matches("a")`, `"a".matches(V)`, "timestamp(1).getHours(V) == 1", "V.getHours() == 1",
		},
	} {
		for _, text := range texts {
			for _, value := range []string{"LISTS", "MAPS", "JOINS"} {
				text := strings.ReplaceAll(text, "V", value)
				guard := compileGuard(t, names.Replace(text))
				if got, stopped := supervised(t, text, 1_000_000, func(ev *Evaluator) Truth { return ev.Guard(guard, attrs) }); got != want || stopped {
					t.Errorf("%s: got %d, want %d; stopped: %v", text, got, want, stopped)
				}
			}
		}
	}
}

func TestAnAbridgedValueIsComparedWithSharedPartsInBoundedMemory(t *testing.T) {
	for list, want := range map[string]Truth{doubled("t.s", "[x, x]"): Unknown, "[t.s, t.s]": True, "[t.s]": False} {
		set, err := Parse([]byte(ruleFile(1, func(int) string { return "when: t as t; require: a as x; where: x.list == " + list })))
		if err != nil {
			t.Fatal(err)
		}
		text := fmt.Sprintf("%q", strings.Repeat("s", 1000))
		whole := ParseValue([]byte("[" + text + "," + text + "]"))
		got, _ := supervised(t, list, 2*maxHeldBytes, func(ev *Evaluator) Truth {
			ev.Args = []*Value{new(ParseValue(whole.appendIdentity([]byte{abridgedTag}))), new(ParseValue([]byte(text)))}
			return ev.Test(set.Entity("e").Rules[0].Where.conditions[0])
		})
		if got != want {
			t.Errorf("%.40s: got %d, want %d", list, got, want)
		}
	}
}

func TestComparisonsAgreeWithPlainCEL(t *testing.T) {
	plain, err := cel.NewEnv()
	if err != nil {
		t.Fatal(err)
	}
	values := []string{
		"1", "1u", "1.0", "1.5", "null", "true", `"a"`, `b"a"`, `duration("1s")`, "timestamp(1)", "list", "1 / 0", "[]", "{}", "[1]", "[1.0]", "[null]", "[[1]]", "[1, 2]", "[1] + [2]",
		`["a", b"a", [], {}]`, "{1: 2}", "{1u: 2.0}", `{"a": [1]}`, `{"a": [2]}`, `{"b": [1]}`, `{"a": null}`, `[{"a": [1]}, 1.5]`,
	}
	for op := range strings.FieldsSeq("== != in") {
		for i := range len(values) * len(values) {
			text := fmt.Sprintf("[%s][0] %s [%s][0]", values[i/len(values)], op, values[i%len(values)])
			parsed, issues := plain.Parse(text)
			if issues.Err() != nil {
				t.Fatal(issues.Err())
			}
			program, err := plain.Program(parsed)
			if err != nil {
				t.Fatal(err)
			}
			want := Unknown
			if result, _, err := program.Eval(cel.NoVars()); err == nil {
				want = truthOf(result == types.True)
			}
			if got := new(Evaluator).Guard(compileGuard(t, text), nil); got != want {
				t.Errorf("%s: got %d, want %d", text, got, want)
			}
		}
	}
}
