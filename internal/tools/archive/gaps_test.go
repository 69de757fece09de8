package archive

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

var lostProcess = verdict.Verdict{Entity: event.ProcessEntity, Key: "p", Instance: verdict.Instance{Rule: verdict.Monitor}, Outcome: verdict.Inconclusive, Reason: verdict.Dropped}

func minutes(count int) time.Time { return dawn.Add(time.Duration(count) * time.Minute) }

// doubted is a shipment that has lost its context, and has no capture beside it.
var doubted = event.Event{Entity: "order", Key: "o1", Type: "shipped", ID: event.ID{Source: "depot", Seq: 1}, After: []event.ID{event.Lost}}

// reported counts a backtest's verdicts, with the archive's own rules as Against if it compares.
func reported(t *testing.T, dir string, since time.Time, compares bool) string {
	files, err := Open(dir)
	must(t, err)
	var mu sync.Mutex
	counts := map[string]int{}
	b := &Backtest{Reporter: func() func(_, _ *verdict.Verdict) {
		return func(v, _ *verdict.Verdict) {
			mu.Lock()
			defer mu.Unlock()
			counts[v.Entity+" "+v.ReasonCode()]++
		}
	}}
	if b.Rules, b.Since = files.InForce, since; compares {
		b.Against = b.Rules
	}
	must(t, b.Run(t.Context(), files))
	return fmt.Sprint(counts)
}

// An order is placed at minute 1, something is lost at 5, and the order has further events at 10 and maybe at 30. Another is placed at 30.
func TestNoFilterHidesALossThatAJudgedKeySpans(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lose           func(r *recording)
		plain, against string
	}{
		"events": {
			func(r *recording) { r.addGap(Gap{events, minutes(5), minutes(6), "a crash"}) },
			"map[order dropped:1 rove.archive dropped:1]", "map[rove.archive dropped:1]",
		},
		"verdicts": {
			func(r *recording) { r.addGap(Gap{verdicts, minutes(5), minutes(6), "expiry"}) },
			"map[order dropped:1 rove.archive dropped:1]", "map[rove.archive dropped:1]",
		},
		"a process": {func(r *recording) { r.give(minutes(5), lostProcess) }, "map[rove.process dropped:1]", "map[rove.process dropped:1]"},
	} {
		for _, spans := range []bool{true, false} {
			dir := t.TempDir()
			r := newRecording(t, dir, cluster.Part{})
			note := func(key string, seq uint64, minute int) {
				r.add(minutes(minute), event.Event{Entity: "order", Key: key, Type: "noted", ID: event.ID{Source: "shop", Seq: seq}})
			}
			note("o1", 1, 1)
			note("o1", 2, 10)
			if note("o2", 1, 30); spans {
				note("o1", 3, 30)
			}
			c.lose(r)
			r.commitAt(minutes(40))
			for _, since := range []time.Time{{}, minutes(20)} {
				want := c.plain + c.against
				if !spans && !since.IsZero() {
					want = "map[]map[]"
				}
				if got := reported(t, dir, since, false) + reported(t, dir, since, true); got != want {
					t.Errorf("%s, spanned %t, since %v: %s, want %s", name, spans, since, got, want)
				}
			}
		}
	}
}

func TestNoDoubtSettlesBesideALoss(t *testing.T) {
	t.Parallel()
	const inGap = "map[order dropped:2 rove.archive dropped:1]"
	lostAfter := func(life time.Duration) func(r *recording) {
		heard := minutes(10).Add(life)
		notice := event.Vanished("office.1", heard)
		var m monitor.Monitor
		must(t, m.Load(new(rules.Set).Entity(notice.Entity), notice.Key, nil))
		m.Fold(&notice, time.Second, time.Second)
		v := m.Verdicts()[0].Clone()
		return func(r *recording) { r.give(heard.Add(30*time.Second), v) }
	}
	for _, c := range []struct {
		lose func(r *recording)
		want string
	}{
		{func(r *recording) { r.give(minutes(20), lostProcess) }, "map[order no_match:1 rove.process dropped:1]"},
		{func(r *recording) { r.give(minutes(10).Add(30*time.Second), lostProcess) }, "map[order unsure:1 rove.process dropped:1]"},
		{lostAfter(3 * time.Second), "map[order unsure:1 rove.process dropped:1]"},
		{lostAfter(10 * time.Second), "map[order no_match:1 rove.process dropped:1]"},
		{func(r *recording) { r.addGap(Gap{verdicts, minutes(10).Add(20 * time.Second), minutes(11), "expiry"}) }, inGap},
		{func(r *recording) { r.Resume.VerdictsAt = minutes(9) }, inGap},
	} {
		dir := t.TempDir()
		r := newRecording(t, dir, cluster.Part{})
		r.add(minutes(10), doubted)
		r.commitAt(minutes(20))
		c.lose(r)
		must(t, r.commit(r.Through))
		if got := reported(t, dir, time.Time{}, false); got != c.want {
			t.Errorf("%s, want %s", got, c.want)
		}
	}
}

