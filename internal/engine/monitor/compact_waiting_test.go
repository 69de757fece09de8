package monitor

import (
	"testing"

	"rove.example/rove/internal/model/verdict"
)

// On a marked key such events have no deadline, so their digests are half of the state.
func TestEventsThatWaitForGoodAreOnlyAppended(t *testing.T) {
	m, rewrites := load(t, compile(t, "never: a"), nil), 0
	m.Mark(verdict.Dropped, "the first event was dropped")
	for seq := 2; seq <= 2*promisedEvents; seq++ {
		m.Fold(new(newEvent("s", seq, "scan", "")), 0, timeout)
		if _, keep := m.State(); keep == 0 {
			rewrites++
		}
		if rewrites > 10 {
			t.Fatalf("%d events have rewritten the state %d times", seq, rewrites)
		}
	}
}
