package archive

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/durable"
)

func (a *archiving) ship(m *machine, number int) {
	all, _ := order(number, true, 0)
	a.locked(func() { m.log.Append(stored(all)) })
}

func TestAnArchiveGoesOnAfterARestore(t *testing.T) {
	t.Parallel()
	for name, fewerNodes := range map[string]bool{"with all nodes": false, "to before a node joined": true} {
		w := newWorld(t)
		first := w.add()
		w.add()
		put := func(rule string) {
			text := orderRules + "  - {name: " + rule + ", when: a, require: b}\n"
			w.puts = append(w.puts, schema.LoggedChange{Version: uint64(len(w.puts) + 1), Time: time.Now(), Change: "put", Set: rule, Text: text})
		}
		put("kept")
		put("lost")
		a := w.archive(10 * time.Millisecond)
		a.start()
		a.catchUp()
		w.locked(func() {
			if w.puts, w.rulesTag = w.puts[:2], 1; fewerNodes {
				w.stop(w.nodes[1])
				w.nodes = w.nodes[:1]
			}
			put("later")
		})
		a.ship(first, 1)
		a.await(name+", the later rule is in force", func() bool { return a.catchUp().InForce.Entity("order").Rule("later") != nil })
		files := a.catchUp()
		var sets []string
		for _, h := range files.parts[0].hours {
			must(t, h.whole(changes).read(nil, func(line []byte) error {
				var change schema.LoggedChange
				err := json.Unmarshal(line, &change)
				sets = append(sets, change.Set)
				return err
			}))
		}
		if lines, _ := files.lines(t); len(lines) != 3 || !slices.Equal(sets, []string{"", "kept", "lost", "later"}) {
			t.Errorf("%s, there are %d events and the changes %q", name, len(lines), sets)
		}
	}
}

// onLog runs in the archiver's goroutine, so that no commit is under way.
type onLog func()

func (do onLog) Write(line []byte) (int, error) { do(); return len(line), nil }

func TestTheOpenHourMayBeMovedOrReplaced(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"moved", "replaced"} {
		w := newWorld(t)
		m, a := w.add(), w.archive(10*time.Millisecond)
		if how == "moved" {
			a.Log = slog.New(slog.NewTextHandler(onLog(sync.OnceFunc(func() {
				for _, path := range a.files("2*") {
					if err := os.Rename(path, filepath.Join(a.Dir, "old", filepath.Base(path))); err != nil {
						t.Error(err)
					}
				}
			})), &slog.HandlerOptions{Level: slog.LevelError}))
		}
		must(t, os.Mkdir(filepath.Join(a.Dir, "old"), 0o700))
		a.start()
		a.ship(m, 1)
		last := a.catchUp().parts[0].last()
		if how == "moved" {
			a.await("a commit fails", func() bool { return os.Mkdir(last.stem+".json.next", 0o700) == nil })
		} else {
			text, err := os.ReadFile(last.path(events))
			must(t, err)
			must(t, durable.Replace(last.path(events), text))
		}
		a.ship(m, 2)
		a.catchUp()
		if got := outcomesOf(t, a.Dir, time.Time{}); got != "map[order satisfied match:2] <nil>" {
			t.Errorf("%s: %s", how, got)
		}
	}
}

// The shipments' past comes in time, and again after the pending timeout at a node that is read first.
func TestARepeatThatIsReadFirstDoesNotMakeAnEventLate(t *testing.T) {
	dir := t.TempDir()
	r := newRecording(t, dir, cluster.Part{})
	r.halves.waiting = map[string]half{}
	read := func(after time.Duration, all ...event.Event) {
		for _, e := range all {
			en := entry{arrival: arrival{Event: e, node: "n1", at: dawn.Add(after)}, encoded: clientproto.AppendEvent(nil, &e)}
			copy(en.id[:], fmt.Sprint(e.Key, e.Type))
			must(t, r.takeEntry(&en))
		}
	}
	plain, _ := order(1, true, 0)
	referring, _ := order(2, true, 0)
	answer := event.Event{Entity: "order", Key: referring[1].Key, ID: referring[1].ID, Type: event.AnswerType}
	referring[1].After = []event.ID{event.Reference{Writer: "bank", Call: 1, Mark: 2}.ID()}
	read(34*time.Second, plain[1], referring[1])
	read(time.Second, answer)
	read(time.Second, slices.Concat(plain, referring)...)
	r.commitAt(dawn.Add(5 * time.Minute))
	if got := outcomesOf(t, dir, time.Time{}); got != "map[order satisfied match:2] <nil>" || r.Files[events].Lines != 6 {
		t.Errorf("%s, from %d events", got, r.Files[events].Lines)
	}
}

func TestTheLastRulesAreThoseOfThePartThatWentFurthest(t *testing.T) {
	dir := t.TempDir()
	running, stopped := newRecording(t, dir, cluster.Part{Of: 2}), newRecording(t, dir, cluster.Part{Index: 1, Of: 2})
	stopped.commitAt(dawn.Add(time.Minute))
	running.Through = dawn.Add(2 * time.Minute)
	must(t, running.write(inForce, lineOf(schema.RulesInForce{Sets: map[string]string{"default": orderRules + "  - {name: later, when: a, require: b}\n"}})))
	must(t, running.commit(running.Through))
	files, err := Open(dir)
	must(t, err)
	if files.InForce.Entity("order").Rule("later") == nil {
		t.Error("the rules are those of the archiver that stopped")
	}
}

