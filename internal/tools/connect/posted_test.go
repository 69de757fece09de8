package connect_test

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
)

// violationAmong posts the lines of a saved file one by one, and returns any violation among so many verdicts.
func violationAmong(t *testing.T, verdicts int, rule string, lines ...string) error {
	t.Helper()
	cluster := localtest.Start(t, "entity: parcel\nrules: [{name: r, "+rule+"}]")
	for _, line := range lines {
		_, err := cluster.Nodes[0].Client().Send(t.Context(), []byte(`{"entity":"parcel","key":"P",`+line+"}\n"))
		check(t, err)
	}
	for _, v := range connecttest.Verdicts(t, cluster, verdicts) {
		if v.Outcome == verdict.Violated {
			return fmt.Errorf("a false violation: %s", v.Message)
		}
	}
	return nil
}

func TestAClusterTakesResumedEventsInAnyOrder(t *testing.T) {
	t.Parallel()
	check(t, violationAmong(t, 1, "when: shipped, require: paid",
		`"type":"shipped","source":"p#2","seq":1,"resumes":true`, `"type":"paid","source":"p#1","seq":1`))
}

func TestAClustersWindowTakesNoDateForItsMidnight(t *testing.T) {
	t.Parallel()
	const used = `"type":"used","source":"log","replayed":true,"time":"2026-02-03T00:00:00Z/P1D","attrs":{"time":"2026-02-03T00:00:00Z"},"seq":`
	check(t, violationAmong(t, 2, `when: used, assert: count("used") <= 1, window: {last: 1h, by: timestamp(attrs.time)}`, used+"1", used+"2"))
}

func TestARuleOfHoursChangesNoOtherRulesDates(t *testing.T) {
	t.Parallel()
	const dated = `"source":"log","replayed":true,"time":"2026-02-03T00:00:00Z/P1D","attrs":{"time":"2026-02-03T00:00:00Z"},`
	const rules = `when: shipped as s, require: paid as p, where: s.time == p.time},
  {name: trial, mode: shadow, when: used, forbid: shipped, window: {last: 1h, by: timestamp(attrs.time)}`
	check(t, violationAmong(t, 1, rules, dated+`"type":"paid","seq":1`, dated+`"type":"shipped","seq":2`))
}
