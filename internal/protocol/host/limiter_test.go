package host

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/watermark"
)

// pacedHost is a host of one shard, whose commits the test answers.
type pacedHost struct {
	*Host
	keys int
}

func newPacedHost() *pacedHost {
	return &pacedHost{Host: hostOfOneShard("entity: f\nrules:\n- {name: r, never: 'a, a'}\n")}
}

func hostOfOneShard(text string) *Host {
	h := New(&env.Env{
		Watermarks: new(watermark.Node),
		Rand:       rand.New(rand.NewPCG(1, 2)), Compile: rules.Parse,
		View: &cluster.View{Shards: make([]cluster.Shard, 1), Nodes: []cluster.Node{{ID: 1, Holds: true}}, Rules: []string{text}},
	})
	h.env.View.Timeouts.Retain, h.env.View.Timeouts.RetainIdle = time.Hour, time.Hour
	h.ViewChanged()
	return h
}

// pacedSink records when its batch left the queue.
type pacedSink struct {
	results
	startedAfter []int // so many results
	quota        request.Quota
	sender       request.Sender
	backlogged   bool
	follows      string // a source, if this has one of its own
}

func (s *pacedSink) Sender() (request.Sender, bool) { return s.sender, s.backlogged }

func (s *pacedSink) Dequeued(quota request.Quota) {
	s.startedAfter, s.quota = append(s.startedAfter, len(s.results)), quota
}

// submit gives the host the first event of so many new keys.
func (h *pacedHost) submit(keys int) *pacedSink { return h.submitTo(&pacedSink{sender: 1}, keys) }

func (h *pacedHost) submitTo(sink *pacedSink, keys int) *pacedSink {
	events := make([]event.Event, keys)
	for i := range events {
		h.keys++
		events[i] = event.Event{Entity: "f", Key: fmt.Sprint(h.keys), Type: "a", ID: event.ID{Source: "s", Seq: 1}}
		if sink.follows != "" && i == 0 {
			events[i].Source = fmt.Sprint(sink.sender)
		} else if sink.follows != "" { // a batch joins its sources as an edge does, and needs no grant
			events[i].Source = sink.follows
		}
	}
	h.Submit(request.Batch{Events: events, Sink: sink})
	h.Start()
	return sink
}

func (h *pacedHost) inFlight() (commits []peerproto.Done) {
	for _, s := range h.residents.busy {
		if s.phase == committing {
			commits = append(commits, peerproto.Done{Ticket: s.commit.Ticket, Version: s.commit.Version})
		}
	}
	return commits
}

func (h *pacedHost) wait(d time.Duration) {
	for end := h.env.Now + d; h.env.Now < end; h.Start() {
		h.env.Now = min(end, h.env.Now+env.TickEvery)
		h.Tick()
	}
}

func (h *pacedHost) answerAfter(d time.Duration, commits []peerproto.Done) {
	h.wait(d)
	for i := range commits {
		h.done(&commits[i])
	}
	h.Start()
}

func TestBatchIsStartedOnceAllOfItHasAPlace(t *testing.T) {
	h := newPacedHost()
	sink := h.submit(2 * firstLimit)
	if n := len(h.inFlight()); n != firstLimit || sink.startedAfter != nil {
		t.Fatalf("%d commits are in flight; started after %v answers", n, sink.startedAfter)
	}
	h.answerAfter(time.Millisecond, h.inFlight())
	h.answerAfter(time.Millisecond, h.inFlight())
	if !slices.Equal(sink.startedAfter, []int{firstLimit}) || len(sink.results) != 2*firstLimit || h.limiter.used != 0 {
		t.Errorf("started after %v of %d answers; %d places are held", sink.startedAfter, len(sink.results), h.limiter.used)
	}
}

