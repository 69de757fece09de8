package monitor

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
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
func TestAnUnknownMatchMarksAKeyOnlyIfNoSureOneComesInTime(t *testing.T) {
	const unknown, sure = `a:1 x`, `b:1 x {"n":2}`
	for _, c := range []struct {
		order string
		apart time.Duration
		want  []string
	}{
		{unknown + "; " + sure, doubtGrace - 1, []string{"r0 violated"}},
		{sure + "; " + unknown, doubtGrace - 1, []string{"r0 violated"}},
		{sure + "; " + unknown, doubtGrace, []string{"r0 violated"}},
		{unknown + "; " + sure, doubtGrace, []string{"* rule_error", "r0 violated"}},
	} {
		m, events := load(t, compile(t, "never: x[attrs.n > 1]"), nil), script(c.order)
		m.Fold(&events[0], 0, timeout)
		m.Expire(c.apart)
		m.Fold(&events[1], c.apart, timeout)
		m.Expire(Forever)
		wantVerdicts(t, m, c.want...)
	}
}
