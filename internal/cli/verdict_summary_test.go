package cli

import (
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

func TestTimesOfAFilter(t *testing.T) {
	now := time.Date(2027, 1, 8, 0, 30, 0, 0, time.FixedZone("", 5*3600))
	for text, want := range map[string]string{
		"90m": "2027-01-07T18:00:00Z", "2d": "2027-01-05T19:30:00Z", "00:10": "2027-01-07T19:10:00Z", "00:10:05": "2027-01-07T19:10:05Z",
		"2027-01-02": "2027-01-01T19:00:00Z", "2027-01-02 10:30": "2027-01-02T05:30:00Z", "2027-01-02T10:30:00.25+01:00": "2027-01-02T09:30:00.25Z",
	} {
		filter, err := (&VerdictFilter{Since: text}).parse(now)
		if got := filter.Parameters().Get("since"); err != nil || got != want {
			t.Errorf("%s is read as %s, %v", text, got, err)
		}
	}
}

func TestATimeOfDayReachesBackOverMidnight(t *testing.T) {
	now := time.Date(2027, 1, 8, 0, 30, 0, 0, time.UTC)
	for flags, want := range map[[2]string]string{
		{"23:50", ""}:                 "2027-01-07T23:50:00Z ",
		{"", "23:50"}:                 " 2027-01-07T23:50:00Z",
		{"23:50", "23:55"}:            "2027-01-07T23:50:00Z 2027-01-07T23:55:00Z",
		{"23:50", "00:10"}:            "2027-01-07T23:50:00Z 2027-01-08T00:10:00Z",
		{"00:30", "01:00"}:            "2027-01-08T00:30:00Z 2027-01-08T01:00:00Z",
		{"10m", "00:35"}:              "2027-01-08T00:20:00Z 2027-01-08T00:35:00Z",
		{"2027-01-02 10:00", "11:00"}: "2027-01-02T10:00:00Z 2027-01-02T11:00:00Z",
	} {
		filter, err := (&VerdictFilter{Since: flags[0], Until: flags[1]}).parse(now)
		if got := filter.Parameters().Get("since") + " " + filter.Parameters().Get("until"); err != nil || got != want {
			t.Errorf("%q is read as %s, %v", flags, got, err)
		}
	}
}

func TestASummaryOnATerminal(t *testing.T) {
	var text strings.Builder
	out, at := NewOutput(nil, &text, &text), time.Date(2027, 1, 8, 10, 30, 0, 0, time.Local)
	out.Terminal = true
	err := printSummary(out, &schema.Summary{More: true, ShardsMissing: 3, Groups: []schema.Group{
		{GroupName: schema.GroupName{Link: "a -> b\x1b"}, Counts: schema.Counts{Violated: 240}, First: at, Last: at},
		{Counts: schema.Counts{Inconclusive: 1, Satisfied: 9}},
	}}, request.ByLink)
	const want = `LINK        VIOLATED  INCONCLUSIVE  SATISFIED  FIRST             LAST              
a -> b\x1b  240       0             0          2027-01-08 10:30  2027-01-08 10:30  ########################
-           0         1             9          -                 -                 #
`
	if text.String() != want || err == nil || !strings.Contains(err.Error(), "3 shards") {
		t.Errorf("the error is %v, after:\n%s", err, &text)
	}
}