func TestEventsWithoutAPlaceAreAnsweredInTime(t *testing.T) {
	const keys = 30 * firstLimit
	h := newPacedHost()
	sink := h.submit(keys)
	h.wait(answerAfter)
	if len(sink.results) != keys || len(sink.startedAfter) != 1 || sink.startedAfter[0] >= keys {
		t.Errorf("started after %v of %d answers", sink.startedAfter, len(sink.results))
	}
	for h.env.Stats.EventsKept > 0 && h.env.Now < time.Minute {
		h.answerAfter(env.TickEvery, h.inFlight())
	}
	if h.env.Stats.Births != keys || len(sink.results) != keys || h.limiter.used != 0 || h.kept.bytes != 0 {
		t.Errorf("%d events were committed and %d answered; %d places and %d bytes are held", h.env.Stats.Births, len(sink.results), h.limiter.used, h.kept.bytes)
	}
}

func TestLimitFollowsTheTimeToCommit(t *testing.T) {
	h := newPacedHost()
	rounds := func(n int, took time.Duration) int {
		for range n {
			h.submit(max(1, 4*h.limiter.size-len(h.residents.busy)-h.queue.events))
			h.answerAfter(took, h.inFlight())
		}
		return len(h.inFlight())
	}
	if n := rounds(12, 2*maxTarget); n > firstLimit/8 {
		t.Errorf("%d commits are in flight while each is late", n)
	}
	h.answerAfter(time.Millisecond, h.inFlight())
	h.wait(crowdedFor + 2*maxTarget)
	if n := rounds(1, time.Millisecond); n < firstLimit {
		t.Errorf("%d commits are in flight once they are quick again", n)
	}
}

func TestIdleHostForgetsItsLargeLimit(t *testing.T) {
	h := newPacedHost()
	for h.submit(20 * firstLimit); len(h.inFlight()) > 0; {
		h.answerAfter(time.Millisecond, h.inFlight())
	}
	h.wait(time.Second)
	if h.submit(20 * firstLimit); len(h.inFlight()) != firstLimit {
		t.Errorf("%d commits are in flight", len(h.inFlight()))
	}
}

func TestAFewSlowKeysLeaveTheLimitAlone(t *testing.T) {
	h := newPacedHost()
	for range 10 {
		h.submit(lateCommits - 1)
		h.answerAfter(time.Second, h.inFlight())
	}
	if sink := h.submit(firstLimit); sink.startedAfter == nil {
		t.Errorf("the window has shrunk to %d", h.limiter.size)
	}
}

func TestStalledKeysHoldUpNoOthers(t *testing.T) {
	h := newPacedHost()
	for range 100 { // two keys of three stall, and fill many windows
		stalled := len(h.inFlight())
		if sink := h.submit(150); sink.startedAfter == nil {
			t.Fatalf("keys wait behind %d that have stalled", stalled)
		}
		h.answerAfter(time.Millisecond, h.inFlight()[stalled:][:50])
	}
}

func TestFullLimitOfStalledKeysIsProbed(t *testing.T) {
	h := newPacedHost()
	h.submit(firstLimit)
	sink := h.submit(firstLimit / 2)
	h.wait(overtakenAfter)
	stalled := len(h.inFlight())
	for len(h.inFlight()) == stalled && h.env.Now < time.Second {
		h.wait(env.TickEvery)
	}
	h.answerAfter(time.Millisecond, h.inFlight()[stalled:])
	if h.wait(env.TickEvery); sink.startedAfter == nil {
		t.Errorf("%d commits are in flight, and the other keys still wait", len(h.inFlight()))
	}
}

func TestKeysOfAShardThatIsNotServingNeedNoPlace(t *testing.T) {
	h := newPacedHost()
	setMode := func(mode cluster.Mode) { // a view never changes, so this makes another
		view := *h.env.View
		view.Shards = slices.Clone(view.Shards)
		view.Shards[0].Mode, h.env.View = mode, &view
	}
	setMode(cluster.Force)
	if sink := h.submit(10 * firstLimit); sink.startedAfter == nil || h.limiter.used > 0 {
		t.Errorf("they hold %d places, or their sender's turn", h.limiter.used)
	}
	setMode(cluster.Normal)
	h.ViewChanged()
	if h.Start(); len(h.inFlight()) != firstLimit {
		t.Errorf("%d commits are in flight once it serves", len(h.inFlight()))
	}
}

