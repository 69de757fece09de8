package httpapi

import (
	"context"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/server/ingest"
	"rove.example/rove/internal/storage/tracelog"
)

// fake is a Backend that answers an event by its type: "conflict", "retry",
// "stall" (not before release), "detach" (likewise, out of its batch), "reassure" (likewise, with a sign of life), and otherwise with an acknowledgement.
// Of its three nodes, n2 answers as n1 does, and n3 never answers.
type fake struct {
	trace *tracelog.Split
	ingest.Notes
	standing atomic.Pointer[Standing]
	work     func() // if set, it is what submitting a batch costs

	mu           sync.Mutex
	quiet        bool // keep no record of events
	behind       bool // batches that stall stay queued until release
	queued       []request.Batch
	submitted    []string
	noted        []string           // the keys of NoteWaiting, and anyKey for NoteUnread
	age          time.Duration      // of the last batch
	statedAge    time.Duration      // of its first event
	earlier      time.Duration      // of that event too
	roster       []string           // the calls of ingest.Roster
	rollStream   request.RollStream // of the last
	stalled      []func()
	filters      []dropfilter.Report
	seen         []string
	handlers     map[string]func(context.Context, []byte) ([]byte, error)
	confirm      func() error
	verdicts     []verdict.Verdict
	feedError    error // what a subscription ends with
	feedsClosed  int
	asked        int
	recovered    bool
	slow         time.Duration // Confirm takes this long, unless its context ends first
	overtaken    int           // so many changes of the rules, or writes of resolutions, are yet to be
	resolveStep  func(name string)
	ordersEnded  bool
	ordersBornAt uint64 // the version that some live orders have, or 0
	leaks        bool   // a panic has left its room in the budget taken
}

func newFake() *fake {
	f := &fake{handlers: map[string]func(context.Context, []byte) ([]byte, error){}, confirm: func() error { return nil }}
	view := &cluster.View{Cluster: 7, Shards: make([]cluster.Shard, 1)}
	view.Timeouts = cluster.Timeouts{Retain: 24 * time.Hour, RetainIdle: 720 * time.Hour}
	for id := cluster.NodeID(1); id <= 3; id++ {
		view.Nodes = append(view.Nodes, cluster.Node{ID: id, Name: "n" + strconv.Itoa(int(id)), Holds: true, Voter: true})
		view.Shards[0].Members = append(view.Shards[0].Members, cluster.Member{Node: id, Wants: cluster.States, Has: cluster.States})
	}
	f.standing.Store(&Standing{Self: 1, View: view, Ready: true, Leader: 2})
	return f
}

func (f *fake) locked(do func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	do()
}

// keepNoRecord takes the lock, since the race detector sees no order through the poller's sockets.
func (f *fake) keepNoRecord() { f.locked(func() { f.quiet = true }) }

// change publishes an edited copy of the standing.
func (f *fake) change(edit func(*Standing)) {
	f.locked(func() {
		standing, view := *f.Standing(), *f.Standing().View
		view.Nodes, view.Shards = slices.Clone(view.Nodes), slices.Clone(view.Shards)
		standing.View = &view
		edit(&standing)
		f.standing.Store(&standing)
	})
}

func (f *fake) Standing() *Standing { return f.standing.Load() }

func (f *fake) Confirm(ctx context.Context) error {
	var confirm func() error
	var slow time.Duration
	f.locked(func() { confirm, slow = f.confirm, f.slow })
	if time.Sleep(slow); ctx.Err() != nil {
		return request.ErrUnavailable
	}
	return confirm()
}

func (f *fake) ConfirmForEvents(ctx context.Context) error { return f.Confirm(ctx) }

// backedUp is the quota while the fake is behind.
var backedUp = request.Quota{Own: 100, Fresh: 1}

