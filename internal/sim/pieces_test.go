package sim

import (
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/event"
	"rove.example/rove/internal/machine"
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

// The two keys have equal pieces, and so equal versions. Those of one must not pass for those of the other.
func TestARepairWaitsForAPieceThatEqualsAnother(t *testing.T) {
	t.Parallel()
	l := &largeKeys{stage: newStage(t, 5, 1), keys: []string{"k", "k2"}}
	l.rounds(l.others[0], 10)                    // so that one answer holds all
	l.ack(l.others[0], ev("other", "a", "s", 1)) // and the witness has none in its tail
	keys := replica.PiecesOf(string(cluster.AppendKey(nil, Entity, "k")))
	l.home.Kill()
	l.backup.Kill()
	l.Run(3 * time.Second)
	l.backup.Start()
	for number := range 10 {
		for _, table := range l.backup.disk.live {
			delete(table, keys.Key(number))
		}
	}
	l.Run(3 * time.Second)
	l.home.Start()
	l.searchAll(l.others[1])
	l.wantVerdicts("k enough violated", "k in-order violated")
}

func TestALookupGathersVerdictsInPortions(t *testing.T) {
	t.Parallel()
	s, source, seq := newStage(t, 5, 1), strings.Repeat("s", 60_000), uint64(0)
	for _, c := range []struct {
		triggers  uint64
		truncated bool
	}{{50, false}, {600, true}} {
		for seq < c.triggers {
			seq++
			s.ack(s.others[0], ev("k", "c", source, seq))
		}
		m, err := s.lookup(s.others[1], "k")
		if err != nil || m.Events != seq || m.VerdictsTruncated != c.truncated || !c.truncated && len(m.Verdicts) != 2*int(seq) {
			t.Fatalf("%+v: %d events, %d verdicts, truncated %t (%v)", c, m.Events, len(m.Verdicts), m.VerdictsTruncated, err)
		}
		for i, v := range m.Verdicts {
			if want := seq - uint64(len(m.Verdicts)-1-i)/2; v.Trigger.Seq != want {
				t.Fatalf("%+v: verdict %d is for event %d, not %d", c, i, v.Trigger.Seq, want)
			}
		}
	}
}

func TestAFloodOfVerdictsExpiresInPortions(t *testing.T) {
	t.Parallel()
	const triggers = 100
	s, source := newStage(t, 5, 1), strings.Repeat("s", 60_000)
	for seq := range uint64(triggers) {
		s.ack(s.others[0], ev("k", "c", source, seq+1))
	}
	s.home.JumpClock(s.RetainIdle + time.Minute)
	for until := s.Now + 5*time.Second; s.Now < until; {
		before := s.home.disk.readBytes
		if s.Run(machine.TickEvery); s.home.disk.readBytes-before > 3*machine.PortionBytes {
			t.Fatalf("one tick read %d bytes", s.home.disk.readBytes-before)
		}
	}
	s.CheckCopies()
	for b := range s.home.tables(0).Batches(0) {
		t.Fatalf("the verdicts at %d have outlived their retention", b.Index)
	}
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
