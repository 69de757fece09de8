package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/oracle"
)

// pieceStore stands for a monitor's home.
type pieceStore struct {
	pieces [][]byte
	rows   map[RowKey][]byte
	cuts   CutSizes
}

func (s *pieceStore) save(m *Monitor) {
	first, made := m.NewPieces()
	s.pieces = append(s.pieces[:first], made...)
	for _, row := range m.NewRows() {
		if s.rows == nil {
			s.rows = map[RowKey][]byte{}
		}
		s.rows[row.Key] = row.Bytes
	}
}

func (s *pieceStore) row(key RowKey) ([]byte, bool) { return s.rows[key], true }

func (s *pieceStore) serve(m *Monitor) {
	m.CutAt(s.cuts)
	m.Consult(s.row)
	m.Use(&piece.Cache{Read: func(id piece.ID) []byte { return s.pieces[id.Number] }})
}

// fill gives m every piece, so that no reads count against its portion.
func (s *pieceStore) fill(m *Monitor) {
	cache := m.PieceCache()
	for number, b := range s.pieces {
		cache.Put(number, b)
	}
	m.pieces.Begin()
	m.Use(cache)
}

// foldElsewhere folds an event as a new host would, which fetches pieces only when it lacks one. It returns how often that was.
func (s *pieceStore) foldElsewhere(t *testing.T, m *Monitor, e *event.Event, everythingApart bool) (fetches int) {
	t.Helper()
	s.save(m)
	fetched := map[RowKey]bool{}
	for state, cache := stateOf(m), new(piece.Cache); ; fetches++ {
		if err := m.Load(m.rules, "k", state); err != nil {
			t.Fatal(err)
		}
		m.Use(cache)
		m.CutAt(s.cuts)
		m.Consult(func(key RowKey) ([]byte, bool) { return s.rows[key], fetched[key] })
		if everythingApart {
			m.WriteAtMost(EverythingApart)
		}
		if result := m.Fold(e, 0, timeout); (result == Abandoned) != m.Lacks() {
			t.Fatalf("result %d, and lacking a piece: %t", result, m.Lacks())
		} else if result != Abandoned {
			cache.Read = func(id piece.ID) []byte { return s.pieces[id.Number] }
			m.Consult(s.row)
			return fetches
		}
		for _, key := range m.WantedRows() {
			fetched[key] = true
		}
		for _, id := range m.Wanted() {
			cache.Put(id.Number, s.pieces[id.Number])
		}
	}
}

// wantSmallState requires that the bulk of what m has taken in is in pieces.
func wantSmallState(t *testing.T, m *Monitor) {
	t.Helper()
	if size := len(stateOf(m)); size > 4*largeState || m.pieces.Bytes() < promisedBytes {
		t.Errorf("the state has %d bytes, and its pieces %d", size, m.pieces.Bytes())
	}
}

// Each case has the promised number of events, and more than a state's worth of values that must be seen whole.
func TestLargeValuesGoApart(t *testing.T) {
	var sum, fields []string
	for i := range 80 {
		sum, fields = append(sum, fmt.Sprint("x.f", i)), append(fields, fmt.Sprintf(`"f%d":"%s"`, i, noise(50)))
	}
	for _, c := range []struct {
		name, where, format string // format gets an event's number
		// The first trigger matches one event, and the second none.
		matching, other string
	}{
		{"common prefix", "x.v > t.v", `"` + noise(4000) + `%05d"`, `"` + noise(4000) + `09997"`, `"` + noise(4000) + `09998"`},
		{"end of a text", "x.v.endsWith(t.v)", `"` + noise(4000) + `%05d"`, `"05000"`, `"09999"`},
		{"list", "t.v in x.v", `["` + noise(4000) + `",%d]`, `5000`, `9999`},
		{"long number", "x.v > t.v", `%d.` + strings.Repeat("0", 4000), `9997`, `9998`},
		{"many values", "x.v == t.v && " + strings.Join(sum, " + ") + " > ''", `%d,` + strings.Join(fields, ","), `5000`, `9999`},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			m, last := load(t, compile(t, "when: t as t; require: a as x; where: "+c.where), nil), event.ID{Source: "s", Seq: promisedEvents - 2}
			for seq := 1; seq <= int(last.Seq); seq++ {
				e := newEvent("s", seq, "a", fmt.Sprintf(`{"v":`+c.format+`}`, seq))
				m.Fold(&e, 0, timeout)
			}
			wantVerdicts(t, m)
			var home pieceStore
			matching, other := newEvent("x", 1, "t", `{"v":`+c.matching+`}`, last), newEvent("x", 2, "t", `{"v":`+c.other+`}`)
			home.foldElsewhere(t, m, &matching, false)
			wantVerdicts(t, m, "r0 x:1 satisfied")
			if fetches := home.foldElsewhere(t, m, &other, false); fetches == 0 || fetches > 10 {
				t.Errorf("a search of all values took %d fetches", fetches)
			}
			wantVerdicts(t, m, "r0 x:2 violated")
			wantSmallState(t, m)
		})
	}
}