// Each order's first shipment has lost its context, and its second comes after that doubt has settled.
func TestALaterUnsureVerdictUnsettlesNoEarlierOne(t *testing.T) {
	at, first, second := dawn.Add(10*time.Minute), event.ID{Source: "depot", Seq: 1}, event.ID{Source: "depot", Seq: 2}
	settled := verdict.Verdict{Instance: verdict.Instance{Rule: "paid-first", Trigger: first}, Outcome: verdict.Violated, Reason: verdict.NoMatch, Settled: true}
	settled.Entity, settled.Key, settled.UnixMilli = "order", "o1", at.Add(5100*time.Millisecond).UnixMilli()
	for _, later := range []verdict.Instance{{Rule: "paid-first", Trigger: second}, {Rule: verdict.Monitor}} {
		dir := t.TempDir()
		r := newRecording(t, dir, cluster.Part{})
		r.add(at, event.Event{Entity: "order", Key: "o1", Type: "shipped", ID: first, After: []event.ID{event.Lost}})
		r.add(at.Add(20*time.Second), event.Event{Entity: "order", Key: "o1", Type: "shipped", ID: second, Unsure: true})
		unsure := verdict.Verdict{Entity: "order", Key: "o1", Instance: later, Outcome: verdict.Inconclusive, Reason: verdict.Unsure, UnixMilli: at.Add(20 * time.Second).UnixMilli()}
		var run verdictRun
		run.add(&settled, verdict.AppendJSON(nil, &settled))
		run.add(&unsure, verdict.AppendJSON(nil, &unsure))
		must(t, r.takeVerdicts(run, "", at))
		r.commitAt(at.Add(2 * time.Minute))
		if got := outcomesOf(t, dir, time.Time{}); got != "map[order inconclusive unsure:1 order violated no_match:1] <nil>" {
			t.Errorf("before an unsure %s: %s", later.Rule, got)
		}
	}
}

// The cluster could not hear everyone for the first shipment, and could again for the second.
func TestDoubtSettlesAgainOnceAllAreHeard(t *testing.T) {
	dir := t.TempDir()
	r, at := newRecording(t, dir, cluster.Part{}), dawn.Add(10*time.Minute)
	shipped := event.Event{Entity: "order", Key: "o1", Type: "shipped", ID: event.ID{Source: "depot", Seq: 1}, After: []event.ID{event.Lost}}
	unsure := verdict.Verdict{Entity: "order", Key: "o1", Instance: verdict.Instance{Rule: "paid-first", Trigger: shipped.ID}, Outcome: verdict.Inconclusive, Reason: verdict.Unsure}
	unsure.Message, unsure.UnixMilli = monitor.NotAllHeard, at.Add(30*time.Second).UnixMilli()
	r.add(at, shipped)
	shipped.Seq++
	r.add(at.Add(time.Minute), shipped)
	var run verdictRun
	run.add(&unsure, verdict.AppendJSON(nil, &unsure))
	must(t, r.takeVerdicts(run, "", at))
	r.commitAt(at.Add(3 * time.Minute))
	if got := outcomesOf(t, dir, time.Time{}); got != "map[order inconclusive unsure:1 order violated no_match:1] <nil>" {
		t.Error(got)
	}
}

// A cluster that is given such old events waits longer for a missing one, and says when it gives up.
func TestABacktestWaitsForASenderThatIsCatchingUp(t *testing.T) {
	const passed, missing = "map[order satisfied match:1] <nil>", "map[order inconclusive missing_event:2] <nil>"
	for gaveUp, want := range map[time.Duration]string{0: passed, 31 * time.Second: missing, 39 * time.Second: missing} {
		dir := t.TempDir()
		r := newRecording(t, dir, cluster.Part{})
		all, v := order(1, true, 0)
		r.add(dawn, all[2])
		for i, after := range []time.Duration{25 * time.Second, 40 * time.Second} {
			all[i].Age = after
			r.add(dawn.Add(after), all[i])
		}
		if gaveUp != 0 {
			var run verdictRun
			v.Outcome, v.Reason, v.UnixMilli = verdict.Inconclusive, verdict.MissingEvent, dawn.Add(gaveUp).UnixMilli()
			run.add(&v, verdict.AppendJSON(nil, &v))
			must(t, r.takeVerdicts(run, "", dawn))
		}
		r.commitAt(dawn.Add(10 * time.Minute))
		if got := outcomesOf(t, dir, time.Time{}); got != want {
			t.Errorf("the cluster gave up after %v: %s", gaveUp, got)
		}
	}
}

// The stream goes on giving cursors while the shard is silent whose verdict then expires.
func TestAGapOfVerdictsBeginsBeforeThoseThatItLacks(t *testing.T) {
	t.Parallel()
	a := newWorld(t).archive(10 * time.Millisecond)
	a.add()
	a.start()
	awaitHour := func(what string, holds func(*hour) bool) (h *hour) {
		a.await(what, func() bool {
			h, _ = lastHour(a.Dir, a.Part)
			return h != nil && holds(h)
		})
		return h
	}
	whole := awaitHour("a listing has ended", func(h *hour) bool { return !h.Resume.VerdictsWhole.IsZero() }).Resume.VerdictsWhole
	var given time.Time
	a.locked(func() {
		_, v := order(1, false, 0)
		a.verdicts, a.silent, given = append(a.verdicts, v), true, time.Now()
	})
	awaitHour("a later cursor has come", func(h *hour) bool { return h.Resume.VerdictsAt.After(given) })
	a.stop()
	a.locked(func() { a.silent, a.expired = false, 1 })
	a.start()
	gap := awaitHour("the loss is noted", func(h *hour) bool { return len(h.Gaps) > 0 }).Gaps[0]
	if gap.Dropped != verdicts || gap.From.After(given) || gap.From.Before(whole) {
		t.Errorf("a verdict of %v is lost, and the gap is %v", given, gap)
	}
}
