package monitor

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

var seeds = flag.Int("seeds", 1500, "how many random cases to compare with the brute-force evaluator")

var firstSeed = flag.Int("first-seed", 0, "where the random cases of cuts begin")

// generator makes random rules and histories over a few types, so that matches are common.
type generator struct {
	*rand.Rand
	thin   bool // cuts keep no rule whole
	values int  // attributes lie below this
	names  []string
	big    bool // the rules read the attribute "big"
	// apart says that the rules read "long" in ways that need it whole, and that many folds set everything apart.
	apart      bool
	unfinished int // folds
	cuts       CutSizes
	blinds     bool // the monitor is full now and then
	resumes    bool // flows may
}

func (g *generator) chance(percent int) bool { return g.IntN(100) < percent }

func (g *generator) oneOf(options ...string) string { return options[g.IntN(len(options))] }

func (g *generator) term(mayBind bool) string {
	term := g.oneOf("a", "a", "b", "b", "c", "(a | b)", "(b | c)")
	if g.chance(5) {
		term = "(*)"
	}
	if g.chance(20) {
		term += g.oneOf("[attrs.n > 0]", "[attrs.ok]", "[has(attrs.ok) && attrs.n != 1]", "[attrs.n / 2 < 1 || attrs.ok]")
	}
	if mayBind && g.chance(50) {
		g.names = append(g.names, fmt.Sprint("v", len(g.names)))
		term += " as " + g.names[len(g.names)-1]
	}
	return term
}

// notTerm may read names, for each of which it writes a "?".
func (g *generator) notTerm() string {
	if g.chance(60) {
		return g.term(false)
	}
	return g.oneOf("a", "b", "(b | c)", "*") + g.oneOf(
		"[attrs.n == ?.n]", "[attrs.n == ?.n]", "[attrs.ok && attrs.n > ?.n]", "[?.ok || attrs.n + ?.n == 2]", "[?.n > 0]", "[attrs.n != ?.n && attrs.n <= ?.n]")
}

func (g *generator) total() string {
	typ := `"` + g.oneOf("a", "a", "b", "c", "*") + `"`
	if g.chance(40) {
		return "count(" + typ + g.oneOf("", "", ", attrs.ok", ", attrs.n == ?.n", ", attrs.ok && attrs.n < ?.n", ", attrs.n * 0.1 + 0.2 == 0.3") + ")"
	}
	return g.oneOf("sum", "sum", "min", "max", "distinct") + "(" + typ + ", " + g.oneOf("attrs.n", "attrs.n", "attrs.n * 0.1", "attrs.n / 3", "attrs.n - ?.n", "has(attrs.n) ? attrs.n : 0") + ")"
}

func (g *generator) assertion() string {
	form := g.oneOf("T <= T", "T == T", "T % 2 == 0", "T * 10 % 3 < 1", "T + T > ?.n * 2", "T < 3 || ?.ok", "T > 1 && T != 2")
	for strings.Contains(form, "T") {
		form = strings.Replace(form, "T", g.total(), 1)
	}
	return "'" + form + "'"
}

func (g *generator) pattern(maxTerms int, lastNot bool) string {
	if g.chance(15) {
		return g.term(true) + " || " + g.term(true)
	}
	var text string
	for left := g.IntN(maxTerms); left >= 0; left-- {
		text += g.term(true)
		chainEnds := left == 0 || g.chance(40)
		if g.chance(30) && (lastNot || !chainEnds) {
			text += " -> not " + g.notTerm()
		}
		if left > 0 && chainEnds {
			text += ", "
		} else if left > 0 {
			text += " -> "
		}
	}
	return text
}

// scope writes the fields that narrow what a rule sees, if any.
func (g *generator) scope() (spec string) {
	if g.chance(20) {
		spec += "; window: " + g.oneOf("{last: 1s, by: attrs.n}", "{last: 500ms, by: attrs.n / 2}", "{last: 1ms, by: attrs.n}", "{last: 3s, by: timestamp(int(attrs.n))}")
	}
	if g.chance(20) {
		spec += "; since: " + g.term(false)
	}
	return spec
}

