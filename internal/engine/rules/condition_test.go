package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/short"
)

func compileGuard(t *testing.T, text string) *Guard {
	t.Helper()
	conditions, mistakes := compileCEL(text, scope{allowance: new(allowance), names: []string{ownName}})
	if len(mistakes) > 0 {
		t.Fatalf("%s: %v", text, mistakes)
	}
	return &Guard{Source: text, conditions: conditions}
}

func TestGuards(t *testing.T) {
	attrs := []byte(`{"n": 12, "f": 12.0, "e": 1.2e1, "half": 0.5, "big": 9007199254740993, "bigf": 9007199254740993.0, "max": 18446744073709551615,
		"s": "caf\u00e9", "ok": true, "nil": null, "o": { "k": 1, "j": [1.0, 2] }, "odd key": 1, "at": "2020-01-01T00:00:00Z", "l": [` + strings.Repeat("1,", 999) + `1]}`)
	for want, texts := range map[Truth][]string{
		True: {
			"attrs.n == attrs.f && attrs.e == 12.0", "attrs.n + 1 == 13.0", "attrs.n * 0.5 == 6", "7 / 2 == 3.5", "attrs.f % 5 == 2", "-attrs.half < 0",
			"attrs.big != 9007199254740992", "attrs.big > 9007199254740992.0", "attrs.big == attrs.bigf", "attrs.big + 1 == 9007199254740994",
			"attrs.big * 2 / 2 == attrs.big", "attrs.max > 18446744073709551614u", "attrs.max - 1 != attrs.max", "attrs.max > -1",
			"9223372036854775807 + 1 == 9223372036854775808u", "size(attrs.s) / 8 == 0.5", "attrs.n in [12.0]", "attrs.o.j == [1, 2.0]", "attrs.o.j[attrs.o.k] == 2",
			`attrs.s == "café"`, `attrs.s + "!" == "café!"`, `attrs.s.matches("^c")`, `attrs.s != 1`, "attrs.nil == null", `attrs["odd key"] == 1`,
			"attrs.gone > 1 || attrs.ok", "has(attrs.nil) && !has(attrs.gone) && has(attrs.o.k)", `"n" in attrs`, `"k" in attrs.o`, "size(attrs) == 14",
			`attrs.o.map(k, k) == ["j", "k"]`, "attrs.l.all(attrs, attrs == 1)", "size(attrs.l.filter(x, x + 1 == 2)) == 1000", `attrs.o == {"k": 1, "j": [1, 2]}`,
			`{"c": 1, "b": 1, "e": 1, "a": 1, "d": 1}.map(k, k) == ["a", "b", "c", "d", "e"]`, `{"a": 1, 10: 1, true: 1, 9: 1}.map(k, k) == [9, 10, true, "a"]`,
			`{"a": {"b": attrs.n}}.a.b == 12`, `"a" in {"a": 1}`, `has({"a": 1}.a)`, `{12: "x"}[attrs.n] == "x"`, `timestamp(attrs.at).getHours("Asia/Tokyo") == 9`,
			"attrs.l.all(a, attrs.l.exists_one(b, a + b == 3) == false)", "attrs.l.map(a, attrs.l.filter(b, a == b))[999][999] == 1",
			"size((attrs.l + attrs.l + attrs.l + attrs.l + attrs.l).filter(a, size(attrs.l.map(b, b)) > 0)) == 5000",
			"0.1 + 0.2 == 0.3", "0.1 != 0.10000000000000001", "1 / 3 * 3 == 1", "1 / 3 > 0.3333333333333333", "-0.30000000000000000001 < -0.3", "[1 / 3] == [2 / 6]",
			"attrs.max + 1 != attrs.max + 2", "attrs.max * 31 % 97 == 17", "double(attrs.big) == attrs.big", `double("0.1") * 3 == 0.3`, "int(-10 / 3) == -3",
			"attrs.max < 18446744073709552000.0", `string(attrs.max + 1) == "18446744073709551616"`, `"é" != "e" && .5 + 1e-1 == 6E-1 && - 0.5 == 0 - attrs.half`,
			"type(1.0) == double && type(1.0) != int && type(1) == int", "type(attrs.n) == double && type(attrs.f) == int && int != type(attrs.half)",
			`timestamp(attrs.at).getMinutes("-02:30") == 30 && timestamp(attrs.at).getDate("America/Lima") == 31`,
			`string(timestamp("2020-01-01T01:00:00+01:00")) == attrs.at`,
			`timestamp(attrs.at) + duration("1h") - timestamp(attrs.at) == -duration("-60m")`, "type(attrs.s) == string", "(attrs.ok ? 1 : 0.5) == 1",
		},
		False: {"attrs.gone > 1 && !attrs.ok", "attrs.n && false", "attrs.n == attrs.s", "has(attrs.n.k)", "attrs.big == 9007199254740992"},
		Unknown: {
			"attrs.gone", "attrs.gone == attrs.gone", "!attrs.gone", "attrs.n", "attrs.s && true", "attrs.s < 1", "attrs.n / 0 > 1", "attrs.n % 0 > 1", "attrs.s * 2 == 1",
			`timestamp(attrs.at).getHours("Local") >= 0`, `timestamp(attrs.at).getHours("../UTC") >= 0`, "1e300 * 1e300 * 1e300 * 1e300 > 0", `double("NaN") != 1`,
			"attrs.n.k == 1", "has(attrs.gone.k)", "attrs.o.j.k == 1", "size((attrs.l + attrs.l + attrs.l + attrs.l + attrs.l).map(a, attrs.l.map(b, b))) > 0",
			"size([attrs.s]" + strings.Repeat(".map(x, x + x + x + x)", 20) + "[0]) > 0",
		},
	} {
		for _, text := range texts {
			if got := new(Evaluator).Guard(compileGuard(t, text), attrs); got != want {
				t.Errorf("%s: got %d, want %d", text, got, want)
			}
		}
	}
}

