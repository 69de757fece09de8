package monitor

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/known"
)

func TestGuardsThatOnlyLookAlikeShareNothing(t *testing.T) {
	m := load(t, compile(t,
		`when: t; assert: count("a", attrs.n > 1.000000000000000002) == 0`,
		`when: t; assert: count("a", attrs.n > 1.0) == 0`,
		`when: t; require: b -> not a[type(attrs.n) == int]`,
		`when: t as int; require: b -> not a[type(attrs.n) != type(int)]`,
	), nil)
	foldAll(m, script(`s:1 b; s:2 a {"n":1.000000000000000001}; s:3 t`))
	wantVerdicts(t, m, "r0 s:3 satisfied", "r1 s:3 violated", "r2 s:3 satisfied", "r3 s:3 violated")
}

// The hold was released, but the search runs out of work before it comes to that event.
func TestASearchThatIsGivenUpNamesNoMatch(t *testing.T) {
	const n = promisedEvents + 1000
	m := load(t, compile(t, "when: t; forbid: hold as h -> not free[attrs.ids.exists(id, id == h.id)] -> loaded"), nil)
	foldAll(m, script(`van:1 t; s:1 hold {"id":7}; s:2 free {"ids":[7]}`))
	for seq := 3; seq < n; seq++ {
		m.Fold(new(newEvent("s", seq, "free", fmt.Sprintf(`{"ids":[%d,1,2,3,4]}`, 100+seq))), 0, timeout)
	}
	m.Fold(new(newEvent("s", n, "loaded", "")), 0, timeout)
	wantVerdicts(t, m, "* limit", "r0 van:1 satisfied")
}

func TestAConcurrentPairIsNamedAlikeInAnyOrder(t *testing.T) {
	for _, rule := range []string{"never: w || w", "when: t; require: w || w"} {
		for _, order := range []string{"a:1 w; b:1 w", "b:1 w; a:1 w"} {
			m := load(t, compile(t, rule), nil)
			foldAll(m, script(order))
			m.Fold(new(newEvent("x", 1, "t", "", event.ID{Source: "a", Seq: 1}, event.ID{Source: "b", Seq: 1})), 0, timeout)
			if got := m.Verdicts()[0].Message; got != "matched w (a:1) || w (b:1)" {
				t.Errorf("%s, after %s: %s", rule, order, got)
			}
		}
	}
}

// The mark is a timeout, and can't be taken back when the sure match comes.
func TestAnUnknownMatchMarksAKeyInAnyOrderOrInNone(t *testing.T) {
	var results []string
	for _, order := range []string{`a:1 x; b:1 x {"n":2}`, `b:1 x {"n":2}; a:1 x`} {
		m, events := load(t, compile(t, "never: x[attrs.n > 1]"), nil), script(order)
		m.Fold(&events[0], 0, timeout)
		m.Expire(doubtGrace)
		m.Fold(&events[1], doubtGrace, timeout)
		m.Expire(Forever)
		results = append(results, fmt.Sprint(outcomes(m.Verdicts())))
	}
	var broken error
	if results[0] != results[1] {
		broken = fmt.Errorf("%s in one order, and %s in the other", results[0], results[1])
	}
	known.Bug(t, broken)
}
