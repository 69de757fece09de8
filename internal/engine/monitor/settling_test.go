package monitor

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

func withSettle(setting string, specs ...string) []byte {
	if setting == "" {
		return document(specs...)
	}
	return append([]byte("settle: "+setting+"\n"), document(specs...)...)
}

func parsed(tb testing.TB, text []byte) *rules.Set {
	tb.Helper()
	set, err := rules.Parse(text)
	if err != nil {
		tb.Fatalf("%s\n%v", text, err)
	}
	return set
}

// settledOutcomes is withoutCauses, and says which verdicts have settled.
func settledOutcomes(verdicts []verdict.Verdict) (lines []string) {
	for _, v := range verdicts {
		line := withoutCauses([]verdict.Verdict{v})[0]
		if v.Settled {
			line += " settled"
		}
		lines = append(lines, line)
	}
	slices.Sort(lines)
	return lines
}

func isMark(v verdict.Verdict) bool { return v.Rule == verdict.Monitor }

// doubtfulHistory returns a true order and what is recorded of it. Most have few flows, so that much of their doubt can settle.
func (g *generator) doubtfulHistory(events int) (history, recorded []event.Event) {
	if g.chance(30) {
		history = g.history(events, false)
		return history, g.hide(history)
	}
	history = g.soManyFlows(g.oneOfInts(1, 1, 2), events, g.oneOfInts(0, 0, 10))
	for i := range history {
		history[i].Unsure = false
	}
	recorded = slices.Clone(history)
	for range 1 + g.IntN(3) {
		e, hidden := &recorded[g.IntN(events)], g.oneOfInts(0, 25, 100)
		e.After = append(slices.DeleteFunc(slices.Clone(e.After), func(event.ID) bool { return g.chance(hidden) }), event.Lost)
		*e = sealed(*e)
	}
	return history, recorded
}

func TestDoubtSettlesInAFileAsTheOracleSays(t *testing.T) {
	t.Parallel()
	settled := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 59)), values: 3, apart: seed%10 == 1}
		events, maxTerms := 2+g.IntN(15), 4
		if seed%100 == 0 {
			events, maxTerms = 150, 2
		}
		text := withSettle("1s", []string{g.anyRule(maxTerms), g.anyRule(maxTerms)}[:1+g.IntN(2)]...)
		history, recorded := g.doubtfulHistory(events)
		truth, err := oracle.Evaluate(text, history)
		want, err2 := oracle.Evaluate(text, recorded)
		if err != nil || err2 != nil {
			t.Fatal(err, err2)
		}
		g.Shuffle(len(recorded), func(i, j int) { recorded[i], recorded[j] = recorded[j], recorded[i] })
		got := g.tour(t, parsed(t, text).Entity("thing"), g.refer(recorded))
		if wrong := oracle.Misleads(got, truth); wrong != nil {
			t.Fatalf("seed %d: %v\n%s%sgot  %q\ntrue %q", seed, wrong, text, linesOf(recorded), settledOutcomes(got), outcomes(truth))
		}
		if slices.ContainsFunc(want, isMark) { // a trigger after the mark is not judged again, so it may hide that it is unlinked
			unlinked := func(v verdict.Verdict) bool { return v.Trigger.Seq == 0 && v.Reason == verdict.Unordered }
			got, want = slices.DeleteFunc(got, unlinked), slices.DeleteFunc(want, unlinked)
		}
		if !slices.Equal(settledOutcomes(got), settledOutcomes(want)) {
			t.Fatalf("seed %d\n%s%sgot  %q\nwant %q", seed, text, linesOf(recorded), settledOutcomes(got), settledOutcomes(want))
		}
		settled += len(slices.DeleteFunc(got, func(v verdict.Verdict) bool { return !v.Settled }))
	}
	if settled < *seeds/4 {
		t.Errorf("only %d verdicts have settled", settled)
	}
}

// live is a key in a cluster, whose monitor is loaded anew for each step.
type live struct {
	tb       testing.TB
	rules    *rules.Entity
	setting  Setting
	pieces   pieceStore
	state    []byte
	now      time.Duration
	heard    cluster.Heard
	verdicts []verdict.Verdict
	late     []verdict.Instance // those that a home would resolve
}

func newLive(tb testing.TB, text []byte) *live {
	return &live{tb: tb, rules: parsed(tb, text).Entity("thing"), setting: InCluster, now: time.Hour, heard: cluster.EverythingHeard}
}

