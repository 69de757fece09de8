package load

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

// Drill posts the sleeping and the endless workload. Each of their events knows its verdict beforehand,
// so a drill checks verdicts as they come, and can run for any time in bounded memory.
type Drill struct {
	// PostEvents, if it is set, is the most events in a post.
	PostEvents int

	ctx    context.Context
	fail   context.CancelCauseFunc
	nodes  []*apiclient.Client
	run    string // begins the source of each trigger
	settle time.Duration
	began  time.Time
	turn   atomic.Int64

	ledger
	sleepers sleepers
	accounts accounts
	visits   atomic.Uint64
}

// Workload adds about so many events to a body.
type Workload func(b *Body, events int)

// Body is one post.
type Body struct {
	due    time.Duration
	lines  []byte
	events int
	owed   []debt
}

func (b *Body) add(e *event.Event) {
	b.lines, b.events = append(event.AppendJSON(b.lines, e), '\n'), b.events+1
}

// expect adds a trigger, whose verdict is due after a wait.
func (b *Body) expect(e *event.Event, rule string, outcome verdict.Outcome, wait time.Duration) {
	b.add(e)
	b.owed = append(b.owed, debt{instanceOf(e.Key, rule, e.ID), b.due + wait, outcome})
}

// NewDrill installs DrillRules, and reads verdicts until Close. Of the options it uses Cluster,
// ReplaceRules, Settle, SubscribeAt and Part, and the workload's Live and Seed.
func NewDrill(ctx context.Context, o Options) (_ *Drill, err error) {
	if o.Workload.Live < o.Part.Count() || o.Settle <= 0 {
		return nil, fmt.Errorf("each part needs a live key, and the settling time must be above zero, but there are %d keys and %v", o.Workload.Live, o.Settle)
	}
	d := &Drill{run: "run-" + NewPrefix(), settle: o.Settle, began: time.Now()}
	d.ctx, d.fail = context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			d.Close()
		}
	}()
	live := uint64(o.Workload.Live / o.Part.Count())
	d.sleepers.init(o.Workload.Seed, uint64(o.Part.Index)*live, live)
	d.accounts.live, d.owed, o.Rules = live, map[uint64]debt{}, DrillRules
	for m := range o.Cluster.URLs {
		node, err := apiclient.New(o.nearestFirst(m))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(d.ctx, node.Close)
		d.nodes = append(d.nodes, node)
	}
	source, err := apiclient.New(o.verdictSource())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(d.ctx, source.Close)
	if err := o.installRules(ctx, source); err != nil {
		return nil, err
	}
	return d, d.follow(source)
}

// Close ends the drill.
func (d *Drill) Close() { d.fail(nil) }

func (d *Drill) now() time.Duration { return time.Since(d.began) }

func (d *Drill) follow(source *apiclient.Client) error {
	cursor, err := source.EachVerdict(d.ctx, apiclient.Query{After: "now"}, func(*verdict.Verdict) {})
	if err != nil {
		return fmt.Errorf("subscribe to verdicts: %w", err)
	}
	go func() {
		_, err := source.EachVerdict(d.ctx, apiclient.Query{After: cursor, Follow: true}, func(v *verdict.Verdict) {
			if from := v.Trigger.Source; (v.Entity == sleeper || v.Entity == account || v.Entity == visitor) && (strings.HasPrefix(from, d.run) || !strings.HasPrefix(from, "run-")) {
				d.judge(v, d.now())
			}
		})
		d.fail(fmt.Errorf("read verdicts: %w", err))
	}()
	return nil
}

// post returns once a body is acknowledged, or the drill has failed.
func (d *Drill) post(b *Body) {
	d.lend(b.owed)
	answer, err := d.nodes[int(d.turn.Add(1))%len(d.nodes)].Send(d.ctx, b.lines)
	if err == nil && len(answer.Conflicts) > 0 {
		err = fmt.Errorf("%d conflict with earlier ones", len(answer.Conflicts))
	}
	if err != nil {
		d.fail(fmt.Errorf("send events: %w", err))
		return
	}
	d.acked.Add(int64(b.events))
}

// Pace sends at a rate while more allows, and times each event from when it was due.
// It also sets 100 deadlines a second, of 2 s each, to show how late they fire.
func (d *Drill) Pace(w Workload, rate float64, more func() bool) {
	const tick, ticksPerDeadline, mostPosts = 2 * time.Millisecond, 5, 2000
	var posts sync.WaitGroup
	postsInATick := 1
	if d.PostEvents > 0 {
		postsInATick += int(rate*tick.Seconds()) / d.PostEvents
	}
	places, began, sent := make(chan struct{}, mostPosts*postsInATick), d.now(), 0
	for n := 1; more() && wait(d.ctx, began+time.Duration(n)*tick-d.now()); n++ {
		due := began + time.Duration(n)*tick
		for left := 1; left > 0; {
			b, owed := &Body{due: due}, int(rate*(due-began).Seconds())-sent
			events := min(owed, cmp.Or(d.PostEvents, owed))
			w(b, events)
			if sent, left = sent+b.events, owed-events; left <= 0 && n%ticksPerDeadline == 0 {
				d.setDeadlines(b, 1, 2)
			}
			if b.events > 0 {
				places <- struct{}{}
				posts.Go(func() { d.post(b); <-places })
			}
		}
	}
	posts.Wait()
}

// Rush sends as fast as events are acknowledged, while more allows and the workload has any.
func (d *Drill) Rush(w Workload, more func() bool) {
	const inFlightPerNode = 2000
	events := cmp.Or(d.PostEvents, inFlightPerNode/4)
	var senders sync.WaitGroup
	for range max(1, inFlightPerNode/events) * len(d.nodes) {
		senders.Go(func() {
			for more() && d.ctx.Err() == nil {
				b := &Body{due: d.now()}
				if w(b, events); b.events == 0 {
					return
				}
				d.post(b)
			}
		})
	}
	senders.Wait()
}

// For allows Pace or Rush a time.
func For(length time.Duration) (more func() bool) {
	end := time.Now().Add(length)
	return func() bool { return time.Now().Before(end) }
}

// Lap returns the figures since the last one. Verdicts that are still owed count in the next. The error says why the drill can't go on.
func (d *Drill) Lap(name string) (Lap, error) {
	now := d.now()
	return d.lap(name, now, now), context.Cause(d.ctx)
}

// Finish is Lap once all verdicts have come, or none has for the settling time.
func (d *Drill) Finish(name string) (Lap, error) {
	stopped := d.now()
	for left, changed := d.debts(), d.now(); left > 0 && d.now()-changed < d.settle && wait(d.ctx, 10*time.Millisecond); {
		if still := d.debts(); still != left {
			left, changed = still, d.now()
		}
	}
	d.writeOff()
	return d.lap(name, stopped, d.now()), context.Cause(d.ctx)
}
