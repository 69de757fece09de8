package monitor

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/known"
)

// tenthCuts are a tenth of the usual ones, which still makes a history of several bands.
var tenthCuts = CutSizes{Recent: 1000, Idle: 100, Facts: 1200, Open: 1400}

// accountRules have verdicts that an account can work out as it goes.
var accountRules = []string{
	"when: paid; require: login -> not logout",
	`when: paid as p; assert: sum("paid", attrs.n) == p.sum; unordered: ignore`,
	"when: paid; forbid: hold as h -> not release[attrs.id == h.id]; unordered: ignore",
	`when: paid as p; assert: count("paid") == p.recent; window: {last: 200s, by: attrs.at}; unordered: ignore`,
	`when: paid as p; assert: count("paid") + distinct("paid", attrs.at % 5) == p.since; since: audit; unordered: ignore`,
	"when: paid; require: opened -> login",
	"when: hold as h; expect: release as r; where: r.id == h.id; within: 1h",
}

// account is one flow of events.
type account struct {
	last              event.ID
	events, sum, paid int
	in, everIn        bool
	hold, sinceAudit  int
}

// next returns an event's type and attributes, and for a payment whether each rule but the last is satisfied.
func (a *account) next(r *rand.Rand) (typ, attrs string, satisfied []bool) {
	a.events++
	switch n := r.IntN(100); {
	case a.events == 1:
		return "opened", "", nil
	case a.events%1500 == 0:
		a.sinceAudit = 0
		return "audit", "", nil
	case n < 20:
		a.in, a.everIn = true, true
		return "login", "", nil
	case n < 30:
		a.in = false
		return "logout", "", nil
	case n < 40 && a.hold == 0:
		a.hold = a.events
		return "hold", fmt.Sprintf(`{"id":%d}`, a.hold), nil
	case n < 50 && a.hold != 0 && a.events/2000%2 == 0: // so some holds outlast several cuts
		attrs, a.hold = fmt.Sprintf(`{"id":%d}`, a.hold), 0
		return "release", attrs, nil
	}
	n, off := r.IntN(9), r.IntN(50)/49
	a.sum, a.paid, a.sinceAudit = a.sum+n, a.paid+1, a.sinceAudit+1
	attrs = fmt.Sprintf(`{"n":%d,"at":%d,"sum":%d,"recent":%d,"since":%d}`, n, a.paid, a.sum+off, min(a.paid, 201)+off, a.sinceAudit+min(a.sinceAudit, 5)+off)
	return "paid", attrs, []bool{a.in, off == 0, a.hold == 0, off == 0, off == 0, a.everIn}
}

func TestAnEndlessKeyIsJudgedExactlyInBoundedSpace(t *testing.T) {
	t.Parallel()
	const events = 30_000
	for name, c := range map[string]struct {
		flow  func(r *rand.Rand) int
		fresh int // percent of the events have a new source
	}{
		"seven sources":                {func(*rand.Rand) int { return 0 }, 0},
		"ever new sources":             {func(*rand.Rand) int { return 0 }, 100},
		"flows that never meet":        {func(r *rand.Rand) int { return r.IntN(4) }, 50},
		"slow flows beside a busy one": {func(r *rand.Rand) int { return max(0, r.IntN(3000)-2994) }, 90},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, home := rand.New(rand.NewPCG(1, 2)), pieceStore{cuts: tenthCuts}
			m, accounts, seqs := load(t, compile(t, accountRules...), nil), make([]account, 8), map[string]int{}
			home.serve(m)
			var sent []event.Event
			var size, effort [3]int64
			for i := range events {
				flow := c.flow(r)
				a, source := &accounts[flow], fmt.Sprint("web-", flow, "-", i%7)
				if r.IntN(100) < c.fresh {
					source = fmt.Sprint("visitor-", i)
				}
				typ, attrs, satisfied := a.next(r)
				seqs[source]++
				sent = append(sent, newEvent(source, seqs[source], typ, attrs, []event.ID{a.last}[:min(1, a.events-1)]...))
				before := m.work.Total()
				m.Fold(&sent[i], 0, timeout)
				if a.last = sent[i].ID; i%10 == 0 { // a branch that nothing follows
					m.Fold(new(newEvent(fmt.Sprint("mailer-", i), 1, "logout", "", a.last)), 0, timeout)
				}
				verdicts := m.Verdicts()
				if typ == "release" {
					satisfied = []bool{true}
				}
				for k, v := range verdicts {
					if len(verdicts) != len(satisfied) || v.Outcome == verdict.Inconclusive || (v.Outcome == verdict.Satisfied) != satisfied[k] {
						t.Fatalf("event %d, %s, got %q, and these should be satisfied: %v", i, typ, outcomes(verdicts), satisfied)
					}
				}
				if len(verdicts) < len(satisfied) {
					t.Fatalf("event %d, %s, got no verdict", i, typ)
				}
				home.save(m)
				third := 3 * i / events
				size[third], effort[third] = max(size[third], int64(len(m.log))), effort[third]+m.work.Total()-before
			}
			if 4*size[2] > 5*size[1] || 2*effort[2] > 3*effort[1] {
				t.Errorf("by thirds, the state had %d bytes, and the work was %d", size, effort)
			}
			taken := m.Summary().Events
			for i, e := range sent {
				if same, other := m.Fold(&e, 0, timeout), m.Fold(new(newEvent(e.Source, int(e.Seq), "other", "")), 0, timeout); same != Repeat || other != Conflict {
					t.Fatalf("the repeat of event %d got %d, and a conflict with it %d", i, same, other)
				}
			}
			if wantVerdicts(t, m, "* conflict"); taken != events+events/10 || m.Summary().Events != taken {
				t.Errorf("it has counted %d events, and %d after their repeats", taken, m.Summary().Events)
			}
		})
	}
}

