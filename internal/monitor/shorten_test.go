package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/event"
	"rove.example/rove/internal/oracle"
	"rove.example/rove/internal/verdict"
)

// noise returns the first n letters of a fixed text that does not compress.
func noise(n int) string { return noiseText[:n] }

var noiseText = func() string {
	rng, text := rand.New(rand.NewPCG(5, 5)), make([]byte, 64_000)
	for i := range text {
		text[i] = byte('A' + rng.IntN(26))
	}
	return string(text)
}()

// The values add up to 60 MB, and the triggers compare with early ones and with late ones.
func TestLargeValuesAreAbridged(t *testing.T) {
	t.Parallel()
	const n = 1000
	big := strings.Repeat("x", 30_000)
	attrs := func(i int) string { return fmt.Sprintf(`{"text":"%s%d","list":[%[2]d,"%[1]s"]}`, big, i) }
	r := compile(t,
		"when: t as t; require: a as x; where: x.text == t.text",
		"when: t as t; require: a as x; where: x.list == t.list && size(x.text) > size(t.list) && x.text.endsWith('9')")
	m := load(t, r, nil)
	for seq := 1; seq <= n; seq++ {
		e := newEvent("s", seq, "a", attrs(seq))
		m.Fold(&e, 0, timeout)
	}
	if m = load(t, r, stateOf(m)); len(stateOf(m)) > 2*abridgeAfter {
		t.Errorf("the state has %d bytes", len(stateOf(m)))
	}
	for i, value := range []int{9, 998, 999, 1009} {
		e := newEvent("x", i+1, "t", attrs(value), event.ID{Source: "s", Seq: n})
		m.Fold(&e, 0, timeout)
	}
	wantVerdicts(t, m, "r0 x:1 satisfied", "r0 x:2 satisfied", "r0 x:3 satisfied", "r0 x:4 violated",
		"r1 x:1 satisfied", "r1 x:2 violated", "r1 x:3 satisfied", "r1 x:4 violated")
}

// Each case has the promised number of events, and far more than a state's worth of values that must be seen whole.
func TestLargeValuesAreCondensed(t *testing.T) {
	for _, c := range []struct {
		name, where, format string // format gets an event's number
		// The first trigger matches only the last event before it, and the second nothing.
		matching, other string
	}{
		{"order by heads", "x.v > t.v", `"%05d` + noise(6000) + `"`, `"09997z"`, `"09998z"`},
		{"prefix by heads", "x.v.startsWith(t.v)", `"%05d` + noise(6000) + `"`, `"09998"`, `"09999"`},
		{"compressed text", "x.v.endsWith(t.v)", `"` + strings.Repeat("x", 6000) + `%05d"`, `"09998"`, `"09999"`},
		{"compressed list", "t.v in x.v", `["` + strings.Repeat("x", 6000) + `",%d]`, `9998`, `9999`},
		{"long number", "x.v > t.v", `%d.` + strings.Repeat("0", 6000), `9997`, `9998`},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := compile(t, "when: t as t; require: a as x; where: "+c.where)
			m, last := load(t, r, nil), event.ID{Source: "s", Seq: promisedEvents - 2}
			for seq := 1; seq <= int(last.Seq); seq++ {
				e := newEvent("s", seq, "a", fmt.Sprintf(`{"v":`+c.format+`}`, seq))
				m.Fold(&e, 0, timeout)
			}
			wantVerdicts(t, m)
			m = load(t, r, stateOf(m))
			foldAll(m, []event.Event{newEvent("x", 1, "t", `{"v":`+c.matching+`}`, last), newEvent("x", 2, "t", `{"v":`+c.other+`}`)})
			wantVerdicts(t, m, "r0 x:1 satisfied", "r0 x:2 violated")
		})
	}
}

func TestOnlyWhatHangsOnALostValueGetsLimit(t *testing.T) {
	r := compile(t, "when: t as t; require: a as x; where: x.v.endsWith(t.v)", "when: t; require: a -> a")
	m := load(t, r, nil)
	foldAll(m, script(`s:1 a {"v":"`+noise(2000)+`-1"}`))
	m.condenseAfter = 0
	foldAll(m, script(`s:2 a {"v":"`+noise(2000)+`-2"}; x:1 t s:2 {"v":"-1"}`))
	wantVerdicts(t, m, "r0 x:1 satisfied", "r1 x:1 satisfied")
	foldAll(m, script(`x:2 t {"v":"-2"}`))
	wantVerdicts(t, m, "* limit", "r0 x:2 limit", "r1 x:2 satisfied")
}

