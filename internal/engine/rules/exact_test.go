package rules

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"
)

// randomDecimal has up to 40 digits. Half of them are whole.
func randomDecimal(random *rand.Rand) (text string, value *big.Rat) {
	text = []string{"", "-"}[random.IntN(2)] + fmt.Sprint(1+random.IntN(9))
	for range random.IntN(40) {
		text += fmt.Sprint(random.IntN(10))
	}
	text += fmt.Sprint("e", random.IntN(2)*(random.IntN(60)-45))
	value, _ = new(big.Rat).SetString(text)
	return text, value
}

func TestFunctionsOfNumbersGoByTheirValue(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for range 300 {
		text, n := randomDecimal(random)
		scale, _ := n.FloatPrec()
		attrs := fmt.Appendf(nil, `{"n":%s,"whole":%t,"text":%q}`, text, n.IsInt(), n.FloatString(scale))
		for _, guard := range []string{
			"(type(attrs.n) == int) == attrs.whole", "type(attrs.n) == double", "string(attrs.n) == attrs.text", "double(attrs.text) == attrs.n",
			`attrs.n in {N: 1, "a": 2}`, "!(attrs.n + 1 in {N: 1})", "{N: 1, N + 1: 2}[attrs.n] == 1", "{attrs.n / 3: 1} == {N / 3: 1}",
			`{"a": 1, N + 1: 1, attrs.n: 1, N - 1: 1}.map(k, k) == [N - 1, N, N + 1, "a"]`,
		} {
			if got := new(Evaluator).Guard(compileGuard(t, strings.ReplaceAll(guard, "N", "("+text+")")), attrs); got != True {
				t.Fatalf("%s for %s: got %d", guard, text, got)
			}
		}
	}
}

func TestDecimalsAreReadUpToTheLimit(t *testing.T) {
	zeros, smallest := strings.Repeat("0", 60_000), new(big.Rat).SetFrac(big.NewInt(1), new(big.Int).Lsh(big.NewInt(1), 3321))
	for _, text := range []string{
		"0", "-0.0", ".5", "5.", "+1", "1e999", "1e1000", "-5e-1000", "1e-1000", "1.00000000000000000001" + zeros, "0." + zeros + "1e60001",
		smallest.FloatString(3321), strings.Repeat("9", 1000), strings.Repeat("9", 1001), "", ".", "1.2.3", "--1", "1e", "e1",
	} {
		r, _ := new(big.Rat).SetString(text)
		if got, want := ratValue(parseRat(text)), ratValue(r); !got.Same(&want) {
			t.Errorf("%.40s: got %.40s, want %.40s", text, got.String(), want.String())
		}
	}
	if parseRat("0."+strings.Repeat("7", 4000)) != nil {
		t.Error("a decimal that is surely too long was worked out")
	}
}

// The fractions cancel, or all but a few do. Their sum has thousands of digits in some orders.
func TestASumIsTheSameInAnyOrder(t *testing.T) {
	set, err := Parse([]byte("entity: e\nrules: [{name: r, when: t, assert: 'sum(\"a\", attrs.n) == 0'}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	total, random := set.Entity("e").Rules[0].Assertion.Totals[0], rand.New(rand.NewPCG(4, 4))
	for left := range 12 {
		var elements []*big.Rat
		for range 400 {
			elements = append(elements, big.NewRat(random.Int64N(2000)-1000, 1+random.Int64N(1e7)))
		}
		for _, r := range elements[left:] {
			elements = append(elements, new(big.Rat).Neg(r))
		}
		sum := new(big.Rat)
		for _, r := range elements[:left] {
			sum.Add(sum, r)
		}
		want := ratValue(sum)
		if want.pastAssertLimit() {
			want = Value{}
		}
		for range 3 {
			var ev Evaluator
			var subtotal Subtotal
			for _, r := range elements {
				ev.Args = []*Value{new(ratValue(r))}
				ev.Add(total, &subtotal, True)
			}
			if got := total.Result(&subtotal); !got.Same(&want) {
				t.Fatalf("with %d left: got %s, want %s", left, got.String(), want.String())
			}
			random.Shuffle(len(elements), func(i, j int) { elements[i], elements[j] = elements[j], elements[i] })
		}
	}
}
