package monitor

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

func TestNoMatchBlamesByArrival(t *testing.T) {
	for _, c := range []struct{ name, rule, one, other string }{
		{"never", "never: a -> c", "A:1 a; B:1 a; C:1 c A:1 B:1", "B:1 a; A:1 a; C:1 c A:1 B:1"},
		{"one service", "when: c; forbid: a", "A.1:1 a; A.2:1 a; C:1 c A.1:1 A.2:1", "A.2:1 a; A.1:1 a; C:1 c A.1:1 A.2:1"},
	} {
		t.Run(c.name, func(t *testing.T) {
			blame := func(events string) string {
				m := load(t, compile(t, c.rule), nil)
				for _, e := range script(events) {
					m.Fold(&e, 0, timeout)
				}
				got := m.Verdicts()
				if len(got) != 1 || got[0].Outcome != verdict.Violated {
					t.Fatalf("the verdicts are %v, not one violation", got)
				}
				return got[0].Finding.Unpack().From + ": " + got[0].Message
			}
			var broken error
			if one, other := blame(c.one), blame(c.other); one != other {
				broken = fmt.Errorf("one order blames %q, and the other %q", one, other)
			}
			known.Bug(t, broken, "one order blames")
		})
	}
}
