package rules

import (
	"strings"
	"testing"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
)

// Every macro runs within every other, over lists that are empty, hold null, or make an item fail.
func TestSupervisedLoopsAgreeWithPlainCEL(t *testing.T) {
	plain, err := cel.NewEnv()
	if err != nil {
		t.Fatal(err)
	}
	lists := []string{"[]", "[1, 2]", "[2, null]", `["s", 1, 2]`, "[[1], 1]"}
	inner := []string{
		"L.all(b, b > a)", "L.exists(b, b > a)", "L.exists_one(b, b > 1)", "L.filter(b, b == a)", "L.filter(a, a > 1)",
		"L.map(b, b)", "L.map(b, b > a)", "L.map(b, b != 1, [a, b])", "L.map(b, L.map(c, c == b ? a : c))",
	}
	outer := []string{"L.all(a, I != [])", "L.exists(a, I == true)", "L.exists_one(a, I != false)", "L.filter(a, I != [])", "L.map(a, I)", "L.map(a, a != 2, [I, I])"}
	for i := range len(outer) * len(inner) * len(lists) * len(lists) {
		pick := func(from []string) (s string) { s, i = from[i%len(from)], i/len(from); return s }
		text := strings.NewReplacer("L", pick(lists), "I", strings.ReplaceAll(pick(inner), "L", pick(lists))).Replace(pick(outer))
		parsed, issues := plain.Parse(text)
		if issues.Err() != nil {
			t.Fatal(issues.Err())
		}
		program, err := plain.Program(parsed)
		if err != nil {
			t.Fatal(err)
		}
		want, _, err := program.Eval(cel.NoVars())
		got, _ := new(Evaluator).run(compileGuard(t, text).conditions[0], new(activation))
		if (got == nil) != (err != nil) || got != nil && got.Equal(want) != types.True {
			t.Errorf("%s: got %v, want %v", text, got, want)
		}
	}
}