func (l *live) step(work func(*Monitor)) Summary {
	m := load(l.tb, l.rules, l.state)
	l.pieces.serve(m)
	m.RunIn(l.setting)
	m.Hear(l.heard)
	m.SetTime(l.now)
	work(m)
	l.late = append(l.late, m.TakeLate()...)
	for _, v := range m.Verdicts() {
		v = verdict.ReadBinary(new(codec.NewReader(verdict.AppendBinary(nil, &v))), v.Entity, v.Key)
		v.UnixMilli = l.now.Milliseconds()
		l.verdicts = append(l.verdicts, v)
	}
	l.pieces.save(m)
	l.state, l.rules = stateOf(m), m.rules
	return m.Summary()
}

func (l *live) fold(events ...event.Event) {
	for i := range events {
		l.step(func(m *Monitor) { m.Fold(&events[i], l.now, timeout) })
	}
}

// pass lets time go by, and fires each deadline when it is due.
func (l *live) pass(d time.Duration) {
	end := l.now + d
	for due := l.step(func(*Monitor) {}).Deadline; due != 0 && due <= end; {
		l.now = max(l.now, due)
		before := due
		if due = l.step(func(m *Monitor) { m.Expire(l.now) }).Deadline; due == before {
			l.tb.Fatalf("the deadline at %v is still due", due)
		}
	}
	l.now = end
}

// want compares the verdicts since it was last called.
func (l *live) want(lines ...string) {
	l.tb.Helper()
	if got := settledOutcomes(l.verdicts); !slices.Equal(got, lines) {
		l.tb.Fatalf("got %q, want %q", got, lines)
	}
	l.verdicts = nil
}

// database orders its own events, which are of any type, and which no program names.
var database = []rulebook.Connector{{Name: "database", Log: "log/", Ordered: true, Unnamed: []rulebook.Unnamed{{Entity: "thing", Type: rulebook.AnyType}}}}

// databaseHistory is doubtfulHistory for a key that a database writes, alone or beside programs. Most of its events may follow a program's unseen.
func (g *generator) databaseHistory(events int) (history, recorded []event.Event) {
	inLog := func(id event.ID) bool { return strings.HasPrefix(id.Source, "log/") }
	byPrograms, linked := g.oneOfInts(0, 10, 25, 50), g.oneOfInts(30, 100)
	for i, e := range g.soManyFlows(1, events, 0) {
		e.ID, e.After, e.Unsure, e.Resumes = event.ID{Source: fmt.Sprint("log/", i), Seq: 1}, nil, false, false
		if g.chance(byPrograms) {
			e.Source = fmt.Sprint("program", i)
		}
		for _, earlier := range history {
			if g.chance(linked) || inLog(e.ID) && inLog(earlier.ID) {
				e.After = event.JoinIDs(append(e.After, earlier.ID), earlier.After)
			}
		}
		history = append(history, sealed(e))
		if !inLog(e.ID) {
			e.After = slices.DeleteFunc(slices.Clone(e.After), func(id event.ID) bool { return inLog(id) && g.chance(90) })
		} else if g.chance(70) {
			e.After = append(slices.DeleteFunc(slices.Clone(e.After), func(id event.ID) bool { return !inLog(id) && g.chance(80) }), event.Lost)
		}
		recorded = append(recorded, sealed(e))
	}
	return history, recorded
}

func TestASettledVerdictIsTrueOrItsKeyIsMarked(t *testing.T) {
	t.Parallel()
	checkSettledVerdicts(t, nil, (*generator).doubtfulHistory)
}

func TestASettledVerdictBesideADatabaseIsTrueOrItsKeyIsMarked(t *testing.T) {
	t.Parallel()
	checkSettledVerdicts(t, database, (*generator).databaseHistory)
}

