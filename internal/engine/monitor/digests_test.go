package monitor

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/known"
)

// scan is the i-th event of a key that has three sources.
func scan(i int, typ string) *event.Event {
	return new(newEvent(fmt.Sprint("s", i%3), 1+i/3, typ, ""))
}

// reloaded is m as another host has it, with the same pieces.
func reloaded(t *testing.T, m *Monitor) *Monitor {
	t.Helper()
	copied := load(t, m.rules, stateOf(m))
	copied.Use(m.PieceCache())
	return copied
}

func TestEveryConflictWithinThePromisedEventsIsSeen(t *testing.T) {
	for _, shuffled := range []bool{false, true} {
		order := rand.New(rand.NewPCG(1, 2)).Perm(promisedEvents)
		m := load(t, compile(t, "never: a"), nil)
		m.WriteAtMost(AbridgedValues) // as at a birth
		for i := range promisedEvents {
			if i > 0 && i%600 == 0 {
				m = reloaded(t, m)
			}
			if shuffled {
				i = order[i]
			}
			m.Fold(scan(i, "scan"), 0, timeout)
		}
		m.compact()
		m = reloaded(t, m)
		for i := range promisedEvents {
			if same, other := m.Fold(scan(i, "scan"), 0, timeout), m.Fold(scan(i, "a"), 0, timeout); same != Repeat || other != Conflict {
				t.Fatalf("shuffled %v: the repeat of event %d got %d, and a conflict with it %d", shuffled, i, same, other)
			}
		}
		wantVerdicts(t, m, "* conflict")
		if m.HasPieces() {
			t.Error("digests have made the state a large one")
		}
	}
}

func TestAnOldRepeatFetchesDigestsAndNoValues(t *testing.T) {
	m, text := load(t, compile(t, "when: t as t; require: a as x; where: t.v.startsWith(x.v)"), nil), noise(1000)
	nth := func(seq int) *event.Event {
		return new(newEvent("s", seq, "a", fmt.Sprintf(`{"v":"%d-%s"}`, seq, text)))
	}
	for seq := 1; seq <= 1000; seq++ {
		m.Fold(nth(seq), 0, timeout)
	}
	bare := load(t, m.rules, stateOf(m))
	if got := bare.Fold(nth(2), 0, timeout); got != Abandoned || len(bare.Wanted()) != 3 {
		t.Fatalf("the result is %d, and %d pieces are wanted", got, len(bare.Wanted()))
	}
	again := load(t, m.rules, stateOf(m))
	for _, id := range bare.Wanted() {
		again.PieceCache().Put(id.Number, m.pieceBytes(id.Number))
	}
	if got := again.Fold(nth(2), 0, timeout); got != Repeat {
		t.Errorf("with those, the result is %d", got)
	}
}

func TestAConflictPastThePromisedEventsIsSeen(t *testing.T) {
	m := load(t, compile(t, "never: a"), nil)
	for i := range promisedEvents + 1000 {
		m.Fold(scan(i, "scan"), 0, timeout)
	}
	if got := m.Fold(scan(promisedEvents-1, "a"), 0, timeout); got != Conflict {
		t.Fatalf("a conflict within them got %d", got)
	}
	var missed error
	if m.Fold(scan(promisedEvents+500, "a"), 0, timeout) != Conflict {
		missed = errors.New("another event with a used identity passed as a repeat")
	}
	known.Bug(t, missed)
}