func TestLongNamesGoApart(t *testing.T) {
	t.Parallel()
	const sources = 1000
	source := func(i int) string { return fmt.Sprint(i, noise(32_000)) }
	m := load(t, compile(t, "when: t; require: a"), nil)
	for i := range sources - 1 {
		e := newEvent(source(i), 1, "a", "")
		m.Fold(&e, 0, timeout)
	}
	var home pieceStore
	trigger, needed := newEvent(source(sources), 1, "t", "", event.ID{Source: source(900), Seq: 2}), newEvent(source(900), 2, "b", "")
	home.foldElsewhere(t, m, &trigger, false)
	if needs := m.Needs(); !slices.Equal(needs, []event.ID{needed.ID}) {
		t.Errorf("%d events are needed, or the wrong one", len(needs))
	}
	home.foldElsewhere(t, m, &needed, false)
	if got := m.Verdicts(); len(got) != 1 || got[0].Trigger != trigger.ID || !strings.HasSuffix(outcomes(got)[0], "satisfied") {
		t.Errorf("got %.100q", outcomes(got))
	}
	wantSmallState(t, m)
}

// Every event waits, and has a clock of all sources with long numbers.
func TestFullClocksGoApartWhileTheyWait(t *testing.T) {
	t.Parallel()
	const sources = 1000
	clock := make([]event.ID, sources-1)
	for i := range clock {
		clock[i] = event.ID{Source: fmt.Sprintf("s%03d", i), Seq: 1 << 20}
	}
	m, e := load(t, compile(t, "when: t; require: a"), nil), newEvent("x", 1, "a", "", clock...)
	for ; e.Seq <= promisedEvents; e.Seq++ {
		m.Fold(&e, 0, timeout)
	}
	wantVerdicts(t, m)
	wantSmallState(t, m)
}

func TestPiecesAreBoundedAfterThePromisedEvents(t *testing.T) {
	m := load(t, compile(t, "when: t as t; require: a as x; where: x.v < t.v"), nil)
	m.WriteAtMost(AbridgedValues) // a cut would drop this piece, which nothing needs
	m.commit(m.appendPiece(maxPieceBytes+1, 0))
	for seq := 1; seq <= promisedEvents+2; seq++ {
		if seq == promisedEvents {
			foldAll(m, script(`x:1 a {"v":1}`))
			wantVerdicts(t, m)
		}
		e := newEvent("s", seq, "other", "")
		m.Fold(&e, 0, timeout)
	}
	foldAll(m, script(`x:2 a {"v":2}`))
	wantVerdicts(t, m, "* limit")
}

func TestAnotherPieceOfTheSameNumberIsNotUsed(t *testing.T) {
	r, cache := compile(t, "when: t as t; require: a as x; where: x.v < t.v"), new(piece.Cache)
	fold := func(state []byte, events string) *Monitor {
		m := load(t, r, state)
		m.Use(cache)
		m.WriteAtMost(EverythingApart)
		foldAll(m, script(events))
		return m
	}
	base := stateOf(fold(nil, "s:1 b"))
	committed := stateOf(fold(base, `s:2 a {"v":9}`))
	fold(base, `s:2 a {"v":1}`) // a commit that is refused
	if m := fold(committed, `s:3 t {"v":5}`); !m.Lacks() || len(m.Wanted()) != 1 {
		t.Errorf("got %q, and %d pieces are wanted", outcomes(m.Verdicts()), len(m.Wanted()))
	}
}

// longForms are conditions on the attribute "long".
var longForms = []string{
	"X.long < Y.long", "X.long >= Y.long", "X.long.startsWith(Y.long)", "!X.long.startsWith(Y.long)", "X.long.endsWith(Y.long)",
	"X.long == Y.long", "X.long != Y.long", "!(X.n + 1 in Y.long)", "X.long in Y.long", "X.n in Y.long", "[X.long] == [Y.long]", "(X.long > Y.long || Z.ok)", "size(X.long) > size(Y.long)",
	"X.long + X.long == Y.long", "X.long + X.long < Y.long", "X.long == Y.n + Z.n", "(X.ok ? X.long :Y.long) == Z.long",
}

// longValue makes a text or a list, short or long.
func (g *generator) longValue() string {
	pad := g.oneOf("", noise(inlineBytes/2), noise(1000), noise(1000))
	return fmt.Sprintf(g.oneOf(`"%[1]d%[2]s"`, `"%[2]s%[1]d"`, `"%[2]s\u003%[1]d"`, `"%[2]s%[1]d%[2]s%[1]d"`, `[%d,"%s"]`, `[[0], "%[2]s1", %[1]d.0]`), g.IntN(g.values), pad)
}

func TestPiecesAndPortionsNeverChangeAVerdict(t *testing.T) {
	t.Parallel()
	unfinished := 0
	for seed := range *seeds {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 2)), values: 3, apart: true}
		events, maxTerms := 1+g.IntN(16), 3
		if seed%50 == 0 { // enough to use an index
			events, maxTerms, g.values = 200, 1, 9
		}
		specs := []string{g.rule(maxTerms), g.rule(maxTerms)}
		history := g.history(events, g.chance(25))
		if g.chance(50) {
			g.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
		}
		truth, err := oracle.Evaluate(document(specs...), history)
		if err != nil {
			t.Fatal(err)
		}
		if got := g.tour(t, compile(t, specs...), history); !slices.Equal(outcomes(got), outcomes(truth)) {
			t.Fatalf("seed %d: %s\ngot  %q\nwant %q", seed, specs, outcomes(got), outcomes(truth))
		}
		unfinished += g.unfinished
	}
	if unfinished == 0 {
		t.Error("no fold was unfinished")
	}
}
