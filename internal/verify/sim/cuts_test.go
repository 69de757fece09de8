package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/replica"
)

// endlessKey is one flow of a, b and c. Every other event has a new source.
type endlessKey struct {
	*stage
	sent []event.Event
}

func endlessOptions(encoding monitor.Encoding) Options {
	sizes := env.Sizes{Encoding: encoding, Cuts: monitor.CutSizes{Recent: 8, Idle: 1, Facts: 100, Open: 100}}
	return Options{Seed: 1, Nodes: 7, Shards: 1, Timeouts: Timeouts, Sizes: sizes}
}

func newEndlessKey(t *testing.T, encoding monitor.Encoding) *endlessKey {
	k := &endlessKey{stage: stageOn(t, New(endlessOptions(encoding)))}
	k.WatchDisks()
	return k
}

func (k *endlessKey) goOn(events int) {
	k.t.Helper()
	for range events {
		n := len(k.sent)
		e := ev("k", "abc"[n%3:][:1], fmt.Sprint("visitor#", n+1), 1)
		if n%2 == 1 {
			e.ID = event.ID{Source: "regular", Seq: uint64(n/2 + 1)}
		}
		if e.Resumes = n%4 == 2; n > 0 {
			e.After = []event.ID{k.sent[n-1].ID}
		}
		k.ack(k.AnyReady(), e)
		k.sent = append(k.sent, e)
	}
}

func (k *endlessKey) reuse(n int, want request.Result) {
	k.t.Helper()
	k.expect(k.submit(k.AnyReady(), ev("k", "other", k.sent[n].Source, k.sent[n].Seq)), want)
}

// verdicts requires that all but the marks are satisfied.
func (k *endlessKey) verdicts() (satisfied int, marks []verdict.Verdict) {
	k.t.Helper()
	all, err := k.ReadAll()
	marks = slices.DeleteFunc(slices.Clone(all), func(v verdict.Verdict) bool { return v.Outcome == verdict.Satisfied })
	if err != nil || slices.ContainsFunc(marks, func(v verdict.Verdict) bool { return !isMark(v) }) {
		k.t.Fatalf("the verdicts have %v (%v)", marks, err)
	}
	return len(all) - len(marks), marks
}

// stored counts the key's rows of digests, its other rows, and its pieces that are not spent.
func (k *endlessKey) stored() (digests, others, pieces int) {
	keys := replica.PiecesOf(string(cluster.AppendKey(nil, Entity, "k")))
	for key, rec := range k.homeNow().tables(0).Records(replica.FirstPiece) {
		switch row, isRow := strings.CutPrefix(key, keys.RowPrefix()); {
		case isRow && row[0] == monitor.DigestRows:
			digests++
		case isRow:
			others++
		case len(rec.State) > 1:
			pieces++
		}
	}
	return digests, others, pieces
}

// age keeps the key alive until all that it has now is past --retain. That takes 3 events.
func (k *endlessKey) age() {
	k.JumpClocks(k.Retain * 3 / 4)
	k.Run(5 * time.Second)
	k.goOn(3)
	k.JumpClocks(k.Retain / 2)
	k.Run(5 * time.Second)
}

func TestRandomFaultsWithCuts(t *testing.T) {
	eachSeed(t, max(1, *seeds/15), func(seed uint64) error { return RunSeed(7*(100+seed)+cutSeeds, seedLog()) })
}

func TestAnEndlessKeyKnowsItsOldEventsOnEveryMachine(t *testing.T) {
	t.Parallel()
	k := newEndlessKey(t, 0)
	for range 2 {
		k.goOn(90)
		k.failOver()
	}
	for _, e := range k.sent {
		k.ack(k.AnyReady(), e)
	}
	k.wantMonitor(k.AnyReady(), "k", request.Live, 180)
	k.ack(k.AnyReady(), ev("k", "c", k.sent[20].Source, 2, k.sent[179].ID))
	if satisfied, marks := k.verdicts(); satisfied != 2*61 || len(marks) > 0 {
		t.Fatalf("%d verdicts are satisfied, and the marks are %v", satisfied, marks)
	}
	if digests, others, _ := k.stored(); digests < 4 || others < 70 {
		t.Fatalf("the key has %d rows of digests, and %d others", digests, others)
	}
	k.reuse(40, request.Conflict)
	k.reuse(41, request.Conflict)
}

func TestAnEndlessKeyShedsWhatIsPastItsRetention(t *testing.T) {
	t.Parallel()
	k := newEndlessKey(t, monitor.EverythingApart)
	k.goOn(450) // its verdicts take two entries to shed
	k.reuse(41, request.Conflict)
	_, first := k.verdicts()
	_, sources, pieces := k.stored()
	k.age()
	if satisfied, marks := k.verdicts(); satisfied != 2 || len(marks) > 0 {
		t.Fatalf("%d verdicts are left, and the marks %v", satisfied, marks)
	}
	if digests, others, left := k.stored(); digests > 1 || others < sources || left > pieces/3 {
		t.Fatalf("%d rows of digests are left, %d others of %d, and %d pieces of %d", digests, others, sources, left, pieces)
	}
	k.ack(k.AnyReady(), k.sent...)
	k.wantMonitor(k.AnyReady(), "k", request.Live, 453)

	k.reuse(40, request.Conflict)
	if _, marks := k.verdicts(); len(marks) != 1 || marks[0].ID() == first[0].ID() {
		t.Fatalf("after %v, the marks are %v", first, marks)
	}
	k.wantMonitor(k.AnyReady(), "k", request.Inconclusive, 453)

	k.expire()
	k.JumpClocks(k.Retain)
	k.Run(5 * time.Second)
	if digests, others, left := k.stored(); digests+others+left > 0 {
		t.Errorf("the expired key has left %d rows and %d pieces", digests+others, left)
	}
}
