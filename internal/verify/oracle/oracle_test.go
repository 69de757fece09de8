package oracle_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

// history reads events such as "b1 paid a2 {"n":1}": an id, a type, predecessors and attributes.
// The type "drop" makes a drop notice.
func history(text string) []event.Event {
	id := func(s string) event.ID {
		seq, _ := strconv.ParseUint(s[len(s)-1:], 10, 64)
		return event.ID{Source: strings.TrimSuffix(s[:len(s)-1], ":"), Seq: seq}
	}
	var events []event.Event
	for line := range strings.SplitSeq(text, ";") {
		fields := strings.Fields(line)
		e := event.Event{Entity: "e", Key: "k", ID: id(fields[0]), Type: fields[1], Dropped: fields[1] == "drop"}
		for _, f := range fields[2:] {
			switch {
			case f[0] == '{':
				e.Attrs = []byte(f)
			case f == "resumes":
				e.Resumes = true
			default:
				e.After = append(e.After, id(f))
			}
		}
		events = append(events, e)
	}
	return events
}

func evaluate(t *testing.T, rule, events string) []string {
	t.Helper()
	text := "entity: e\nrules:\n  - name: r\n    " + strings.ReplaceAll(rule, "; ", "\n    ")
	verdicts, err := oracle.Evaluate([]byte(text), history(events))
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, v := range verdicts {
		what := fmt.Sprint(v.Outcome)
		if v.Outcome == verdict.Inconclusive {
			what = fmt.Sprint(v.Reason)
		}
		got = append(got, v.Rule+" "+what)
	}
	return got
}

func TestRules(t *testing.T) {
	const order = "when: go; require: x -> y"
	for _, c := range []struct{ name, rule, events, want string }{
		{"chain", order, "c1 go b1; b1 y a1; a1 x", "r satisfied"},
		{"concurrent chain", order, "a1 x; b1 y; c1 go a1 b1", "r violated"},
		{"gap", order, "a1 x; a3 go", "r missing_event, * missing_event"},
		{"cycle", order, "a1 x b1; b1 go a1", "r missing_event, * missing_event"},
		{"drop behind a gap", order, "a1 drop; b1 go a3", "r dropped, * dropped"},
		{"drop, trigger, event", order, "a1 drop; a2 go; a1 x", "r dropped, * dropped"},
		{"drop, event, trigger", order, "a1 drop; a1 x; a2 go", "r violated, * dropped"},
		{"repeat", order, `a1 go {"n":1}; a1 go {"n":1.0}`, "r violated"},
		{"conflict", order, "a1 go; a1 x", "r violated, * conflict"},
		{"generations", order, "p#9:1 x; p#10:1 y resumes; p#10:2 go", "r satisfied"},
		{"last not", "when: go; forbid: x->not y", "a1 x; a2 y; a3 go; a4 x; a5 go", "r satisfied, r violated"},
		{"quoted types", `when: go; require: (y | "x-1") -> not "a b" -> z-2`, "a1 x-1; a2 z-2; a3 go", "r satisfied"},
		{"race", "never: x || y", "a1 x; b1 y", "r violated"},
		{"one event for two terms", "never: x, x", "a1 x", ""},
		{"unknown in never", "never: x[attrs.ok]", "a1 x", "* rule_error"},
		{"unknown not", "when: go; require: x -> not y[attrs.ok]", "a1 x; a2 y; a3 go", "r rule_error"},
		{"expect", "when: go as g; expect: x as a; within: 1s; where: a.n == g.n", `a1 go {"n":1}; a2 go {"n":2}; a3 x {"n":2}`, "r overdue, r satisfied"},
	} {
		t.Run(c.name, func(t *testing.T) {
			if got := strings.Join(evaluate(t, c.rule, c.events), ", "); got != c.want {
				t.Errorf("got %q, want %q", got, c.want)
			}
		})
	}
}

func TestNumbersGoByValue(t *testing.T) {
	const events = `a1 x {"n":12.0,"big":9007199254740993,"top":18446744073709551615,"list":[1,2.0]}`
	for _, guard := range []string{
		"7 / 2 == 3.5", "attrs.n + 1 == 13", "attrs.n * 0.5 == 6", "attrs.n % 5 == 2", "-attrs.n < 0u",
		"attrs.big != 9007199254740992.0", "attrs.big - 1 == 9007199254740992", "attrs.top - 1 < attrs.top",
		"attrs.list[4 / 4] == 2", `"a" + "]" == "a]"`, "attrs.list.map(v, v / 2) == [0.5, 1]",
	} {
		if got := evaluate(t, "never: x["+guard+"]", events); !slices.Equal(got, []string{"r violated"}) {
			t.Errorf("%s gave %q, want it to be true", guard, got)
		}
	}
}

func TestBadPatternsAreRefused(t *testing.T) {
	for _, pattern := range []string{"a ->", "a -> not b", "(a | b", "a[1 +]", "a || b, c", "a b"} {
		if _, err := oracle.Compile([]byte("entity: e\nrules:\n  - name: r\n    never: " + pattern)); err == nil {
			t.Errorf("%q compiled", pattern)
		}
	}
}
