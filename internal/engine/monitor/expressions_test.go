package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/oracle"
)

// oddValues are attributes of every kind. Neighbours tend to be equal, or nearly so.
var oddValues = []string{
	"0", "-0.0", "1", "1.0", "10e-1", "2", "-1", "3", "0.5", "0.1", "0.2", "0.3", "0.30000000000000004", "2.5",
	"9007199254740992", "9007199254740993", "9007199254740993.0", "9223372036854775807", "9223372036854775808", "-9223372036854775808",
	"18446744073709551615", "1e30", "1e300", `""`, `"a"`, `"\u0061"`, `"ab"`, `"b"`, `"1"`, `"k"`, `"é"`, `"2020-01-01T00:00:00Z"`, `"2020-01-01T01:00:00+01:00"`, `"1h"`,
	"true", "false", "null", "[]", "[1]", "[ 1.0 ]", "[1,2]", `["a",null]`, "[[1],0.5]", "[9007199254740993]", "[9007199254740992]",
	"{}", `{"k":1}`, `{"k":2,"k":1.0}`, `{"k":null}`, `{"k":{"k":"a"}}`, `{"a":true,"k":[1]}`, `{"k":[1.0],"a":true}`,
}

var (
	attributeForms = []string{"N.p", "N.p", "N.p", "N.p", "N.q", "N.q", `N["p"]`, "N.p.k", `N.q["k"]`, "N.p[0]", "N"}
	constantForms  = []string{"0", "1", "uint(2)", "0.5", "1.0", "0.3", "-1", "9007199254740992.0", `"a"`, `"k"`, "true", "null", "[1]", `{"k": 1}`}
	valueForms     = []string{
		"(V + V)", "(V + V)", "(V - V)", "(V - V)", "(V * V)", "(V / V)", "(V % V)", "-(V)", "size(V)", "int(V)", "double(V)", "uint(V)", "string(V)",
		"[V]", "[V, V]", `{"k": V}`, "(T ? V : V)", "(T)", "type(V)", "dyn(V)", "(V)[V]", "timestamp(V)", "duration(V)", "bytes(V)", "bool(V)", "(V).map(i, i)", "(V).k",
	}
	testForms = []string{
		"V == V", "V == V", "V == V", "V != V", "V < V", "V <= V", "V > V", "V >= V", "V in V", "V", "!(T)", "(T || T)", "(T && T)",
		"has(N.p)", "has(N.p.k)", `"p" in N`, `"k" in N.p`, "(V).startsWith(V)", "(V).contains(V)", "(V).endsWith(V)", "(V).matches(string(V))",
		"(V).exists(i, i == V)", "(V).all(i, i != V)", "(V).exists_one(i, T)",
	}
)

// expression fills in a form. V stands for a value, T for a test and N for one of names.
func (g *generator) expression(form string, depth int, names ...string) string {
	var text strings.Builder
	for _, r := range form {
		switch {
		case r == 'N':
			text.WriteString(g.oneOf(names...))
		case r == 'T':
			text.WriteString(g.expression(g.oneOf(testForms...), depth-1, names...))
		case r == 'V' && depth > 0 && g.chance(35):
			text.WriteString(g.expression(g.oneOf(valueForms...), depth-1, names...))
		case r == 'V' && g.chance(20):
			text.WriteString(g.oneOf(constantForms...))
		case r == 'V':
			text.WriteString(g.expression(g.oneOf(attributeForms...), 0, names...))
		default:
			text.WriteRune(r)
		}
	}
	return text.String()
}

func TestRandomExpressionsEqualBruteForce(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 5)), values: 1}
		where := "; where: '" + g.expression(g.oneOf("T", "T", "T && T"), 3, "x", "y") + "'"
		spec := g.oneOf(
			"when: b as y; require: a as x"+where, "when: b as y; require: a as x"+where, "when: b as y; forbid: a as x -> not c"+where,
			"when: c; require: a as x, b as y"+where, "when: a as x; expect: b as y; within: 1h"+where, "never: a as x || b as y"+where,
			"when: 'b["+g.expression("T", 3, "attrs")+"]'; require: a",
		)
		first := g.IntN(len(oddValues))
		values := slices.Concat(oddValues, oddValues)[first:][:g.oneOfInts(3, 6, 12, len(oddValues))]
		events := g.history(g.oneOfInts(8, 16, 30, 30, 30, 30, 30, 110), false)
		for i, e := range events {
			attrs := fmt.Sprintf(`{"%s":%s,"q":%s}`, map[bool]string{true: "p", false: "o"}[g.chance(97)], g.oneOf(values...), g.oneOf(values...))
			events[i] = newEvent(e.Source, int(e.Seq), e.Type, attrs, e.After...)
		}
		truth, err := oracle.Evaluate(document(spec), events)
		if _, refusal := rules.Parse(document(spec)); err != nil && refusal != nil {
			continue // such as a list's element at null
		} else if err != nil || refusal != nil {
			t.Errorf("seed %d: %s: only one of the two refuses it: %v, %v", seed, spec, err, refusal)
			continue
		}
		if got, want := outcomes(g.tour(t, compile(t, spec), events)), outcomes(truth); !slices.Equal(got, want) {
			var lines []byte
			for i := range events {
				lines = append(event.AppendJSON(lines, &events[i]), '\n')
			}
			t.Errorf("seed %d: %s\n%sgot  %q\nwant %q", seed, spec, lines, got, want)
		}
	}
}
