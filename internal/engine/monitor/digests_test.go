package monitor

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/short"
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
	_, made := m.NewPieces()
	for _, id := range bare.Wanted() {
		again.PieceCache().Put(id.Number, made[id.Number])
	}
	if got := again.Fold(nth(2), 0, timeout); got != Repeat {
		t.Errorf("with those, the result is %d", got)
	}
}

func TestAConflictPastThePromisedEventsIsSeen(t *testing.T) {
	short.Skip(t)
	const events = 10 * promisedEvents // enough for a folder of folders
	for name, span := range map[string]int{"in order": 1, "a little shuffled": 50, "far out of order": 25_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, home := load(t, compile(t, "never: a"), nil), new(pieceStore)
			order := rand.New(rand.NewPCG(1, 2)).Perm(span)
			for i := range events {
				m.Fold(scan(i-i%span+order[i%span], "scan"), 0, timeout)
				if i%3001 == 3000 { // a host that has no pieces goes on
					home.save(m)
					m = load(t, m.rules, stateOf(m))
				}
			}
			home.save(m)
			m.compact()
			m = load(t, m.rules, stateOf(m))
			home.serve(m)
			for i := range events {
				if same, other := m.Fold(scan(i, "scan"), 0, timeout), m.Fold(scan(i, "a"), 0, timeout); same != Repeat || other != Conflict {
					t.Fatalf("the repeat of event %d got %d, and a conflict with it %d", i, same, other)
				}
			}
			wantVerdicts(t, m, "* conflict")
		})
	}
}

func TestOldDigestsCostAKeyLittleHoweverLongItLives(t *testing.T) {
	t.Parallel()
	const events = 100 * promisedEvents
	m, home := load(t, compile(t, "never: a"), nil), new(pieceStore)
	state, memory := 0, 0
	for i := range events {
		m.Fold(scan(i, "scan"), 0, timeout)
		home.save(m)
		state, memory = max(state, len(m.log)), max(memory, m.PieceCache().InMemory())
	}
	if state > 8<<10 || memory > 200<<10 || m.HasPieces() {
		t.Errorf("the state has had %d bytes, and the cache %d", state, memory)
	}
	for i := 3; i < events; i += 9973 {
		elsewhere := load(t, m.rules, stateOf(m))
		if fetches := home.foldElsewhere(t, elsewhere, scan(i, "a"), false); fetches > 4 || elsewhere.PieceCache().Bytes() > 2*piece.LeastWanted {
			t.Errorf("event %d took %d fetches, and %d bytes", i, fetches, elsewhere.PieceCache().Bytes())
		}
		wantVerdicts(t, elsewhere, "* conflict")
	}
}

func TestValuesAndNamesKeepTheirPiecesAmongFolders(t *testing.T) {
	t.Parallel()
	const events = 3 * promisedEvents
	m, home := load(t, compile(t, "when: t as t; require: a as x; where: t.v.startsWith(x.v)"), nil), new(pieceStore)
	value := func(i int) string { return fmt.Sprintf(`{"v":"%d;"}`, i) }
	for i := range events {
		m.WriteAtMost(Pieces)
		if m.Fold(scan(i, "scan"), 0, timeout); i%1000 == 999 {
			home.foldElsewhere(t, m, new(newEvent(fmt.Sprint("other", i%3), 1+i/3000, "a", value(i))), true)
		}
	}
	home.save(m)
	m.compact()
	for i := 999; i < events; i += 1000 {
		trigger := newEvent(fmt.Sprint("other", i%3), 11+i/3000, "t", value(i))
		home.foldElsewhere(t, m, &trigger, true)
		wantVerdicts(t, m, fmt.Sprintf("r0 %s:%d satisfied", trigger.Source, trigger.Seq))
		if home.foldElsewhere(t, m, scan(i, "scan"), true); m.Summary().Marked {
			t.Fatalf("the repeat of event %d is a conflict", i)
		}
	}
	home.foldElsewhere(t, m, scan(events/2, "a"), true)
	wantVerdicts(t, m, "* conflict")
}