func (g *generator) rule(maxTerms int) string {
	g.names = nil
	var spec string
	switch kind := g.oneOf("require", "require", "forbid", "forbid", "never", "expect", "assert"); kind {
	case "assert":
		spec = "when: " + g.term(false) + " as t; assert: " + strings.ReplaceAll(g.assertion(), "?.", "t.") + g.oneOf("", "", "; unordered: ignore") + g.scope()
		if g.chance(60) {
			return spec
		}
		g.names = []string{"t"}
	case "never":
		spec = "never: " + g.pattern(maxTerms, false)
	case "expect":
		spec = "when: " + g.term(true) + "; expect: " + g.term(true) + "; within: 1h"
	default:
		spec = "when: " + g.term(true) + "; " + kind + ": " + g.pattern(maxTerms, true) + g.scope()
	}
	for strings.Contains(spec, "?.") {
		spec = strings.Replace(spec, "?", g.oneOf(append(slices.Clone(g.names), "attrs")[:max(len(g.names), 1)]...), 1)
	}
	if len(g.names) == 0 || g.chance(20) {
		return spec
	}
	var conditions []string
	for range 1 + g.IntN(3) {
		form := g.oneOf("X.n == Y.n", "X.n == Y.n", "X.n != Y.n", "X.n < Y.n", "X.n >= Y.n", "X.n + Y.n == Z.n", "(X.ok || Y.n >= 2)", "X.n != 1", "has(X.ok)",
			"X.n + 1 == Y.n", "X.n - Y.n > Z.n", "X.n * 0.1 + Y.n * 0.1 == 0.3", "X.big == Y.big", "X.big != Y.big", "size(X.big) < Y.n + 100",
			"(X.big == Y.big || string(Y.n) == string(Z.n + X.n))", "X.big.exists(i, i == 1) == Y.ok", "double(X.n) <= double(Y.n)", "[X.n] == [Y.n]")
		if g.apart && g.chance(70) {
			form = g.oneOf(longForms...)
		}
		conditions = append(conditions, strings.NewReplacer("X", g.oneOf(g.names...), "Y", g.oneOf(g.names...), "Z", g.oneOf(g.names...)).Replace(form))
	}
	where := strings.Join(conditions, " && ")
	g.big = g.big || strings.Contains(where, ".big")
	return spec + "; where: (" + where + ")"
}

func (g *generator) attrs(flaws int) string {
	var fields []string
	if !g.chance(flaws) {
		fields = append(fields, fmt.Sprintf(`"n":%d%s`, g.IntN(g.values), g.oneOf("", "", ".0")))
	}
	if !g.chance(flaws) {
		fields = append(fields, `"ok":`+g.oneOf("true", "false"))
	}
	if g.big && !g.chance(flaws) {
		fields = append(fields, `"big":`+g.bigValue())
	}
	if g.apart && !g.chance(flaws) {
		fields = append(fields, `"long":`+g.longValue())
	}
	return "{" + strings.Join(fields, ",") + "}"
}

// bigValue makes one of a few values that are long enough to abridge, in several spellings.
func (g *generator) bigValue() string {
	n, pad := g.IntN(g.values), strings.Repeat("x", 99)
	return fmt.Sprintf(g.oneOf(`"%[2]s%[1]d"`, `"%[2]s\u003%[1]d"`, `[%d,"%s"]`, `[ %d.0, "%s" ]`, `{"n":%d,"s":"%s"}`, `{"s":"%[2]s","n":%[1]d}`), n, pad)
}

