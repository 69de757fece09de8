package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/short"
)

// Homes can send copies far faster than these nodes can store them.
func TestCopiesDoNotSwampTheirReceivers(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	s := newStage(t, 5, 256)
	for i := range 20 {
		s.ackAll(fmt.Sprint(strings.Repeat("long-key-", 100), i, "-"), 1000, "scanned", 1)
	}
	s.ByteTime = 300 * time.Nanosecond
	s.witness.Kill()
	s.Run(500 * ms)
	var longest time.Duration
	sent, acked, began := 0, 0, s.Now
	s.await(time.Minute, "all is copied again", func() bool {
		at := s.Now
		sent++
		s.Send(s.home, ev(fmt.Sprint(sent), "scanned", "s", 1), func(request.Result) { acked, longest = acked+1, max(longest, s.Now-at) })
		return s.Healthy()
	})
	took := s.Now - began
	s.await(time.Minute, "the events are acknowledged", func() bool { return acked == sent })
	if t.Logf("copying took %v, and an event at most %v", took, longest); longest > time.Second {
		t.Error("the copies held events up")
	}
}

func TestALargeKeyIsCopiedInFewRoundTrips(t *testing.T) {
	t.Parallel()
	l := farKey(t, 50*ms)
	l.backup.Kill()
	l.awaitReplacement(l.backup)
	l.await(5*time.Second, "all is copied", l.Healthy)
	l.CheckCopies()
}

func TestALargeKeysCopyToASlowNodeLetsSmallKeysPass(t *testing.T) {
	t.Parallel()
	l := farKey(t, ms)
	l.ByteTime = 2 * slowByte
	l.backup.Kill()
	l.awaitReplacement(l.backup)
	l.Run(3 * time.Second)
	for i := 0; !l.Healthy(); i++ {
		began := l.Now
		if l.ack(l.others[0], ev(fmt.Sprint(i), "scanned", "s", 1)); l.Now-began > 250*ms || l.Now > time.Minute {
			t.Fatalf("at %v: a small key waited %v", l.Now, l.Now-began)
		}
	}
}