func (f *fake) Submit(batch request.Batch) {
	var work func()
	if f.locked(func() { work = f.work }); work != nil {
		work()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.age, f.statedAge, f.earlier = time.Since(batch.Arrived), batch.Events[0].Age, batch.Events[0].Earlier
	switch {
	case f.behind && batch.Events[0].Type == "stall":
		f.queued = append(f.queued, batch)
	case len(f.queued) > 0:
		batch.Sink.Dequeued(backedUp)
	default:
		batch.Sink.Dequeued(request.Quota{Own: request.FirstQuota, Fresh: request.FirstQuota, Shared: request.FirstSharedQuota})
	}
	for i := range batch.Events {
		e := &batch.Events[i]
		if f.trace != nil {
			f.trace.Append([]request.Folded{{Event: e}})
		}
		done := func(result request.Result) {
			if !f.quiet {
				f.submitted = append(f.submitted, string(event.AppendJSON(nil, e)))
			}
			batch.Sink.Done(i, result)
		}
		switch e.Type {
		case "stall":
			f.stall(batch, i)
		case "detach":
			f.stall(batch.Sink.(request.Detacher).Detach(batch, i), 0)
		case "reassure":
			batch.Sink.(request.Reassurer).Reassure()
			f.stall(batch, i)
		case "conflict":
			done(request.Conflict)
		case "panic":
			panic("a bug")
		case "retry":
			done(request.Retry)
		default:
			done(request.Acked)
		}
	}
	batch.Sink.Flush()
}

// Hurry answers the events that stall.
func (f *fake) NoteWaiting(events []event.Event, _ time.Duration) {
	for _, e := range events {
		f.locked(func() { f.noted = append(f.noted, strings.Clone(e.Key)) })
	}
}

func (f *fake) Hurry() { f.release() }

// stall records the event only at release, which shows whether its buffer was left alone.
func (f *fake) stall(batch request.Batch, i int) {
	f.stalled = append(f.stalled, func() {
		if !f.quiet {
			f.submitted = append(f.submitted, string(event.AppendJSON(nil, &batch.Events[i])))
		}
		batch.Sink.Done(i, request.Acked)
		batch.Sink.Flush()
	})
}

// release answers the stalled events, and returns their number.
func (f *fake) release() (n int) {
	f.locked(func() {
		for _, batch := range f.queued {
			batch.Sink.Dequeued(backedUp)
		}
		f.queued = nil
		for _, answer := range f.stalled {
			answer()
		}
		n, f.stalled = len(f.stalled), nil
	})
	return n
}

func (f *fake) taken() (events []string) {
	f.locked(func() { events = slices.Clone(f.submitted) })
	return events
}

func (f *fake) waiting() (n int) {
	f.locked(func() { n = len(f.stalled) })
	return n
}

func (f *fake) AddDropFilter(_ context.Context, r dropfilter.Report) error {
	f.locked(func() { f.filters = append(f.filters, r) })
	return nil
}

func (f *fake) Locate(_ context.Context, asked request.Resolve) ([]request.Located, error) {
	if asked.IDs[0] == [16]byte{} {
		return nil, &request.Unresolvable{IDs: asked.IDs}
	}
	f.passStep("locate")
	return make([]request.Located, len(asked.IDs)), nil
}

func (f *fake) Resolve(_ context.Context, _ request.Resolve, located []request.Located) (result request.Resolved, _ error) {
	f.passStep("write")
	f.mu.Lock()
	defer f.mu.Unlock()
	if result.Stored = len(located); f.overtaken > 0 {
		f.overtaken, result = f.overtaken-1, request.Resolved{Stored: len(located) - 1, Overtaken: located[:1]}
	}
	return result, nil
}

func (f *fake) passStep(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.resolveStep != nil {
		f.resolveStep(name)
	}
}

// Frontier fails with the cause that the key spells, if the entity is "none".
func (f *fake) Frontier(_ context.Context, entity, key string) ([]event.ID, error) {
	if entity == "none" {
		return nil, request.NoToken(key)
	}
	return []event.ID{{Source: "a", Seq: 2}, {Source: "b", Seq: 1}}, nil
}

func (f *fake) DropFilters(_ context.Context, end string) (s request.Survey, _ error) {
	f.locked(func() {
		f.filters = slices.DeleteFunc(f.filters, func(r dropfilter.Report) bool { return r.ID() == end })
		for _, r := range f.filters {
			s.Filters = append(s.Filters, request.DropFilter{Period: r.Period, Left: time.Hour})
		}
	})
	return s, nil
}

func (f *fake) Monitor(_ context.Context, entity, key string) (request.Monitor, error) {
	switch key {
	case "unknown":
		return request.Monitor{}, request.ErrNotFound
	case "unreachable":
		return request.Monitor{}, request.ErrUnavailable
	}
	return request.Monitor{
		Status: request.Pending, Host: 3, Holders: []cluster.NodeID{1, 2}, Hops: 4, Events: 7,
		WaitingFor: []event.ID{{Source: "pay", Seq: 1}}, Verdicts: []verdict.Verdict{{Entity: entity, Key: key}},
	}, nil
}

func (*fake) LastChange(context.Context) (request.ChangeID, error) { return 0, nil }

func (f *fake) FreeRules(context.Context) error {
	f.change(func(s *Standing) { s.View.FreeRules(s.View.UnusedRules(func(uint64) bool { return false })) })
	return nil
}

func (f *fake) Announce(_ context.Context, c rulebook.Connector) error {
	f.change(func(s *Standing) { s.View.Announce(c) })
	return nil
}

func (f *fake) Withdraw(_ context.Context, _ request.ChangeID, w cluster.Withdrawal) (uint64, error) {
	f.change(func(s *Standing) {
		s.View.Withdraw(w)
		s.Rules = env.RulesInForce(s.Rules, s.View, uint64(len(s.View.Rules)))
	})
	return uint64(len(f.Standing().View.Rules)), nil
}

func (f *fake) Census(context.Context) (request.Survey, error) {
	monitors := map[request.EntityVersion]uint64{{Entity: "parcel", Version: 1}: 2}
	f.locked(func() {
		if f.ordersBornAt != 0 && !f.ordersEnded {
			monitors[request.EntityVersion{Entity: "order", Version: f.ordersBornAt}] = 20
		}
	})
	return request.Survey{Monitors: monitors}, nil
}

func (f *fake) RulesUsage(ctx context.Context) (request.Survey, error) {
	survey, err := f.Census(ctx)
	f.locked(func() {
		if f.ordersEnded { // as a home of an earlier release counts them
			survey.Monitors[request.EntityVersion{Version: f.ordersBornAt}] = 20
		}
	})
	return survey, err
}

func (f *fake) PutRules(_ context.Context, _ request.ChangeID, text string, entities ...cluster.Retention) (uint64, error) {
	var overtaken bool
	if f.locked(func() { overtaken, f.overtaken = f.overtaken > 0, f.overtaken-1 }); overtaken {
		return 0, request.ErrOvertaken
	}
	set, err := rules.Load([]byte(text))
	f.change(func(s *Standing) {
		s.View.Rules = slices.Clone(s.View.Rules)
		s.View.AddRules([]byte(text))
		s.View.SetRetentions(entities)
		s.AnswerTypes = new(set.AnswerTypes())
		s.Rules = env.RulesInForce(set, s.View, uint64(len(s.View.Rules)))
	})
	return uint64(len(f.Standing().View.Rules)), err
}

func (f *fake) AddSeen(_ context.Context, names []string) error {
	f.locked(func() { f.seen = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.seen, names)))) })
	return nil
}