// The invariant. In half of the runs some events reach no node until long after, so that rove takes them for heard.
func checkSettledVerdicts(t *testing.T, connectors []rulebook.Connector, generate func(g *generator, events int) (history, recorded []event.Event)) {
	var settled, excused int
	for seed := *firstSeed; seed < *firstSeed+*seeds/2; seed++ {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 60)), values: 3}
		events, honest := 2+g.IntN(15), seed%2 == 0
		var cuts CutSizes
		if seed%10 < 2 {
			events, cuts = 30+g.IntN(60), CutSizes{Recent: 4 + g.IntN(12), Idle: g.IntN(4), Facts: 4 + g.IntN(100), Open: 100}
		}
		specs := slices.DeleteFunc([]string{g.anyRule(3), g.anyRule(2)}[:1+g.IntN(2)], func(spec string) bool { return strings.Contains(spec, "expr") })
		text := withSettle(g.oneOf("", "1s"), append(specs, "when: a; require: b")...)
		text = regexp.MustCompile(`(within|wait): [\w.]+`).ReplaceAll(text, []byte("$1: 50m")) // as in a file, none runs out before the end
		history, recorded := generate(g, events)
		truth, err := oracle.Evaluate(text, history)
		if err != nil {
			t.Fatal(err)
		}
		l, arrivals, pace := newLive(t, text), make([]int, events), g.oneOfInts(10, 500, 5000)
		l.rules, l.pieces.cuts = parsed(t, text).WithConnectors(connectors).Entity("thing"), cuts
		order := make([]int, events)
		for i := range arrivals {
			if order[i], arrivals[i] = i, i+g.IntN(2); g.chance(8) || i+1 < events && slices.Contains(recorded[i+1].After, event.Lost) {
				arrivals[i] += g.IntN(8)
			}
		}
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(arrivals[a], arrivals[b]) })
		for k, i := range order {
			l.fold(recorded[i])
			// Events are emitted in the order of the history, so everyone has been heard only while none is overtaken.
			if honest && slices.Max(order[:k+1]) > k {
				l.heard = cluster.Heard{}
			} else {
				l.heard = cluster.Heard{Through: l.now}
			}
			l.pass(time.Duration(1+g.IntN(pace)) * time.Millisecond * time.Duration(g.oneOfInts(1, 3)))
		}
		l.pass(time.Hour)
		if s := l.step(func(*Monitor) {}); s.Open || s.Deadline != 0 {
			t.Fatalf("seed %d: after all deadlines: %+v", seed, s)
		}
		seen := map[verdict.Instance]bool{}
		for _, v := range l.verdicts {
			if seen[v.Instance] {
				t.Fatalf("seed %d: %v has two verdicts", seed, v.Instance)
			}
			if seen[v.Instance] = true; v.Settled {
				settled++
			}
		}
		wrong := oracle.Misleads(l.verdicts, truth)
		if wrong != nil && !honest && seen[verdict.Instance{Rule: verdict.Monitor}] {
			excused++
		} else if wrong != nil {
			t.Fatalf("seed %d, %+v, order %v: %v\n%s%sgot  %q\ntrue %q", seed, cuts, order, wrong, text, linesOf(recorded), settledOutcomes(l.verdicts), outcomes(truth))
		}
	}
	t.Logf("%d verdicts have settled, and %d keys were marked for a wrong one", settled, excused)
	if settled < *seeds/4 {
		t.Error("too few")
	}
}

const (
	lostContext = " lost-context:1"
	notFrozen   = "when: t; forbid: frozen"
)

func TestADoubtSettlesOnce(t *testing.T) {
	l := newLive(t, document(notFrozen, `when: t; assert: sum("t", attrs.n) <= 2`))
	l.fold(script(`s:1 other` + lostContext + `; s:2 t {"n":1}`)...)
	l.pass(rules.DefaultSettle - time.Millisecond)
	if l.want(); !l.step(func(*Monitor) {}).Settling {
		t.Error("the key is not pending")
	}
	l.pass(time.Millisecond)
	l.want("r0 s:2 satisfied settled", "r1 s:2 satisfied settled")
	l.fold(script(`u:1 t s:2 {"n":1}; u:2 t {"n":1}`)...)
	l.want("r0 u:1 satisfied", "r0 u:2 satisfied", "r1 u:1 satisfied", "r1 u:2 violated")

	// A race among the events that follow the doubt is as on any key.
	l.fold(script(`v:1 t u:1 {"n":0}`)...)
	l.want("r0 v:1 satisfied", "r1 unordered", "r1 v:1 satisfied")
	l.fold(script("w:1 frozen; u:3 t")...)
	l.want("*", "r0 u:3 unsure", "r0 unordered", "r1 u:3 unsure")
}

