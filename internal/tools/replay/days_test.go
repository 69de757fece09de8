package replay

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
)

// However a log splits its times over columns with names that say nothing, it is refused or lets no late answer pass.
func TestNoLateAnswerPassesOnAPartOfItsTime(t *testing.T) {
	exported := time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)
	layouts := map[string]func(at time.Time) string{
		"date,stunde":    func(at time.Time) string { return at.Format("2006-01-02,15") },
		"timestamp,wann": func(at time.Time) string { return at.Format("2006-01-02,15h") },
		"timestamp,x":    func(at time.Time) string { return fmt.Sprint(at.Format("2006-01-02 00:00,"), float64(at.Hour())+.75) },
		"event_time,y":   func(at time.Time) string { return fmt.Sprint(at.Truncate(24*time.Hour).Unix(), ",", at.Hour()) },
		"date,z": func(at time.Time) string {
			return at.Truncate(24*time.Hour).Add(-time.Hour).Format(time.RFC3339) + at.Format(",15")
		},
		"tag,time": func(at time.Time) string {
			return at.Format("2006-01-02,") + exported.Format(time.DateOnly) + at.Format("T15:04:05Z")
		},
		"timestamp,tageshälfte": func(at time.Time) string { return strings.Replace(at.Format("2006-01-02 03:04,PM"), "AM", "", 1) },
	}
	random := rand.New(rand.NewPCG(1, 2))
	for header, layout := range layouts {
		passed := 0
		for range 300 {
			asked := time.Date(2026, 1, 13, 1+random.IntN(23), 45, 0, 0, time.UTC)
			answered := asked.Add(time.Duration(random.IntN(60)) * time.Hour)
			rule := rules.Rule{Within: time.Duration(1+random.IntN(72)) * time.Hour}
			log := fmt.Sprintf("case,activity,%s\n1,a,%s\n1,b,%s", header, layout(asked), layout(answered))
			events, _, err := readEvents(CSV{Order: Order{File: true}}, log, "")
			if answered.Hour() == 0 || err != nil || rule.OutOfTime(events[0].Instant(), events[1].Instant(), rule.Within) {
				continue
			}
			if passed++; rule.OutOfTime(asked, answered, rule.Within) {
				t.Fatalf("a late answer passes within %v in\n%s", rule.Within, log)
			}
		}
		if passed == 0 {
			t.Errorf("%s: no answer passed", header)
		}
	}
}

func TestOnlyATimeWithNoTimeOfDayStandsForItsDay(t *testing.T) {
	for rows, want := range map[string]string{
		"2026-01-05|2026-01-06":                         "day day",
		"2026-01-05 00:00|2026-01-06 00:00":             "day day",
		"2026-01-05 00:00|2026-01-06 09:30":             "exact exact",
		"2026-01-05 09:30|2026-01-06|2026-01-07 00:00":  "exact day exact",
		"2026-01-05T09:00:00Z|2026-01-06T09:00:00Z":     "exact exact",
		"2026-01-05T23:59:59.999999999Z":                "exact",
		"2026-01-05T00:00:00+01:00|2026-07-05T00:00+02": "day day",
	} {
		events, _, err := readEvents(CSV{}, "case,activity,timestamp\n1,a,"+strings.ReplaceAll(rows, "|", "\n1,b,"), "")
		var got []string
		for _, e := range events {
			kind := "exact"
			if new(rules.Rule).OutOfTime(e.Instant(), e.Instant(), time.Hour) {
				kind = "day"
			}
			got = append(got, kind)
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s: got %v (%v), want %s", rows, got, err, want)
		}
	}
}

func TestADateThatEachCaseKeepsIsNoRival(t *testing.T) {
	const log = "case,activity,timestamp,due\n1,a,2026-01-05 13:00,2026-02-01\n1,b,2026-01-05 14:00,2026-02-01\n2,a,2026-01-05 15:00,2026-02-07"
	if _, err := read(CSV{}, log, ""); err != nil {
		t.Error(err)
	}
}