func (f *fake) Seen(context.Context, uint64) (all request.Seen, _ error) {
	f.locked(func() { all = request.Seen{Revision: uint64(len(f.seen)), Names: f.seen} })
	return all, nil
}

func (f *fake) Recover(context.Context) error {
	f.locked(func() { f.recovered = true })
	return nil
}

func (f *fake) Losses(context.Context) (uint64, error) { return 1, nil }

func (f *fake) DeclareRestore(ctx context.Context, _ uint64) error { return f.Recover(ctx) }

func (f *fake) ConfirmRules(ctx context.Context, _ uint64, _ string) error { return f.Recover(ctx) }

func (f *fake) BackUpView(context.Context) ([]byte, error) { return []byte("view"), nil }

// BackUpShard breaks off half-way.
func (f *fake) BackUpShard(_ context.Context, _ int, w io.Writer) error {
	_, _ = w.Write(make([]byte, 1<<20)) // it fails either way
	return request.ErrUnavailable
}

func (f *fake) StopMarking(ctx context.Context, _ uint64) error { return f.Recover(ctx) }

func (f *fake) Survey(_ context.Context, filter request.Filter, limit int) (request.Survey, error) {
	s := request.Survey{Missing: 2, Counts: map[request.RuleOutcome]uint64{
		{Entity: "parcel", Rule: "order", Outcome: verdict.Violated}: 6, {Entity: "parcel", Rule: "*", Outcome: verdict.Inconclusive}: 1,
	}}
	f.locked(func() {
		f.asked++
		for _, v := range slices.Backward(f.verdicts) {
			if filter.Matches(&v) && len(s.Newest) < limit {
				s.Newest = append(s.Newest, v)
			}
		}
	})
	return s, nil
}

