package archive

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// give archives a verdict as if the cluster had sent it.
func (r *recording) give(at time.Time, v verdict.Verdict) {
	var run verdictRun
	v.UnixMilli = at.UnixMilli()
	run.add(&v, verdict.AppendJSON(nil, &v))
	must(r.T, r.takeVerdicts(run, "", later(at, r.Resume.VerdictsAt)))
}

// An unpaid order ends, and its events come once more. It is kept for a minute, and remembered for two more.
func TestAKeyThatIsUsedAgainIsKeptAndJudgedAsInTheCluster(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		pause      time.Duration
		remembered bool
		want       string
	}{
		{50 * time.Second, false, "2 events, 1 verdicts, 1 violations"},
		{170 * time.Second, false, "4 events, 1 verdicts, 1 violations"},
		{190 * time.Second, true, "4 events, 2 verdicts, 1 violations"},
		{190 * time.Second, false, "4 events, 2 verdicts, 2 violations"},
	} {
		dir := t.TempDir()
		r := newRecording(t, dir, cluster.Part{})
		r.takeRetentions(&schema.Roster{Retentions: retentions{"": r.Timeouts, "order": {Retain: time.Minute, RetainIdle: 2 * time.Minute}}})
		all, right := order(1, false, 0)
		for _, at := range []time.Time{dawn, dawn.Add(c.pause)} {
			for i, e := range all {
				must(t, r.takeEntry(&entry{arrival: arrival{Event: e, node: "n1", at: at}, id: identity{byte(i)}}))
			}
		}
		if r.give(dawn, right); c.remembered {
			r.give(dawn.Add(c.pause+time.Second), verdict.Verdict{
				Entity: "order", Key: right.Key, Instance: verdict.Instance{Rule: verdict.Monitor}, Outcome: verdict.Inconclusive, Reason: verdict.Expired,
			})
		} else if c.pause > 3*time.Minute {
			r.give(dawn.Add(c.pause), right)
		}
		r.commitAt(dawn.Add(10 * time.Minute))
		files, err := Open(dir)
		must(t, err)
		var violations atomic.Int64
		b := &Backtest{Reporter: func() func(_, _ *verdict.Verdict) { return func(_, _ *verdict.Verdict) { violations.Add(1) } }}
		b.Rules = files.InForce
		must(t, b.Run(t.Context(), files))
		lines, ids := files.lines(t)
		if got := fmt.Sprintf("%d events, %d verdicts, %d violations", len(lines), len(ids), violations.Load()); got != c.want {
			t.Errorf("after %v: %s, want %s", c.pause, got, c.want)
		}
	}
}
