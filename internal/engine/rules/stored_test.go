package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

// A second YAML library says what each value means. White space at a line break may differ.
func TestAValueIsReadAsWrittenOrRefused(t *testing.T) {
	random, taken := rand.New(rand.NewPCG(2, 2)), 0
	gaps := []string{"", "", " ", " ", "  ", "\t", " \t", "\t ", "\n      ", " # note\n      ", "\t# note\n      ", "\n      - ", "\n      -"}
	for range 20_000 {
		var value string
		for range 1 + random.IntN(3) {
			value += []string{"a", "1", "not", "x-y"}[random.IntN(4)] + gaps[random.IntN(len(gaps))]
		}
		value = fmt.Sprintf([]string{"%s", "%s", " \t%s", "'%s'", "|-\n      %s"}[random.IntN(5)], value)
		text := []byte("entity: e\nrules:\n  - name: " + value + "\n    never: a\n")
		var want struct{ Rules []struct{ Name string } }
		set, err := Parse(text)
		if err != nil || yaml.Unmarshal(text, &want) != nil {
			continue
		}
		taken++
		words := func(s string) string {
			return strings.Join(strings.FieldsFunc(s, func(r rune) bool { return r == ' ' || r == '\n' || r == '\t' && strings.Contains(value, "\n") }), " ")
		}
		if got := set.Entity("e").Rules[0].Name; words(got) != words(want.Rules[0].Name) {
			t.Fatalf("%q is read as %q, not %q", value, got, want.Rules[0].Name)
		}
	}
	if taken < 10_000 {
		t.Errorf("only %d files were taken", taken)
	}
}

func TestAQuotedValueIsReadAsWrittenOrRefused(t *testing.T) {
	random, taken := rand.New(rand.NewPCG(3, 3)), 0
	parts := []string{"a", "b", " ", "''", "''", "\n      ", "\n\n      "}
	for range 20_000 {
		value := "x"
		for range 1 + random.IntN(6) {
			value += parts[random.IntN(len(parts))]
		}
		text := []byte("entity: e\nrules:\n  - name: '" + value + "x'\n    never: a\n")
		var want struct{ Rules []struct{ Name string } }
		if err := yaml.Unmarshal(text, &want); err != nil {
			t.Fatal(err)
		}
		if set, err := Parse(text); err == nil {
			taken++
			if got := set.Entity("e").Rules[0].Name; !slices.Equal(strings.Fields(got), strings.Fields(want.Rules[0].Name)) {
				t.Fatalf("%q is read as %q, not %q", value, got, want.Rules[0].Name)
			}
		}
	}
	if taken < 15_000 {
		t.Errorf("only %d files were taken", taken)
	}
}

func ruleFile(n int, rule func(i int) string) string {
	var b strings.Builder
	b.WriteString("entity: e\nrules:\n")
	for i := range n {
		fmt.Fprintf(&b, "  - name: r%d\n    %s\n", i, strings.ReplaceAll(rule(i), "; ", "\n    "))
	}
	return b.String()
}

func typeList(n int, separator string) string {
	names := make([]string, n)
	for i := range names {
		names[i] = fmt.Sprint("t", i)
	}
	return strings.Join(names, separator)
}

// Each of these was stored by a release, whose monitors refer to the types as it read them.
func TestStoredFilesLoadThoughNewOnesAreRefused(t *testing.T) {
	for rule, want := range map[string]struct {
		cause, firstType string
		lapses           int
	}{
		"never: not\tfreed":                                                     {"has a tab", "notfreed", 1},
		"never: 'a[attrs.s.contains(\n      '' '')]'":                           {"line that starts with", "a", 1},
		"never: a[attrs.n < 1e-1200]":                                           {"at most 1000 digits", "a", 0},
		"never: a\n      -> b[attrs.s == ' #c']":                                {"has a comment", "a", 1},
		"never: (" + typeList(maxTermTypes+1, "|") + ")":                        {"types in a term", "t0", 0},
		`never: a[attrs.s.matches("(` + strings.Repeat("a", 101) + `){1000}")]`: {"100000 steps", "a", 0},
	} {
		text := []byte(ruleFile(1, func(int) string { return rule }))
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want.cause) {
			t.Errorf("%.40q as a new file: %v", rule, err)
		}
		set, err := Load(text)
		if err != nil || set.Entity("e").Types[0].Name != want.firstType || len(set.Lapses) != want.lapses {
			t.Errorf("%.40q as a stored file: %v", rule, err)
		}
	}
}

func TestStoredLiteralsKeepTheirValues(t *testing.T) {
	for _, guard := range []string{"1e-1200 == 0", "0." + strings.Repeat("3", 1200) + " == 0.3333333333333333", "- // minus\n        1.5 == -1.5"} {
		set, err := Load([]byte(ruleFile(1, func(int) string { return "never: |\n      a[" + guard + "]" })))
		if err != nil {
			t.Errorf("%.40q: %v", guard, err)
		} else if got := new(Evaluator).Guard(set.Entity("e").Rules[0].Terms()[0].Guard, nil); got != True {
			t.Errorf("%.40q: got %d", guard, got)
		}
	}
}

func TestFilesThatWouldFillTheMemoryAreRefused(t *testing.T) {
	repeat := func(term, separator string, n int) string { return strings.Repeat(term+separator, n-1) + term }
	for cause, text := range map[string]string{
		"regular expression the compiled": ruleFile(40, func(i int) string {
			return fmt.Sprintf(`never: a[attrs.s.matches("(%s){1000}%d")]`, strings.Repeat("a", 90), i)
		}),
		"regular expression the compiled rules": ruleFile(60, func(i int) string { return fmt.Sprintf(`never: a[attrs.s.matches(r"^\pL{900}%d$")]`, i) }),
		`each "*"`:                              ruleFile(200, func(int) string { return "when: t; require: '" + repeat("*", " -> ", 30) + "'" }) + "ends: [" + typeList(2000, ",") + "]\n",
		"square of its terms":                   ruleFile(400, func(int) string { return "when: t; require: " + typeList(64, ", ") }),
		"alias": ruleFile(900, func(i int) string {
			if i == 0 {
				return `never: &long a[attrs.s == "` + strings.Repeat("a", 90_000) + `"]`
			}
			return "never: *long"
		}),
	} {
		_, err := Parse([]byte(text))
		if err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), "256 MiB") {
			t.Errorf("%s: got %.300v", cause, err)
		}
	}
}

func TestThePromisedRulesAreTaken(t *testing.T) {
	for _, rule := range []string{
		"when: t; require: " + typeList(MaxSteps, ", "),
		"when: t; forbid: " + typeList(MaxSteps, " -> not * -> "),
		`never: a[attrs.s.matches(r"^\pL{1,64}$")]`,
	} {
		if _, err := Parse([]byte(ruleFile(200, func(int) string { return rule }))); err != nil {
			t.Errorf("%.40q: %.300v", rule, err)
		}
	}
}

func TestAFileMayEndInAPatternOfSeveralLines(t *testing.T) {
	for _, end := range []string{"", "\n", "\n\n", "\n  \n\n", "\n---\n", "\n# the end\n"} {
		set, err := Parse([]byte("entity: e\nrules:\n  - name: r\n    never: a\n      -> b" + end))
		if err != nil || set.Entity("e").Rules[0].Demand() != "a -> b" {
			t.Errorf("with %q: %v", end, err)
		}
	}
}
