package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

const incidentRules = `entity: job
ends: [end]
rules:
  - {name: paid, when: end, require: a}
  - {name: whole, when: end, forbid: b}
  - {name: shipped, when: a, expect: end, within: 1s}
`

// resolve asks a node once. The error is ErrUnavailable if that gives no answer.
func (w *World) resolve(n *Node, asked request.Resolve, done func(error)) {
	answered := false
	answer := func(err error) {
		if !answered {
			answered = true
			w.After(0, func() { done(err) })
		}
	}
	w.After(3*clientTimeout, func() { answer(request.ErrUnavailable) })
	n.Resolve(asked, func() bool { return !answered }, answer)
}

// operator resolves some verdicts again and again. Each must end with the last note that was confirmed, or with that of a later call which has failed.
type operator struct {
	verdicts  []verdict.Verdict
	confirmed map[[16]byte]string
	failed    map[[16]byte][]string
	calls     int
	idle      bool
}

func (o *operator) act(w *World, until time.Duration) {
	n := w.AnyReady()
	if o.idle = w.Now > until; o.idle {
		return
	}
	next := func() { w.After(w.Between(0, 300*ms), func() { o.act(w, until) }) }
	if n == nil {
		next()
		return
	}
	o.calls++
	asked, some := request.Resolve{As: "fixed", Note: fmt.Sprint("call ", o.calls)}, shuffled(w.Rand, o.verdicts)[:1+w.Rand.IntN(len(o.verdicts)/2)]
	for _, v := range some {
		asked.IDs = append(asked.IDs, v.BinaryID())
	}
	if len(some) == 1 {
		asked.Entity, asked.Key = Entity, some[0].Key
	}
	misspelt := w.chance(0.1)
	if misspelt {
		asked.IDs = append(asked.IDs, [16]byte{1})
	}
	w.resolve(n, asked, func(err error) {
		if _, refused := errors.AsType[*request.Unresolvable](err); refused != misspelt && !errors.Is(err, request.ErrUnavailable) {
			w.Failf("a call with an unknown id (%t) ends with: %v", misspelt, err)
		}
		for _, id := range asked.IDs {
			if err == nil {
				o.confirmed[id], o.failed[id] = asked.Note, nil
			} else if !misspelt {
				o.failed[id] = append(o.failed[id], asked.Note)
			}
		}
		next()
	})
}

func (o *operator) check(w *World, stored []verdict.Verdict) {
	for _, v := range o.verdicts {
		i := slices.IndexFunc(stored, func(s verdict.Verdict) bool { return s.Bare() == v })
		if i < 0 {
			w.Failf("%+v is gone, or has changed", v)
		} else if note, id := stored[i].Resolution.Unpack().Note, v.BinaryID(); note != o.confirmed[id] && !slices.Contains(o.failed[id], note) {
			w.Failf("%s has the note %q, and %q was the last to be confirmed", v.Key, note, o.confirmed[id])
		}
	}
}

// repair has a sender emit a "b", which it may be unable to send. The end that follows the key's token must have that in its past.
func (w *World) repair(key string, s *Sender, done func()) {
	s.Emit(ev(key, "b", s.Name, 1))
	var ask func()
	ask = func() {
		n, answered := w.AnyReady(), false
		answer := func(events []event.ID, err error) {
			if answered {
				return
			}
			if answered = true; err != nil {
				w.After(100*ms, ask)
				return
			}
			w.After(0, func() { w.Send(w.AnyReady(), ev(key, "end", "repair", 1, events...), func(request.Result) { done() }) })
		}
		if w.After(clientTimeout, func() { answer(nil, request.ErrUnavailable) }); n != nil {
			n.Do(func(c *core.Core) { c.Calls().Frontier(Entity, key, answer) })
		}
	}
	ask()
}