func TestBatchThatNeverGetsAPlaceIsStartedBeforeItsLastAnswer(t *testing.T) {
	const keys = 10
	h := newPacedHost()
	h.submit(1) // it stands for the operations that hold all places
	h.limiter.used = math.MaxInt32
	sink := h.submit(keys)
	h.wait(answerAfter)
	if len(sink.results) != keys || !slices.Equal(sink.startedAfter, []int{0}) {
		t.Errorf("started after %v of %d answers", sink.startedAfter, len(sink.results))
	}
}

func TestABacklogMakesNoLimitLeapUnlessCommitsArePrompt(t *testing.T) {
	h := newPacedHost()
	commit := func(took time.Duration) {
		h.submit(max(1, 4*h.limiter.size-h.queue.events))
		h.answerAfter(took, h.inFlight())
	}
	for range 2 {
		commit(2 * longTarget)
	}
	for range 40 {
		before := max(h.limiter.size, firstLimit)
		if commit(h.limiter.target / 2); h.limiter.size > before+before/4 {
			t.Fatalf("the limit went from %d to %d", before, h.limiter.size)
		}
	}
	before := h.limiter.size
	for range 2 {
		commit(time.Millisecond)
	}
	if h.limiter.size < 2*before {
		t.Errorf("prompt commits took the limit only from %d to %d", before, h.limiter.size)
	}
}

func TestJitterAmongDistantNodesCutsNoLimit(t *testing.T) {
	const roundTrip = 120 * time.Millisecond
	h := newPacedHost()
	h.env.RoundTrip = roundTrip
	h.submit(50 * firstLimit)
	for range 10 {
		commits := h.inFlight()
		h.answerAfter(2*roundTrip, commits[len(commits)/5:])
		h.answerAfter(roundTrip, commits[:len(commits)/5])
		if h.answerAfter(roundTrip, h.inFlight()); h.limiter.size < firstLimit {
			t.Fatalf("the limit has fallen to %d", h.limiter.size)
		}
	}
}

// One commit in ten is late: always in the same shards, or never twice running in any.
func TestALargeClustersLimitFallsOnlyForADelayThatStands(t *testing.T) {
	const shards = 200
	for _, c := range []struct{ large, stands, cut bool }{{true, true, true}, {true, false, false}, {false, false, true}} {
		l, now := newLimiter(), time.Minute
		l.fit(&cluster.View{Shards: make([]cluster.Shard, shards), Nodes: []cluster.Node{{ID: 1, Holds: true}}}, c.large, now)
		for round := range 5 {
			now += maxTarget
			for shard := range shards {
				took := minTarget
				if c.stands && shard%10 == 0 || !c.stands && shard%10 == round {
					took = maxTarget
				}
				l.answered(shard, now-took, now, 0)
			}
			l.tick(now, 0, 0, 0)
		}
		if (l.size < firstLimit) != c.cut {
			t.Errorf("%+v: the limit is %d", c, l.size)
		}
	}
}

// An operation has two round trips through gateways, however few are in flight. A ceiling that left those out would keep a backlog for good.
func TestYieldingToBystandersHoldsNothingBackFromIdleHolders(t *testing.T) {
	const leeway, operation = 20 * time.Millisecond, 45 * time.Millisecond
	for _, rate := range []float64{1000, 10_000, 100_000} {
		l := newLimiter()
		l.idle, l.quickest = firstLimit, 10*time.Millisecond
		if l.yield(true, rate, leeway, 0); float64(l.ceiling) < rate*operation.Seconds() {
			t.Errorf("at %.0f commits a second, only %d may be in flight", rate, l.ceiling)
		}
	}
}

func TestALimitGrowsFastAmongDistantNodesWhileNothingQueues(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	h := newPacedHost()
	h.env.RoundTrip = roundTrip
	h.submit(50 * firstLimit)
	for range 2 {
		h.answerAfter(2*roundTrip, h.inFlight())
	}
	if n := len(h.inFlight()); n < 10*firstLimit {
		t.Errorf("%d commits are in flight", n)
	}
}
