package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/oracle"
)

func TestAssertionsAreExact(t *testing.T) {
	nines := strings.Repeat("9", 38)
	for _, c := range []struct{ assertion, amounts, want string }{
		{`sum("a", attrs.n) == 0.3`, "0.1 0.2", "satisfied"},
		{`sum("a", attrs.n) == 0.30000000000000000000001`, "0.1 0.2 1e-23", "satisfied"},
		{`sum("a", attrs.n) <= 0.3`, "0.1 0.20000000000000000000001", "violated"},
		{`sum("a", attrs.n * 3) / count("a") * 3 == 4 * 3`, "1 1 2", "satisfied"},
		{`sum("a", attrs.n) / count("a") < 1.34`, "1 1 2", "satisfied"},
		{`sum("a", double(attrs.n)) == 0.3`, `"0.1" "0.2"`, "satisfied"},
		{`sum("a", attrs.n) > 0`, nines, "satisfied"},
		{`sum("a", attrs.n) > 0`, nines + " 1", "rule_error"},
		{`sum("a", attrs.n) > 0`, nines + " 1 -1", "satisfied"},
		{`sum("a", attrs.n) > 0`, nines + " 0.1", "rule_error"},
		{`sum("a", attrs.n) * 10 > 0`, nines, "rule_error"},
		{`sum("a", attrs.n) == 0`, "1e38 -1e38", "rule_error"},
		{`sum("a", attrs.n) > 0`, `1 "2"`, "rule_error"},
		{`sum("b", attrs.n) == 0 && count("b") == 0 && count("t") == 1 && count("*") == 3`, "1 2", "satisfied"},
		{`min("b", attrs.n) < 1`, "1", "rule_error"},
		{`count("b") == 0 || min("b", attrs.n) < 1`, "1", "satisfied"},
		{`min("a", attrs.n) == -0.5 && max("a", attrs.n) == 18446744073709551617.0`, "3 -0.5 18446744073709551617 18446744073709551616", "satisfied"},
		{`max("a", timestamp(attrs.n)) == timestamp("2026-01-01T10:00:00Z")`, `"2026-01-01T10:00:00Z" "2026-01-01T11:00:00+02:00"`, "satisfied"},
		{`count("a", attrs.n > 1) == 1`, "1 2 null", "rule_error"},
	} {
		var lines []string
		for amount := range strings.FieldsSeq(c.amounts) {
			lines = append(lines, fmt.Sprintf(`s:%d a {"n":%s}`, len(lines)+1, amount))
		}
		m := load(t, compile(t, "when: t; assert: '"+c.assertion+"'"), nil)
		foldAll(m, script(strings.Join(lines, "; ")+fmt.Sprintf("; x:1 t s:%d", len(lines))))
		if got := outcomes(m.Verdicts()); !slices.Equal(got, []string{"r0 x:1 " + c.want}) {
			t.Errorf("%s over %s: got %q, want %s", c.assertion, c.amounts, got, c.want)
		}
	}
}

func TestTotalsKeepOnlyWhatTheyRead(t *testing.T) {
	r := compile(t, `when: t as t; assert: count("a", attrs.who == "s3cret" && attrs.card == t.card) + sum("a", attrs.n) < 9`)
	m := load(t, r, nil)
	foldAll(m, script(`s:1 a {"who":"s3cret","card":"CARD","n":1,"name":"s3cret"}; s:2 t {"card":"CARD","who":"s3cret"}`))
	wantVerdicts(t, m, "r0 s:2 satisfied")
	trimmed := r.Trim(nil, r.Type("a"), []byte(`{"who":"me","card":"CARD","n":1,"name":"s3cret"}`))
	if state := stateOf(m); strings.Contains(string(state), "s3cret") || string(trimmed) != `{"card":"CARD","n":1,"who":"me"}` {
		t.Errorf("the state is %q, and an errand gets %s", state, trimmed)
	}
}

