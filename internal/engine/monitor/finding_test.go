package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

func findingsOf(m *Monitor) (lines []string) {
	for _, v := range m.Verdicts() {
		if f := v.Finding.Unpack(); v.Outcome != verdict.Satisfied || v.Finding != "" {
			lines = append(lines, fmt.Sprintf("%v; %s; %s; %s", f.Cause, f.Step, verdict.Link(f.From, f.To), f.Record))
		}
	}
	return lines
}

// findingsAfterHops loads the monitor anew for each event and each portion, and gives it only the attributes that travel.
func findingsAfterHops(t *testing.T, r *rules.Entity, events []event.Event, portion int) (lines []string) {
	t.Helper()
	const rounds = 4 // an event whose work takes several portions is sent again
	var state []byte
	for i := range rounds * (len(events) + 2) {
		m := load(t, r, state)
		if m.Portion(portion); i < rounds*len(events) {
			e := events[i/rounds]
			e.Attrs = r.Trim(nil, r.Type(e.Type), e.Attrs)
			m.Fold(&e, 0, timeout)
		} else {
			m.Expire(Forever)
		}
		lines, state = append(lines, findingsOf(m)...), stateOf(m)
	}
	return lines
}

func TestFindingsDoNotDependOnArrivalHopsOrPortions(t *testing.T) {
	long := strings.Repeat("é", 100)
	for _, c := range []struct{ rule, events, want string }{
		{"when: c; require: a -> b", "A:1 a; C:1 c A:1", "absent; b; C; "},
		{"when: c; require: a -> b", "B:1 b; A:1 a B:1; C:1 c A:1", "reversed; a -> b; A -> B; "},
		{"when: c; require: a -> b", "B0:1 b; B:1 b; A0:1 a; A1:1 a B:1; C:1 c A0:1 A1:1 B0:1", "reversed; a -> b; A1 -> B; "},
		{"when: c; require: a -> b", "pay.eu.x1y2#3:1 a; z:1 a; db.77:1 b; C:1 c db.77:1 pay.eu.x1y2#3:1 z:1", "unlinked; a -> b; pay.eu -> db; "},
		{"when: c; require: a -> not b", "A:1 a; A:2 b; C:1 c A:2", "unmet; a -> not b; C; "},
		{"when: c; require: a as a; where: a.n > 1", `A:1 a {"n":1}; C:1 c A:1`, "unmet; a as a where a.n > 1; C; "},
		{"when: c; require: a; unlinked: {wait: 1s}", "A:1 a; C:1 c", "unlinked; a -> c; A -> C; "},
		{"when: c; require: a -> b; unlinked: {wait: 1s}; record: {n: attrs.n}", `A:1 a; B:1 b; C:1 c B:1 {"n":1}`, `unlinked; a -> b; A -> B; {"n":1}`},
		{"when: c; forbid: a", "A:1 a; C:1 c A:1", "none; ; A -> C; "},
		{"when: c; forbid: a", "A:1 a; C:1 c", "unlinked; a -> c; A -> C; "},
		{`when: c; assert: count("a") == 0`, "A:1 a; C:1 c", "unlinked; a -> c; A -> C; "},
		{"never: a || a", "B:1 a; A:1 a", "none; ; A -> B; "},
		{"never: a -> b", "Z:1 a; B:1 b Z:1", "none; ; Z -> B; "},
		{"never: a", "A:1 a", "none; ; A; "},
		{"when: c; expect: d; within: 1s; record: {n: attrs.n}", `C:1 c {"n":1}; C:2 c {"n":"two"}; D:1 d C:1`, `absent; d; C; {"n":"two"}`},
		{
			"when: c as c; require: a; record: {sum: c.x.sum, id: attrs.id, gone: attrs.gone, list: c.l}",
			`B:1 b; C:1 c B:1 {"x":{"sum":12.50},"id":"x` + long + `","l":[1],"card":"s3cret"}`,
			`absent; a; C; {"sum":12.5,"id":"x` + long[:126] + `..."}`,
		},
	} {
		r, events, random := compile(t, c.rule, c.rule, c.rule), script(c.events), rand.New(rand.NewPCG(1, 1))
		for try := range 24 {
			random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
			if got := findingsAfterHops(t, r, events, try%2); !slices.Equal(got, []string{c.want, c.want, c.want}) {
				t.Errorf("%s on %s, try %d:\ngot  %q\nwant %q", c.rule, c.events, try, got, c.want)
				break
			}
		}
	}
}

