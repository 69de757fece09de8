package monitor

import (
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
)

// The state has thirds and tenths of the notes' sizes, rounded. These rules have the same such parts, and compute on with them.
func TestResultsThatWereStoredRoundedComputeExactly(t *testing.T) {
	m := load(t, compile(t, offerRules[0], offerRules[1],
		"when: t as t; require: a as x; where: size(x.note) / 3 * t.three == size(t.note)",
		"when: t as t; require: a as x; where: size(x.note) * 0.1 * t.ten == t.size",
	), oldOffers(t))
	for i := range 105 {
		attrs := strings.Replace(offer(i), "{", fmt.Sprintf(`{"three":3,"ten":10,"size":%d,`, 100+i), 1)
		m.Fold(new(newEvent("x", i+1, "t", attrs, event.ID{Source: "s", Seq: 100})), 0, timeout)
		var want []string
		for rule := range offerRules {
			want = append(want, fmt.Sprintf("r%d x:%d %s", rule, i+1, map[bool]string{true: "satisfied", false: "violated"}[i < 100]))
		}
		wantVerdicts(t, m, want...)
	}
}

// A new result that only looks rounded must not be taken for the fraction beside it.
func TestNewResultsInAnOldMonitorStayExact(t *testing.T) {
	m := load(t, compile(t, offerRules[0], offerRules[1], offerRules[2],
		"when: t as t; require: a as x; where: double(x.note) * t.three == t.size",
	), oldOffers(t))
	m.Fold(new(newEvent("y", 1, "a", `{"note":"3.3333333333333335`+strings.Repeat("0", 200)+`"}`)), 0, timeout)
	m.Fold(new(newEvent("y", 2, "t", `{"three":3,"size":10.0000000000000005}`)), 0, timeout)
	if got := outcomes(m.Verdicts())[3]; got != "r3 y:2 satisfied" {
		t.Error(got)
	}
}
