package rules

import (
	"fmt"
	"strings"
	"testing"
)

// Each loop makes over 64 MiB in all, or would if "+" copied its lists. None holds more than a little at a time.
func TestALoopIsNotChargedForWhatItHasLetGo(t *testing.T) {
	attrs := fmt.Appendf(nil, `{"dir":%q,"ids":[%s0]}`, strings.Repeat("d", 32_000), strings.Repeat("0,", 3000))
	for _, text := range []string{
		"size(attrs.ids.filter(i, (attrs.ids + attrs.ids).exists(j, j == i))) == 3001",
		`size(attrs.ids.filter(i, [attrs.dir + "/"].all(d, d != ""))) == 3001`,
		`!attrs.ids.exists_one(i, [attrs.dir + "/"].exists(d, d != ""))`,
		`size(attrs.ids.map(i, {"path": attrs.dir + "/", "n": i}.n)) == 3001`,
		`size(attrs.ids.filter(i, has({"path": attrs.dir + "/"}.path))) == 3001`,
		"size(attrs.ids.map(i, ([[i]] + attrs.ids + attrs.ids)[0])) == 3001",
		"size(attrs.ids.map(i, attrs.ids + [i])) == 3001",
	} {
		if got := new(Evaluator).Guard(compileGuard(t, text), attrs); got != True {
			t.Errorf("%s: got %d", text, got)
		}
	}
}

// Release fd5eef8 stored such rules, so they must also compile.
func TestAnyMapIsIndexedByTheValueOfANumber(t *testing.T) {
	for _, n := range []string{"1", "0.5", "0.10000000000000001", "18446744073709551617.0"} {
		attrs := fmt.Appendf(nil, `{"n":%s,"zone":"eu","list":[4,5],"map":{"eu":5}}`, n)
		for want, texts := range map[Truth][]string{
			True: {
				`{"eu": {N: 5}}[attrs.zone][attrs.n] == 5`, `{"eu": {N: 5}}.eu[N] == 5`, "[{N: 5}][0][attrs.n] == 5", "[{N: 5}].all(m, m[attrs.n] == 5)",
				`(attrs.zone == "eu" ? {N: 5} : {})[attrs.n] == 5`, "attrs.list[N / attrs.n] == attrs.map[attrs.zone]", "attrs.map[bytes(attrs.zone)] == 1 || true",
			},
			Unknown: {"attrs.list[attrs.n + 2] == 5", "attrs.list[attrs.zone] == 5", "attrs.map[attrs.n] == 5", "attrs.zone[0] == 5", "{N: 5}[attrs.list] == 5"},
		} {
			for _, text := range texts {
				if got := new(Evaluator).Guard(compileGuard(t, strings.ReplaceAll(text, "N", n)), attrs); got != want {
					t.Errorf("%s for %s: got %d, want %d", text, n, got, want)
				}
			}
		}
	}
}

func TestARegularExpressionMayListWhatAnEventHolds(t *testing.T) {
	var codes []string
	for i := range 9000 {
		codes = append(codes, fmt.Sprintf("%02d-%03d", i%97, i/9))
	}
	area := "^(?:" + strings.Join(codes, "|") + ")$"
	attrs := fmt.Appendf(nil, `{"area":%q,"classes":%q,"ranges":%q}`, area, strings.Repeat(`\pL?`, 4001), "(?si)"+strings.Repeat("[a-z]?", 4001))
	for text, want := range map[string]Truth{
		`"01-000".matches(attrs.area)`: True, `"99-000".matches(attrs.area)`: False, `"01-000".matches("` + area + `")`: True,
		`"a".matches(attrs.classes)`: Unknown, `"a".matches(attrs.ranges)`: Unknown,
	} {
		if got := new(Evaluator).Guard(compileGuard(t, text), attrs); got != want {
			t.Errorf("%.40s: got %d, want %d", text, got, want)
		}
	}
}