func TestProcessesThatPartlyMixAreJudgedExactly(t *testing.T) {
	t.Parallel()
	if err := mixProcesses(t, 40); err != nil {
		t.Error(err)
	}
}

func TestATotalStaysExactWhenVeryManyProcessesPartlyMix(t *testing.T) {
	t.Parallel()
	known.Bug(t, mixProcesses(t, 300), "* limit")
}

// mixProcesses has processes come and go, forget the key between their requests, and now and then follow one another.
func mixProcesses(t *testing.T, live int) error {
	r, generations := rand.New(rand.NewPCG(1, 2)), map[int]int{}
	m := load(t, compile(t, `when: paid; assert: count("paid") == count("login"); unordered: ignore`, accountRules[0]), nil)
	m.CutAt(tenthCuts)
	var last []event.ID
	for i := range 20_000 {
		process := r.IntN(live) + i/100
		generations[process]++
		login := event.Event{Type: "login", ID: event.ID{Source: fmt.Sprint("p", process, "#", generations[process]), Seq: 1}, Resumes: true}
		if r.IntN(5) == 0 {
			login.After = last
		}
		foldAll(m, []event.Event{sealed(login), newEvent(login.Source, 2, "paid", "")})
		if m.Summary().Marked {
			return fmt.Errorf("request %d got %q", i, outcomes(m.Verdicts()))
		}
		wantVerdicts(t, m, "r0 "+login.Source+":2 satisfied", "r1 "+login.Source+":2 satisfied")
		last = []event.ID{{Source: login.Source, Seq: 2}}
	}
	return nil
}

// afterCuts returns a monitor that has taken a script, and then so many events of source s that the script is old.
func afterCuts(t *testing.T, start, typ string, specs ...string) *Monitor {
	m := load(t, compile(t, specs...), nil)
	m.CutAt(CutSizes{Recent: 10, Facts: 20, Open: 20})
	foldAll(m, script(start))
	for seq := int(m.history.readyCount(m.history.find("s"))) + 1; seq <= 100; seq++ {
		m.Fold(new(newEvent("s", seq, typ, fmt.Sprintf(`{"n":%d}`, seq))), 0, timeout)
	}
	m.Verdicts()
	return m
}

func TestAnEventThatNamesTheInsideOfACutIsLimitedUntilItsFlowRejoins(t *testing.T) {
	m := afterCuts(t, "s:1 a", "a", `when: t as t; assert: count("a") == t.n; unordered: ignore`, "when: t; require: b")
	foldAll(m, script(`x:1 t s:50 {"n":50}; x:2 t {"n":50}; x:3 t s:100 {"n":100}`))
	wantVerdicts(t, m, "* limit", "r0 x:1 limit", "r0 x:2 limit", "r0 x:3 satisfied", "r1 x:1 violated", "r1 x:2 violated", "r1 x:3 violated")
}

func TestAFlowThatNeverRejoinsIsJudgedAgainAfterAMarker(t *testing.T) {
	m := afterCuts(t, "s:1 a", "a", "when: t; require: a -> not b", `when: t; assert: count("a") == 0; since: b; unordered: ignore`)
	foldAll(m, script("x:1 t s:50; x:2 b; x:3 t; x:4 a; x:5 t; x:6 b; x:7 t s:60"))
	wantVerdicts(t, m, "* limit", "r0 x:1 limit", "r0 x:3 violated", "r0 x:5 satisfied", "r0 x:7 limit",
		"r1 x:1 limit", "r1 x:3 satisfied", "r1 x:5 violated", "r1 x:7 limit")
}