// closeIncidents has operators resolve violations and repair stuck keys through a storm, and then restores a backup or lets the retention pass.
func closeIncidents(seed uint64) error {
	r := rand.New(rand.NewPCG(seed, 63))
	o := Options{Seed: seed, Nodes: pick(r, 3, 3, 4, 5), Shards: pick(r, 1, 2, 12), Lanes: pick(r, 0, 4), Timeouts: Timeouts, Log: seedLog()}
	o.Files = seed%13 == fileSeeds
	w := New(o)
	defer w.Close()
	if err := w.Found(incidentRules); err != nil {
		return err
	}
	l, open := NewWorkload(w), 0
	const keys = 12
	for i := range keys {
		for _, e := range []event.Event{ev(fmt.Sprint("unpaid", i), "end", "s", 1), ev(fmt.Sprint("stuck", i), "a", "s", 1)} {
			open++
			w.Send(w.AnyReady(), e, func(request.Result) { open-- })
		}
	}
	w.RunUntil(time.Minute, func() bool { return open == 0 })
	w.Run(5 * time.Second)
	before, _ := w.ReadAll()
	violated := slices.DeleteFunc(slices.Clone(before), func(v verdict.Verdict) bool { return v.Outcome != verdict.Violated })
	var operators []*operator
	for some := range slices.Chunk(violated[2:], 5) {
		operators = append(operators, &operator{verdicts: some, confirmed: map[[16]byte]string{}, failed: map[[16]byte][]string{}})
		operators[len(operators)-1].act(w, w.Now+faultSpan)
	}
	repaired := map[string]bool{}
	for i := range keys / 2 {
		key, s := fmt.Sprint("stuck", i), w.NewSender(fmt.Sprint("depot", i), w.AnyReady())
		open, repaired[key] = open+1, true
		w.After(time.Second+w.Between(0, faultSpan), func() {
			s.Cut = w.chance(0.5)
			w.After(w.Between(0, 6*time.Second), func() { s.Cut = false })
			w.repair(key, s, func() { open-- })
		})
	}
	w.Run(time.Second)
	(&storm{world: w, keepsDisks: seed%2 == 0}).blow()
	if !w.RunUntil(3*time.Minute, func() bool {
		return open == 0 && !slices.ContainsFunc(operators, func(o *operator) bool { return !o.idle })
	}) {
		w.Failf("%d repairs have not ended: %s", open, w.describe())
	}
	_, _ = l.settle()                // the world keeps the error
	gaveUp, n := false, w.AnyReady() // a node or sender, for whose events no later token waits
	for at := control.FoundingTime; n != nil && at < n.clusterTime(); at += 10 * ms {
		gaveUp = gaveUp || n.Core.Hearing(Entity, "k", at) == cluster.NeverHeard
	}
	check := func() []verdict.Verdict {
		stored, _ := w.ReadResolved()
		for _, o := range operators {
			o.check(w, stored)
		}
		for _, v := range stored {
			as := v.Resolution.Unpack().As
			if v.Rule == "shipped" && (v.Reason != verdict.Overdue || (as == verdict.Late) != repaired[v.Key] || !slices.Contains(before, v.Bare())) ||
				repaired[v.Key] && (v.Rule == "paid" && v.Outcome != verdict.Satisfied || v.Rule == "whole" && v.Outcome != verdict.Violated && !gaveUp) {
				w.Failf("%s, which was repaired (%t), has %s", v.Key, repaired[v.Key], verdict.AppendJSON(nil, &v))
			}
		}
		return stored
	}
	stored := check()
	w.CheckFinding()
	w.CheckCopies()
	if seed%3 == 0 && !o.Files {
		if backup := w.backUpRunning(); w.Err() == nil {
			l.restore(backup, len(w.View().Rules))
			check()
		}
		return w.Err()
	}
	return w.checkOpenOutlast(stored)
}