// history makes up to n events. A faulty one has gaps, drops, conflicts and cycles.
func (g *generator) history(n int, faulty bool) (events []event.Event) {
	counts := make([]int, 1+g.IntN(2+n/3))
	flaws, links, runs := g.IntN(3)*g.IntN(15), g.IntN(100), g.IntN(2)*g.IntN(80)
	if n > 100 && g.chance(70) {
		links = 1 + g.IntN(20)
	}
	source, typ, attrs, timed := 0, "a", "{}", g.chance(50)
	for range n {
		if !g.chance(runs) {
			source, typ, attrs = g.IntN(len(counts)), g.oneOf("a", "a", "b", "b", "c", g.oneOf("other", event.JoinType)), g.attrs(flaws)
		}
		var after []event.ID
		for other, count := range counts {
			if other != source && count > 0 && g.chance(links) && g.chance(links) {
				seq := g.oneOfInts(count, count, 1+g.IntN(count))
				if faulty && g.IntN(5*n) == 0 {
					seq = count + 1
				}
				after = append(after, event.ID{Source: fmt.Sprint("s", other), Seq: uint64(seq)})
			}
		}
		counts[source]++
		e := newEvent(fmt.Sprint("s", source), counts[source], typ, attrs, after...)
		if timed && g.chance(90) {
			e.Replayed, e.Time = g.chance(90), fmt.Append(nil, 1800*g.IntN(6))
		}
		if faulty && g.IntN(2*n) == 0 {
			events = append(events, sealed(event.Event{ID: e.ID, Dropped: true}))
			if g.chance(50) {
				continue
			}
		}
		if faulty && g.IntN(4*n) == 0 {
			events = append(events, newEvent(e.Source, counts[source], "c", `{"n":-1}`))
		}
		if !faulty || g.IntN(2*n) > 0 {
			events = append(events, e)
		}
	}
	return events
}

func (g *generator) oneOfInts(options ...int) int { return options[g.IntN(len(options))] }

// tour folds events as a cluster would: between any two the monitor may be compacted, loaded
// elsewhere, or caught up from a suffix, and any event may come again.
func (g *generator) tour(t *testing.T, r *rules.Entity, events []event.Event) []verdict.Verdict {
	var verdicts []verdict.Verdict
	var stored []byte
	pieces := pieceStore{cuts: g.cuts}
	m, follower := load(t, r, nil), load(t, r, nil)
	pieces.serve(m)
	commit := func() {
		for _, v := range m.Verdicts() {
			v.Trigger.Source, v.Message = strings.Clone(v.Trigger.Source), strings.Clone(v.Message)
			v.Finding = verdict.PackedFinding(strings.Clone(string(v.Finding)))
			verdicts = append(verdicts, v)
		}
		pieces.save(m)
		state, keep := m.State()
		whole := keep < len(stored)
		stored = append(stored[:keep], state[keep:]...)
		if !bytes.Equal(stored, state) {
			t.Fatalf("the first %d bytes changed", keep)
		}
		var err error
		if whole || g.chance(30) {
			err = follower.Load(r, "k", stored)
		} else {
			err = follower.Extend(state[keep:])
		}
		pieces.serve(follower)
		if err != nil || follower.Summary() != m.Summary() || !slices.Equal(follower.Needs(), m.Needs()) {
			t.Fatalf("the copy differs: %v, %+v and %+v", err, follower.Summary(), m.Summary())
		}
	}
	if g.thin {
		m.raise(thinned)
		commit()
	}
	for i := range events {
		if g.big && g.chance(20) {
			m.raise(abridged)
			commit()
		}
		switch {
		case g.apart && g.chance(60):
			pieces.foldElsewhere(t, m, &events[i], g.chance(50))
		case g.apart:
			for m.Portion(1); m.Fold(&events[i], 0, timeout) == Unfinished; m.Portion(1) {
				g.unfinished++
				if g.chance(20) {
					m.compact()
				}
				m.Portion(0)
				commit()
				if g.chance(50) {
					m, follower = follower, m
				}
				pieces.fill(m)
			}
			m.Portion(0)
		case g.blinds && g.chance(5):
			m.history.area = maxWords
			m.Fold(&events[i], 0, timeout)
			m.compact()
		default:
			m.Fold(&events[i], 0, timeout)
		}
		if g.chance(10) {
			m.compact()
		}
		commit()
		if g.chance(20) {
			e := &events[g.IntN(i+1)]
			if result, given := m.Fold(e, 0, timeout), m.Verdicts(); result == Taken || !bytes.Equal(stateOf(m), stored) || len(given) > 0 {
				t.Fatalf("the repeat of %v changed the monitor: result %d, %d bytes from %d, %v", e.ID, result, len(m.log), len(stored), given)
			}
		}
		if g.chance(50) {
			m, follower = follower, m
		}
	}
	m.Expire(Forever)
	commit()
	if s := m.Summary(); m.Lacks() || s.Open || s.Deadline != 0 {
		t.Fatalf("after all deadlines: %+v", s)
	}
	return verdicts
}