// The first doubt settled with no verdict to say so. A later trigger has a doubt that does not, and brings the key's mark.
func TestAMarkThatATriggerBringsUnsettlesNoEarlierDoubt(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r, at := newRecording(t, dir, cluster.Part{}), minutes(10).Add(20*time.Second)
	second := event.Event{Entity: "order", Key: "o1", Type: "shipped", ID: event.ID{Source: "depot", Seq: 2}, Unsure: true}
	r.add(minutes(10), doubted)
	r.add(at, second)
	for _, instance := range []verdict.Instance{{Rule: verdict.Monitor}, {Rule: "paid-first", Trigger: second.ID}} {
		r.give(at.Add(5*time.Millisecond), verdict.Verdict{Entity: "order", Key: "o1", Instance: instance, Outcome: verdict.Inconclusive, Reason: verdict.Unsure, Message: monitor.MayHaveMorePast})
	}
	r.commitAt(minutes(40))
	if got := reported(t, dir, time.Time{}, false); got != "map[order no_match:1 order unsure:1]" {
		t.Error(got)
	}
}

func TestAMissingFileOfRulesIsAGap(t *testing.T) {
	t.Parallel()
	dir := threeHours(t)
	files, err := Open(dir)
	must(t, err)
	lost := files.parts[0].last().path(inForce)
	must(t, os.Remove(lost))
	files, err = Open(dir)
	must(t, err)
	if got := reported(t, dir, time.Time{}, false); files.RulesLost != lost || got != "map[order match:1200 rove.archive dropped:1]" {
		t.Errorf("%s, and %q is lost", got, files.RulesLost)
	}
}

func TestAnArchiveOfOneEntityKeepsLostProcesses(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.add()
	_, own := order(1, true, 0)
	other := own
	other.Entity = "parcel"
	w.verdicts = []verdict.Verdict{own, other, lostProcess}
	a := w.archive(10 * time.Millisecond)
	a.Entity = "order"
	a.start()
	if _, ids := a.catchUp().lines(t); fmt.Sprint(ids) != fmt.Sprint([]string{own.ID(), lostProcess.ID()}) {
		t.Errorf("it has %v", ids)
	}
}

func TestAnArchiverWarnsOfAnEntityWithNoRules(t *testing.T) {
	t.Parallel()
	for entity, warns := range map[string]bool{"": false, "order": false, "orders": true} {
		var log bytes.Buffer
		c := Config{Entity: entity, Log: slog.New(slog.NewTextHandler(&log, nil))}
		if c.checkEntity(&schema.RulesInForce{Sets: map[string]string{"default": orderRules}}); strings.Contains(log.String(), "WARN") != warns {
			t.Errorf("for %q: %s", entity, &log)
		}
	}
}

// The archive ends 20 s after a doubt, when the cluster may still be waiting for a sender. A later trigger relies on that doubt's end.
func TestADoubtNearTheEndDecidesOnlyWhatTheClusterHas(t *testing.T) {
	t.Parallel()
	second := event.Event{Entity: "order", Key: "o1", Type: "shipped", ID: event.ID{Source: "depot", Seq: 2}}
	for want, theirs := range map[string]verdict.Verdict{
		"map[]":                 {Instance: verdict.Instance{Rule: "another", Trigger: second.ID}},
		"map[order no_match:1]": {Instance: verdict.Instance{Rule: "paid-first", Trigger: second.ID}},
		"map[order no_match:2]": {Instance: verdict.Instance{Rule: "paid-first", Trigger: doubted.ID}, Settled: true},
	} {
		dir := t.TempDir()
		r, at := newRecording(t, dir, cluster.Part{}), minutes(10).Add(10*time.Second)
		r.add(minutes(10), doubted)
		r.add(at, second)
		theirs.Entity, theirs.Key, theirs.Outcome, theirs.Reason = "order", "o1", verdict.Violated, verdict.NoMatch
		r.give(at, theirs)
		r.commitAt(at.Add(10 * time.Second))
		if got := reported(t, dir, time.Time{}, false); got != want {
			t.Errorf("%s, want %s", got, want)
		}
	}
}
