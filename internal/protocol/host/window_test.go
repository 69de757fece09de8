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
		Rand: rand.New(rand.NewPCG(1, 2)), Compile: rules.Parse,
		View: &cluster.View{Shards: make([]cluster.Shard, 1), Nodes: []cluster.Node{{ID: 1, Holds: true}}, Rules: []string{text}},
	})
	h.ViewChanged()
	return h
}

// pacedSink records when its batch was started.
type pacedSink struct {
	results
	startedAfter []int // so many results
}

func (s *pacedSink) Started(int) { s.startedAfter = append(s.startedAfter, len(s.results)) }

// submit gives the host the first event of so many new keys.
func (h *pacedHost) submit(keys int) *pacedSink {
	events, sink := make([]event.Event, keys), &pacedSink{}
	for i := range events {
		h.keys++
		events[i] = event.Event{Entity: "f", Key: fmt.Sprint(h.keys), Type: "a", ID: event.ID{Source: "s", Seq: 1}}
	}
	h.Submit(request.Batch{Events: events, Sink: sink})
	h.Start()
	return sink
}

func (h *pacedHost) inFlight() (commits []peerproto.Done) {
	for _, s := range h.stays.busy {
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
	sink := h.submit(2 * firstWindow)
	if n := len(h.inFlight()); n != firstWindow || sink.startedAfter != nil {
		t.Fatalf("%d commits are in flight; started after %v answers", n, sink.startedAfter)
	}
	h.answerAfter(time.Millisecond, h.inFlight())
	h.answerAfter(time.Millisecond, h.inFlight())
	if !slices.Equal(sink.startedAfter, []int{firstWindow}) || len(sink.results) != 2*firstWindow || h.window.used != 0 {
		t.Errorf("started after %v of %d answers; %d places are held", sink.startedAfter, len(sink.results), h.window.used)
	}
}

func TestEventsWithoutAPlaceAreAnsweredInTime(t *testing.T) {
	const keys = 30 * firstWindow
	h := newPacedHost()
	sink := h.submit(keys)
	h.wait(giveUpAfter)
	if len(sink.results) != keys || len(sink.startedAfter) != 1 || sink.startedAfter[0] >= keys ||
		h.window.used != 0 || h.window.usedBySilent != 0 {
		t.Errorf("started after %v of %d answers; %d places are held", sink.startedAfter, len(sink.results), h.window.used)
	}
}

func TestWindowFollowsTheTimeToCommit(t *testing.T) {
	h := newPacedHost()
	rounds := func(n int, took time.Duration) int {
		for range n {
			h.submit(max(0, 4*h.window.size-len(h.stays.busy)))
			h.answerAfter(took, h.inFlight())
		}
		return len(h.inFlight())
	}
	if n := rounds(12, 2*maxTarget); n > firstWindow/8 {
		t.Errorf("%d commits are in flight while each is late", n)
	}
	h.answerAfter(time.Millisecond, h.inFlight())
	h.wait(crowdedFor + 2*maxTarget)
	if n := rounds(1, time.Millisecond); n < firstWindow {
		t.Errorf("%d commits are in flight once they are quick again", n)
	}
}

func TestIdleHostForgetsItsLargeWindow(t *testing.T) {
	h := newPacedHost()
	for h.submit(20 * firstWindow); len(h.inFlight()) > 0; {
		h.answerAfter(time.Millisecond, h.inFlight())
	}
	h.wait(time.Second)
	if h.submit(20 * firstWindow); len(h.inFlight()) != firstWindow {
		t.Errorf("%d commits are in flight", len(h.inFlight()))
	}
}

func TestAFewSlowKeysLeaveTheWindowAlone(t *testing.T) {
	h := newPacedHost()
	for range 10 {
		h.submit(lateCommits - 1)
		h.answerAfter(time.Second, h.inFlight())
	}
	if sink := h.submit(firstWindow); sink.startedAfter == nil {
		t.Errorf("the window has shrunk to %d", h.window.size)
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

func TestFullWindowOfStalledKeysIsProbed(t *testing.T) {
	h := newPacedHost()
	h.submit(firstWindow)
	sink := h.submit(firstWindow / 2)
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
	if sink := h.submit(10 * firstWindow); sink.startedAfter == nil || h.window.used > 0 {
		t.Errorf("they hold %d places, or their sender's turn", h.window.used)
	}
	setMode(cluster.Normal)
	h.ViewChanged()
	if h.Start(); len(h.inFlight()) != firstWindow {
		t.Errorf("%d commits are in flight once it serves", len(h.inFlight()))
	}
}

func TestSilentShardIsAlwaysTriedAndGoesOnAtItsFirstAnswer(t *testing.T) {
	h := newPacedHost()
	h.submit(1)
	h.wait(giveUpAfter)
	if sink := h.submit(10 * firstWindow); sink.startedAfter == nil || h.window.used > 0 || len(h.inFlight()) == 0 {
		t.Fatalf("its keys hold %d places or their sender's turn, with %d in flight", h.window.used, len(h.inFlight()))
	}
	if h.answerAfter(0, h.inFlight()[:1]); h.window.used < firstWindow {
		t.Errorf("%d more commits are in flight once it has answered", h.window.used)
	}
}

// A crowded host's window is always full, so a shard that waited for spare room would starve.
func TestCrowdedHostTriesASilentShardAgain(t *testing.T) {
	h := newPacedHost()
	h.submit(1)
	h.wait(giveUpAfter)
	h.window.calmAt, h.window.used = h.env.Now+crowdedFor, h.window.size
	h.submit(1)
	h.window.used--
	if h.Start(); len(h.inFlight()) != 1 {
		t.Error("its key did not get the next place")
	}
}

func TestBatchThatNeverGetsAPlaceIsStartedBeforeItsLastAnswer(t *testing.T) {
	const keys = 10
	h := newPacedHost()
	h.window.used = math.MaxInt32
	sink := h.submit(keys)
	h.wait(giveUpAfter)
	if len(sink.results) != keys || !slices.Equal(sink.startedAfter, []int{keys - 1}) {
		t.Errorf("started after %v of %d answers", sink.startedAfter, len(sink.results))
	}
}