func TestOlderEncodingsKeepValuesWhole(t *testing.T) {
	r := compile(t, "when: t as t; require: a as x; where: x.v < t.v")
	for encoding, wantWhole := range map[Encoding]bool{WholeValues: true, AbridgedValues: true, CondensedValues: false} {
		m := load(t, r, nil)
		m.condenseAfter = 0
		m.WriteAtMost(encoding)
		foldAll(m, script(`s:1 a {"v":"`+noise(2000)+`"}`))
		if whole := strings.Contains(string(stateOf(m)), noise(2000)); whole != wantWhole {
			t.Errorf("encoding %d: the value is whole: %t", encoding, whole)
		}
	}
}

// Every event waits, and has a clock of all sources.
func TestFullClocksFitWhileTheyWait(t *testing.T) {
	t.Parallel()
	const sources = 1000
	clock := make([]event.ID, sources-1)
	for i := range clock {
		clock[i] = event.ID{Source: fmt.Sprintf("s%03d", i), Seq: 200}
	}
	m, e := load(t, compile(t, "when: t; require: a"), nil), newEvent("x", 1, "a", "", clock...)
	for ; e.Seq <= promisedEvents; e.Seq++ {
		m.Fold(&e, 0, timeout)
	}
	wantVerdicts(t, m)
}

// longForms are conditions on the attribute "long".
var longForms = []string{
	"X.long < Y.long", "X.long >= Y.long", "X.long.startsWith(Y.long)", "!X.long.startsWith(Y.long)", "X.long.endsWith(Y.long)",
	"X.long == Y.long", "X.long != Y.long", "X.n in Y.long", "[X.long] == [Y.long]", "(X.long > Y.long || Z.ok)", "size(X.long) > size(Y.long)",
	"X.long + X.long == Y.long", "X.long + X.long < Y.long", "X.long == Y.n + Z.n", "(X.ok ? X.long :Y.long) == Z.long",
}

// longValue makes a value that is short, compresses, differs from others in its head, or differs only after it.
func (g *generator) longValue() string {
	pad := g.oneOf("", noise(eventRoom/2-1), noise(eventRoom-1), noise(1000), noise(1000), strings.Repeat("x", 1000))
	return fmt.Sprintf(g.oneOf(`"%[1]d%[2]s"`, `"%[2]s%[1]d"`, `"%[2]s\u003%[1]d"`, `"%[2]s%[1]d%[2]s%[1]d"`, `[%d,"%s"]`), g.IntN(g.values), pad)
}

// A condensed value may turn a verdict into limit, and must never change it in another way.
func TestCondensingNeverChangesAVerdict(t *testing.T) {
	t.Parallel()
	limits := 0
	for seed := range *seeds {
		g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 2)), values: 3, condenses: true}
		events, maxTerms := 1+g.IntN(16), 3
		if seed%50 == 0 { // enough to use an index
			events, maxTerms, g.values = 200, 1, 9
		}
		spec, history := g.rule(maxTerms), g.history(events, false)
		truth, err := oracle.Evaluate(document(spec), history)
		if err != nil {
			t.Fatal(err)
		}
		if g.chance(50) {
			g.Shuffle(len(history), func(i, j int) { history[i], history[j] = history[j], history[i] })
		}
		got := g.tour(t, compile(t, spec), history)
		if slices.Contains(outcomes(got), "* limit") {
			limits++
			got, truth = withoutUndecided(got, truth)
		}
		if !slices.Equal(outcomes(got), outcomes(truth)) {
			t.Fatalf("seed %d: %s\ngot  %q\nwant %q", seed, spec, outcomes(got), outcomes(truth))
		}
	}
	if limits == 0 {
		t.Error("no case hung on a condensed value")
	}
}

// withoutUndecided removes from both lists the instances that a monitor at its limit has left open.
func withoutUndecided(got, truth []verdict.Verdict) (_, _ []verdict.Verdict) {
	got = slices.DeleteFunc(got, func(v verdict.Verdict) bool { return v.Reason == verdict.Limit || v.Reason == verdict.Overdue })
	return got, slices.DeleteFunc(truth, func(want verdict.Verdict) bool {
		return !slices.ContainsFunc(got, func(v verdict.Verdict) bool { return v.Instance == want.Instance })
	})
}
