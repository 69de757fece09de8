package watermark

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func TestANameMayFinishAnyNumberOfTimes(t *testing.T) {
	t.Parallel()
	var n Node
	for i := range 3 * maxFinished {
		n.SenderFinished("pool.1", 2*finishedFor+time.Duration(i)*time.Millisecond)
	}
	if f := &n.roster.finished; !f.has(keyDigest("pool.1")) || len(f.order) > maxFinished {
		t.Errorf("%d ends are remembered, of %d names", len(f.order), len(f.last))
	}
	if n.SenderFinished("other.1", 4*finishedFor); len(n.roster.finished.last) != 1 {
		t.Error("an old end is remembered")
	}
}

// Heirs have only bare names then, and no will from a node with no shards.
func TestInFormat6HeirsAwaitTheSendersOfANodeThatHasLeft(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 4)
	f.view.Format, f.view.Timeouts.Pending = cluster.SixthFormat, 10*time.Second
	reported := 0
	for _, n := range f.nodes {
		n.GivenUp = func(string, time.Duration) {}
		n.Inquire = func(a Absence, done func(bool, error)) {
			if done(a.GivenUp, nil); a.GivenUp {
				reported++
			}
		}
	}
	f.run(time.Second, func() {})
	f.nodes[3].SenderOpened("shop.1", new(idleStream), f.now)
	f.run(2*time.Second, func() {})
	next := *f.view
	next.Nodes = slices.Clone(next.Nodes)
	next.Nodes[3].State, next.Nodes[3].GoneAt = cluster.Left, f.now
	f.view = &next
	f.delay = func(from, to cluster.NodeID) time.Duration {
		if from == 4 || to == 4 {
			return -1
		}
		return 0
	}
	doubt, home := f.now, f.nodes[2]
	home.WantHeard(doubt)
	f.run(15*time.Second, func() {
		if home.Heard("k").Of(doubt) == cluster.AllHeard {
			t.Fatalf("all are heard after %v", f.now-doubt)
		}
	})
	if hearing := home.Heard("k").Of(doubt); hearing != cluster.NeverHeard || reported != heirs {
		t.Errorf("the hearing is %v, and %d heirs have reported the sender", hearing, reported)
	}
}

// A walk over the roster for each that is given up took minutes.
func TestManySendersAreGivenUpInOneSweep(t *testing.T) {
	t.Parallel()
	const senders = 20_000
	f := newFleet(t, 3)
	f.view.Format, f.view.Timeouts.Pending = cluster.SixthFormat, 2*time.Second
	n, reported, stream := f.nodes[0], 0, new(idleStream)
	n.GivenUp = func(string, time.Duration) {}
	n.Inquire = func(a Absence, done func(bool, error)) {
		if done(a.GivenUp, nil); a.GivenUp {
			if reported++; len(n.roster.senders) != senders {
				t.Fatalf("the roster was swept after %d senders", reported)
			}
		}
	}
	for i := range senders {
		n.SenderOpened(fmt.Sprint("job.", i), stream, f.now)
	}
	n.SenderClosed(stream, false, f.now)
	if f.run(5*time.Second, func() {}); reported != senders || len(n.roster.senders) > 0 {
		t.Errorf("%d are reported, and %d are left", reported, len(n.roster.senders))
	}
}