func TestARuleThatHoardsValuesLimitsOnlyItself(t *testing.T) {
	m := afterCuts(t, "s:1 opened", "a", "when: t as t; require: a as x; where: x.n == t.n", "when: t; require: opened",
		"when: t as t; require: a as x; where: x.n == t.n; since: b")
	foldAll(m, script(`s:101 t {"n":80}; s:102 t {"n":5}; s:103 b; s:104 t {"n":5}`))
	wantVerdicts(t, m, "* limit", "r0 s:101 satisfied", "r0 s:102 limit", "r0 s:104 limit", "r1 s:101 satisfied", "r1 s:102 satisfied", "r1 s:104 satisfied",
		"r2 s:101 satisfied", "r2 s:102 limit", "r2 s:104 violated")
}

func TestAWindowThatReachesDroppedEventsIsLimited(t *testing.T) {
	m := afterCuts(t, `s:1 a {"n":1}`, "a", `when: t as t; assert: count("a") == 104 - t.n; window: {last: 3s, by: attrs.n}`)
	foldAll(m, script(`s:101 t {"n":20}; s:102 t {"n":95}`))
	wantVerdicts(t, m, "* limit", "r0 s:101 limit", "r0 s:102 satisfied")
}

func TestADenseHistoryIsCutExactly(t *testing.T) {
	t.Parallel()
	const sources, rounds = 40, 30
	m := load(t, compile(t, `when: a as t; assert: count("a") == t.n; unordered: ignore`), nil)
	m.CutAt(CutSizes{Recent: 150, Facts: 200})
	var before []event.ID
	for round := range rounds {
		var ids []event.ID
		for s := range sources {
			e := newEvent(fmt.Sprint("s", round, "-", s), 1, "a", fmt.Sprintf(`{"n":%d}`, round*sources+1), before...)
			m.Fold(&e, 0, timeout)
			wantVerdicts(t, m, "r0 "+wording.Name(e.ID)+" satisfied")
			ids = append(ids, e.ID)
		}
		before = ids
	}
	if !m.history.AnySpelled() || len(m.history.facts) > 350 {
		t.Errorf("it has spelled pasts: %v, and %d facts", m.history.AnySpelled(), len(m.history.facts))
	}
}

func TestALongBacklogIsCutAsItIsReleased(t *testing.T) {
	t.Parallel()
	const events = 60_000
	m := load(t, compile(t, "when: a; require: a -> not b"), nil)
	for seq := events; seq > 0; seq-- {
		m.Fold(new(newEvent("s", seq, "a", "")), 0, timeout)
	}
	if got := len(m.Verdicts()); got != events || m.Summary().Marked {
		t.Errorf("%d verdicts, %+v", got, m.Summary())
	}
}

// The file has a state of 25,000 events "a" from one source, and the pieces that the repeat of one of them reads.
func TestAKeyThatReleaseBb9736ecFoundFullIsJudgedAgain(t *testing.T) {
	stored, err := os.ReadFile("testdata/full-bb9736ec.pieces")
	if err != nil {
		t.Fatal(err)
	}
	r := codec.NewReader(stored)
	m := load(t, compile(t, "when: t; require: a -> not b"), r.Bytes())
	for r.Len() > 0 {
		m.PieceCache().Put(int(r.Uint()), r.Bytes())
	}
	foldAll(m, script("s:25001 other; s:25002 t; s:25003 b; s:25004 t; s:25005 a; s:25006 t"))
	wantVerdicts(t, m, "r0 s:25002 limit", "r0 s:25004 violated", "r0 s:25006 satisfied")
	same, other := m.Fold(new(newEvent("s", 10_200, "a", "")), 0, timeout), m.Fold(new(newEvent("s", 10_200, "b", "")), 0, timeout)
	if same != Repeat || other != Conflict || len(m.history.facts) > 10 {
		t.Errorf("a repeat from a folder got %d, a conflict with it %d, and %d facts are left", same, other, len(m.history.facts))
	}
}

// BenchmarkEndlessKey is the work for one event of a key that stays loaded, with its share of the cuts.
func BenchmarkEndlessKey(b *testing.B) {
	for name, sources := range map[string]int{"seven sources": 7, "ever new sources": math.MaxInt} {
		b.Run(name, func(b *testing.B) {
			m := load(b, compile(b, accountRules[0], `when: paid; assert: sum("paid", attrs.n) > 0`, "when: paid; expect: logout; within: 1h"), nil)
			m.Consult(func(RowKey) ([]byte, bool) { return nil, true })
			var after []event.ID
			for i := 0; b.Loop(); i++ {
				e := newEvent("web-"+strconv.Itoa(i%sources), 1+i/sources, [...]string{"login", "paid", "logout"}[i%3], `{"n":1}`, after...)
				m.Fold(&e, 0, timeout)
				m.Verdicts()
				m.NewRows()
				after = append(after[:0], e.ID)
			}
			b.ReportMetric(float64(len(m.log)), "state-bytes")
		})
	}
}