func TestWhichDoubtSettles(t *testing.T) {
	for _, c := range []struct {
		setting string
		in      Setting
		stated  bool
		want    string
	}{
		{"", InCluster, false, "satisfied settled"},
		{"", InCluster, true, "unsure"},
		{"", InFile, false, "unsure"},
		{"", InFormat5, false, "missing_event"},
		{"1s", InCluster, true, "satisfied settled"},
		{"1s", InFile, true, "satisfied settled"},
		{"never", InCluster, false, "unsure"},
	} {
		l, e := newLive(t, withSettle(c.setting, notFrozen)), newEvent("s", 1, "t", "", event.CauseOf("front -> tax:8400"))
		l.setting, e.Unsure = c.in, c.stated
		l.fold(e)
		l.pass(rules.DefaultSettle)
		if v := l.verdicts[0]; v.Reason == verdict.Unsure && (v.Finding.Unpack().Step != "front -> tax:8400" || !strings.HasSuffix(v.Message, "front -> tax:8400")) {
			t.Errorf("%+v does not name the cause", v)
		}
		l.want("r0 s:1 " + c.want)
	}
}

func TestDoubtTowardsADatabaseSettlesOnlyWhenAskedTo(t *testing.T) {
	for _, c := range []struct {
		setting, source, cause, want string
	}{
		{"", "s", "front -> database", "unsure"},
		{"1s", "s", "front -> database", "satisfied settled"},
		{"", "db.x", "", "satisfied settled"}, // it can only lack a library's event
		{"", "db.x", "front -> tax:8400", "satisfied settled"},
	} {
		l, e := newLive(t, withSettle(c.setting, notFrozen)), newEvent(c.source, 1, "t", "", event.Lost)
		if l.setting = InCluster; c.cause != "" {
			e.After = event.JoinIDs(e.After, []event.ID{event.CauseOf(c.cause)})
		}
		l.fold(e)
		l.pass(rules.DefaultSettle)
		l.want("r0 " + c.source + ":1 " + c.want)
	}
}

func TestDoubtWaitsUntilEveryoneIsHeard(t *testing.T) {
	unheard := func() *live {
		l := newLive(t, document(notFrozen))
		l.heard = cluster.Heard{Through: l.now - 1}
		l.fold(script("s:1 t" + lostContext)...)
		l.pass(timeout - time.Second)
		l.want()
		return l
	}
	l := unheard()
	l.fold(script("u:1 frozen")...)
	l.pass(time.Second)
	l.want("r0 s:1 unordered", "r0 unordered")

	l = unheard()
	l.pass(time.Second)
	l.want("r0 s:1 unsure")
	l.heard = cluster.EverythingHeard
	l.pass(mostRetry)
	l.fold(script("s:2 t")...)
	l.want("r0 s:2 satisfied")

	l = unheard()
	l.heard = cluster.Heard{Through: l.now, Lost: []cluster.Span{{From: time.Minute, To: l.now}}}
	l.pass(time.Hour)
	l.fold(script("s:2 t")...)
	l.want("r0 s:1 unsure", "r0 s:2 unsure")
}

func TestDoubtWaitsForEarlierEventsThatAreNotReady(t *testing.T) {
	l := newLive(t, document(notFrozen))
	l.fold(script("u:2 frozen; s:1 t" + lostContext)...)
	l.pass(2 * rules.DefaultSettle)
	l.want()
	l.fold(script("u:1 other")...)
	l.pass(timeout)
	l.want("r0 s:1 unordered", "r0 unordered")
}

func TestDoubtTowardsAConnectorSettlesOnlyWhenAskedTo(t *testing.T) {
	connectors := []rulebook.Connector{{Name: "erp", Unnamed: []rulebook.Unnamed{{Entity: "thing", Type: "frozen"}}}}
	for setting, want := range map[string][]string{"": {"r0 s:1 unsure"}, "1s": {"r0 s:1 satisfied settled"}} {
		l := newLive(t, document(notFrozen))
		l.rules = parsed(t, withSettle(setting, notFrozen)).WithConnectors(connectors).Entity("thing")
		l.fold(script("s:1 t")...)
		l.pass(time.Minute)
		l.want(want...)
		if l.fold(script("erp:1 frozen")...); slices.ContainsFunc(l.verdicts, isMark) != (setting != "") {
			t.Errorf("under %q a late event gives %q", setting, outcomes(l.verdicts))
		}
	}
}

// The first home has heard everyone, and waits for an event that is not ready. Its successor has an older view, which lacks the break.
func TestOnlyAHomeThatHasHeardAConnectorKnowsOfItsBreak(t *testing.T) {
	l := newLive(t, document(notFrozen))
	l.rules = parsed(t, withSettle("1s", notFrozen)).WithConnectors(database).Entity("thing")
	broken := cluster.EverythingHeard
	broken.Proofs = [][]string{{"gate"}}
	l.heard = broken
	l.fold(script("u:2 other; s:1 t")...)
	l.pass(2 * time.Second)
	l.heard = cluster.Heard{}
	l.fold(script("u:1 other")...)
	l.pass(2 * time.Second)
	l.want()
	l.heard = broken
	l.pass(timeout)
	l.want("r0 s:1 unsure")
}