func TestValuesThatCannotBeHeldAreUnknown(t *testing.T) {
	for _, value := range []string{`"\udce9"`, `["a", {"k": "\udce9"}]`, `{"\udce9": 1}`, "1e9999", "[1e-9999]", "[" + strings.Repeat("7", 1001) + "]"} {
		for _, text := range []string{"attrs.a == attrs.b", "attrs.a != 1", "[attrs.a] == [attrs.b]"} {
			if got := new(Evaluator).Guard(compileGuard(t, text), fmt.Appendf(nil, `{"a":%s,"b":%[1]s}`, value)); got != Unknown {
				t.Errorf("%s on %.20s: got %d", text, value, got)
			}
		}
	}
}

func TestShortArithmeticIsExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	pick := func() Value {
		return parseNumber(fmt.Sprintf("%de-%d", int64(random.Uint64())>>random.IntN(64), random.IntN(2)*random.IntN(12)))
	}
	for range 20_000 {
		a, b, op := pick(), pick(), operator(random.IntN(len(binaryOperators)))
		short, ok := calculateShort(op, a.number, b.number)
		long := Value{number{kind: kindOther}, "", &extras{boxed: rational{a.rat()}}}
		if want := calculateExactly(op, &long, &b); ok && short != want.number {
			t.Fatalf("%v %s %v: got %v, want %v", &a, binaryOperators[op], &b, &Value{number: short}, &want)
		}
	}
}

// BenchmarkShortcut compares a condition's shortcut with CEL's interpreter.
func BenchmarkShortcut(b *testing.B) {
	for _, way := range []string{"shortcut", "interpreter"} {
		b.Run(way, func(b *testing.B) {
			conditions, _ := compileCEL("p.amount >= c.duty", scope{names: []string{"p", "c"}})
			if way == "interpreter" {
				conditions[0].shortcut = nil
			}
			var ev Evaluator
			b.ReportAllocs()
			for values := make([]Value, 2); b.Loop(); {
				values[0], values[1] = parseNumber("12.5"), parseNumber("12")
				ev.Args = append(ev.Args[:0], &values[0], &values[1])
				ev.Test(conditions[0])
			}
		})
	}
}

var samples = []string{
	"", "0", "1", "-3", "2.5", "1.0", "9007199254740993", "-9223372036854775808", "9223372036854775808", "18446744073709551615", "1e30", "1e999",
	`""`, `"a"`, `"b"`, `"ab"`, "true", "false", "null", "[1]", `{"a":1}`,
}

