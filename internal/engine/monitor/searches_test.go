package monitor

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/known"
)

// An event is acknowledged once its fold is committed, so that should not wait for a search.
// An index could shorten the search for a product. None is known for a subset with a given sum.
func TestAnEventIsTakenInBeforeItsLongSearchEnds(t *testing.T) {
	const patience = 100 // in pauses
	var broken []error
	for _, c := range []struct {
		name, operator, then string
		terms, events, bits  int
	}{
		{"a product", " * ", "", 3, 1000, 20},
		{"a product's remainder", " * ", " % 1000000000000037", 3, 1000, 20},
		{"a subset's sum", " + ", "", 32, 64, 57},
	} {
		var steps, terms []string
		for i := range c.terms {
			steps, terms = append(steps, fmt.Sprint("a as x", i)), append(terms, fmt.Sprintf("x%d.n", i))
		}
		rule := fmt.Sprintf("when: t as t; require: %s; where: (%s)%s == t.n", strings.Join(steps, ", "), strings.Join(terms, c.operator), c.then)
		m, random, sum := load(t, compile(t, rule), nil), rand.New(rand.NewPCG(1, 2)), int64(0)
		for seq := 1; seq <= c.events; seq++ {
			n := random.Int64N(1 << c.bits)
			m.Fold(new(newEvent("s", seq, "a", fmt.Sprintf(`{"n":%d}`, n))), 0, timeout)
			sum += n
		}
		pauses := 0
		m.Supervise(func() bool { pauses++; return pauses < patience })
		// Half of the total is where most subsets' sums lie, so no bound rules it out.
		if m.Fold(new(newEvent("s", c.events+1, "t", fmt.Sprintf(`{"n":%d}`, sum/2))), 0, timeout) == Abandoned {
			broken = append(broken, fmt.Errorf("a trigger that searches for %s is not taken in after %d pauses", c.name, pauses))
		}
	}
	known.Bug(t, errors.Join(broken...), "is not taken in")
}
