package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

func stageWithLanes(t *testing.T, lanes int) *stage {
	t.Helper()
	return stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 64, Lanes: lanes, Timeouts: Timeouts}))
}

func (s *stage) spreadAll(spread bool) {
	s.KeepsLanes = true
	for _, n := range s.Nodes {
		n.Do(func(c *core.Core) { c.Spread(spread) })
	}
}

func TestNoDeadlineFiresWhileAnyLaneHoldsATimelyEvent(t *testing.T) {
	t.Parallel()
	for _, spread := range []bool{false, true} {
		s := stageWithLanes(t, 8)
		s.putRules(heldRules)
		s.spreadAll(spread)
		var want []string
		for i := range 30 {
			s.ack(s.Nodes[i%5], ev(fmt.Sprint("k", i), "ask", "asker", 1))
			want = append(want, fmt.Sprint("k", i, " answered satisfied"))
		}
		s.Run(2 * time.Second)
		lossEnds := s.Now + 3*time.Second
		s.drop(func(_, _ *Node, kind peerproto.Kind) bool { return kind == peerproto.KindCommit && s.Now < lossEnds })
		for i := range want {
			s.insist(s.Nodes[i%5:], ev(fmt.Sprint("k", i), "answer", "asker", 2))
		}
		s.Run(10 * time.Second)
		s.wantVerdicts(want...)
	}
}

// strictSink fails its test unless it is called as request.Sink says.
type strictSink struct {
	request.Unpaced
	*testing.T
	results             map[int]request.Result
	left, detached      int
	dequeued, unflushed bool
}

func (s *strictSink) Dequeued(request.Quota) {
	if s.dequeued {
		s.Error("the batch was dequeued twice")
	}
	s.dequeued = true
}

func (s *strictSink) Done(index int, result request.Result) {
	_, twice := s.results[index]
	if s.left--; twice || s.left == 0 && !s.dequeued {
		s.Errorf("event %d was answered twice, or last and before Dequeued", index)
	}
	s.results[index], s.unflushed = result, true
}

func (s *strictSink) Flush() { s.unflushed = false }

func (s *strictSink) Detach(b request.Batch, index int) request.Batch {
	alone := request.Batch{Events: []event.Event{b.Events[index].Clone()}, Sink: strictLine{s, index}}
	b.Events[index] = event.Event{}
	s.detached++
	return alone
}

type strictLine struct {
	request.Sink
	index int
}

func (l strictLine) Done(_ int, result request.Result) { l.Sink.Done(l.index, result) }

func TestEachEventOfABatchGetsItsOwnResultFromItsLane(t *testing.T) {
	t.Parallel()
	for _, spread := range []bool{false, true} {
		s := stageWithLanes(t, 8)
		s.spreadAll(spread)
		for _, n := range s.Nodes {
			sink := &strictSink{T: t, results: map[int]request.Result{}, left: 90}
			var events []event.Event
			for i := range sink.left {
				events = append(events, ev(fmt.Sprint(n.Name, "k", i), "a", "s", 1))
				if i%3 == 0 {
					s.ack(n, ev(events[i].Key, "b", "s", 1))
				}
			}
			lossEnds := s.Now + time.Second
			s.Net.Dropped = func(_, _ *Node, message []byte) bool { // the commits of one shard in eight
				return message[0] == peerproto.KindCommit && message[1]%8 == 0 && s.Now < lossEnds
			}
			n.Do(func(c *core.Core) { c.Submit(request.Batch{Events: events, Sink: sink}) })
			for i := range 200 {
				s.submit(n, ev(fmt.Sprint(n.Name, "other", i), "a", "s", 1))
				s.Run(15 * time.Millisecond)
			}
			for i := range events {
				if got, want := sink.results[i], [...]request.Result{request.Conflict, request.Acked, request.Acked}[i%3]; got != want {
					t.Errorf("at %s, event %d has the result %d, not %d", n.Name, i, got, want)
				}
			}
			if sink.left > 0 || sink.unflushed || sink.detached == 0 {
				t.Errorf("at %s, %d are unanswered, %d were detached, and unflushed is %v", n.Name, sink.left, sink.detached, sink.unflushed)
			}
		}
	}
}

// costOfLanes returns the data frames and the syncs of some events that nobody waits for.
func costOfLanes(t *testing.T, lanes int, spread bool, gap time.Duration) (frames, syncs float64) {
	t.Helper()
	s := stageWithLanes(t, lanes)
	s.spreadAll(spread)
	s.Deferrable, s.Pace = 1, Pace{Every: time.Millisecond, Above: 3000}
	if gap < time.Millisecond { // lanes spread only for a backlog, which is off the beat
		s.Deferrable = 0
	}
	count := func(sign float64) {
		for _, n := range s.Nodes {
			frames, syncs = frames+sign*float64(n.Frames-n.ControlFrames), syncs+sign*float64(n.Syncs)
		}
	}
	for i := range 6000 {
		if i == 2000 { // a node knows only after a whole tick that it is busy
			count(-1)
		}
		s.submit(s.Nodes[i%5], ev(fmt.Sprint("k", i), "a", "s", 1))
		s.Run(gap)
	}
	count(1)
	return frames, syncs
}

func TestLanesShareFramesAndSyncs(t *testing.T) {
	t.Parallel()
	for spread, gap := range map[bool]time.Duration{false: time.Millisecond, true: 20 * time.Microsecond} {
		frames, syncs := costOfLanes(t, 1, false, gap)
		moreFrames, moreSyncs := costOfLanes(t, 16, spread, gap)
		if moreFrames > 1.1*frames || moreSyncs > 1.1*syncs {
			t.Errorf("with spread %v, lanes take %v frames and %v syncs, and one lane %v and %v", spread, moreFrames, moreSyncs, frames, syncs)
		}
	}
}

func TestSpreadLanesShareThePace(t *testing.T) {
	t.Parallel()
	s := stageWithLanes(t, 8)
	s.spreadAll(false)
	s.Net.Delay = 3 * ms
	for i := range 10000 {
		s.submit(s.Nodes[i%5], ev(fmt.Sprint("k", i), "a", "s", 1))
		s.Run(ms / 10)
	}
	shortened := false
	for _, n := range s.Nodes {
		n.Do(func(c *core.Core) {
			alone := c.Pace()
			if !c.Spread(true) { // it has one lane
				return
			}
			if shortened = true; c.Pace() == 0 || c.Pace() > alone/2 {
				t.Errorf("%s has a pace of %v with its lanes spread, and of %v without", n.Name, c.Pace(), alone)
			}
		})
	}
	if s.Run(ms); !shortened {
		t.Error("no node has spread its lanes")
	}
}
