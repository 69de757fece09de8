package rules

import (
	"slices"
	"strings"
	"unicode"
)

// OneSlipApart reports whether two different names are the same but for case,
// or for one character that is added, changed, swapped with its neighbour or,
// as in "phaxed" for "faxed", written as two.
// Short names and numbered ones, like step1 and step2, differ so on purpose.
func OneSlipApart(a, b string) bool {
	x, y := []rune(strings.ToLower(a)), []rune(strings.ToLower(b))
	if a == b || max(len(x), len(y)) < 4 {
		return false
	}
	for len(x) > 0 && len(y) > 0 && x[0] == y[0] {
		x, y = x[1:], y[1:]
	}
	for len(x) > 0 && len(y) > 0 && x[len(x)-1] == y[len(y)-1] {
		x, y = x[:len(x)-1], y[:len(y)-1]
	}
	if slices.ContainsFunc(slices.Concat(x, y), unicode.IsDigit) {
		return false
	}
	return len(x) <= 1 && len(y) <= 1 || len(x)*len(y) == 2 || len(x) == 2 && len(y) == 2 && x[0] == y[1] && x[1] == y[0]
}