// checkOpenOutlast requires that after the retention exactly the keys with an open verdict are left, with those that have not ended, and later none.
func (w *World) checkOpenOutlast(stored []verdict.Verdict) error {
	w.JumpClocks(w.Retain)
	w.Run(w.Retain/4 + expiryDelay)
	want := slices.DeleteFunc(slices.Clone(stored), func(v verdict.Verdict) bool {
		return !slices.ContainsFunc(stored, func(other verdict.Verdict) bool { return other.Key == v.Key && other.Open() })
	})
	if left, _ := w.ReadResolved(); !sameVerdicts(left, want) {
		w.Failf("%d verdicts have outlasted the retention, and should be the %d of the keys with an open one", len(left), len(want))
	}
	w.JumpClocks(w.RetainIdle - w.Retain)
	w.Run(w.Retain/4 + expiryDelay)
	if left, _ := w.ReadAll(); len(left) > 0 {
		w.Failf("%d verdicts have outlasted the retention of idle keys", len(left))
	}
	return w.Err()
}

func TestRandomFaultsLoseNoResolutionAndSpoilNoRepair(t *testing.T) {
	eachSeed(t, max(3, *seeds/10), closeIncidents)
}

func (s *stage) resolveAll(n *Node, note string) {
	s.t.Helper()
	all, _ := s.ReadAll()
	asked, done := request.Resolve{As: "fixed", Note: note}, false
	for _, v := range all {
		if v.Outcome != verdict.Satisfied {
			asked.IDs = append(asked.IDs, v.BinaryID())
		}
	}
	s.resolve(n, asked, func(err error) {
		if done = true; err != nil {
			s.t.Fatal(err)
		}
	})
	s.await(time.Minute, "the verdicts are resolved", func() bool { return done })
}

func (s *stage) wantNotes(want ...string) {
	s.t.Helper()
	all, _ := s.ReadResolved()
	var got []string
	for _, v := range all {
		if v.Outcome != verdict.Satisfied {
			got = append(got, v.Resolution.Unpack().Note)
		}
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("the notes are %q, not %q", got, want)
	}
}

func TestALateCopyOfAResolveUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("k", "c", "s", 1))
	s.resolveAll(s.backup, "first")
	held := 0
	release := s.hold(func(from, _ *Node, frame []byte) bool { // the first try of each of its rounds
		if from != s.backup || !carries(frame, peerproto.KindResolve) {
			return false
		}
		held++
		return held%2 == 1
	})
	s.resolveAll(s.backup, "second")
	s.resolveAll(s.witness, "third")
	release()
	s.Run(time.Second)
	s.wantNotes("third", "third")
}

func TestAResolveThatWasGivenUpUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, later := range []string{"first", "third"} {
		s := newStage(t, 3, 1)
		s.ack(s.home, ev("k", "c", "s", 1))
		s.resolveAll(s.backup, "first")
		all, _ := s.ReadAll()
		asked, waits := request.Resolve{As: "accepted", Note: "mistaken"}, true
		for _, v := range all {
			if v.Outcome != verdict.Satisfied {
				asked.IDs = append(asked.IDs, v.BinaryID())
			}
		}
		release := s.hold(func(from, _ *Node, frame []byte) bool {
			return from == s.backup && carries(frame, peerproto.KindResolve)
		})
		s.backup.Resolve(asked, func() bool { return waits }, func(error) {})
		s.Run(200 * ms)
		waits = false
		s.resolveAll(s.witness, later)
		release()
		s.Run(2 * time.Second)
		s.wantNotes(later, later)
	}
}

func TestAResolutionLastsForARetentionOfItsOwn(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	*s.OpenExpires = false
	s.ack(s.home, ev("k", "c", "s", 1), ev("k", "end", "s", 2))
	s.JumpClocks(s.Retain)
	s.Run(s.Retain / 4)
	s.resolveAll(s.backup, "seen")
	s.Run(s.Retain / 2)
	s.wantNotes("seen", "seen")
	s.JumpClocks(s.Retain / 2)
	s.Run(s.Retain / 4)
	s.wantNotes()
}

