package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/kestrel"
)

// quietSpell is how long the verdict stream must rest before the checking begins, which would disturb it.
const quietSpell = 300 * time.Millisecond

// check compares what was heard with the truth. While verdicts are missing, it gives them Settle to turn up.
func (r *run) check(ctx context.Context) (*Report, error) {
	if r.Via == Dry || !r.player.reads() {
		return r.report(r.newTally(), 0), nil
	}
	for {
		r.heard.awaitQuiet(ctx, quietSpell)
		all, names := r.heard.snapshot()
		stall := r.longestStall(all)
		t, err := r.compare(ctx, all, names)
		if err != nil {
			return nil, err
		}
		news := func() bool { return r.heard.count.Load() > int64(len(all)) }
		for giveUp := r.now() + r.Settle; t.Missing > 0 && !news() && r.now() < giveUp && ctx.Err() == nil; {
			wait(ctx, sampleEvery)
		}
		if !news() || ctx.Err() != nil {
			return r.report(t, stall), nil
		}
	}
}

// longestStall returns the longest time in the measured window with no verdict.
func (r *run) longestStall(all []heard) time.Duration {
	longest, last := time.Duration(0), r.opened.at
	for _, h := range all {
		if h.at > last && h.at < r.closed.at {
			longest, last = max(longest, h.at-last), h.at
		}
	}
	return max(longest, r.closed.at-last)
}

// compare judges every parcel that was sent or has a verdict, on all cores.
func (r *run) compare(ctx context.Context, all []heard, names []string) (*tally, error) {
	slices.SortFunc(all, func(a, b heard) int { return cmp.Or(cmp.Compare(a.parcel, b.parcel), cmp.Compare(a.at, b.at)) })
	each := max(1, min(runtime.GOMAXPROCS(0), 16)/len(r.lanes))
	comparers := make([]comparer, each*len(r.lanes))
	var workers sync.WaitGroup
	for i := range comparers {
		l, c := r.lanes[i/each], &comparers[i]
		*c = comparer{run: r, tally: r.newTally(), all: all, names: names}
		workers.Go(func() { c.err = c.compareSlice(ctx, r.parcels.Split(i/each, len(r.lanes)).Split(i%each, each), l.end) })
	}
	workers.Wait()
	total := r.newTally()
	var errs error
	for _, c := range comparers {
		total.add(c.tally)
		errs = errors.Join(errs, c.err)
	}
	if strays := int64(len(all)) - total.Received; strays > 0 {
		total.Received, total.Wrong = total.Received+strays, total.Wrong+strays
		total.example("%d verdicts for keys that were never sent", strays)
	}
	return total, errs
}

type comparer struct {
	*run
	tally *tally
	all   []heard // by parcel
	names []string
	err   error
}

func (c *comparer) compareSlice(ctx context.Context, slice kestrel.Slice, end time.Duration) error {
	builder, judge := c.w.NewBuilder(), c.w.NewJudge(c.rules)
	var p kestrel.Parcel
	for n := range c.w.Numbers(slice, end) {
		builder.Build(n, &p)
		truths, err := judge.Verdicts(&p, end)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		c.compareParcel(&p, truths)
	}
	return nil
}

// heardOf returns a parcel's verdicts, in order of arrival.
func (c *comparer) heardOf(parcel int64) []heard {
	find := func(n int64) int {
		i, _ := slices.BinarySearchFunc(c.all, n, func(h heard, n int64) int { return cmp.Compare(h.parcel, n) })
		return i
	}
	return c.all[find(parcel):find(parcel+1)]
}

