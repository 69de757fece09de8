package load

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
)

func TestDrillOnCluster(t *testing.T) {
	o := small(local.StartTest(t, local.Options{Nodes: 3}).URLs(), HTTP)
	o.Settle = 30 * time.Second
	d, err := NewDrill(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	d.Fill()
	d.Pace(d.Wakes, 500, d.DueTogether(600, 4*time.Second))
	d.Pace(d.WakesAndVisits, 3000, For(time.Second/4))
	d.Pace(d.Sessions, 1500, For(time.Second))
	lap, err := d.Finish("all")
	if v := lap.Verdicts; err != nil || lap.Faults() > 0 || v.Received != v.Expected || v.Violations == 0 || lap.Late.Count < 600 || lap.ToVerdict.Count == 0 {
		t.Errorf("%+v: %v", lap, err)
	}
}

func TestALedgerNoticesEachKindOfFault(t *testing.T) {
	l := ledger{owed: map[uint64]debt{}}
	for key, outcome := range map[string]verdict.Outcome{
		"flipped": verdict.Violated, "twice": verdict.Satisfied, "early": verdict.Inconclusive, "unsure": verdict.Satisfied, "lost": verdict.Satisfied,
	} {
		l.lend([]debt{{instanceOf(key, "", event.ID{}), time.Second, outcome}})
	}
	for _, v := range []verdict.Verdict{
		{Key: "flipped", Outcome: verdict.Satisfied}, {Key: "twice", Outcome: verdict.Satisfied}, {Key: "twice", Outcome: verdict.Satisfied},
		{Key: "early", Outcome: verdict.Inconclusive, Reason: verdict.Overdue}, {Key: "unsure", Outcome: verdict.Inconclusive, Reason: verdict.StateLost},
	} {
		l.judge(&v, 0)
	}
	l.writeOff()
	if v := l.lap("", 0, 0).Verdicts; v.Wrong != 3 || v.Inconclusive != 1 || v.Missing != 1 {
		t.Errorf("%+v", v)
	}
}