func TestAReaderThatIsBehindKeepsAResolvedVerdict(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	*s.OpenExpires = false
	s.ack(s.home, ev("k", "c", "s", 1), ev("k", "end", "s", 2))
	s.JumpClocks(s.Retain)
	s.Run(s.Retain / 4)
	s.resolveAll(s.backup, "seen")
	slow := s.NewReader(verdict.AllOutcomes, false)
	slow.Refusing = 1
	slow.Connect(s.backup)
	s.Run(time.Second)
	s.wantNotes("seen", "seen")
	s.Run(s.Retain * 3 / 2)
	slow.Refusing = 0
	s.await(time.Minute, "the listing ends", func() bool { return slow.Ended != nil })
	if !errors.Is(slow.Ended, io.EOF) || len(slow.Verdicts) == 0 {
		t.Errorf("after %d verdicts, the listing ends with: %v", len(slow.Verdicts), slow.Ended)
	}
	s.Run(s.Retain / 2)
	s.wantNotes()
}

func TestAnEndlessKeyKeepsItsOpenVerdictsAndShedsThoseBetweenThem(t *testing.T) {
	t.Parallel()
	k := newEndlessKey(t, 0)
	*k.OpenExpires = false
	for i := range 3 {
		k.goOn(420) // its verdicts take two entries to shed
		k.ack(k.AnyReady(), ev("k", "c", fmt.Sprint("unlinked", i), 1))
	}
	k.goOn(30)
	want := func(satisfied, others int) {
		t.Helper()
		all, _ := k.ReadAll()
		m, err := k.lookup(k.AnyReady(), "k")
		bad := slices.DeleteFunc(slices.Clone(all), func(v verdict.Verdict) bool { return v.Outcome == verdict.Satisfied })
		if len(bad) != others || len(all) != satisfied+others || len(m.Verdicts) != len(all) || !k.CheckFinding() {
			t.Fatalf("%d of %d verdicts are not satisfied, and a lookup has %d: %v", len(bad), len(all), len(m.Verdicts), err)
		}
	}
	k.age()
	want(2, 6)
	k.failOver()
	want(2, 6)
	if err := k.ResolveAll("seen"); err != nil {
		t.Fatal(err)
	}
	k.age()
	want(2, 0)
	k.CheckCopies()
}

func TestAResolutionFromTheOtherSideOfACutIsHandedOver(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	s.ack(s.home, ev("on both sides", "c", "s", 1))
	s.Run(time.Second)
	s.cutOff(s.witness, s.spares[0])
	s.ack(s.home, ev("on one", "c", "s", 1))
	s.recoverAt(s.witness)
	var asked request.Resolve
	for _, v := range s.verdictsAt(s.home) {
		if v.Open() {
			asked = request.Resolve{IDs: append(asked.IDs, v.BinaryID()), As: "fixed", Note: "far side"}
		}
	}
	result := errors.New("no answer")
	s.resolve(s.home, asked, func(err error) { result = err })
	s.Run(time.Second)
	s.rejoin(nil)
	all, _ := s.ReadResolved()
	resolved := slices.DeleteFunc(all, func(v verdict.Verdict) bool { return v.Resolution.Unpack().Note != asked.Note })
	if result != nil || len(resolved) != len(asked.IDs) || len(resolved) != 4 {
		t.Errorf("%d of %d resolutions are left: %v", len(resolved), len(asked.IDs), result)
	}
}

func TestTheLargestBatchTakesTheLongestNotes(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putManyRules("")
	for seq := uint64(100); seq > 0; seq-- { // the last one makes all ready
		s.ack(s.home, ev("k", "b", "s", seq))
	}
	note, errands := strings.Repeat("n", verdict.MaxNoteBytes), s.count(peerproto.KindResolve)
	s.resolveAll(s.backup, note)
	s.wantNotes(slices.Repeat([]string{note}, 20_000)...)
	if m, err := s.lookup(s.witness, "k"); len(m.Verdicts) != 20_000 || *errands > 30 {
		t.Errorf("after %d errands, a lookup has %d verdicts: %v", *errands, len(m.Verdicts), err)
	}
}