func (f *fake) Stats(context.Context) (request.Stats, error) {
	return request.Stats{
		EventsAcked: uint64(len(f.taken())), Hops: 5, HopsFrom: map[cluster.NodeID]uint64{2: 5}, PeerSentBytes: 99,
		Verdicts: map[request.RuleReason]uint64{
			{RuleOutcome: request.RuleOutcome{Entity: "parcel", Rule: "order", Outcome: verdict.Violated}}:                            3,
			{RuleOutcome: request.RuleOutcome{Entity: "parcel", Rule: "order", Outcome: verdict.Inconclusive}, Reason: verdict.Limit}: 2,
		},
	}, nil
}

func (f *fake) Ask(ctx context.Context, node cluster.NodeID, topic string, question []byte) ([]byte, error) {
	f.locked(func() { f.asked++ })
	if node == 3 {
		return nil, request.ErrUnavailable
	}
	return f.handlers[topic](ctx, question)
}

func (f *fake) Handle(topic string, handler func(context.Context, []byte) ([]byte, error)) {
	f.handlers[topic] = handler
}

// fakeFeed's cursor is an index in the fake's verdicts.
type fakeFeed struct {
	fake     *fake
	next     int
	outcomes verdict.Outcomes
	follow   bool
}

func (f *fake) Hold(_ context.Context, after string, _ cluster.Part) error {
	if _, err := strconv.Atoi(after); err != nil {
		return request.ErrBadCursor
	}
	return nil
}

func (f *fake) Subscribe(after string, wanted request.Selection) (Subscription, error) {
	next, err := strconv.Atoi("0" + strings.TrimPrefix(after, "now"))
	if err != nil {
		return nil, request.ErrBadCursor
	}
	f.locked(func() {
		if errors.Is(f.feedError, request.ErrGone) && after != "" {
			err = &request.Loss{Expired: true, Cursor: "7"}
		}
	})
	if err != nil {
		return nil, err
	}
	return &fakeFeed{f, next, wanted.Outcomes, wanted.Follow}, nil
}

func (s *fakeFeed) Next(context.Context) (verdicts []verdict.Verdict, err error) {
	s.fake.locked(func() {
		verdicts, err = slices.Clone(s.fake.verdicts[s.next:]), s.fake.feedError
	})
	switch s.next += len(verdicts); {
	case len(verdicts) > 0:
		return slices.DeleteFunc(verdicts, func(v verdict.Verdict) bool { return !s.outcomes.Has(v.Outcome) }), nil
	case err == nil && !s.follow:
		return nil, io.EOF
	}
	time.Sleep(5 * time.Millisecond)
	return nil, err
}

func (s *fakeFeed) Cursor() string { return strconv.Itoa(s.next) }
func (s *fakeFeed) Close()         { s.fake.locked(func() { s.fake.feedsClosed++ }) }

func (*fake) RemoveNode(context.Context, uint64) error { return nil }

func (*fake) FinalizeUpgrade(context.Context) error { return nil }

const anyKey = "any key"

func (f *fake) NoteUnread(age time.Duration) { f.NoteWaiting([]event.Event{{Key: anyKey}}, age) }