func TestVerdictsEqualBruteForce(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 1)), values: 3}
		events, maxTerms := 1+g.IntN(16), 5
		switch seed % 100 { // past one word of a set, and enough to use an index
		case 0, 25:
			events, maxTerms, g.values = 150, 2, 1+g.IntN(2)*40
		case 1, 2:
			events, maxTerms, g.values = 60, 3, 12
		case 3: // past the size at which implied edges are kept
			events, maxTerms, g.values = 600, 1, 2+g.IntN(2)*200
		}
		specs := []string{g.rule(maxTerms), g.rule(maxTerms), g.rule(maxTerms)}[:1+g.IntN(3)]
		r, faulty := compile(t, specs...), g.chance(25) && events < 600 // the brute force is too slow for a long faulty one
		history := g.history(events, faulty)
		var want []string
		explanations := map[verdict.Instance]string{}
		for order := range 4 {
			if order == 0 || faulty {
				truth, err := oracle.Evaluate(document(specs...), history)
				if err != nil {
					t.Fatal(err)
				}
				want = outcomes(truth)
			}
			verdicts := g.tour(t, r, history)
			if got := outcomes(verdicts); !slices.Equal(got, want) {
				var lines []byte
				for i := range history {
					lines = append(event.AppendJSON(lines, &history[i]), '\n')
				}
				t.Fatalf("seed %d\n%s%sgot  %q\nwant %q", seed, document(specs...), lines, got, want)
			}
			for _, v := range verdicts {
				if first, ok := explanations[v.Instance]; v.Message == "" || ok && first != v.Message {
					t.Fatalf("seed %d: %v says %q in one order and %q in another", seed, v.Instance, first, v.Message)
				} else if v.Reason == verdict.NoMatch && !faulty {
					explanations[v.Instance] = v.Message
				}
			}
			g.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
		}
	}
}

func FuzzState(f *testing.F) {
	r := compile(f, append(parcelRules, "when: a as t; require: a as x -> not c -> b as y, c; where: x.n == y.n && t.n > 0", "never: a[attrs.ok] || b", "when: b; expect: c; within: 1s",
		"when: a as t; expect: b; order: any; within: {expr: t.n}", `when: c; given: a; until: count("b") > 2; within: 1s`, "when: b; require: a -> c; unlinked: {wait: 1s}\nstarts: [a]")...)
	g := &generator{Rand: rand.New(rand.NewPCG(1, 1)), values: 3}
	more := append(parcel(), g.history(30, true)...)
	for _, events := range [][]event.Event{more[:8], more[15:], g.history(20, true), g.history(100, false)} {
		m := load(f, r, nil)
		foldAll(m, events)
		f.Add(stateOf(m))
		m.compact()
		f.Add(stateOf(m))
		m = load(f, r, nil)
		m.CutAt(CutSizes{Recent: 4, Facts: 9})
		foldAll(m, events)
		f.Add(stateOf(m))
	}
	f.Fuzz(func(t *testing.T, state []byte) {
		var m Monitor
		if m.Load(r, "k", state) != nil {
			if s := m.Summary(); s != (Summary{}) {
				t.Fatalf("not newborn after an error: %+v", s)
			}
			return
		}
		m.CutAt(CutSizes{Recent: 30, Facts: 9})
		m.Consult(func(RowKey) ([]byte, bool) { return nil, true })
		if foldAll(&m, more); m.Lacks() {
			return
		}
		m.Needs()
		m.compact()
		m.Expire(Forever)
		if again := load(t, r, stateOf(&m)); again.Summary() != m.Summary() {
			t.Fatalf("reloaded %+v, had %+v", again.Summary(), m.Summary())
		}
	})
}
