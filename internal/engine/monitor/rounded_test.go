package monitor

import (
	"strings"
	"testing"
)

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
