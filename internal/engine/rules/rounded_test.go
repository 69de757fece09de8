package rules

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"rove.example/rove/internal/base/codec"
)

// Each part is stored as fd5eef8 would have computed it. Whatever the trigger has, the condition must be unknown or as for the whole value.
func TestARoundedResultNeverGivesAWrongAnswer(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 7))
	for part, c := range map[string]struct {
		inDoubles func(a, b float64) float64
		decides   bool
	}{
		"x.v[0]":                   {func(a, _ float64) float64 { return a }, true},
		"x.v[0] * 1.19":            {func(a, _ float64) float64 { return a * 1.19 }, true},
		"-x.v[0] / x.v[1] * 3":     {func(a, b float64) float64 { return -a / b * 3 }, true},
		"size(x.v) * 2 + 1":        {func(_, _ float64) float64 { return 5 }, true},
		"x.v[0] - x.v[1]":          {func(a, b float64) float64 { return a - b }, false},
		"int(x.v[0] * 100)":        {func(a, _ float64) float64 { return math.Trunc(a * 100) }, false},
		"x.v[0] * 3 > 0.3 ? 1 : 2": {func(a, _ float64) float64 { return map[bool]float64{true: 1, false: 2}[a*3 > 0.3] }, false},
	} {
		for relation := range relations {
			text := fmt.Sprintf("(%s) * t.n %s t.total", part, relation[1:len(relation)-1])
			conditions, mistakes := compileCEL(text, scope{allowance: &allowance{stored: true}, names: []string{"x", "t"}, projections: true})
			if len(mistakes) > 0 {
				t.Fatal(text, mistakes)
			}
			condition, decided := conditions[0], 0
			projection := condition.inputs[0].projection
			for i := range 200 {
				a, b := float64(1+random.IntN([]int{20, 1e8}[i%2]))/100, float64(1+random.IntN(1e8))/100
				whole := ParseValue(fmt.Appendf(nil, []string{"[%v,%v]", "[%.17g,%.17g]"}[i/2%2], a, b))
				stored := codec.Uint(whole.appendIdentity([]byte{abridgedTag}), projection.id)
				abridged := ParseValue(codec.Bytes(stored, strconv.FormatFloat(c.inDoubles(a, b), 'g', -1, 64)))
				n := ParseValue([]byte("3"))
				exact := calculateExactly(multiply, new(Evaluator).Through(projection, &whole, new(Value)), &n)
				for _, off := range []string{"0", "1e-20", "-1e-20", "0.01", "-0.01"} {
					total := calculateExactly(add, &exact, new(ParseValue([]byte(off))))
					want := (&Evaluator{Args: []*Value{&whole, &n, &total}}).Test(condition)
					if got := (&Evaluator{Args: []*Value{&abridged, &n, &total}, Rounded: true}).Test(condition); got == want {
						decided++
					} else if got != Unknown {
						t.Fatalf("%s for %s and %s: got %d, want %d", text, whole.text, total.String(), got, want)
					}
				}
			}
			if c.decides && decided < 400 {
				t.Errorf("%s is decided only %d times, though a cent is far more than rounding", text, decided)
			}
		}
	}
}