func (c *comparer) compareParcel(p *kestrel.Parcel, truths []kestrel.Truth) {
	t := c.tally
	want := make(map[verdict.Instance]*kestrel.Truth, len(truths))
	for i := range truths {
		want[c.comparable(p, truths[i].Instance)] = &truths[i]
	}
	t.expect(c.w, p, truths)
	seen := map[verdict.Instance]bool{}
	for _, h := range c.heardOf(p.Number) {
		trigger := event.ID{Source: c.names[h.source], Seq: uint64(h.seq)}
		instance := c.comparable(p, verdict.Instance{Rule: c.names[h.rule], Trigger: trigger})
		truth := want[instance]
		describe := func(what string) {
			t.example("%s: %s %s at %s:%d is %v, %v", what, p.Key, instance.Rule, trigger.Source, trigger.Seq, h.outcome, h.reason)
		}
		t.Received++
		switch {
		case seen[instance]:
			t.Doubled++
			describe("doubled")
		case h.outcome == verdict.Inconclusive:
			t.Inconclusive++
			describe("inconclusive")
		case truth == nil || truth.Outcome != h.outcome:
			t.Wrong++
			describe("wrong")
		case !c.FullSpeed && c.measured(truth.Decidable):
			c.time(p, truth.Decidable, h.at-c.zero-truth.Decidable)
		}
		seen[instance] = true
	}
	for _, truth := range truths {
		if !seen[c.comparable(p, truth.Instance)] {
			t.Missing++
			t.example("missing: %s %s at %s:%d", p.Key, truth.Rule, truth.Trigger.Source, truth.Trigger.Seq)
		}
	}
}

// comparable leaves out what the client library chooses for itself: the end of a
// source's name, and seq, which starts again if the library has forgotten the key.
// Only a shared key has several triggers from one process, and it is never idle.
func (c *comparer) comparable(p *kestrel.Parcel, i verdict.Instance) verdict.Instance {
	if c.Via == Client {
		i.Trigger.Source = serviceOf(i.Trigger.Source)
		if p.Class != kestrel.Common {
			i.Trigger.Seq = 0
		}
	}
	return i
}

// time records how long a right verdict took.
func (c *comparer) time(p *kestrel.Parcel, decidable, took time.Duration) {
	t, burst := c.tally, c.w.Burst
	t.all.add(took)
	if decidable < c.Warmup+c.Split {
		t.beforeSplit.add(took)
	} else {
		t.afterSplit.add(took)
	}
	second := &t.seconds[(decidable-c.Warmup)/time.Second]
	*second = append(*second, took)
	switch {
	case p.Class == kestrel.Common || p.Class == kestrel.Drawn:
		if p.Class == kestrel.Common || decidable >= burst.At {
			t.hot.add(took)
		}
	case burst.For > 0 && decidable < burst.At:
		t.beforeBurst.add(took)
	case burst.For == 0 || decidable < burst.At+burst.For:
		t.others.add(took)
	}
}

// tally is what comparing has found.
type tally struct {
	Verdicts
	ArrivalOrder
	all, hot, others, beforeBurst latency
	beforeSplit, afterSplit       latency
	seconds                       [][]time.Duration
}

func (r *run) newTally() *tally {
	return &tally{seconds: make([][]time.Duration, (r.Duration+time.Second-1)/time.Second)}
}

// expect counts a parcel's verdicts, and how a checker of arrival order would do on its first release.
func (t *tally) expect(w *kestrel.Workload, p *kestrel.Parcel, truths []kestrel.Truth) {
	var first *kestrel.Truth
	for i := range truths {
		truth := &truths[i]
		t.Expected++
		if truth.Outcome != verdict.Satisfied {
			t.Violations++
		}
		if truth.Rule == kestrel.ReleaseOrder && (first == nil || truth.Decidable < first.Decidable) {
			first = truth
		}
	}
	if first == nil || p.Class == kestrel.Common {
		return
	}
	t.Releases++
	good, looksGood := first.Outcome == verdict.Satisfied, w.LooksInOrder(p)
	if good && !looksGood {
		t.FalseAlarms++
	} else if !good && looksGood {
		t.Missed++
	}
}

func (t *tally) example(format string, args ...any) {
	if len(t.Examples) < maxExamples {
		t.Examples = append(t.Examples, fmt.Sprintf(format, args...))
	}
}

func (t *tally) add(o *tally) {
	t.Verdicts.add(o.Verdicts)
	t.ArrivalOrder.add(o.ArrivalOrder)
	t.all.merge(o.all)
	t.hot.merge(o.hot)
	t.others.merge(o.others)
	t.beforeBurst.merge(o.beforeBurst)
	t.beforeSplit.merge(o.beforeSplit)
	t.afterSplit.merge(o.afterSplit)
	for i := range t.seconds {
		t.seconds[i] = append(t.seconds[i], o.seconds[i]...)
	}
}