func TestADatabasesOwnTriggerSettlesThoughProgramsMayMissItsEvents(t *testing.T) {
	const trigger = "; log/k:2 t" + lostContext
	for _, c := range []struct {
		rule, events string
		want         []string
	}{
		{"when: t; require: a", "log/k:1 b" + trigger, []string{"r0 log/k:2 violated settled"}},
		{"when: t; forbid: a", "log/k:1 b" + trigger, []string{"r0 log/k:2 satisfied settled"}},
		{"when: t; require: a -> b", "log/k:1 b" + lostContext + trigger, []string{"r0 log/k:2 violated settled"}},
		{"when: t; given: b; require: a", "log/k:1 b" + trigger, []string{"r0 log/k:2 violated settled"}},
		{"never: a || t", "log/k:1 a" + lostContext + trigger, nil},
	} {
		for _, setting := range []string{"", "1s"} {
			t.Run(c.rule+"/"+setting, func(t *testing.T) {
				l := newLive(t, document(c.rule))
				l.rules = parsed(t, withSettle(setting, c.rule)).WithConnectors(database).Entity("thing")
				l.fold(script(c.events)...)
				l.pass(time.Minute)
				l.want(c.want...)
			})
		}
	}
}

func TestAHoldOutlivesAChangeOfRulesAndOfTheClock(t *testing.T) {
	l := newLive(t, document(notFrozen, "when: t; require: a", "when: t; require: b"))
	l.fold(script("s:1 t" + lostContext)...)
	next := parsed(t, []byte(strings.NewReplacer("r0", "r2", "r1", "r0").Replace(string(document("when: t; require: c", notFrozen)))))
	l.step(func(m *Monitor) { m.Adopt(next.Entity("thing"), l.now) })
	l.want("r2 s:1 no_start")
	l.now -= time.Minute
	l.step(func(m *Monitor) { m.Rewind(time.Minute) })
	l.pass(rules.DefaultSettle)
	l.want("r0 s:1 satisfied settled")
}

func TestALongKeyInConstantDoubtIsJudgedInBoundedSpace(t *testing.T) {
	m := load(t, compile(t, notFrozen, `when: t; assert: sum("t", attrs.n) >= 0`), nil)
	m.RunIn(InCluster)
	m.Hear(cluster.EverythingHeard)
	m.CutAt(CutSizes{Recent: 200, Idle: 10, Facts: 200, Open: 200})
	var pieces pieceStore
	counts, largest := map[string]int{}, 0
	const events = 3000
	for i := range events {
		now := time.Duration(1+i) * 10 * time.Millisecond
		m.Fold(new(newEvent("s", 1+i, "t", `{"n":1}`, event.Lost)), now, timeout)
		if i == events-1 {
			now += rules.DefaultSettle
		}
		m.Expire(now)
		for _, v := range m.Verdicts() {
			counts[fmt.Sprint(v.Outcome, v.Settled)]++
		}
		pieces.save(m)
		largest = max(largest, len(m.log))
	}
	if counts["satisfied true"] != 2*events || largest > 200<<10 {
		t.Errorf("the verdicts are %v, and the state took %d bytes", counts, largest)
	}
}

// The event joins so many flows that its past is stored as a set.
func TestAWideJoinAfterASettledDoubtKeepsItsPast(t *testing.T) {
	t.Parallel()
	l := newLive(t, document("when: t; require: a", "when: u; require: b", "when: u; require: c"))
	l.fold(newEvent("root", 1, "c", "", event.Lost))
	l.pass(time.Minute)
	l.fold(script("beside:1 a root:1")...)
	joined := []event.ID{{Source: "root", Seq: 1}}
	for i := range 20 {
		e := newEvent(fmt.Sprint("flow", i), 1, "b", "", joined[0])
		l.fold(e)
		joined = append(joined, e.ID)
	}
	l.fold(newEvent("join", 1, "t", "", joined...))
	l.verdicts = nil
	l.fold(script("join:2 u")...)
	l.pass(time.Minute)
	if len(l.verdicts) != 2 || slices.ContainsFunc(l.verdicts, func(v verdict.Verdict) bool { return v.Outcome != verdict.Satisfied }) {
		t.Errorf("an event after the join gets %q", settledOutcomes(l.verdicts))
	}
}
