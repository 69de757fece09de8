package monitor

import (
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
)

// The state has thirds and tenths of the notes' sizes, from 100 to 199, rounded. These rules have the same such parts, and compute on with them.
func TestResultsThatWereStoredRoundedDecideOnlyWhatRoundingCannotChange(t *testing.T) {
	m := load(t, compile(t, offerRules[0], offerRules[1],
		"when: t as t; require: a as x; where: size(x.note) / 3 * t.three == t.size && size(t.note) > 0",
		"when: t as t; require: a as x; where: size(x.note) * 0.1 * t.ten >= t.size",
	), oldOffers(t))
	for i, c := range []struct{ size, equal, atLeast string }{
		{"99", "violated", "satisfied"},
		{"100", "rule_error", "satisfied"},
		{"100.00000000000000001", "rule_error", "satisfied"},
		{"100.001", "violated", "satisfied"},
		{"198.999", "violated", "satisfied"},
		{"199", "rule_error", "rule_error"},
		{"199.001", "violated", "violated"},
	} {
		attrs := strings.Replace(offer(500), "{", `{"three":3,"ten":10,"size":`+c.size+",", 1)
		m.Fold(new(newEvent("x", i+1, "t", attrs, event.ID{Source: "s", Seq: 100})), 0, timeout)
		var want []string
		for rule, outcome := range []string{"violated", "violated", c.equal, c.atLeast} {
			want = append(want, fmt.Sprintf("r%d x:%d %s", rule, i+1, outcome))
		}
		wantVerdicts(t, m, want...)
	}
}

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
