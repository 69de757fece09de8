package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/event"
	"rove.example/rove/internal/monitor"
	"rove.example/rove/internal/replica"
	"rove.example/rove/internal/request"
)

// searchAll sends a trigger for which the rule "enough" must see every value of the key k, and finds none that passes.
func (l *largeKeys) searchAll(host *Node) {
	l.t.Helper()
	e, acked := ev("k", "c", "t", 1, event.ID{Source: "s", Seq: l.seq}), false
	e.Attrs = []byte(`{"n":"z"}`)
	l.Send(host, e, func(r request.Result) { acked = r == request.Acked })
	l.await(2*time.Minute, "the trigger is acknowledged", func() bool { return acked })
}

func TestAFetchOfPiecesOutlastsItsSenders(t *testing.T) {
	t.Parallel()
	l := newLargeKeys(t, monitor.Pieces, "k")
	l.ByteTime = 2 * slowByte
	began := l.Now
	if l.searchAll(l.others[1]); l.Now-began < 3500*ms {
		t.Errorf("the fetch took only %v", l.Now-began)
	}
	l.wantVerdicts("k enough violated", "k in-order violated")
}

func TestPiecesOutliveOneHolderAfterTheOther(t *testing.T) {
	t.Parallel()
	l := newLargeKeys(t, monitor.Pieces, "k")
	for _, n := range []*Node{l.home, l.backup} {
		destroy(n)
		l.Run(5 * time.Second)
		l.await(time.Minute, "all is copied", l.Healthy)
	}
	l.searchAll(l.others[1])
	l.wantVerdicts("k enough violated", "k in-order violated")
}

func TestAWitnessGetsPiecesFromAHolderThatReturns(t *testing.T) {
	t.Parallel()
	l := newLargeKeys(t, monitor.Pieces, "k")
	destroy(l.home)
	l.backup.PowerOff()
	l.Run(10 * time.Second)
	l.backup.Start()
	l.searchAll(l.others[1])
	l.wantVerdicts("k enough violated", "k in-order violated")
}

func TestAMissingPieceIsALostState(t *testing.T) {
	t.Parallel()
	l := newLargeKeys(t, monitor.Pieces, "k")
	for name := range l.home.tables(0).Monitors("") {
		keys := replica.PiecesOf(name)
		for _, table := range l.home.disk.live {
			delete(table, keys.Key(largeEvents/2))
		}
	}
	l.searchAll(l.others[1])
	l.Run(l.Pending + 5*time.Second)
	l.wantVerdicts("k * inconclusive state_lost", "k enough inconclusive missing_event", "k in-order inconclusive missing_event")
}

func TestPiecesExpireWithTheirMonitor(t *testing.T) {
	t.Parallel()
	l := newLargeKeys(t, monitor.Pieces, "k")
	l.home.JumpClock(l.Retain + time.Minute)
	l.Run(5 * time.Second)
	l.searchAll(l.others[1])
	l.wantVerdicts("k enough violated", "k in-order violated")
	l.home.JumpClock(l.RetainIdle + time.Minute)
	l.Run(5 * time.Second)
	l.CheckCopies()
	for name := range l.home.tables(0).Records("") {
		t.Fatalf("%q has outlived its retention", name)
	}
}