// unlinkedAfter returns the verdicts of a trigger with no match, beside a flow of so many events.
func unlinkedAfter(t *testing.T, events int) []string {
	history := script("x:1 t")
	for seq := events; seq > 0; seq-- {
		history = append(history, newEvent("s", seq, "ba"[seq%2:][:1], ""))
	}
	slices.Reverse(history)
	got, _ := shownOf(t, compile(t, "when: t; require: a -> not b -> a -> not b; unlinked: {wait: 1s}"), CutSizes{Recent: 10, Idle: 5, Facts: 100, Open: 100}, history,
		func(verdict.Verdict) bool { return true })
	return got
}

func TestUnlinkedJudgesBesideAFlowThatHasOutgrownItsRoom(t *testing.T) {
	want := unlinkedAfter(t, 6)
	if got := unlinkedAfter(t, 100); !slices.Equal(got, want) {
		t.Fatalf("with room it gives %q, and with no cut %q", got, want)
	}
	var err error
	if got := unlinkedAfter(t, 200); !slices.Equal(got, want) {
		err = fmt.Errorf("it gives %q, and with no cut %q", got, want)
	}
	known.Bug(t, err, "r0 x:1 limit")
}

func TestACutEndsTheThrottleOfALongSearch(t *testing.T) {
	k := newAgeingKey(t, CutSizes{Recent: 10}, "never: a -> b")
	k.overran(k.rules.Rules[0])
	k.raise(overrun) // as earlier releases did
	for seq := range 11 {
		k.send(newEvent("s", seq+1, "other", ""))
	}
	if k.flagsOf(k.rules.Rules[0])&overrun != 0 {
		t.Error("the rule is still throttled")
	}
}

// The later triggers make it too much work for a cut to group the facts.
func TestACutKeepsWhatAnAwaitedTotalHasCounted(t *testing.T) {
	t.Parallel()
	k := newAgeingKey(t, CutSizes{Recent: 2000, Idle: 10, Facts: 12_000, Open: 14_000}, `when: t as t; until: count("a") >= t.n; within: 1h`)
	seq := 0
	send := func(count int, typ, attrs string) {
		for range count {
			seq++
			k.send(newEvent("s", seq, typ, attrs))
		}
	}
	send(1, "t", `{"n":8000}`)
	send(3000, "a", "")
	send(1200, "t", `{"n":1000000}`)
	send(5000, "a", "")
	k.want("s", 1, verdict.Match)
}

// A key in bounded space can't keep every digest, and marking it whenever one is gone would mark it for each old repeat.
func TestALongKeyTakesAReusedIdentityForARepeatOnceItsDigestIsGone(t *testing.T) {
	k := newAgeingKey(t, CutSizes{Recent: 10}, "never: a -> b")
	for seq := range 200 {
		k.send(newEvent("s", seq+1, "a", ""))
	}
	kept := maps.Clone(k.home.rows)
	maps.DeleteFunc(k.home.rows, func(key RowKey, _ []byte) bool { return key[0] == DigestRows })
	if repeat, reuse := k.send(newEvent("s", 50, "a", "")), k.send(newEvent("s", 50, "b", "")); repeat == Conflict || reuse != repeat {
		t.Errorf("with no digest, a repeat gives %v and a reuse %v", repeat, reuse)
	}
	maps.Copy(k.home.rows, kept)
	if k.send(newEvent("s", 50, "b", "")) != Conflict {
		t.Error("with its digest, a reuse is no conflict")
	}
}

// Twice the open triggers should take a cut about twice the memory.
func TestTheTablesOfACutAreLinearInItsOpenTriggers(t *testing.T) {
	for _, shape := range []struct{ flows, joinEvery int }{{1, 0}, {7, 0}, {7, 10}, {100_000, 0}, {100_000, 1}} {
		words := func(triggers int) int {
			m := load(t, compile(t, "when: t; expect: a; within: 1h"), nil)
			var last event.ID
			for i := range triggers {
				e := newEvent(fmt.Sprint("s", i%shape.flows), i/shape.flows+1, "t", "")
				if i > 0 && shape.joinEvery > 0 && i%shape.joinEvery == 0 {
					e.After = []event.ID{last}
				}
				m.Fold(&e, 0, timeout)
				last = e.ID
			}
			m.ageSources()
			plan := m.old.Plan(m.requestCut(len(m.history.steps)), cutView{m})
			return plan.Words()
		}
		if few, many := words(1000), words(8000); many > 12*few {
			t.Errorf("%+v: they have %d words, and %d for eight times the triggers", shape, few, many)
		}
	}
}