func TestShortcutsAgreeWithCEL(t *testing.T) {
	for _, text := range []string{
		"A == B", "A != B", "A < B", "A <= B", "A > B", "A >= B", "A || !B", "!(A && B)", "A + B == 2", "A - B < 0.5", "A * B >= A", "A / B != 1",
		"A % B == 0", "(A < B) == true", `A + B == "ab"`, "A + B", "A > 1 || B == false",
		"A.startsWith(B)", "A.endsWith(B)", "!A.contains(B)", `"ab".endsWith(A) || B`,
	} {
		text = strings.NewReplacer("A", "attrs.a", "B", "attrs.b").Replace(text)
		quick, slow := compileGuard(t, text), compileGuard(t, text)
		slow.conditions[0].shortcut = nil
		if quick.conditions[0].shortcut == nil {
			t.Errorf("%s has no shortcut", text)
		}
		for _, a := range samples {
			for _, b := range samples {
				attrs := strings.NewReplacer(`"a":,`, "", `"b":,`, "").Replace(fmt.Sprintf(`{"a":%s,"b":%s,"c":0}`, a, b))
				var ev Evaluator
				if got, want := ev.Guard(quick, []byte(attrs)), ev.Guard(slow, []byte(attrs)); got != want {
					t.Errorf("%s on %s: got %d, CEL gives %d", text, attrs, got, want)
				}
			}
		}
	}
}

func TestALongListLacksOnlyWhatCELDoesNotFind(t *testing.T) {
	values := append(slices.Clone(samples[1:]), "9007199254740992", "9007199254740992.0", "1.8446744073709552e19", "-9223372036854775809", `"\u0061"`, `"a,]"`, `["a"]`)
	padding, quick, slow := strings.Repeat("x", indexedList), compileGuard(t, "attrs.a in attrs.b"), compileGuard(t, "attrs.a in attrs.b")
	slow.conditions[0].shortcut = nil
	for _, a := range values {
		for _, b := range values {
			list := fmt.Sprintf(`[ "%s", %s ,7]`, padding, b)
			attrs := fmt.Appendf(nil, `{"a":%s,"b":%s}`, a, list)
			var ev Evaluator
			if got, want := ev.Guard(quick, attrs), ev.Guard(slow, attrs); got != want {
				t.Errorf("%s in [%s]: got %d, CEL gives %d", a, b, got, want)
			}
			if v := ParseValue([]byte(list)); !v.surelyLacks(new(ParseValue([]byte(`"absent"`)))) {
				t.Errorf("a list with %s has no table", b)
			}
		}
	}
}

func TestIndexesExcludeOnlyWhatIsFalse(t *testing.T) {
	values := append(slices.Clone(samples), "0.1", "0.2", "0.3", "1e-30", "[1.0]", "9007199254740992")
	for _, form := range []string{"A OP B", "B OP A", "A + B OP 0.3", "B - A OP 1", "2.5 OP A - B + 1", "A OP B * 2"} {
		exclusions := 0
		for _, op := range []string{"==", "!=", "<", "<=", ">", ">="} {
			text := strings.NewReplacer("A", "attrs.a", "B", "attrs.b", "OP", op).Replace(form)
			c := compileGuard(t, text).conditions[0]
			unknown := slices.IndexFunc(c.inputs, func(in input) bool { return in.path.Keys[0] == "a" })
			for n := 0; n < len(values)*len(values)*len(values); n += short.Or(7, 1) {
				i := n
				var v [3]Value
				for k := range v {
					v[k], i = ParseValue([]byte(values[i%len(values)])), i/len(values)
				}
				ev := &Evaluator{Args: []*Value{&v[2], &v[2]}}
				ev.Args[unknown] = nil
				probe, ok := ev.Solve(c, unknown)
				var r Range
				r.Add(&v[0])
				r.Add(&v[1])
				for k := 0; ok && k < 2; k++ {
					ev.Args[unknown] = &v[k]
					hash, placed := probe.Hashing.Of(&v[k])
					excluded := !probe.Missing && (r.Excludes(&probe) || placed && hash != probe.Hash)
					if truth := ev.Test(c); excluded && truth != False || probe.Missing && truth != Unknown {
						t.Fatalf("%s: %+v", text, v)
					}
					if excluded {
						exclusions++
					}
				}
			}
		}
		if exclusions == 0 {
			t.Errorf("%s: no index excluded anything", form)
		}
	}
}