// These histories have several bands of facts, so running totals, indexes and tables come into play.
func TestLongTotalsAndBarriersEqualBruteForce(t *testing.T) {
	specs := []string{
		`when: t; assert: (sum("a", attrs.id * 0.1) * 10 + count("b", attrs.user == 1)) % 2 == 0`,
		`when: t; assert: (min("b", attrs.id) + max("a", attrs.id)) % 2 == 0`,
		`when: t as t; assert: count("c", attrs.user == t.user) % 2 == 0`,
		"when: t; forbid: c as c -> not a[attrs.id == c.id + 1]", "when: t as t; require: c -> not t[attrs.user == t.user]",
		"when: t[attrs.id > 900]; forbid: c[attrs.id > 1000] -> not t, c[attrs.id < 600] -> not t",
		"when: t as t; forbid: c as c; where: c.id > 1000 && c.id + 7 > t.id && c.id < t.id + 9",
	}
	types := append(slices.Repeat([]string{"a", "b"}, 30), "c", "t")
	for name, shape := range scalingShapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			events := shape(tenEach(1200), types...)
			want, err := oracle.Evaluate(document(specs...), events)
			if err != nil {
				t.Fatal(err)
			}
			m := load(t, compile(t, specs...), nil)
			foldAll(m, events)
			wantVerdicts(t, m, outcomes(want)...)
		})
	}
}

const refundCap = `when: t; assert: sum("t", attrs.id * 0.01) <= sum("a", attrs.id)`

func TestTheWorkOfATotalDoesNotGrow(t *testing.T) {
	for _, name := range []string{"line", "twins", "near"} {
		m, events := load(t, compile(t, refundCap), nil), scalingShapes[name](size{promisedEvents, 10}, "a", "t")
		var work []int64
		for part := range slices.Chunk(events, 1000) {
			before := m.work.Charged() + m.work.Evaluator.Read
			foldAll(m, part)
			work = append(work, m.work.Charged()+m.work.Evaluator.Read-before)
		}
		if work[9] > 2*work[0] {
			t.Errorf("%s: the work for each 1,000 events is %d", name, work)
		}
	}
}

// BenchmarkTotal reports the time for one event among a key's first 200, and among the 200 before its 10,000th.
func BenchmarkTotal(b *testing.B) {
	const window = 200
	for _, name := range []string{"line", "twins", "apart", "near", "web", "far", "fans"} {
		b.Run(name, func(b *testing.B) {
			r, events := compile(b, refundCap), scalingShapes[name](size{promisedEvents, 10}, "a", "t")
			m, first, last := load(b, r, nil), time.Hour, time.Hour
			fold := func(from, to int) time.Duration {
				start := cpuTime(b)
				for i := from; i < to; i++ {
					m.Fold(&events[i], 0, timeout)
					m.Verdicts()
				}
				return cpuTime(b) - start
			}
			for b.Loop() {
				if err := m.Load(r, "k", nil); err != nil {
					b.Fatal(err)
				}
				first = min(first, fold(0, window))
				fold(window, len(events)-window)
				last = min(last, fold(len(events)-window, len(events)))
			}
			b.ReportMetric(float64(first)/window, "ns/first")
			b.ReportMetric(float64(last)/window, "ns/last")
		})
	}
}

// Each step that joins two flows would keep a set of its own.
func TestADistinctTotalAmongManyFlowsTakesLittleMemory(t *testing.T) {
	const sources, events = 1000, 9000
	m, random, seqs := load(t, compile(t, `when: t as t; assert: distinct("a", attrs.n) == t.n; unordered: ignore`), nil), rand.New(rand.NewPCG(1, 2)), [sources]int{}
	latest := func(source int) event.ID { return event.ID{Source: fmt.Sprint("s", source), Seq: uint64(seqs[source])} }
	for n := range events {
		var after []event.ID
		if other := random.IntN(sources); other != n%sources && seqs[other] > 0 {
			after = append(after, latest(other))
		}
		seqs[n%sources]++
		m.Fold(new(newEvent(latest(n%sources).Source, seqs[n%sources], "a", fmt.Sprintf(`{"n":%d}`, n), after...)), 0, timeout)
	}
	var ends []event.ID
	for source := range sources {
		ends = append(ends, latest(source))
	}
	before := m.work.Total()
	m.Fold(new(newEvent("audit", 1, "t", fmt.Sprintf(`{"n":%d}`, events), ends...)), 0, timeout)
	wantVerdicts(t, m, "r0 audit:1 satisfied")
	if added := (m.work.Total() - before) / effort.Candidate; added > 100*events {
		t.Errorf("it has added about %d values to its sets", added)
	}
}
