package monitor

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/verify/known"
)

// An event is acknowledged once its fold is committed. The work of that should not grow with the cube of the key's events.
func TestAnEventIsTakenInBeforeItsLongSearchEnds(t *testing.T) {
	pausesFor := func(events int) (pauses int) {
		m := load(t, compile(t, "when: t as t; require: a as x, a as y, a as z; where: x.n * y.n * z.n == t.n"), nil)
		for seq := 1; seq <= events; seq++ {
			m.Fold(new(newEvent("s", seq, "a", fmt.Sprintf(`{"n":%d}`, 2*seq))), 0, timeout)
		}
		m.Supervise(func() bool { pauses++; return true })
		if result := m.Fold(new(newEvent("s", events+1, "t", `{"n":30001}`)), 0, timeout); result == Abandoned {
			t.Fatal("the fold was abandoned")
		}
		return pauses
	}
	var broken error
	if few, many := pausesFor(40), pausesFor(80); many > 5*few+5 {
		broken = fmt.Errorf("a trigger is taken in after %d pauses behind 40 events, and after %d behind 80", few, many)
	}
	known.Bug(t, broken)
}
