package monitor

import (
	"strings"
	"testing"
	"time"
)

func TestARecordBehindALaterOneIsUnsure(t *testing.T) {
	for events, want := range map[string]string{
		"@1:1 r; @5:1 t":                 "satisfied",
		"@5:1 r; @1:1 t":                 "inconclusive",
		"@1:1 s; @5:1 s; @1:1 s; @7:1 t": "violated",
		"@5:1 s; @1:1 s; @7:1 t":         "inconclusive",
	} {
		m := load(t, compile(t, "when: t; require: r"), nil)
		for _, e := range script(strings.ReplaceAll(events, "@", "orders.0123abcd/0#")) {
			e.Resumes = true
			m.Fold(&e, time.Second, time.Minute)
		}
		if all := m.Verdicts(); len(all) != 1 || all[0].Outcome.String() != want {
			t.Errorf("%s gave %+v", events, all)
		}
	}
}
