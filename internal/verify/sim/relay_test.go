package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

// busyFeed is a large cluster in which one follower gets the verdicts of 6,000 new keys a second.
type busyFeed struct {
	*stage
	reader  *Reader
	ackedAt map[string]time.Duration
	seen    map[instance]bool
	worst   time.Duration // from an acknowledgement to a verdict
	pages   int           // frames with pages that the follower's node was sent
	relay   *Node         // the latest to be sent a page to pass on, besides the events' node
}

func newBusyFeed(t *testing.T, seed uint64) *busyFeed {
	t.Helper()
	f := &busyFeed{
		stage:   stageOn(t, New(Options{Seed: seed, Nodes: 40, Shards: 128, Timeouts: Timeouts})),
		ackedAt: map[string]time.Duration{}, seen: map[instance]bool{},
	}
	f.reader = f.NewReader(verdict.AllOutcomes, true)
	f.reader.OnVerdict = func(v verdict.Verdict) {
		if f.seen[instanceOf(v)] {
			f.Failf("given twice: %+v", v)
		}
		f.seen[instanceOf(v)] = true
		if at, ok := f.ackedAt[v.Key]; ok {
			f.worst = max(f.worst, f.Now-at)
		}
	}
	f.Net.Blocked = func(_, to *Node, frame []byte) bool {
		if to == f.home && carries(frame, peerproto.KindPage) {
			f.pages++
		}
		if to != f.backup && carries(frame, peerproto.KindRelay) {
			f.relay = to
		}
		return false
	}
	f.reader.Connect(f.home)
	return f
}

// load runs for a while, and returns how many keys it made.
func (f *busyFeed) load(span time.Duration) (keys int) {
	for end := f.Now + span; f.Now < end && f.Err() == nil; keys++ {
		key := fmt.Sprint("parcel-", f.Now)
		f.Send(f.backup, ev(key, "c", "s", 1), func(request.Result) { f.ackedAt[key] = f.Now })
		f.Run(time.Second / 6000)
	}
	return keys
}

func (f *busyFeed) awaitAll(keys int) {
	f.t.Helper()
	f.await(time.Minute, "the follower has both verdicts of every key", func() bool { return len(f.seen) == 2*keys })
}

func TestBusyFeedComesThroughRelays(t *testing.T) {
	t.Parallel()
	f := newBusyFeed(t, 1)
	keys := f.load(time.Second)
	f.pages = 0
	more := f.load(time.Second)
	if f.pages > more*2/3 || f.worst > 10*ms {
		t.Errorf("%d commits took %d frames, and up to %v", more, f.pages, f.worst)
	}
	f.awaitAll(keys + more)

	f.Run(time.Second)
	f.relay = nil
	if f.load(20 * ms); f.relay != nil {
		t.Error("a feed that has gone quiet still has a relay")
	}
}

// Its node would otherwise be swamped just when it is short of time.
func TestFeedKeepsToRelaysWhenItsOwnNodeIsLate(t *testing.T) {
	t.Parallel()
	f := newBusyFeed(t, 1)
	keys := f.load(time.Second)
	count := f.Net.Blocked
	f.Net.Blocked = func(_, to *Node, frame []byte) bool { return to == f.home && carries(frame, peerproto.KindPage) }
	keys += f.load(150 * ms)
	f.Net.Blocked = count
	keys += f.load(500 * ms)
	f.pages = 0
	more := f.load(time.Second)
	if f.pages > more*2/3 {
		t.Errorf("%d commits took %d frames", more, f.pages)
	}
	f.awaitAll(keys + more)
}

func TestFeedLeavesASilentRelay(t *testing.T) {
	t.Parallel()
	f := newBusyFeed(t, 1)
	keys := f.load(time.Second)
	failed := f.relay
	if failed == nil {
		t.Fatal("there is no relay")
	}
	failed.Pause(true)
	if f.awaitAll(keys + f.load(time.Second)); f.worst > 250*ms {
		t.Errorf("a verdict came %v after its acknowledgement", f.worst)
	}
}

func TestFeedLeavesARelayThatOneHomeCannotReach(t *testing.T) {
	t.Parallel()
	f := newBusyFeed(t, 1)
	keys := f.load(time.Second)
	var cutOff, relay *Node
	f.Net.Blocked = func(from, to *Node, frame []byte) bool {
		if cutOff == nil && carries(frame, peerproto.KindRelay) {
			cutOff, relay = from, to
		}
		return from == cutOff && to == relay && carries(frame, peerproto.KindRelay)
	}
	// The second renewal at the latest shows the loss.
	if keys += f.load(3200 * ms); f.worst > 1600*ms {
		t.Errorf("a verdict waited %v for a renewal", f.worst)
	}
	f.worst = 0
	if f.awaitAll(keys + f.load(2*time.Second)); cutOff == nil || f.worst > 250*ms {
		t.Errorf("a verdict came %v after its acknowledgement", f.worst)
	}
}

func TestRelayedFeedIsWholeOnABadNetwork(t *testing.T) {
	t.Parallel()
	f := newBusyFeed(t, *firstSeed)
	keys := f.load(time.Second)
	f.Net.Loss, f.Net.Repeat, f.Net.Late, f.Net.LateBy, f.reader.Refusing = 0.005, 0.02, 0.02, 50*ms, 0.01
	keys += f.load(500 * ms)
	f.relay.PowerOff()
	keys += f.load(500 * ms)
	f.Net.Loss = 0
	f.awaitAll(keys)
}

// Each relay that a lane tries is as bad as the last.
func TestFeedGoesOnWhenNoRelayWorks(t *testing.T) {
	t.Parallel()
	f := newBusyFeed(t, *firstSeed)
	keys := f.load(time.Second)
	f.Net.Blocked = func(_, to *Node, frame []byte) bool {
		if !carries(frame, peerproto.KindRelay) {
			return false
		}
		rest := filtered(frame, func(kind peerproto.Kind) bool { return kind != peerproto.KindRelay })
		f.After(0, func() { to.Do(func(c *core.Core) { _ = c.Receive(rest) }) })
		return true
	}
	if f.awaitAll(keys + f.load(2*time.Second)); f.worst > 250*ms {
		t.Errorf("a verdict came %v after its acknowledgement", f.worst)
	}
}
