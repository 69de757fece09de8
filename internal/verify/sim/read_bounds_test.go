package sim

import (
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

func TestReadersThatBeginTogetherTakeTurns(t *testing.T) {
	t.Parallel()
	const shards = 32
	s := newStage(t, 3, shards)
	s.violate("k", 100)
	all, err := s.ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	release := s.holdKind(peerproto.KindPage)
	var readers []*Reader
	for range 50 {
		r := s.NewReader(verdict.AllOutcomes, true)
		r.Connect(s.home)
		readers = append(readers, r)
	}
	s.Run(200 * ms)
	begun := 0
	for _, r := range readers {
		begun += min(1, len(r.Verdicts))
	}
	if begun == 0 || begun > 2 {
		t.Errorf("%d readers have begun before any has heard from the other nodes", begun)
	}
	release()
	s.Run(5 * time.Second)
	for i, r := range readers {
		if len(r.Verdicts) != len(all) {
			t.Fatalf("reader %d has %d of %d verdicts", i, len(r.Verdicts), len(all))
		}
	}
}

func TestALookupGathersNoMoreThanItCanList(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	key := strings.Repeat("k", 50_000)
	for seq := uint64(1); seq < 1500; {
		var events []event.Event
		for ; len(events) < 50; seq++ {
			events = append(events, ev(key, "c", "s", seq))
		}
		s.ack(s.home, events...)
	}
	m, err := s.lookup(s.backup, key)
	size := 0
	for i := range m.Verdicts {
		size += len(verdict.AppendJSON(nil, &m.Verdicts[i])) + len(",")
	}
	if n := len(m.Verdicts); err != nil || !m.VerdictsTruncated || size > 64<<20 || size < 64<<20-2*len(key) || m.Verdicts[n-1].Trigger.Seq != 1500 {
		t.Errorf("it has %d verdicts, and is truncated: %v (%v)", n, m.VerdictsTruncated, err)
	}
}