func TestAMissingOrDroppedEventIsPutOnTheServiceThatOwesIt(t *testing.T) {
	for events, want := range map[string][]string{
		"gate:1 c bank:1":                 {"none; ; bank; ", "none; ; bank -> gate; "},
		"gate:1 c bank:1; bank:1 dropped": {"none; ; ; ", "none; ; bank -> gate; "},
	} {
		if got := findingsAfterHops(t, compile(t, "when: c; require: a"), script(events), 0); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", events, got, want)
		}
	}
}

func TestAnOpenInstanceOutlivesAChangeOfWhatItsRuleRecords(t *testing.T) {
	const rule = "when: c as c; expect: d as d; where: d.k == c.k; within: 1s"
	m := load(t, compile(t, rule), nil)
	for i, record := range []string{"; record: {n: attrs.n}", ""} {
		foldAll(m, script(fmt.Sprintf(`C:%d c {"k":1,"n":%d}`, i+1, i)))
		if m.Adopt(compile(t, rule+record), 0) != Adopted {
			t.Fatal("the rules are not adopted")
		}
	}
	m.Expire(Forever)
	if got, want := findingsOf(m), []string{"absent; d; C; ", `absent; d; C; {"n":1}`}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestRecordsNeverCostAKeyItsVerdicts(t *testing.T) {
	m := load(t, compile(t, slices.Repeat([]string{"when: c; expect: d; within: 1s; record: {a: attrs.s, b: attrs.s, c: attrs.s, d: attrs.s}"}, 100)...), nil)
	const triggers = 1000
	for i := range triggers {
		foldAll(m, []event.Event{newEvent("s", i+1, "c", fmt.Sprintf(`{"s":"%0128d"}`, i))})
	}
	if size := len(stateOf(m)); size > maxBytes {
		t.Errorf("the state has %d bytes", size)
	}
	foldAll(m, []event.Event{newEvent("s", triggers+1, "d", "")})
	if got := m.Verdicts(); len(got) != 100*triggers || slices.ContainsFunc(got, func(v verdict.Verdict) bool { return v.Outcome != verdict.Satisfied }) {
		t.Errorf("there are %d verdicts, or not all are satisfied", len(got))
	}
}

func TestWhatAForbiddenMatchBlamesDoesNotDependOnArrival(t *testing.T) {
	r := compile(t, "when: c; forbid: a")
	one := findingsAfterHops(t, r, script("A:1 a; B:1 a; C:1 c A:1 B:1"), 0)
	other := findingsAfterHops(t, r, script("B:1 a; A:1 a; C:1 c A:1 B:1"), 0)
	if !slices.Equal(one, other) {
		t.Errorf("one order blames %q, and the other %q", one, other)
	}
}

func TestTheFindingsOfRandomHistoriesDoNotDependOnArrival(t *testing.T) {
	r := compile(t, "when: c; require: a -> b", "when: c; require: b -> a -> d; record: {n: attrs.n}", "when: d; require: a -> not b",
		"when: c; forbid: a; unordered: ignore", "when: d; forbid: a -> b; unordered: ignore", "when: c; forbid: b, a, b; unordered: ignore",
		"when: d; forbid: a || a; unordered: ignore", "when: d; forbid: a as x -> not c, b as y; where: x.n < y.n; unordered: ignore")
	random, causes := rand.New(rand.NewPCG(2, 2)), map[string]bool{}
	for range 500 {
		var events []event.Event
		for i := range 10 {
			var after []event.ID
			for _, earlier := range events {
				if random.IntN(4) == 0 {
					after = append(after, earlier.ID)
				}
			}
			events = append(events, newEvent(fmt.Sprint("s", i), 1, string("abcd"[random.IntN(4)]), fmt.Sprintf(`{"n":%d}`, i), after...))
		}
		want := slices.Sorted(slices.Values(findingsAfterHops(t, r, events, 0)))
		random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
		if got := slices.Sorted(slices.Values(findingsAfterHops(t, r, events, 0))); !slices.Equal(got, want) {
			t.Fatalf("in order: %q\nshuffled: %q", want, got)
		}
		for _, line := range want {
			causes[strings.Split(line, ";")[0]] = true
		}
	}
	if len(causes) != 5 {
		t.Errorf("the histories have these causes: %v", causes)
	}
}
