package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

// forms are the fields that decide which triggers have an instance, and what it waits for.
var forms = []string{"order", "given", "until", "expr", "starts", "unlinked"}

// tie puts one of the names for each "?" of a pattern.
func (g *generator) tie(text string, names []string) string {
	for strings.Contains(text, "?.") {
		text = strings.Replace(text, "?.", g.oneOf(names...)+".", 1)
	}
	return text
}

// conditions makes up to two parts of "where".
func (g *generator) conditions(names []string) (parts []string) {
	for range g.IntN(3) {
		parts = append(parts, g.tie(g.oneOf("?.n == ?.n", "?.n == t.n", "?.n != ?.n", "?.n <= ?.n", "?.n + ?.n == ?.n", "(?.ok || ?.n >= 2)", "?.n * 2 > ?.n", "?.big == ?.big"), names))
	}
	return parts
}

// namedPattern returns a pattern, and parts of "where" on its names and the trigger's.
func (g *generator) namedPattern(pattern func() string) (string, []string) {
	before := len(g.names)
	text := pattern()
	names := append([]string{"t"}, g.names[before:]...)
	return g.tie(text, names), g.conditions(names)
}

func (g *generator) bound() string {
	form := g.oneOf("R >= t.n", "R > 1", "R + R >= t.n + 2", "R > 0 && R > 1", "R >= 3 || t.ok", "!(2 * R < 3)", `R - min("a", attrs.n) >= 1`, `min("b", attrs.n) <= t.n`)
	for strings.Contains(form, "R") {
		rising := g.oneOf("count(T)", "count(T, attrs.ok)", "count(T, attrs.n == t.n)", "count(T, attrs.ok && attrs.n >= t.n)", "distinct(T, attrs.n)",
			"distinct(T, attrs.big)", "distinct(T, [attrs.n / 3, attrs.ok])", "max(T, attrs.n - t.n)", "max(T, attrs.ok ? attrs.n : attrs.big)", "sum(T, attrs.n - 1 > 0 ? attrs.n - 1 : 0)")
		form = strings.Replace(form, "R", strings.Replace(rising, "T", `"`+g.oneOf("a", "b", "c", "*")+`"`, 1), 1)
	}
	return "'" + form + "'"
}

// ruleWith makes a rule that has one of the forms, and often others.
func (g *generator) ruleWith(form string, maxTerms int) string {
	g.names = nil
	has := func(name string) bool { return name == form || g.chance(25) }
	kind := map[string]string{"order": "expect", "until": "until", "unlinked": "require", "expr": g.oneOf("expect", "until")}[form]
	if kind == "" {
		kind = g.oneOf("require", "forbid", "expect", "assert", "until")
	}
	var demand string
	var where []string
	switch kind {
	case "assert":
		demand, where = g.tie(g.assertion(), []string{"t"}), g.conditions([]string{"t"})
	case "until":
		demand, where = g.bound(), g.conditions([]string{"t"})
	case "expect":
		demand, where = g.namedPattern(func() string { return g.term(true) })
	default:
		demand, where = g.namedPattern(func() string { return g.pattern(maxTerms, true) })
	}
	spec := fmt.Sprintf("when: %s as t; %s: %s", g.term(false), kind, demand)
	if has("given") {
		given, more := g.namedPattern(func() string { return g.pattern(min(maxTerms, 2), true) })
		spec, where = spec+"; given: "+given, append(where, more...)
	}
	if kind == "expect" || kind == "until" {
		within := g.oneOf("1h", "0.03125d")
		if has("expr") {
			within = g.oneOf("{expr: t.n * 1800}", "{expr: attrs.n * 1800.5, max: 1h}", `{expr: 't.ok ? duration("30m") : t.n - 1'}`)
		}
		spec += "; within: " + within
	}
	if kind == "expect" && has("order") {
		spec += "; order: any"
	}
	if kind == "require" && has("unlinked") {
		spec += "; unlinked: {wait: 5s}"
	}
	if kind != "expect" && kind != "until" || strings.Contains(spec, "given") {
		spec += g.oneOf("", "", "", "", "; window: {last: 1s, by: attrs.n}", "; since: "+g.term(false))
	}
	if len(where) > 0 {
		spec += "; where: (" + strings.Join(where, " && ") + ")"
	}
	g.big = g.big || strings.Contains(spec, ".big")
	return spec
}

// formCase makes rules with a form, and a history for them.
func (g *generator) formCase(t *testing.T, form string, seed int, faulty bool) ([]byte, *rules.Entity, []event.Event) {
	events, maxTerms := 1+g.IntN(14), 4
	switch seed % 50 { // past one word of a set, and enough to use an index
	case 0:
		events, maxTerms, g.values = 150, 1, 2+g.IntN(2)*40
	case 1:
		events, maxTerms, g.values = 90, 2, 2+g.IntN(2)*10
	}
	text := document([]string{g.ruleWith(form, maxTerms), g.ruleWith(g.oneOf(forms...), maxTerms), g.rule(maxTerms)}[:1+g.IntN(3)]...)
	if form == "starts" || g.chance(10) {
		text = append(text, "starts: "+g.oneOf("[a]", "[c]", "[other, b]")+"\n"...)
	}
	set, err := rules.Parse(text)
	if err != nil {
		t.Fatalf("%s\n%v", text, err)
	}
	return text, set.Entity("thing"), g.history(events, faulty)
}

func bruteForce(t *testing.T, text []byte, history []event.Event) []verdict.Verdict {
	verdicts, err := oracle.Evaluate(text, history)
	if err != nil {
		t.Fatal(err)
	}
	return verdicts
}

func linesOf(history []event.Event) (lines []byte) {
	for i := range history {
		lines = append(event.AppendJSON(lines, &history[i]), '\n')
	}
	return lines
}

func TestFormsEqualBruteForce(t *testing.T) {
	t.Parallel()
	for form, reasons := range map[string]string{
		"order": "match overdue no_start", "given": "match no_match overdue rule_error missing_event unordered", "until": "match overdue",
		"expr": "match overdue rule_error", "starts": "match no_match no_start overdue", "unlinked": "match no_match unordered rule_error",
	} {
		t.Run(form, func(t *testing.T) {
			t.Parallel()
			seen := map[string]int{}
			for seed := range *seeds / 3 {
				g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), uint64(slices.Index(forms, form)))), values: 3, apart: seed%5 == 2}
				faulty := seed%50 > 1 && g.chance(20)
				text, r, history := g.formCase(t, form, seed, faulty)
				truth := bruteForce(t, text, history)
				for order := range 4 {
					g.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
					recorded, sent, want := history, history, truth
					if faulty {
						want = bruteForce(t, text, history)
					} else if order == 3 {
						recorded = g.hide(history)
						sent, want = g.refer(recorded), bruteForce(t, text, recorded)
					}
					got := g.tour(t, r, sent)
					if !slices.Equal(withoutCauses(got), withoutCauses(want)) {
						t.Fatalf("seed %d\n%s%sgot  %q\nwant %q", seed, text, linesOf(recorded), outcomes(got), outcomes(want))
					}
					if wrong := oracle.Misleads(got, truth); wrong != nil && !faulty {
						t.Fatalf("seed %d: %v\n%s%sgot  %q\ntrue %q", seed, wrong, text, linesOf(recorded), outcomes(got), outcomes(truth))
					}
					for _, v := range got {
						seen[v.Rule+v.Reason.String()]++
					}
				}
			}
			for reason := range strings.FieldsSeq(reasons) {
				if seen["r0"+reason] == 0 {
					t.Errorf("no case gave %s: %v", reason, seen)
				}
			}
		})
	}
}
