package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/verify/short"
)

const (
	largeValue  = 60_000
	largeEvents = 100
	largeState  = largeValue * largeEvents
)

// largeKeys is some keys in one shard, whose states keep every event's long value.
type largeKeys struct {
	*stage
	keys []string
	seq  uint64
}

func newLargeKeys(t *testing.T, encoding monitor.Encoding, keys ...string) *largeKeys {
	l := &largeKeys{stage: stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: Timeouts, Sizes: env.Sizes{Encoding: encoding}})), keys: keys}
	l.rounds(l.others[0], largeEvents)
	return l
}

// withLargeKeys runs a test on two keys with pieces, and on two whose states are whole.
func withLargeKeys(t *testing.T, test func(l *largeKeys)) {
	t.Parallel()
	for name, encoding := range map[string]monitor.Encoding{"whole": monitor.AbridgedValues, "pieces": monitor.Pieces} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(newLargeKeys(t, encoding, "k1", "k2"))
		})
	}
}

// rounds has a node acknowledge n more events of each key, a key at a time.
func (l *largeKeys) rounds(host *Node, n int) {
	l.t.Helper()
	for range n {
		l.seq++
		for _, key := range l.keys {
			value := make([]byte, largeValue/2)
			_, _ = rand.NewChaCha8([32]byte{byte(l.seq)}).Read(value)
			e, acked := ev(key, "a", "s", l.seq), false
			e.Attrs = fmt.Appendf(nil, `{"n":"%x"}`, value)
			l.Send(host, e, func(r request.Result) { acked = r == request.Acked })
			l.await(30*time.Second, "a large key's event is acknowledged", func() bool { return acked })
		}
	}
}

func (l *largeKeys) bytesSent() (n uint64) {
	for _, node := range l.Nodes {
		n += node.Bytes
	}
	return n
}

// wantMoved checks how many states' worth of bytes do makes the nodes send, and that no event is lost.
func (l *largeKeys) wantMoved(most float64, do func()) {
	l.t.Helper()
	before := l.bytesSent()
	do()
	l.await(time.Minute, "all is copied", l.Healthy)
	l.Run(5 * time.Second)
	if moved := float64(l.bytesSent()-before) / largeState; moved > most {
		l.t.Errorf("%.1f states were sent, and %.1f should do", moved, most)
	}
	for _, key := range l.keys {
		l.wantMonitor(l.others[0], key, request.Live, l.seq)
	}
}

func TestLargeKeysStayAtTheirHost(t *testing.T) {
	short.Skip(t)
	withLargeKeys(t, func(l *largeKeys) {
		l.wantMoved(0.9, func() { l.rounds(l.others[0], 10) })
	})
}

// A state takes 1.8 s to arrive, which is several times any sender's patience.
const slowByte = 300 * time.Nanosecond

func TestALargeStateHopsOnceOverASlowLink(t *testing.T) {
	short.Skip(t)
	withLargeKeys(t, func(l *largeKeys) {
		l.ByteTime = slowByte
		l.wantMoved(2.9, func() { l.rounds(l.others[1], 5) })
	})
}

func TestALargeStateIsNotResentToASlowMember(t *testing.T) {
	short.Skip(t)
	withLargeKeys(t, func(l *largeKeys) {
		l.ByteTime = slowByte
		// Each key goes to the new holder with a commit and with the copy, and one also with the epoch's start.
		l.wantMoved(8, func() {
			l.backup.Kill()
			l.rounds(l.others[0], 10)
		})
	})
}
