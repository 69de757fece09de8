package sim

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// trigger is an event for which the rule "enough" must see every value of the key k, and finds none that passes.
func (l *largeKeys) trigger() event.Event {
	e := ev("k", "c", "t", 1, event.ID{Source: "s", Seq: l.seq})
	e.Attrs = []byte(`{"n":"z"}`)
	return e
}

// searchAll sends the trigger until it is acknowledged.
func (l *largeKeys) searchAll(host *Node) {
	l.t.Helper()
	e, acked := l.trigger(), false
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
	l.strandHolders()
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
	s.JumpClocks(s.RetainIdle + time.Minute)
	for until := s.Now + 5*time.Second; s.Now < until; {
		before := s.home.disk.readBytes
		if s.Run(env.TickEvery); s.home.disk.readBytes-before > 3*env.PortionBytes {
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

func TestAnUnreadableStateIsALostState(t *testing.T) {
	t.Parallel()
	for name, prompt := range map[string]func(*stage){
		"an event":   func(s *stage) { s.ack(s.others[1], ev("k", "x", "t", 1)) },
		"a deadline": func(s *stage) { s.Run(s.Pending + time.Second) },
		"a lookup":   func(s *stage) { s.wantMonitor(s.others[1], "k", request.Inconclusive, 0); s.Run(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 5, 1)
			s.ack(s.others[0], ev("k", "x", "s", 2))
			s.Run(time.Second)
			name := string(cluster.AppendKey(nil, Entity, "k"))
			size := len(s.home.tables(0).Committed(name).State)
			for _, holder := range []*Node{s.home, s.backup} {
				for _, table := range holder.disk.live {
					if value := table[name]; len(value) > size {
						table[name] = append(bytes.Repeat([]byte{0xff}, size), value[size:]...)
					}
				}
			}
			prompt(s)
			s.wantVerdicts("k * inconclusive state_lost")
		})
	}
}

func TestPiecesExpireWithTheirMonitor(t *testing.T) {
	t.Parallel()
	l := newLargeKeys(t, monitor.Pieces, "k")
	l.JumpClocks(l.Retain + time.Minute)
	l.Run(5 * time.Second)
	l.searchAll(l.others[1])
	l.wantVerdicts("k enough violated", "k in-order violated")
	l.JumpClocks(l.RetainIdle + time.Minute)
	l.Run(5 * time.Second)
	l.CheckCopies()
	for name := range l.home.tables(0).Records("") {
		t.Fatalf("%q has outlived its retention", name)
	}
}

// farKey is a key of 24 MB on nodes that are a round trip apart. Only others[0] has its pieces.
func farKey(t *testing.T, roundTrip time.Duration) *largeKeys {
	l := &largeKeys{stage: newStage(t, 9, 1), keys: []string{"k"}}
	l.rounds(l.others[0], 4*largeEvents)
	l.Net.Delay = roundTrip / 2
	return l
}

func TestASearchEndsThoughEachTryGoesToAnotherNode(t *testing.T) {
	t.Parallel()
	l := farKey(t, 120*ms)
	for _, n := range l.others[1:] {
		before, e := n.BytesIn, l.trigger()
		a := l.submit(n, e)
		l.await(4*time.Second, "the trigger is answered", func() bool { return a.given })
		if clear(e.Attrs); a.result != request.Acked { // the sender uses its buffer again
			continue
		}
		if got := n.BytesIn - before; n == l.others[1] || got > 1<<20 {
			t.Errorf("%s took in %d bytes, so the trigger was no cheap repeat", n.Name, got)
		}
		l.wantVerdicts("k enough violated", "k in-order violated")
		l.Run(5 * time.Second)
		if got := l.others[2].BytesIn; got > 4*largeState {
			t.Errorf("the second node went on to fetch %d bytes, though the first had finished", got)
		}
		return
	}
	t.Error("every node said to try again")
}

func TestAFetchHasSeveralQuestionsInFlight(t *testing.T) {
	t.Parallel()
	l := farKey(t, 80*ms)
	before := l.others[1].BytesIn
	l.ack(l.others[1], l.trigger())
	if got := l.others[1].BytesIn - before; got > 4.5*largeState {
		t.Errorf("the host took in %d bytes", got)
	}
}

func TestAFetchOverASlowLinkLetsSmallKeysPass(t *testing.T) {
	t.Parallel()
	l := farKey(t, ms)
	l.ByteTime = slowByte
	l.submit(l.others[1], l.trigger())
	for i, until := 0, l.Now+6*time.Second; l.Now < until; i++ {
		began := l.Now
		if l.ack(l.others[1], ev(fmt.Sprint(i), "scanned", "s", 1)); l.Now-began > 250*ms {
			t.Fatalf("a small key waited %v", l.Now-began)
		}
	}
}

func TestAFetchThatGetsNothingEnds(t *testing.T) {
	t.Parallel()
	l := farKey(t, 120*ms)
	a := l.submit(l.others[1], l.trigger())
	l.expect(a, request.Retry)
	asked := l.Now
	l.Net.Blocked = func(_, _ *Node, frame []byte) bool {
		if carries(frame, peerproto.KindAskPieces) {
			asked = l.Now
		}
		return carries(frame, peerproto.KindPieces)
	}
	if l.Run(15 * time.Second); l.Now-asked < 7*time.Second {
		t.Errorf("the host still asked %v ago", l.Now-asked)
	}
}

func TestAFetchWithNoSenderGoesOnSoonAfterACut(t *testing.T) {
	t.Parallel()
	l := farKey(t, 120*ms)
	l.expect(l.submit(l.others[1], l.trigger()), request.Retry)
	l.drop(func(from, _ *Node, kind peerproto.Kind) bool {
		return from == l.others[1] && (kind == peerproto.KindAskPieces || kind == peerproto.KindAcquire)
	})
	l.Run(10 * time.Second)
	l.Net.Dropped, l.Net.Blocked = nil, nil
	asked := l.count(peerproto.KindAskPieces)
	l.await(5*time.Second, "the host asks again", func() bool { return *asked > 0 })
}

func TestAFetchThatGetsNothingForAWhileEndsWithNoSender(t *testing.T) {
	t.Parallel()
	l := farKey(t, 120*ms)
	l.expect(l.submit(l.others[1], l.trigger()), request.Retry)
	const blocked = 15 * time.Second
	asked := 0
	l.Net.Blocked = func(_, _ *Node, frame []byte) bool {
		if carries(frame, peerproto.KindAskPieces) {
			asked++
		}
		return carries(frame, peerproto.KindPieces)
	}
	if l.Run(blocked); asked > 3*int(blocked.Seconds()) {
		t.Errorf("the host has asked %d times", asked)
	}
	l.Net.Blocked = nil
	l.await(time.Minute, "the trigger is committed", l.drained)
	l.wantVerdicts("k enough violated", "k in-order violated")
}
